package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/knownbug"
)

// slowScene is a scene whose survivor takes over a minute to send its replica, at about a page a second.
func slowScene() *scene {
	s := largeScene(2000, 0)
	s.env.Scale = func(threshold int) int { return min(threshold, 1) }
	var passedAt time.Duration
	s.drops = func(m wire.Message) bool {
		if _, fetch := m.(*wire.FetchReplica); !fetch {
			return false
		}
		if s.env.Now-passedAt < time.Second {
			return true
		}
		passedAt = s.env.Now
		return false
	}
	return s
}

func TestAShelfWhoseVoterIsSendingIsNotCalledUnfenced(t *testing.T) {
	s := slowScene()
	s.run(30 * time.Second)
	late := s.shelf(successor).Report(atlas.ShelfReport{}).WaitingOn
	if !late.Equal(&atlas.WaitingOn{Proxies: []object.ProxyID{lost}}) {
		t.Errorf("while the voter sends, the successor waits on %+v", late)
	}

	a := s.env.View.Edit()
	a.Proxies[0].State = atlas.Absent
	s.env.View = atlas.NewView(a)
	s.run(time.Minute)
	late = s.shelf(successor).Report(atlas.ShelfReport{}).WaitingOn
	if late == nil || !slices.Equal(late.Unfenced, []object.ShelfID{lost}) {
		t.Errorf("once it has died half way, the successor waits on %+v", late)
	}
}

func TestARecoveryGetsOnThoughItsTermsAreShort(t *testing.T) {
	if knownbug.Fails(t, 329, `the fetch is not over after`) {
		return
	}
	const terms = 20
	s := slowScene()
	for range terms {
		l := &s.live[0]
		l.Participant = New(s.env, l.leader, s.router)
		s.run(55 * time.Second)
		if l.coordinator == nil || l.coordinator.round.Number > 0 {
			return
		}
	}
	t.Errorf("the fetch is not over after %d terms", terms)
}
