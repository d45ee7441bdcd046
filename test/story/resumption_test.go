package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The simulator's checker allows no second history, so the witness's atlas is made by hand.
func TestAForgottenAtlasDoesNotDisplaceTheOneThatWentOn(t *testing.T) {
	for name, resume := range map[string]func([]*sim.Machine){"by themselves": func([]*sim.Machine) {}, "once confirmed": confirmDisks} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				forgotten := s.Atlas().Edit()
				forgotten.Version += 1000
				restartAfter(s, time.Second, s.Machines()...)
				resume(s.Machines())
				s.MustSettle()
				token := atlas.Token{Name: "since", Hash: []byte("hash")}
				if result := s.Command("osaka-1", atlas.Command{AddToken: &token}); result.Status != object.Succeeded {
					t.Fatal(result.Detail)
				}
				s.Inject(s.Machine("seoul-2"), s.Machine("osaka-1"), forgotten)
				s.Advance(3 * time.Second)
				for _, m := range s.Machines() {
					if !slices.ContainsFunc(m.RunningAtlas().Tokens, func(kept atlas.Token) bool { return kept.Name == token.Name }) {
						t.Fatalf("%s has lost a token that was confirmed", m)
					}
				}
				if update := s.Atlas().Since(forgotten.Version); update != atlas.Update(s.Atlas()) {
					t.Error("the witness would be sent only changes, to an atlas of another history")
				}
			})
		})
	}
}

func TestTheAtlasLeapsThoughItsLeaderHasNotRestarted(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		forgotten, leader := s.Atlas().Version+1000, atlasLeaderOf(s)
		restartAfter(s, 4*time.Second, slices.DeleteFunc(atlasVoters(s), func(m *sim.Machine) bool { return m == leader })...)
		s.Advance(5 * time.Second)
		s.MustSettle()
		if s.Atlas().Version <= forgotten {
			t.Fatalf("a forgotten atlas could displace version %d", s.Atlas().Version)
		}
		resumed := s.Atlas().Resumed
		restartAfter(s, 6*time.Second, atlasLeaderOf(s))
		s.MustSettle()
		if s.Atlas().Resumed != resumed {
			t.Error("an ordinary failover leaps too")
		}
	})
}

func atlasLeaderOf(s *story.Stage) *sim.Machine {
	for _, m := range atlasVoters(s) {
		if m.Running() && slices.ContainsFunc(m.Core().Stats().Groups, func(r node.ReplicaState) bool { return r.ID == 0 && r.Leader == m.ID() }) {
			return m
		}
	}
	return nil
}
