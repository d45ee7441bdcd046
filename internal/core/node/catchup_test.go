package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestCatchingUpTakesTwoPeersAndTheirNewestAtlas(t *testing.T) {
	f := newFixture()
	c := catchUp{env: f.Env, rand: fixedRand()}
	c.onPong(2, &wire.Pong{Atlas: f.View.Version, Current: true})
	c.onPong(2, &wire.Pong{Atlas: f.View.Version, Current: true})
	if c.done {
		t.Fatal("one peer was enough")
	}
	newer := f.View.Edit()
	c.onPong(3, &wire.Pong{Atlas: newer.Version})
	if c.done {
		t.Fatal("it is done without the atlas that a peer has")
	}
	f.Adopt(atlas.NewView(newer))
	c.tick(false)
	if !c.done {
		t.Error("it is not done")
	}
}

func TestPeersThatHaveJustStartedTooAreEnoughOnlyIfTheyAreMost(t *testing.T) {
	f := newFixture()
	c := catchUp{env: f.Env, rand: fixedRand(), began: f.Now}
	expect := func(want Freshness) {
		t.Helper()
		if got := c.freshness(); got != want {
			t.Fatalf("having heard %v, its freshness is %d and not %d", c.heard, got, want)
		}
	}
	c.onPong(2, &wire.Pong{Atlas: f.View.Version})
	expect(Starting)
	f.Now += catchUpTime
	expect(Isolated)
	c.onPong(3, &wire.Pong{Atlas: f.View.Version})
	expect(Outnumbered)
	c.onPong(4, &wire.Pong{Atlas: f.View.Version})
	expect(CaughtUp)
}
