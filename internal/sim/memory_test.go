package sim

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

// Bugs 2282 and 2801. If one log entry has all these writes, it shows none of their sizes.
func TestAPutThatFollowsACallShrinksWhatWasPutBefore(t *testing.T) {
	cs := &clients{workload: &workload{cluster: &Cluster{checker: newChecker()}}}
	put := func(size int) object.Operation {
		return object.Operation{Txn: &object.Txn{Put: []object.Put{{Value: make([]byte, size)}}}}
	}
	call := object.Operation{Call: &object.Call{Module: module}}
	job := object.Operation{Call: &object.Call{Module: jobsModule}}
	for i, op := range []object.Operation{put(2000), call, put(3), call, put(3), call, put(2000), job, job, put(3), job} {
		op.ID, op.Keys, op.Writes = object.NewOpID(object.Millis(i), 1, 2), []object.Key{"k"}, 1
		e, version := new(clientOp), object.Version(i+1)
		e.Op = op
		cs.clientOps = append(cs.clientOps, e)
		cs.cluster.checker.receipts[op.ID], _ = (&object.Outcome{Versions: []object.Version{version}}).MarshalMsg(nil)
		if got := cs.shrank(written{"k", version}); got != (version == 3 || version == 8) {
			t.Errorf("whether version %d shrank is %v", version, got)
		}
	}
}
