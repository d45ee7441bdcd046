package undo

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

func TestAHoldThatIsMadeJustBeforeTheDeleteIsWaitedFor(t *testing.T) {
	var held atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		var answer any = struct{}{}
		switch {
		case r.Method == http.MethodDelete:
			held.Store(true)
			if r.Header.Get("If-Match") != `"1"` {
				t.Error("the cart is deleted with its new hold")
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusPreconditionFailed)
			answer = client.Error{Outcome: client.Rejected, Status: http.StatusPreconditionFailed, Code: "condition_failed"}
		case strings.HasPrefix(r.URL.Path, "/v1/objects"):
			answer = client.Object{Key: "cart", Version: 1, Value: []byte("1")}
		case r.URL.Path == "/v1/follow-ups" && held.Load():
			answer = client.FollowUpPage{FollowUps: []client.FollowUp{{Procedure: "shop.expire", Write: []string{"cart"}, Due: time.Now().Add(time.Hour)}}}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}, Token: "t"})
	if err == nil {
		_, _, err = Erase(t.Context(), c, "cart", CallWait{})
	}
	if !strings.Contains(fmt.Sprint(err), "a call of shop.expire on cart is due") {
		t.Errorf("it ends with %v", err)
	}
}
