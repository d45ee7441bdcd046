package custody

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// crowded is a shelf with some idle stubs and some forwards, as a follower has it.
func crowded(t *testing.T, stubs, forwards int) *shelf.State {
	t.Helper()
	parcel, revival := &shelf.Parcel{Giver: far, Taker: here, Number: 1}, &shelf.Revival{}
	for n := range stubs {
		parcel.Objects = append(parcel.Objects, &object.Object{Key: object.Key(fmt.Sprintf("stub/%d@east", n)), Moves: 1})
	}
	for n := range forwards {
		revival.Forwards = append(revival.Forwards, object.Arrow{Key: object.Key(fmt.Sprintf("gone/%d@east", n)), Place: object.Place{Shelf: far, Moves: 2}})
	}
	state := shelf.New(here)
	state.Apply(&shelf.Change{Take: parcel})
	state.Apply(&shelf.Change{Revive: revival})
	state, err := shelf.Restore(here, state.Snapshot().Bytes())
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func allocated(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// A leader sends no heartbeat during a round. Bytes allocated stand in for the time, which a busy machine would blur.
func TestNoRoundOfALeaderGoesOverAWholeShelf(t *testing.T) {
	const count, mostBytesEach = 40_000, 4
	state := crowded(t, count, count)
	var r *rig
	for _, round := range []struct {
		name string
		work func()
	}{
		{"beginning a term", func() { r = lead(state, 1) }},
		{"a snapshot", func() { state.Snapshot() }},
		{"a backup's marker", func() { state.Contents() }},
		{"a report", func() { state.Vacant() }},
		{"beginning a sweep", func() { r.Draft.Walk() }},
		{"passing on forwards", func() {
			r.env.Scale = func(int) int { return 2 }
			r.env.Now += directoryEvery
			r.maintenance.updateDirectories()
		}},
		{"beginning to retire", func() {
			self := r.env.View.Shelf(here)
			self.State, self.Successor = atlas.Retiring, halfway
			r.maintenance.retire()
		}},
	} {
		if bytes := allocated(round.work); bytes > count*mostBytesEach {
			t.Errorf("%s takes %d bytes for each object", round.name, bytes/count)
		}
	}
}

func TestEveryInheritedForwardIsOfferedThoughTheyTakeTurns(t *testing.T) {
	const count, limit = 200, 2
	r := lead(crowded(t, 0, count), 1)
	r.env.Scale = func(int) int { return limit }
	for range count / limit {
		r.env.Now += directoryEvery
		r.maintenance.updateDirectories()
		for _, update := range sent[*wire.UpdateDirectory](r) {
			r.Receive(&wire.DirectoryUpdated{From: update.To, To: here, Arrows: update.Arrows})
		}
	}
	if left := r.Draft.Forwards.Len(); left > 0 {
		t.Errorf("%d of %d forwards are left", left, count)
	}
}

func TestARetiringShelfWaitsForItsForwardsToBeDropped(t *testing.T) {
	for forwards, gives := range map[int]bool{10: true, retiringForwards: false} {
		r := lead(crowded(t, 10, forwards), 1)
		self := r.env.View.Shelf(here)
		self.State, self.Successor = atlas.Retiring, halfway
		r.maintenance.retire()
		if left := r.Draft.Objects.Len(); (left == 0) != gives {
			t.Errorf("with %d forwards it keeps %d objects", forwards, left)
		}
	}
}

func TestARetiringShelfGivesNoMoreObjectsThanItHasRoomForForwards(t *testing.T) {
	const room = 100
	r := lead(crowded(t, 10*room, retiringForwards-room), 1)
	self := r.env.View.Shelf(here)
	self.State, self.Successor = atlas.Retiring, halfway
	r.maintenance.retire()
	if given := 10*room - r.Draft.Objects.Len(); given != room {
		t.Errorf("with room for %d forwards it gives %d objects", room, given)
	}
}

func TestARetiringShelfWaitsForItsSuccessorsFollowers(t *testing.T) {
	r := lead(crowded(t, 5000, 0), 1)
	self := r.env.View.Shelf(here)
	self.State, self.Successor = atlas.Retiring, halfway
	step := func() (given int) {
		before := r.Draft.Objects.Len()
		r.maintenance.retire()
		r.commitAll()
		return before - r.Draft.Objects.Len()
	}
	first := step()
	r.Receive(&wire.Taken{Giver: here, Taker: halfway, Number: 1})
	afterTake := step()
	flush := sent[*wire.Flush](r)[0]
	r.Receive(&wire.Flushed{From: halfway, To: here, Term: flush.Term, Step: flush.Step})
	if afterFlush := step(); first == 0 || afterTake > 0 || afterFlush == 0 {
		t.Errorf("it gives %d objects, %d once those are taken, and %d once they are flushed", first, afterTake, afterFlush)
	}
}

func TestAFlushOfAnIdleShelfTakesACommitLikeAnyOther(t *testing.T) {
	r := lead(crowded(t, 1, 0), 1)
	r.commitAll()
	r.Receive(&wire.Flush{From: halfway, To: here, Step: 1})
	r.Release()
	early := len(sent[*wire.Flushed](r))
	r.commitAll()
	if late := len(sent[*wire.Flushed](r)); early != 0 || late != 1 {
		t.Errorf("it is answered %d times before a commit, and %d after", early, late)
	}
}

func TestAGiveIsFlushedByBothShelvesAtOnceAndWaitsForBoth(t *testing.T) {
	r := lead(crowded(t, 1, 0), 1)
	r.raft.unflushed = true
	r.Bulk.Sent(halfway, r.Bulk.Room(halfway))
	r.commitAll()
	flushes := sent[*wire.Flush](r)
	if len(flushes) == 0 {
		t.Fatal("the taker is not asked before the giver's followers have answered")
	}
	r.Receive(&wire.Flushed{From: halfway, To: here, Term: flushes[0].Term, Step: flushes[0].Step})
	early := r.Bulk.Room(halfway)
	r.raft.unflushed = false
	r.Release()
	if late := r.Bulk.Room(halfway); early > 0 || late <= 0 {
		t.Errorf("there is room for %d bytes after the taker's flush, and for %d after both", early, late)
	}
}
