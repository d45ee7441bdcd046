package node

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAMoveIsLackedOnlyIfNoCommittedEntryHasIt(t *testing.T) {
	const own, other, third = 1, 2, 3
	give := func(to object.ShelfID) shelf.Change {
		return shelf.Change{Give: &shelf.Give{Lane: shelf.Lane{Peer: to}}}
	}
	take := shelf.Change{Take: &shelf.Parcel{Giver: other, Taker: own, Number: 1}}
	for name, c := range map[string]struct {
		far       wire.SettledLane
		unapplied shelf.Change
		lacks     bool
	}{
		"a give":                           {wire.SettledLane{Taken: 1}, give(other), false},
		"one give of two":                  {wire.SettledLane{Taken: 2}, give(other), true},
		"a give to a third shelf":          {wire.SettledLane{Taken: 1}, give(third), true},
		"a give in the other lane":         {wire.SettledLane{Taken: 1, Express: true}, give(other), true},
		"an adopted give":                  {wire.SettledLane{Taken: 1, Express: true}, shelf.Change{AdoptGive: &shelf.AdoptGive{Taker: other}}, false},
		"a take":                           {wire.SettledLane{Given: 1}, take, false},
		"one take of two":                  {wire.SettledLane{Given: 2}, take, true},
		"a parcel that a seal sent back":   {wire.SettledLane{Given: 1}, shelf.Change{Seal: true}, false},
		"a give that is lost after a seal": {wire.SettledLane{Taken: 1}, shelf.Change{Seal: true}, true},
	} {
		data, err := shelf.Entry{c.unapplied}.MarshalMsg(nil)
		if err != nil {
			t.Fatal(err)
		}
		c.far.Peer = own
		end := &wire.LogEnd{Last: object.Mark{Shelf: other}, Lanes: []wire.SettledLane{c.far}}
		if got := lacksMove(&shelf.State{ID: own}, slices.Values([][]byte{data}), end); got != c.lacks {
			t.Errorf("%s: it is said to lack a move: %t", name, got)
		}
	}
}
