package invariants

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/synthetic"
)

// mistakes each spoil a checkout that has just run. Its keys are a cart, blocks and a counter, which had the values before.
// Unlike with a lie, all later answers agree with the mistake.
var mistakes = map[string]func(r *synthetic.Run, before []object.Value){
	"none":          func(*synthetic.Run, []object.Value) {}, // or a check that always gave up would pass
	"applied twice": func(r *synthetic.Run, _ []object.Value) { r.Apply() },
	"cart lost":     func(r *synthetic.Run, before []object.Value) { r.Objects[r.Op.Keys[0]] = before[0] },
	"block lost":    func(r *synthetic.Run, before []object.Value) { r.Objects[r.Op.Keys[1]] = before[1] },
	"counter lost": func(r *synthetic.Run, before []object.Value) {
		r.Objects[r.Op.Keys[r.Op.Writes-1]] = before[r.Op.Writes-1]
	},
	"block's value lost": func(r *synthetic.Run, before []object.Value) {
		r.Objects[r.Op.Keys[1]] = object.Value{Version: r.Objects[r.Op.Keys[1]].Version, JSON: before[1].JSON}
	},
}

// buysInTheTrouble picks a checkout of the sale that needs no hold, and so can succeed twice.
func buysInTheTrouble(r *synthetic.Run) bool {
	call := r.Op.Call
	return r.At > 2*time.Second && call != nil && call.Function == shop.Checkout && len(call.Args) > 0 && strings.HasPrefix(string(r.Op.Keys[1]), "event/0/block/")
}

func TestFindsAMistakeOfTheStoreOnABadDay(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, mistake := range mistakes {
		for _, unanswered := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/unanswered=%t", name, unanswered), func(t *testing.T) {
				t.Parallel()
				day, made := badDays[0], false
				day.store = func(r *synthetic.Run) object.Outcome {
					if made || r.Unanswered != unanswered || !buysInTheTrouble(r) {
						return r.Apply()
					}
					var before []object.Value
					for _, key := range r.Op.Keys {
						before = append(before, r.Objects[key])
					}
					outcome := r.Apply()
					if outcome.Status == object.Succeeded {
						mistake(r, before)
						made = true
					}
					return outcome
				}
				verdict, err := Audit(shop.PlainSource, day.play(t), history.Options{Patience: 100_000})
				if err != nil || !made {
					t.Fatalf("the mistake was made: %t; %v", made, err)
				}
				if verdict.OK() != (name == "none") {
					t.Errorf("the verdict is %v", verdict.Violations)
				}
			})
		}
	}
}
