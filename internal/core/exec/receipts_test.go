package exec

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestARefusalIsFoundOnlyByItsOwnAttempt(t *testing.T) {
	refused, retry := request(10, "a"), request(10, "a")
	retry.ReplyTo.RequestID++
	o := &object.Object{Key: "a", Receipts: []object.Receipt{{ID: attemptID(refused.Op.ID, refused.ReplyTo)}}}
	if findReceipt(shelf.New(1), o, refused).receipt == nil {
		t.Error("a copy of the refused attempt could run")
	}
	if found := findReceipt(shelf.New(1), o, retry); found != (receiptLookup{}) {
		t.Errorf("the client's retry finds %+v", found)
	}
}

func TestAReceiptIsFoundWhileItsSpillHasYetToCommit(t *testing.T) {
	r, committed := request(10, "a"), shelf.New(1)
	arriving := &object.Object{Key: "a", Receipts: []object.Receipt{{ID: r.Op.ID}}}
	committed.Apply(&shelf.Change{Take: &shelf.Parcel{Taker: committed.ID, Number: 1, Objects: []*object.Object{arriving}}})
	drafted := &object.Object{Key: "a", Spills: []object.Spill{{Shelf: 1, Dates: object.Dates{Through: 10}}}}
	if findReceipt(committed, drafted, r).receipt == nil {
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
		if got := spillCount(c.drafted, c.committed); got != c.want {
			t.Errorf("%s: %d are spilled, want %d", name, got, c.want)
		}
	}
}
