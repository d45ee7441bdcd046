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
		_, _, err = Erase(t.Context(), c, "k", CallWait{})
	}
	if !strings.Contains(fmt.Sprint(err), "erasures are under way") {
		t.Errorf("it ends with %v", err)
	}
}

// Bug 1845.
func TestKeysTakeTurnsIfTheirErasuresDoNotAllHaveRoom(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/erasures", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(client.Erasures{UnderWay: make([]client.Erasure, atlas.MaxErasures-3)})
	})
	c := serve(t, routes)
	for keys, want := range map[int]int{3: erasuresAtOnce, 4: 1} {
		if got, err := ErasuresAtOnce(t.Context(), c, keys); got != want || err != nil {
			t.Errorf("of %d keys, %d are erased at once, with %v", keys, got, err)
		}
	}
}
