package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// leapt is the move count of what the first successor revived.
const leapt = 1 << epochShift

// loseSuccessors gives the scene a past in which some successors were lost, one after the other. It returns the first.
func (s *scene) loseSuccessors(count int) object.ShelfID {
	a := s.env.View.Edit()
	for range count {
		id := object.ShelfID(len(a.Shelves) + 1)
		a.Shelves = append(a.Shelves, atlas.Shelf{ID: id, Home: lost, State: atlas.Open, Voters: []object.ProxyID{lost}, AssumedStopped: true})
		a.Shelf(lost).Successor = id
		a.DeclareLost(a.Shelf(id))
		a.Shelf(id).Successor = successor
	}
	a.Shelf(lost).Successor = successor
	s.env.View = atlas.NewView(a)
	return bystander + 1
}

func (s *scene) report(t *testing.T) *atlas.RecoveryReport {
	t.Helper()
	s.run(time.Minute)
	report := s.shelf(successor).leader.Committed.Recovery
	if !report.Covers(lost) {
		t.Fatalf("the recovery has not ended: %+v", report)
	}
	return report
}

// No successor has a survivor, and no record of any lost shelf has the names in the east.
func TestWhatALostSuccessorRevivedIsReported(t *testing.T) {
	for losses := 1; losses <= 2; losses++ {
		s := newScene()
		s.loseSuccessors(losses)
		s.shelf(bystander).leader.Revive(&shelf.Revival{Objects: []*object.Object{
			{Key: key, Value: []byte("1"), Moves: leapt + 1},
			{Key: "unknown@east", Value: []byte("1"), Moves: leapt + 1},
			{Key: "stub@east", Moves: leapt + 1},
			{Key: "untouched@east", Value: []byte("1"), Moves: 7},
		}})
		r := s.report(t)
		if !slices.Equal(slices.Sorted(slices.Values(r.Revived.Keys)), []object.Key{key, "unknown@east"}) || !slices.Equal(r.Lost.Keys, []object.Key{"stub@east"}) {
			t.Errorf("after %d lost successors, the report is %+v", losses, r)
		}
	}
}

func TestAnAbsenceThatALostSuccessorLeftIsALoss(t *testing.T) {
	rebuilt := shelf.PackedBucket{ID: key.Bucket(), Moves: leapt}
	for name, test := range map[string]struct{ onSuccessor, onBystander shelf.Revival }{
		"a stub":                           {onSuccessor: shelf.Revival{Objects: []*object.Object{{Key: key, Moves: leapt}}}},
		"reclaimed on the successor":       {onSuccessor: shelf.Revival{Buckets: []shelf.PackedBucket{rebuilt}}},
		"reclaimed by a bucket that lives": {onBystander: shelf.Revival{Buckets: []shelf.PackedBucket{rebuilt}}},
	} {
		s := newScene()
		id := s.loseSuccessors(1)
		s.frozen = append(s.frozen, Freeze(tail{entry(shelf.Change{Revive: &test.onSuccessor})}, shelf.New(id)))
		s.shelf(bystander).leader.Revive(&test.onBystander)
		r := s.report(t)
		if o := s.shelf(successor).leader.Committed.Objects.Get(key); o != nil && o.Exists() || !slices.Equal(r.Lost.Keys, []object.Key{key}) {
			t.Errorf("%s: the successor has %+v, and the report is %+v", name, o, r)
		}
	}
}

func TestWhatNoLostSuccessorHadReachedIsRevived(t *testing.T) {
	s := newScene()
	s.loseSuccessors(1)
	if r := s.report(t); !slices.Equal(r.Revived.Keys, []object.Key{key}) || r.Lost.Count > 0 {
		t.Errorf("the report is %+v", r)
	}
}
