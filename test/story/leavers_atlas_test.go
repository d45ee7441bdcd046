package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

// As TestTheAtlasIsRecoveredByTwoProxiesThatAreUp, at the newest version. There it takes most of the roll.
func TestTheAtlasIsRecoveredWhileOneOfItsLastVotersIsLeaving(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 4, 3)
	voters := s.Names(s.Atlas().Voters)
	at, leaver, dead := voters[0], voters[1], voters[2:]
	if v := s.Command(at, atlas.Command{Leave: []string{leaver}}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	for _, name := range dead {
		s.Machine(name).Crash()
	}
	s.Advance(10 * time.Second)
	if s.Machine(leaver).Gone() {
		t.Fatal("it has left without the atlas")
	}
	if v := s.RecoverAtlas(at, dead...); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	newcomer := s.Add("virginia")
	s.Await("the newcomer's vote", func() bool {
		p := s.Atlas().ProxyNamed(newcomer.Name)
		return p != nil && slices.Contains(s.Atlas().Voters, p.ID)
	})
	s.Advance(5 * time.Second)
	s.Machine(at).Crash()
	s.Advance(5 * time.Second)
	s.Deploy(newcomer.Name, "m", loopSource)
}
