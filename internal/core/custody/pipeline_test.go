package custody

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestUrgencySaysWhenAnEntryIsProposed(t *testing.T) {
	for urgency, want := range map[Urgency]time.Duration{Lazy: lazyDelay, Soon: takeDelay, Urgent: 0, NewEntry: 0} {
		r := lead(stocked(), 1)
		began, called := r.env.Now, false
		r.applyLazy(shelf.Change{Stay: keyA})
		r.OnCommit(urgency, func() { called = true })
		r.propose()
		if waited := r.env.Now - began; waited != want || called {
			t.Errorf("urgency %d: proposed after %v, want %v; called too early: %v", urgency, waited, want, called)
		}
		r.commitOne()
		if !called {
			t.Errorf("urgency %d: not called", urgency)
		}
	}
}

func TestOnlyNewEntryCommitsWhenNothingHasChanged(t *testing.T) {
	for _, urgency := range []Urgency{Lazy, Soon, Urgent, NewEntry} {
		r := lead(stocked(), 1)
		called := false
		r.OnCommit(urgency, func() { called = true })
		r.propose()
		if proposed := len(r.raft.uncommitted) > 0; proposed != (urgency == NewEntry) || called == proposed {
			t.Errorf("urgency %d: proposed %v, called %v", urgency, proposed, called)
		}
	}
}

func TestACallbackAndAKeyWaitForTheLastEntryInFlight(t *testing.T) {
	r := lead(stocked(), 1)
	for range 2 {
		r.write(keyA)
		r.propose()
	}
	calls := 0
	r.OnCommit(Lazy, func() { calls++ })
	r.OnKeyCommit(keyA, func() { calls++ })
	r.commitOne()
	if calls != 0 || !r.isDirty(keyA) || r.Committed.Objects.Get(keyA).Version != 1 {
		t.Fatalf("after one entry of two: %d calls, dirty %v", calls, r.isDirty(keyA))
	}
	r.commitOne()
	if calls != 2 || r.isDirty(keyA) {
		t.Errorf("after both: %d calls, dirty %v", calls, r.isDirty(keyA))
	}
}

func TestABusyShelfSpacesItsEntries(t *testing.T) {
	r := lead(stocked(), 1)
	began := r.env.Now
	const entries = 20
	for n := range entries {
		r.write(keyA)
		r.propose()
		if n < entryBurst-1 && r.env.Now != began {
			t.Fatalf("entry %d of a quiet shelf has waited", n)
		}
	}
	if took := r.env.Now - began; took < (entries-entryBurst)*entryGap {
		t.Errorf("%d entries took only %v", entries, took)
	}
}

func TestAnEntryHasOnlyTheLastWriteOfAnObject(t *testing.T) {
	r := lead(stocked(), 1)
	for _, value := range []string{"1", "2", "3"} {
		r.Write(r.Draft.Objects.Get(keyA), []byte(value))
	}
	r.propose()
	var entry shelf.Entry
	if _, err := entry.UnmarshalMsg(r.raft.uncommitted[0]); err != nil {
		t.Fatal(err)
	}
	if len(entry) != 1 || string(entry[0].Write.Value) != "3" || entry[0].Write.Version != object.Version(3) {
		t.Errorf("the entry has %d changes, and first %+v", len(entry), entry[0].Write)
	}
}
