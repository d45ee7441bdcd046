package custody

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestTheLastReceiptOfALargeShelfExpiresWithinAMinute(t *testing.T) {
	objects := make([]*object.Object, 300_001)
	for i := range objects {
		objects[i] = &object.Object{Key: object.Key(fmt.Sprintf("z/%06d", i)), Value: []byte("1"), Version: 1}
	}
	last := objects[len(objects)-1].Key
	receipt := &shelf.Record{Key: last, Receipt: object.Receipt{ID: object.NewOpID(1, 0, 0)}}
	r := lead(stocked(shelf.Change{Revive: &shelf.Revival{Objects: objects}}, shelf.Change{Record: receipt}), 1)
	if len(r.Draft.Objects.Peek(last).Receipts) != 1 {
		t.Fatal("there is no receipt to begin with")
	}
	r.env.Now += r.env.View.Settings.Receipts
	for range time.Minute / replica.TickEvery {
		r.env.Now += replica.TickEvery
		r.maintenance.sweep(object.Millis(time.Hour.Milliseconds()))
	}
	if len(r.Draft.Objects.Peek(last).Receipts) > 0 {
		t.Error("the receipt is still there")
	}
}
