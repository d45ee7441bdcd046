package undo

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestABusyKeyIsNotDeletedWithAHoldThatNoLookHasSeen(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var answer any = struct{}{}
		switch {
		case r.Method == http.MethodDelete && r.Header.Get("If-Match") == "":
			t.Error("the cart is deleted without a condition")
		case r.Method == http.MethodDelete:
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusPreconditionFailed)
			answer = client.Error{Outcome: client.Rejected, Status: http.StatusPreconditionFailed, Code: "condition_failed"}
		case strings.HasPrefix(r.URL.Path, "/v1/objects"):
			answer = client.Object{Key: "cart", Version: 1, Value: []byte("1")}
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}, Token: "t"})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err = Erase(t.Context(), c, "cart", CallWait{}); !errors.Is(err, errBusyKey) {
		t.Errorf("it ends with %v", err)
	}
}
