package node

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestATokenIsCheckedByTheNewestAtlasOfMostProxies(t *testing.T) {
	for _, c := range []struct {
		answers object.ProxyID
		revoked bool // by the atlas of the last to answer
		refusal string
	}{{4, false, ""}, {3, false, "with --data"}, {4, true, "revoked"}} {
		f := newFixture()
		hash, valid := []byte("hash"), f.View.Edit()
		valid.Tokens = []atlas.Token{{Name: "admin", Hash: hash}}
		check := tokenCheck{env: f.Env, rand: fixedRand(), adopt: func(a *atlas.Atlas, _ object.ProxyID) { f.Adopt(atlas.NewView(a)) }}
		check.adopt(valid, 0)
		var result *CommandResult
		check.start(hash, time.Minute, func(got CommandResult) { result = &got })
		for id := range c.answers {
			answer := &wire.AtlasCopy{RequestID: check.poll.requestID}
			if c.revoked && id+1 == c.answers {
				answer.Agreed = valid.Edit()
				answer.Agreed.Tokens = nil
			}
			check.onCopy(id+1, answer)
		}
		for ; result == nil; f.Now += atlasPollEvery {
			check.tick()
		}
		if (result.Status == object.Succeeded) != (c.refusal == "") || !strings.Contains(result.Detail, c.refusal) {
			t.Errorf("%+v: %+v", c, result)
		}
	}
}
