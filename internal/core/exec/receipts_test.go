package exec

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestARefusalIsFoundOnlyByItsOwnAttempt(t *testing.T) {
	refused, retry := request(10, "a"), request(10, "a")
	retry.ReplyTo.RequestID++
	o := &object.Object{Key: "a", Receipts: []object.Receipt{{ID: attemptID(refused.Op.ID, refused.ReplyTo)}}}
	if new(receipts).find(o, refused).receipt == nil {
		t.Error("a copy of the refused attempt could run")
	}
	if found := new(receipts).find(o, retry); found != (receiptLookup{}) {
		t.Errorf("the client's retry finds %+v", found)
	}
}
