package pull

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func want(taker object.ShelfID, at object.Millis) *wire.Want {
	return &wire.Want{Route: wire.Route{Key: "a"}, Taker: taker, Age: wire.Age{ID: object.NewOpID(at, 0, 0)}}
}

func TestOnlyAnOlderWantPassesAQueue(t *testing.T) {
	var wants wantMerger
	first, youngest, younger, older := want(1, 20), want(2, 40), want(3, 30), want(4, 10)
	for _, w := range []*wire.Want{first, youngest, younger, youngest, older} {
		if passed := wants.Pass(w, time.Second); passed != (w == first || w == older) {
			t.Errorf("the want of shelf %d passed: %v", w.Taker, passed)
		}
	}
	if held := wants.Release("a"); !slices.Equal(held, []*wire.Want{younger, youngest}) {
		t.Errorf("the queue had %v", held)
	}
}

func TestWantsDoNotQueueForEver(t *testing.T) {
	var wants wantMerger
	wants.Pass(want(1, 10), time.Second)
	wants.Pass(want(2, 20), time.Second)
	if early, late := wants.Expire(1100*time.Millisecond), wants.Expire(3*time.Second); len(early) != 0 || len(late) != 1 || !wants.Pass(late[0], 3*time.Second) {
		t.Errorf("%d wants went on early, and %d late", len(early), len(late))
	}
}
