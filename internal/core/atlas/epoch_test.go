package atlas

import (
	"testing"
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
		if i == 0 && a.Epoch() != 0 || i > 0 && a.Epoch() <= history[i-1].Epoch() {
			t.Errorf("step %d has epoch %d", i, a.Epoch())
		}
	}
}
