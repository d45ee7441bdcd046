package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAPermitThatWasDatedByFastClocksCoversNothing(t *testing.T) {
	f := newFixture()
	g := newGate(f.Env, hearing(f, noon), nil, nil)
	if !g.covers(noon, noon+10_000) || g.covers(noon, noon+hour) {
		t.Error("only a permit that ends within its length should cover a request")
	}
}

func TestTheGateHoldsAnAnswerWhoseShelfKnowsALaterRevocation(t *testing.T) {
	f := newFixture()
	g := newGate(f.Env, hearing(f, noon), nil, nil)
	opens := func(judged uint64) bool {
		return g.opensFor(clientAttempt{Attempt: object.Attempt{Sent: noon, Judged: judged}}, &wire.Answer{Shelf: 1, Permitted: noon + 10_000, Revoked: 7})
	}
	if opens(6) || !opens(7) {
		t.Error("only a token that was judged by the revocation's atlas, or a later one, should pass")
	}
}
