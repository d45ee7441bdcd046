package sim

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// The writes share one log entry, so the checker sees none of them shrink the value.
func TestAValueThatShrinksWithinOneEntryIsToldFromOneThatGrows(t *testing.T) {
	cs := &clients{workload: &workload{cluster: &Cluster{checker: newChecker()}}}
	sizes := []int{51, 3886, 1835, 1830, 2000}
	for i, size := range sizes {
		e := &clientOp{}
		e.Op = object.Operation{ID: object.NewOpID(object.Millis(i), 0, 0), Keys: []object.Key{"k"}, Writes: 1, Txn: &object.Txn{Put: []object.Put{{Value: make([]byte, size)}}}}
		cs.clientOps = append(cs.clientOps, e)
		cs.cluster.checker.receipts[e.Op.ID], _ = (&object.Outcome{Versions: []object.Version{object.Version(i + 1)}}).MarshalMsg(nil)
	}
	for i, size := range sizes {
		if got := cs.shrank(written{"k", object.Version(i + 1)}); got != (size == 1835) {
			t.Errorf("the write of %d bytes shrank its value: %v", size, got)
		}
	}
}
