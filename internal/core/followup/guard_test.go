package followup_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

type gate struct{ open, entered bool }

func (g *gate) Enter(object.OpID, uint64) bool {
	g.entered = g.open
	return g.open
}

func (g *gate) Delays(object.OpID, uint64) bool { return false }

func (g *gate) Leave() { g.entered = false }

func TestACallRunsOnlyWithinItsGuard(t *testing.T) {
	e := &env.Env{View: atlas.NewView(&atlas.Atlas{})}
	for _, g := range []*gate{{open: true}, {open: false}} {
		ran := false
		effects, finished := followup.Guarding(e, g, &object.FollowUp{Call: &object.Call{}})(func() (object.Effects, bool) {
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

// chances notes those that it is asked about.
type chances struct {
	gate
	seen map[uint64]bool
}

func (c *chances) Delays(_ object.OpID, chance uint64) bool {
	c.seen[chance] = true
	return false
}

func TestARetryGivesACallANewChanceWithItsGuard(t *testing.T) {
	run(t, func(s stage) {
		key := s.Create("osaka-2")
		e, guard := &env.Env{View: atlas.NewView(s.Atlas())}, &chances{seen: map[uint64]bool{}}
		s.plan("osaka-2", plan{In: 3600, Write: keys(key)}, key)
		for range 3 {
			s.Advance(time.Second)
			pending := s.list(wire.Pending).Found[0]
			followup.Delayed(e, guard, pending.FollowUp)
			s.step(pending, object.RetryFollowUp)
		}
		if len(guard.seen) != 3 {
			s.T.Errorf("with two retries it has had the chances %v", guard.seen)
		}
	})
}
