package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

// onlyReads is a proxy that has these answers, and must be asked to change nothing.
func onlyReads(t *testing.T, answers map[string]any) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("it is sent %s %s", r.Method, r.URL)
		}
		_ = json.NewEncoder(w).Encode(answers[r.URL.Path])
	}))
	t.Cleanup(server.Close)
	t.Setenv("FLETCH_URL", server.URL)
	t.Setenv("FLETCH_TOKEN", "t")
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// Bugs 1031 and 1051. A proxy of the first release refuses none of this, and ignores what it does not know.
func TestNothingIsLeftToAProxyOfTheFirstReleaseToRefuse(t *testing.T) {
	c := onlyReads(t, map[string]any{
		"/v1/status":             client.Status{Complete: true, ClusterVersion: 1, Shelves: []client.ShelfStatus{{ID: 7, Stranded: true}}},
		"/v1/shelves/7/recovery": client.Recovery{Done: true},
		"/v1/follow-ups":         client.FollowUpPage{FollowUps: []client.FollowUp{{Write: []string{"a"}}, {Write: []string{"b"}, Read: []string{"a"}}, {Write: []string{"c"}}}},
	})
	for _, flag := range []string{"", "--review", "--assume-stopped"} {
		expectRun(t, "", strings.Fields("recover 7 --accept-data-loss "+flag), 1, "only from cluster version 2")
	}
	if _, err := c.PlanRecovery(t.Context(), 7, false, 1); err == nil {
		t.Error("the client asks for a review")
	}
	if page, err := c.ListFollowUpsOf(t.Context(), "a", "pending", "", 10); err != nil || len(page.FollowUps) != 2 {
		t.Errorf("the follow-ups of one key are %+v: %v", page.FollowUps, err)
	}
}

// Bug 1150.
func TestARecoveryBehindAnUnapprovedPlanSaysSoAndFails(t *testing.T) {
	onlyReads(t, map[string]any{
		"/v1/status":             client.Status{Complete: true, ClusterVersion: 2, Recovering: []uint32{7, 8}},
		"/v1/shelves/7/recovery": client.Recovery{Successor: 9, AwaitsApproval: true, Shelves: []client.LostShelf{{ID: 7}}},
		"/v1/shelves/8/recovery": client.Recovery{AwaitedShelves: []uint32{9}},
	})
	expectRun(t, "", strings.Fields("recover 8"), 1, "until plan 9 of other shelves", "fletch recover 7 --approve 9")
	expectRun(t, "", strings.Fields("recover 8 --approve 9"), 1, "not the current plan")
}
