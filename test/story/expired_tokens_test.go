package story_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestExpiredTokensLeaveTheAtlasButNotOnAWrongClocksWord(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		before := len(s.Atlas().Tokens)
		for i := range 200 {
			token := atlas.Token{Name: fmt.Sprint("job-", i), Hash: []byte{byte(i)}, Scopes: atlas.ScopeRead, Expires: s.Wall() + 20_000 + object.Millis(i+i/100*3_600_000)}
			s.Machine("osaka-1").Command(atlas.Command{AddToken: &token}, sim.Timeout, func(node.CommandResult) {})
			s.Advance(50 * time.Millisecond)
		}
		s.Await("all the tokens", func() bool { return len(s.Atlas().Tokens) == before+200 })
		for _, p := range s.Atlas().Proxies {
			s.MachineOf(p.ID).SetWallError(24 * time.Hour)
		}
		s.Advance(time.Minute)
		tokens := s.Atlas().Tokens
		if len(tokens) != before+100+64 || !slices.ContainsFunc(tokens, func(token atlas.Token) bool { return token.Name == "job-99" }) {
			t.Errorf("%d are left, and not the 100 that last an hour and the 64 that have expired last", len(tokens)-before)
		}
	})
}
