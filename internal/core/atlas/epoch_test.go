package atlas

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
)

// Each step sets back all that the earlier ones have raised.
func TestTheEpochRisesThoughLossesAreForgotten(t *testing.T) {
	lost := []Shelf{{State: Lost}, {State: Lost}}
	recovered := FirstReplicated.NextGeneration()
	history := []Atlas{
		{Version: FirstReplicated, Restore: Restore{Stage: Closing, Floor: 9 << 32}},
		{Version: FirstReplicated, Shelves: lost[:1]},
		{Version: FirstReplicated, Shelves: lost},
		{Version: recovered},
		{Version: recovered.NextGeneration(), Shelves: lost},
		{Version: FirstReplicated, Restore: Restore{Stage: Restored, Floor: 1<<32 + 7}},
		{Version: recovered, Shelves: lost, Restore: Restore{Stage: Restored, Floor: 1<<32 + 7}},
		{Version: FirstReplicated, Restore: Restore{Stage: Restored, Floor: 2<<32 + 7}},
	}
	for i := range history {
		a := &history[i]
		if a.Format = format.At(1); a.Epoch() != 0 {
			t.Errorf("step %d has epoch %d at cluster version 1", i, a.Epoch())
		}
		a.Format = format.At(2)
		if i == 0 && a.Epoch() != 0 || i > 0 && a.Epoch() <= history[i-1].Epoch() {
			t.Errorf("step %d has epoch %d", i, a.Epoch())
		}
	}
}
