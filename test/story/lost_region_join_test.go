package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/story"
)

func addJoinToken(name string) atlas.Command {
	return atlas.Command{AddToken: &atlas.Token{Name: name, Hash: []byte(name), Scopes: atlas.ScopeJoin}}
}

// afterTheLossOfALargeRegion has four proxies of eight left, in Tokyo and Seoul.
func afterTheLossOfALargeRegion(t *testing.T) *story.Stage {
	s := story.Sized(t, 3, 2)
	s.Add("osaka")
	s.Add("osaka")
	s.MustSettle()
	for _, m := range s.In("osaka") {
		m.Crash()
	}
	s.Advance(15 * time.Second)
	return s
}

// This is step 3 of docs/lost-region.md, which comes before any proxy is removed.
func TestTheLossOfARegionThatHadHalfOfTheProxiesLeavesMostVotes(t *testing.T) {
	t.Parallel()
	const at = "seoul-1"
	s := afterTheLossOfALargeRegion(t)
	for i, c := range []atlas.Command{addJoinToken("join"), {RevokeToken: "join"}, {Remove: "osaka-4"}} {
		if v := s.Command(at, c); v.Status != object.Succeeded {
			t.Errorf("command %d: %s", i, v.Detail)
		}
	}
	newcomer := s.Add("frankfurt")
	s.Add("frankfurt")
	s.MustSettle()
	s.Expect(at, s.Create(newcomer.Name), "0")
}

func TestAJoinTokenOutwaitsALeaseWhileMostProxiesAnswer(t *testing.T) {
	story.Run(t, func(s *story.Stage) { expectInForceAtAnUnheardProxy(t, s, addJoinToken("join")) })
}
