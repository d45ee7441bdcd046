package undo

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestAKeyIsNotDeletedIfItsErasureHasNoRoom(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("it sends %s %s", r.Method, r.URL)
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(client.Erasures{UnderWay: make([]client.Erasure, atlas.MaxErasures)})
	}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}, Token: "t"})
	if err == nil {
		_, err = Erase(t.Context(), c, "k", CallWait{})
	}
	if !strings.Contains(fmt.Sprint(err), "erasures are under way") {
		t.Errorf("it ends with %v", err)
	}
}
