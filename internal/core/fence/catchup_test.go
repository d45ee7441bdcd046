package fence

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/envtest"
)

func TestCatchingUpTakesTwoPeersAndTheirNewestAtlas(t *testing.T) {
	f := envtest.New()
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	c.OnPong(2, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version, Leads: true})
	c.OnPong(2, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version, Leads: true})
	if c.done {
		t.Fatal("one peer was enough")
	}
	newer := f.View.Edit()
	c.OnPong(3, &wire.Pong{Stamp: f.Now, Atlas: newer.Version})
	if c.done {
		t.Fatal("it is done without the atlas that a peer has")
	}
	f.Adopt(atlas.NewView(newer))
	c.Tick(0, 0, false)
	if !c.done {
		t.Error("it is not done")
	}
}

func TestPeersThatHaveJustStartedTooAreEnoughOnlyIfTheyAreMost(t *testing.T) {
	f := envtest.New()
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	expect := func(want Freshness) {
		t.Helper()
		if got := c.Freshness(); got != want {
			t.Fatalf("having heard %v, its freshness is %d and not %d", c.heard, got, want)
		}
	}
	c.OnPong(2, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version})
	expect(Starting)
	f.Now += catchUpTime
	expect(Isolated)
	c.OnPong(3, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version})
	expect(Outnumbered)
	c.OnPong(4, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version})
	expect(Outnumbered) // the first answer is too old by now
	c.OnPong(2, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version})
	expect(CaughtUp)
}

func TestProxiesThatMayHaveOldDisksMustBeMoreThanMost(t *testing.T) {
	f := envtest.New()
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	peers := c.others()
	most := (len(peers) + 1) / 2 // with this proxy
	for _, peer := range peers[:most] {
		c.OnPong(peer, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version, Unsure: true})
	}
	if c.done {
		t.Fatal("a bare majority was enough, though those that had a revocation may have forgotten it")
	}
	for _, peer := range peers[most:] {
		c.OnPong(peer, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version, Unsure: true})
	}
	if !c.done {
		t.Error("all proxies were not enough")
	}
}

func TestAProxyThatWasAwayBelievesOnlyNewPongs(t *testing.T) {
	f := envtest.New()
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	hear := func(stamp time.Duration, want Freshness) {
		t.Helper()
		c.BeginRound()
		for _, peer := range []object.ProxyID{2, 3} {
			c.OnPong(peer, &wire.Pong{Stamp: stamp, Atlas: f.View.Version, Leads: true})
		}
		if got := c.Freshness(); got != want {
			t.Fatalf("its freshness is %d, and not %d", got, want)
		}
	}
	before := f.Now
	hear(before, CaughtUp)
	f.Now += 2 * controller.AtlasLease
	hear(before, Isolated)
	hear(f.Now, CaughtUp)
}

func TestOnlyAnAnswerWithNoNewerAtlasRenewsTheLease(t *testing.T) {
	f := envtest.New()
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	for _, peer := range []object.ProxyID{2, 3} {
		c.OnPong(peer, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version, Leads: peer == 3})
	}
	until, newer := c.FreshUntil(), f.View.Edit()
	f.Now += time.Second
	asked := f.Now
	c.OnPong(2, &wire.Pong{Stamp: asked, Atlas: f.View.Version})
	c.OnPong(3, &wire.Pong{Stamp: asked, Atlas: newer.Version, Leads: true})
	if c.FreshUntil() != until {
		t.Fatal("the lease was renewed by a follower, or by a leader that has a newer atlas")
	}
	f.Now += renewEvery
	f.Adopt(atlas.NewView(newer))
	c.Tick(0, 3, false)
	if got := c.FreshUntil() - asked; got != controller.AtlasLease {
		t.Errorf("with the leader's atlas, the lease ends %v after the ping", got)
	}
}

func TestOnlyTheLeaderOrMostVotersMakeAnAtlasComplete(t *testing.T) {
	f := envtest.New()
	next := f.View.Edit()
	next.Voters = []object.ProxyID{2, 3, 4}
	f.Adopt(atlas.NewView(next))
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	hear := func(from object.ProxyID, leads, want bool) {
		t.Helper()
		c.OnPong(from, &wire.Pong{Stamp: f.Now, Atlas: f.View.Version, Leads: leads})
		if complete := f.Now < c.CompleteUntil(); complete != want {
			t.Fatalf("after the answer of %d, complete is %v", from, complete)
		}
	}
	for _, p := range f.View.Proxies {
		if p.ID != 3 && p.ID != 4 {
			hear(p.ID, false, false)
		}
	}
	hear(3, false, true)
	f.Now += 2 * controller.AtlasLease
	hear(3, false, false)
	hear(3, true, true)
}

// After a power cut every proxy does the same, so the cluster's pings are the square of these.
func TestAProxyOfALargeClusterAsksEverybodyOnlyOnceASecond(t *testing.T) {
	f := envtest.New()
	next := f.View.Edit()
	for len(next.Proxies) < 400 {
		next.Proxies = append(next.Proxies, atlas.Proxy{ID: object.ProxyID(len(next.Proxies) + 1)})
	}
	f.Adopt(atlas.NewView(next))
	c := NewCatchUp(f.Env, new(replica.Skips), 0)
	run := func(length time.Duration) (pings int) {
		for end := f.Now + length; f.Now < end; f.Now += catchUpEvery {
			c.Tick(0, 3, false)
		}
		return len(envtest.Take[*wire.Ping](f))
	}
	if pings := run(3 * catchUpEvery); pings != 3*2 {
		t.Errorf("it sent %d pings before the two other voters had had three chances", pings)
	}
	if pings := run(5 * time.Second); pings < 5*399 || pings > 6*399 {
		t.Errorf("in 5 s without an answer it sent %d pings to 399 proxies", pings)
	}
}
