package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestARotationThatCannotBeFinishedIsNoSuccess(t *testing.T) {
	t.Setenv("FLETCH_TOKEN", "t")
	withKeeper := func(state string) string {
		next := client.Authority{ID: 9, Certificate: "next", KeyLost: state == "removed", Keepers: []client.Keeper{{State: state, Key: "keeping"}}}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(client.Authorities{Next: &next})
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	for _, step := range []string{"rotate", "finish"} {
		expectRun(t, "", []string{"authority", step, "--url", withKeeper("removed")}, 1, "key is lost", "fletch authority cancel")
	}
	expectRun(t, "", []string{"authority", "status", "--url", withKeeper("absent")}, 0, "has not reached its keepers")
	expectRun(t, "", []string{"authority", "rotate", "--url", withKeeper("up")}, 0, "fletch authority finish")
}
