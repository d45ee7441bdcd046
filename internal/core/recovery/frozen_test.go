package recovery

import (
	"fmt"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

const key = object.Key("a@west")

// tail is a group whose log ends in entries that have not been applied.
type tail [][]byte

func (tail) Freeze()                               {}
func (tail) Frozen() bool                          { return true }
func (tail) Drop()                                 {}
func (t tail) Remains() (uint64, uint64, [][]byte) { return 2, 9, t }

func entry(changes ...shelf.Change) []byte {
	data, _ := shelf.Entry(changes).MarshalMsg(nil)
	return data
}

func TestAFrozenReplicaTellsOfItsWholeLogAndItsOutbox(t *testing.T) {
	applied := shelf.New(1)
	frozen := Freeze(tail{
		entry(shelf.Change{CreateBuckets: new("west")}, shelf.Change{Allocate: key}),
		entry(shelf.Change{Give: &shelf.Give{Lane: shelf.Lane{Peer: 2}, Objects: []shelf.Transfer{{Key: key}}}}),
	}, applied)
	var got inventory
	if _, err := got.UnmarshalMsg(frozen.answer.data); err != nil {
		t.Fatal(err)
	}
	if got.Term != 2 || got.Index != 9 || len(got.Remains.Objects) != 1 || len(got.Remains.Forwards) != 1 {
		t.Errorf("term %d, index %d, objects %v, forwards %v", got.Term, got.Index, got.Remains.Objects, got.Remains.Forwards)
	}
	if !applied.Empty() {
		t.Error("the applied state has changed")
	}
}

// The survivor is a deposed leader. Its successor never had the last entries, and the key lives on.
func TestOnlyAReclaimThatWasAppliedShowsADelete(t *testing.T) {
	other := object.Key("0@west")
	for n := 1; other.Bucket() != key.Bucket(); n++ {
		other = object.Key(fmt.Sprint(n, "@west"))
	}
	allocate := func(k object.Key) []byte { return entry(shelf.Change{Allocate: k}) }
	reclaim := func(k object.Key) []byte { return entry(shelf.Change{Reclaim: k}) }
	for name, c := range map[string]struct {
		applied, unapplied [][]byte
		deleted            bool
	}{
		"another name raised the high water": {unapplied: tail{allocate(other), reclaim(other)}},
		"the name itself was reclaimed":      {applied: tail{allocate(key), allocate(other), reclaim(other)}, unapplied: tail{reclaim(key)}},
		"its reclaim was applied":            {applied: tail{allocate(key), reclaim(key)}, unapplied: tail{allocate(other)}, deleted: true},
	} {
		state := shelf.New(1)
		for _, data := range append(tail{entry(shelf.Change{CreateBuckets: new("west")})}, c.applied...) {
			if err := state.Replay(data); err != nil {
				t.Fatal(err)
			}
		}
		var got inventory
		if _, err := got.UnmarshalMsg(Freeze(tail(c.unapplied), state).answer.data); err != nil {
			t.Fatal(err)
		}
		known := newEvidence()
		known.addRemains(&got.Remains)
		known.work.run()
		if deleted := known.reclaimed(&object.Object{Key: key, Moves: 1}); deleted != c.deleted {
			t.Errorf("%s: deleted is %t", name, deleted)
		}
	}
}

func TestAFrozenReplicaStopsAtAChangeThatItDoesNotKnow(t *testing.T) {
	for name, data := range map[string][]byte{
		"nothing set":      entry(shelf.Change{}),
		"an unknown field": []byte("\x91\x81\xa6future\xc3"), // [{"future": true}]
	} {
		func() {
			defer func() { _ = recover() }()
			Freeze(tail{data}, shelf.New(1))
			t.Errorf("it answers from a log that has a change with %s", name)
		}()
	}
}
