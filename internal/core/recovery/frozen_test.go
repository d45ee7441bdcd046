package recovery

import (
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
