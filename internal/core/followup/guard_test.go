package followup_test

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
)

type gate struct{ open, entered bool }

func (g *gate) Enter(object.OpID, uint64) bool {
	g.entered = g.open
	return g.open
}

func (g *gate) Leave() { g.entered = false }

func TestACallRunsOnlyWithinItsGuard(t *testing.T) {
	e := &env.Env{View: atlas.NewView(&atlas.Atlas{})}
	for _, g := range []*gate{{open: true}, {open: false}} {
		ran := false
		effects, finished := followup.Guarded(e, g, &object.Operation{Call: &object.Call{}}, func() (object.Effects, bool) {
			ran = true
			if !g.entered {
				t.Error("it runs unguarded")
			}
			return object.Effects{}, true
		})
		if ran != g.open || g.entered || !finished || effects.Outcome.Error == g.open {
			t.Errorf("with the guard %+v, the effects are %+v", *g, effects)
		}
	}
}
