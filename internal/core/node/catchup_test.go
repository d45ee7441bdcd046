package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestCatchingUpTakesTwoPeersAndTheirNewestAtlas(t *testing.T) {
	f := newFixture()
	c := catchUp{env: f.Env, rand: fixedRand()}
	c.onPong(2, &wire.Pong{Atlas: f.View.Version})
	c.onPong(2, &wire.Pong{Atlas: f.View.Version})
	if c.done {
		t.Fatal("one peer was enough")
	}
	newer := f.View.Edit()
	c.onPong(3, &wire.Pong{Atlas: newer.Version})
	if c.done {
		t.Fatal("it is done without the atlas that a peer has")
	}
	f.Adopt(atlas.NewView(newer))
	c.tick()
	if !c.done {
		t.Error("it is not done")
	}
}
