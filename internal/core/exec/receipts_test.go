package exec

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func holding(o *object.Object) *shelf.State {
	s := shelf.New(1)
	s.Apply(&shelf.Change{Take: &shelf.Parcel{Taker: s.ID, Number: 1, Objects: []*object.Object{o}}})
	return s
}

func TestARefusalIsFoundOnlyByItsOwnAttempt(t *testing.T) {
	refused, retry := request(10, "a"), request(10, "a")
	retry.ReplyTo.RequestID++
	o := &object.Object{Key: "a", Receipts: []object.Receipt{{ID: attemptID(refused.Op.ID, refused.ReplyTo)}}}
	if findReceipt(holding(o), shelf.New(1), refused).receipt == nil {
		t.Error("a copy of the refused attempt could run")
	}
	if found := findReceipt(holding(o), shelf.New(1), retry); found != (receiptLookup{}) {
		t.Errorf("the client's retry finds %+v", found)
	}
}

func TestAReceiptIsFoundWhileItsSpillHasYetToCommit(t *testing.T) {
	r := request(10, "a")
	committed := holding(&object.Object{Key: "a", Receipts: []object.Receipt{{ID: r.Op.ID}}})
	drafted := &object.Object{Key: "a", Spills: []object.Spill{{Shelf: 1, Dates: object.Dates{Through: 10}}}}
	if findReceipt(holding(drafted), committed, r).receipt == nil {
		t.Error("the operation could run twice")
	}
}

func TestOnlyCommittedReceiptsAreSpilled(t *testing.T) {
	with := func(first, count int) *object.Object {
		o := &object.Object{}
		for i := range count {
			o.Receipts = append(o.Receipts, object.Receipt{ID: object.NewOpID(object.Millis(first+i), 0, 0)})
		}
		return o
	}
	for name, c := range map[string]struct {
		drafted, committed *object.Object
		want               int
	}{
		"too many have committed":     {with(1, 400), with(1, 300), 300 - carriedReceipts/2},
		"most have yet to commit":     {with(1, 400), with(1, 10), 0},
		"a spill has yet to commit":   {with(173, 400), with(1, 300), 0},
		"the object has just arrived": {with(1, 400), nil, 0},
	} {
		if got := spillCount(c.drafted, c.committed, nil); got != c.want {
			t.Errorf("%s: %d are spilled, want %d", name, got, c.want)
		}
	}
}
