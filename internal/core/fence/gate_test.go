package fence

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/walltime"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

const noon, hour = object.Millis(1_800_000_000_000), object.Millis(3_600_000)

func TestAPermitThatWasDatedByFastClocksCoversNothing(t *testing.T) {
	f := envtest.New()
	g := NewGate(f.Env, walltime.New(f.Env, &replica.Host{Wall: noon}), nil, nil)
	if !g.covers(noon, noon+10_000) || g.covers(noon, noon+hour) {
		t.Error("only a permit that ends within its length should cover a request")
	}
}

func TestTheGateHoldsAnAnswerWhoseShelfKnowsALaterRevocation(t *testing.T) {
	f := envtest.New()
	g := NewGate(f.Env, walltime.New(f.Env, &replica.Host{Wall: noon}), nil, nil)
	opens := func(judged uint64) bool {
		return g.OpensFor(Request{Attempt: object.Attempt{Sent: noon, Judged: judged}}, &wire.Answer{Shelf: 1, Permitted: noon + 10_000, Revoked: 7})
	}
	if opens(6) || !opens(7) {
		t.Error("only a token that was judged by the revocation's atlas, or a later one, should pass")
	}
}
