package proxy_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/lab/sim"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

func TestALateCopyOfACommandDoesNotUndoTheNext(t *testing.T) {
	c := start(t, sim.Options{Regions: 3})
	asker := follower(c, "tokyo")
	leader := c.MachineOf(c.Survey(asker.Name).Leader)
	var copied *wire.Petition
	c.Watch(func(_, _ *sim.Machine, m wire.Message) bool {
		if petition, ok := m.(*wire.Petition); ok && petition.Command != nil && petition.Command.AddToken != nil {
			copied = petition
		}
		return true
	})
	before := len(c.Atlas().Tokens)
	for _, command := range []atlas.Command{{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}}, {RevokeToken: "leaked"}} {
		if verdict := c.Command(asker.Name, command); verdict.Status != object.Succeeded {
			t.Fatal(verdict.Detail)
		}
	}
	c.Inject(asker, leader, copied)
	if c.Advance(3 * time.Second); len(c.Atlas().Tokens) != before {
		t.Error("a revoked token is valid again")
	}
}
