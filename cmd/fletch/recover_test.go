package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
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

// Bugs 2002 and 2301.
func TestARecoveryOutlastsANeighboursWait(t *testing.T) {
	c := onlyReads(t, map[string]any{
		"/v1/status": client.Status{
			Complete: true, ClusterVersion: 3, Recovering: []uint32{7}, Shelves: []client.ShelfStatus{{ID: 6, Stranded: true}, {ID: 5, Stranded: true}, {ID: 4, Stranded: true}},
			Outages: []client.Outage{{Cause: "no_partner", Groups: []uint32{6}}, {Cause: "no_quorum", Groups: []uint32{5}}, {Cause: "old_disks", Groups: []uint32{4}}},
		},
		"/v1/shelves/7/recovery": &endsAtThirdLook{},
	})
	expectRun(t, "", strings.Fields("recover 7"), 0, "What could not be proved")
	for id, advisesRecovery := range map[uint32]bool{6: false, 5: true, 4: false} {
		err := obstacleToRecovery(t.Context(), c, &client.Recovery{AwaitedShelves: []uint32{id}})
		if err == nil || strings.Contains(fmt.Sprintf("%+v", err), "fletch recover") != advisesRecovery {
			t.Errorf("of shelf %d, it says %+v", id, err)
		}
	}
}

type endsAtThirdLook struct{ looks atomic.Int32 }

func (e *endsAtThirdLook) MarshalJSON() ([]byte, error) {
	if e.looks.Add(1) < 3 {
		return json.Marshal(client.Recovery{Successor: 9, AwaitedShelves: []uint32{6}})
	}
	return json.Marshal(client.Recovery{Successor: 9, Done: true})
}
