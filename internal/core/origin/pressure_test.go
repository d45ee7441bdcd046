package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestOneCallASecondGetsATrialUnlessItHasBeenRefused(t *testing.T) {
	call := func(args string) *object.Operation {
		return &object.Operation{Keys: []object.Key{"k"}, Writes: 1, Call: &object.Call{Module: "m", Function: "f", Args: []byte(args)}}
	}
	p, now := newPressures(), time.Minute
	p.note(call("1"), Failure(object.Overloaded, budget.Refusal), now)
	for i, c := range []struct {
		args    string
		after   time.Duration
		granted bool
	}{{"1", 0, false}, {"2", 0, true}, {"3", trialGap - 1, false}, {"3", trialGap, true}} {
		if granted := p.grantTrial(call(c.args), now+c.after); granted != c.granted {
			t.Errorf("call %d is granted a trial: %v", i+1, granted)
		}
	}
}
