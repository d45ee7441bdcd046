package exec

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestNoCallIsRejectedOnAReadThatMayNotCount(t *testing.T) {
	const far = 2
	for name, spoil := range map[string]func(*shelf.State, *wire.Answer){
		"nothing is wrong":       nil,
		"an object was left out": func(_ *shelf.State, a *wire.Answer) { a.Places[0] = object.Place{} },
		"its shelf is lost":      func(draft *shelf.State, _ *wire.Answer) { draft.Apply(new(shelf.FenceLost(far))) },
		"it is behind a marker":  func(_ *shelf.State, a *wire.Answer) { a.Cut = 9 },
	} {
		t.Run(name, func(t *testing.T) {
			leader := &custody.Leader{}
			leader.Draft = shelf.New(1)
			call := &doomedCall{
				request: &wire.OpRequest{Op: &object.Operation{Keys: []object.Key{"block"}}}, far: far, near: []nearState{{}},
				answer: &wire.Answer{Places: []object.Place{{Shelf: far, Moves: 1}}},
			}
			if spoil != nil {
				spoil(leader.Draft, call.answer)
			}
			x := rejections{runner: &runner{Shelf: &Shelf{Leader: leader}}}
			if holds := x.stillHolds(call); holds != (spoil == nil) {
				t.Errorf("that it counts is %v", holds)
			}
		})
	}
}
