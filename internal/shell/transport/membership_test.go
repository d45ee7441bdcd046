package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func awaitRemoved(t *testing.T, n *node) {
	t.Helper()
	select {
	case <-n.removed:
	case <-time.After(timeout):
		t.Fatal("the proxy was never told that it was removed")
	}
}

func TestJoinOnThePeerPort(t *testing.T) {
	c := planCluster(t, "a")
	secret, token := pki.NewJoinToken("join", c.atlas.Authorities[0], 0)
	c.edit(func(a *atlas.Atlas) { a.Tokens = append(a.Tokens, token) })
	first := c.node(1)
	first.admit = func(_ context.Context, join atlas.Command, _ atlas.Version) (*atlas.Atlas, error) {
		a, _ := first.table.currentAtlas()
		a = a.Edit()
		err := a.Do(join)
		first.SetAtlas(a)
		return a, err
	}
	c.run()
	joiner := c.enlist("b", loopback.ForTest(t))
	c.start(joiner, must(pki.Join(t.Context(), first.addr, secret, joiner.key, atlas.JoinRequest{Name: "b-1", Region: "b", Addr: joiner.addr})))
	c.reach(joiner, first, 1)
	c.reach(first, joiner, 1)
}

func TestNewcomerAheadOfItsPeersConverges(t *testing.T) {
	c := planCluster(t, "a", "a", "b", "b").run()
	newcomer := c.enlist("b", loopback.ForTest(t))
	c.node(2).SetAtlas(c.atlas)
	c.start(newcomer, c.atlas)
	for _, n := range c.nodes[:4] {
		t.Log("converged in", c.reach(newcomer, n, 1), c.reach(n, newcomer, 1))
	}
}

func TestNewcomerWithAnUnknownAuthorityConverges(t *testing.T) {
	c := planCluster(t, "a", "a").run()
	c.authority = must(pki.NewAuthority())
	c.edit(func(a *atlas.Atlas) { a.Authorities[0].Certificate = c.authority.Certificate })
	newcomer := c.enlist("a", loopback.ForTest(t))
	c.node(2).SetAtlas(c.atlas)
	c.start(newcomer, c.atlas)
	c.reach(newcomer, c.node(1), 1)
}

func TestAbsenteeFarBehindConverges(t *testing.T) {
	c := planCluster(t, "a", "b")
	old := c.atlas
	absentee, later := c.node(1), c.enlist("c", loopback.ForTest(t))
	c.start(c.node(2), c.atlas)
	c.start(later, c.atlas)
	c.start(absentee, old)
	c.reach(absentee, later, 1)
}

func TestOrphanLearnsFromASuccessor(t *testing.T) {
	for name, state := range map[string]atlas.ProxyState{"and returns": atlas.Absent, "that it was removed": atlas.Removed} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := planCluster(t, "a", "b")
			old, orphan, gone := c.atlas, c.node(1), c.node(2)
			gone.kill()
			successor := c.enlist("b", gone.addr)
			c.edit(func(a *atlas.Atlas) { a.Proxies[0].State, a.Proxies[1].State = state, atlas.Removed })
			c.start(successor, c.atlas)
			c.start(orphan, old)
			if state == atlas.Removed {
				awaitRemoved(t, orphan)
			} else {
				c.reach(orphan, successor, 1)
			}
		})
	}
}

func TestOrphanLearnsFromASeed(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b")
	old, orphan := c.atlas, c.node(1)
	successor := c.enlist("b", loopback.ForTest(t))
	c.node(2).kill()
	c.edit(func(a *atlas.Atlas) { a.Proxies[0].State, a.Proxies[1].State = atlas.Absent, atlas.Removed })
	c.start(successor, c.atlas)
	orphan.seeds = []string{orphan.addr, successor.addr}
	c.start(orphan, old)
	c.reach(orphan, successor, 1)
}

