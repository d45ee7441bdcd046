package api

import (
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestRecoveryIsDescribedFromStartToEnd(t *testing.T) {
	h := start(t, Config{})
	c, ctx := h.client(adminSecret), t.Context()
	_, err := c.Recovery(ctx, 1)
	if e, ok := errors.AsType[*client.Error](err); !ok || e.Status != http.StatusNotFound {
		t.Fatalf("before any recovery: %v", err)
	}

	next := h.Atlas().Edit()
	next.Shelves = []atlas.Shelf{
		{ID: 1, Home: 1, State: atlas.Lost, Stranded: true, Successor: 3},
		{ID: 2, Home: 2, State: atlas.Open, Stranded: true},
		{ID: 3, Home: 1, State: atlas.Open, WaitingOn: &atlas.WaitingOn{Shelves: []object.ShelfID{2}}},
	}
	h.atlas.Store(next)
	r, err := c.Recovery(ctx, 1)
	if must(t, err); r.Done || r.Successor != 3 || !reflect.DeepEqual(r.AwaitedShelves, []uint32{2}) {
		t.Errorf("while it waits: %+v", r)
	}

	next = next.Edit()
	next.Shelves[0].Stranded = false
	next.Shelves[2].Recovery = &atlas.RecoveryReport{
		Sources: []atlas.Source{{Shelf: 1, Survivor: 1, Term: 2, Index: 40}},
		Lost:    atlas.KeyList{Count: 3, Keys: []object.Key{"b", "a"}}, Horizon: 1000,
	}
	h.atlas.Store(next)
	r, err = c.Recovery(ctx, 1)
	must(t, err)
	source := client.LostShelf{ID: 1, Survivor: next.Proxy(1).Name, Term: 2, Index: 40}
	if !r.Done || !reflect.DeepEqual(r.Shelves, []client.LostShelf{source}) || r.Horizon.UnixMilli() != 1000 ||
		!reflect.DeepEqual(r.Lost, client.KeyList{Count: 3, Keys: []string{"a", "b"}}) {
		t.Errorf("at the end: %+v", r)
	}
}

// A thief can raise the alarm too, so she must not be able to prevent a recovery.
func TestASecondClusterIsShownAndBarsARecoveryUnlessOverridden(t *testing.T) {
	h := start(t, Config{SecondCluster: func() object.ProxyID { return 2 }})
	h.advertise()
	c, ctx := h.client(adminSecret), t.Context()
	status, err := c.Status(ctx)
	if must(t, err); len(status.Outages) == 0 || status.Outages[0].Cause != "second_cluster" {
		t.Errorf("the outages are %+v", status.Outages)
	}
	if _, err := c.Recover(ctx, 9, false); client.OutcomeOf(err) == client.Unknown || !strings.Contains(fmt.Sprint(err), "SECOND CLUSTER") {
		t.Errorf("the recovery ends with %v", err)
	}
	_, err = c.Recover(ctx, 9, true)
	must(t, err)
}

func TestAReportNamesTheShelvesThatALostOneHadTakenOver(t *testing.T) {
	h := start(t, Config{})
	next := h.Atlas().Edit()
	next.Shelves = []atlas.Shelf{
		{ID: 1, Home: 2, State: atlas.Retired, Successor: 4},
		{ID: 2, Home: 1, State: atlas.Lost, Successor: 4},
		{ID: 3, Home: 2, State: atlas.Retired, Successor: 5, Heirs: []object.ShelfID{5}},
		{ID: 4, Home: 1, State: atlas.Lost, Successor: 5},
		{ID: 5, Home: 1, State: atlas.Open, Recovery: &atlas.RecoveryReport{}},
		{ID: 6, Home: 2, State: atlas.Retiring, Successor: 5, Heirs: []object.ShelfID{4, 5}},
		{ID: 7, Home: 2, State: atlas.Retired, Successor: 5}, // before its heirs could be recorded
		{ID: 8, Home: 2, State: atlas.Retired},               // and never opened
	}
	h.atlas.Store(next)
	h.expect(h.send("GET /v1/shelves/4/recovery", ""), 200, `"inherited_from":[1,2,6,7]`)
}

// Bug 1842. A successor retires at once, and before version 3 its heirs are not recorded.
func TestAReportDoesNotCallTheSuccessorAPredecessor(t *testing.T) {
	h := start(t, Config{})
	next := h.Atlas().Edit()
	next.Shelves = []atlas.Shelf{
		{ID: 1, Home: 1, State: atlas.Open},
		{ID: 2, Home: 2, State: atlas.Retired, Successor: 1},
		{ID: 3, Home: 1, State: atlas.Lost, Successor: 4},
		{ID: 4, Home: 1, State: atlas.Retiring, Successor: 1, Recovery: &atlas.RecoveryReport{}},
	}
	h.atlas.Store(next)
	h.expect(h.send("GET /v1/shelves/3/recovery", ""), 200, `"inherited_from":[2]`)
}

// Bug 1150.
func TestAPlanIsNotShownForAShelfThatItDoesNotCover(t *testing.T) {
	h := start(t, Config{})
	next, sources := h.Atlas().Edit(), []atlas.Source{{Shelf: 1}}
	next.Shelves = []atlas.Shelf{
		{ID: 1, Home: 1, State: atlas.Lost, Stranded: true, Successor: 3, Review: true},
		{ID: 2, Home: 2, State: atlas.Lost, Stranded: true, Successor: 3},
		{ID: 3, Home: 1, Inputs: &atlas.Inputs{Sources: sources}, Recovery: &atlas.RecoveryReport{Sources: sources}},
	}
	h.atlas.Store(next)
	h.expect(h.send("GET /v1/shelves/1/recovery", ""), 200, `"awaits_approval":true`)
	h.expect(h.send("GET /v1/shelves/2/recovery", ""), 200, `"successor":0,"done":false,"awaited_shelves":[3]`)
}

// Bug 1125. The lost shelf was nobody's heir.
func TestAReportWarnsOfBucketsThatNoSurvivorHad(t *testing.T) {
	h := start(t, Config{})
	next := h.Atlas().Edit()
	next.Shelves = []atlas.Shelf{
		{ID: 1, Home: 2, State: atlas.Retired, Successor: 4, Heirs: []object.ShelfID{4}},
		{ID: 2, Home: 1, State: atlas.Lost, Successor: 3},
		{ID: 3, Home: 1, State: atlas.Open, Recovery: &atlas.RecoveryReport{Buckets: 9, Copied: 7}},
		{ID: 4, Home: 2, State: atlas.Open},
	}
	h.atlas.Store(next)
	report := h.expect(h.send("GET /v1/shelves/2/recovery", ""), 200, `"blank_buckets":2`)
	h.expect(report, 200, `"inherited_from":[1]`)
}
