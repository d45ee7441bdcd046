package node

import "testing"

func TestAPermitThatWasDatedByFastClocksCoversNothing(t *testing.T) {
	f := newFixture()
	f.View.Format.InUse = 2
	g := newGate(f.Env, hearing(f, noon), nil, nil)
	if !g.covers(noon, noon+10_000) || g.covers(noon, noon+hour) {
		t.Error("only a permit that ends within its length should cover a request")
	}
}