func TestOrphansThatKnowEachOtherLearnFromASeed(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b", "c")
	old, orphans := c.atlas, []*node{c.node(1), c.node(2)}
	successor := c.enlist("c", loopback.ForTest(t))
	c.node(3).kill()
	c.edit(func(a *atlas.Atlas) {
		a.Proxies[0].State, a.Proxies[1].State, a.Proxies[2].State = atlas.Absent, atlas.Absent, atlas.Removed
	})
	for _, orphan := range orphans {
		orphan.seeds, orphan.behind = []string{successor.addr}, func() bool { return true }
		c.start(orphan, old)
	}
	c.reach(orphans[0], orphans[1], 1)
	c.start(successor, c.atlas)
	c.reach(orphans[0], successor, 1)
}

func TestOrphanTakesNoAtlasOnTheWordOfAFormerAuthority(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "b")
	orphan, gone := c.node(1), c.node(2)
	thief := forge(c.authority, 3)
	c.authority = must(pki.NewAuthority())
	c.edit(func(a *atlas.Atlas) { a.Authorities[0].Certificate = c.authority.Certificate })
	c.start(orphan, c.atlas)
	for orphaned := false; !orphaned; {
		orphaned = orphan.now() > orphanedAfter
		conn := tls.Server(must(gone.listener.Accept()), thief.PeerConfig())
		if n, _ := conn.Read(make([]byte, 1)); n > 0 {
			t.Fatal("the orphan asked the thief for an atlas")
		}
		_ = conn.Close()
	}
}

func TestAQuestionIsAnsweredWithTheAskersID(t *testing.T) {
	c := planCluster(t, "a", "b")
	c.node(1).answer = func(_ *atlas.Atlas, asker object.ProxyID, question []byte) []byte {
		return fmt.Appendf(question, " from %d", asker)
	}
	c.run()
	if answer, err := c.node(2).Ask(t.Context(), 1, []byte("hello")); string(answer) != "hello from 2" {
		t.Errorf("the answer is %q, %v", answer, err)
	}
}

func TestRemovedProxyIsToldSoAndNotHeard(t *testing.T) {
	c := planCluster(t, "a", "a", "a", "b", "b").run()
	removed, neighbour, far := c.node(1), c.node(2), c.node(5)
	c.edit(func(a *atlas.Atlas) { a.Proxies[0].State = atlas.Removed })
	neighbour.SetAtlas(c.atlas)
	far.SetAtlas(c.atlas)
	awaitRemoved(t, removed)
	// Proxies 3 and 4 have not heard, and still relay for it.
	eventually(t, "relayed messages are dropped", func() bool {
		removed.tell(neighbour, 1)
		removed.tell(far, 1)
		return far.Stats().Dropped > 0 && neighbour.Stats().Dropped > 0
	})
	if heard := len(neighbour.from(removed)) + len(far.from(removed)); heard > 0 {
		t.Errorf("%d messages of a removed proxy were delivered", heard)
	}
}

func TestADeadPeerIsReported(t *testing.T) {
	c := planCluster(t, "osaka", "osaka", "osaka").run()
	c.node(2).kill()
	eventually(t, "its port refuses", func() bool { _, told := c.node(1).refused.Load(c.node(2).id); return told })
	if _, told := c.node(1).refused.Load(c.node(3).id); told {
		t.Error("a live peer was reported")
	}
}

func TestALeavingRelayIsReplacedWhileItStillWorks(t *testing.T) {
	c := planCluster(t, "a", "a", "a", "b").run()
	origin, relay := c.node(4), c.node(1)
	way := func() *peer {
		origin.mu.Lock()
		defer origin.mu.Unlock()
		return origin.table.wayInto(&origin.table.regions[0])
	}
	eventually(t, "the first relay is in use", func() bool { p := way(); return p != nil && p.id == relay.id })
	c.edit(func(a *atlas.Atlas) { a.Proxies[0].State = atlas.Leaving })
	origin.SetAtlas(c.atlas)
	eventually(t, "another is in use", func() bool { p := way(); return p != nil && p.id != relay.id })
	c.reach(origin, c.node(3), 1)
	c.reach(origin, relay, 1)
}
