package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

func TestAllPairsArriveOnceAndInOrder(t *testing.T) {
	c := planCluster(t, repeat(3, "a", "b", "c")...).run()
	const count = 200
	for i := range uint64(count) {
		for _, from := range c.nodes {
			for _, to := range c.nodes {
				from.Send(to.id, &replica.Message{Index: i, Context: make([]byte, i*i%3000)})
			}
			if i%7 == 0 || i == count-1 {
				from.Flush()
			}
		}
	}
	for _, from := range c.nodes {
		for _, to := range slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == from }) {
			eventually(t, "all arrive", func() bool { return len(to.from(from)) >= count })
			for i, m := range to.from(from) {
				if m.Index != uint64(i) || len(m.Context) != i*i%3000 {
					t.Fatalf("message %d from %d to %d is number %d", i, from.id, to.id, m.Index)
				}
			}
		}
	}
}

func TestStandingLinksAreRegionReplicasAndOneRelayEach(t *testing.T) {
	c := planCluster(t, repeat(3, "a", "b", "c")...)
	c.edit(func(a *atlas.Atlas) {
		a.Voters = []object.ProxyID{2, 9}
		a.Shelves = []atlas.Shelf{
			{ID: 1, State: atlas.Open, Voters: []object.ProxyID{2, 4}, Former: []object.ProxyID{7}},
			{ID: 2, State: atlas.Retired, Voters: []object.ProxyID{2, 6}},
		}
	})
	c.run()
	for id, want := range map[object.ProxyID][]object.ProxyID{1: {2, 3, 4, 7}, 2: {1, 3, 4, 5, 7, 8, 9}, 6: {3, 4, 5, 9}} {
		if got := c.node(id).linksTo(); !slices.Equal(got, want) {
			t.Errorf("proxy %d has links to %v, want %v", id, got, want)
		}
	}
}

func TestProxiesThatDialEachOtherLoseNothing(t *testing.T) {
	for range 20 {
		c := planCluster(t, "a", "a")
		var both sync.WaitGroup
		for i, n := range c.nodes {
			both.Go(func() {
				c.start(n, c.atlas)
				for index := range uint64(50) {
					n.tell(c.nodes[1-i], index)
					time.Sleep(100 * time.Microsecond)
				}
			})
		}
		both.Wait()
		for i, n := range c.nodes {
			sender := c.nodes[1-i]
			eventually(t, "all arrive", func() bool { return len(n.from(sender)) == 50 })
		}
		c.node(1).kill()
		c.node(2).kill()
	}
}

func TestFailedRelayIsBypassedAndReplaced(t *testing.T) {
	for name, fail := range map[string]func(*testing.T, *node){
		"dead":    func(_ *testing.T, n *node) { n.kill() },
		"paused":  func(t *testing.T, n *node) { n.mu.Lock(); t.Cleanup(n.mu.Unlock) },
		"cut off": func(_ *testing.T, n *node) { _ = n.Isolate(everybody) },
	} {
		for size, regions := range map[string][]string{"alone": {"osaka"}, "with a neighbour": {"osaka", "osaka"}} {
			t.Run(name+" "+size, func(t *testing.T) {
				t.Parallel()
				c := planCluster(t, append(repeat(3, "frankfurt"), regions...)...)
				c.emulate = true
				c.run()
				origin, relay, target := c.node(4), c.node(1), c.node(3)
				if size == "with a neighbour" {
					origin, relay, target = c.node(5), c.node(2), c.node(1)
				}
				c.reach(origin, target, 1)
				fail(t, relay)
				t.Log("bypassed in", c.reach(origin, target, 2))
				eventually(t, "another relay is chosen", func() bool {
					origin.mu.Lock()
					defer origin.mu.Unlock()
					chosen := origin.table.regions[0].relay
					return chosen.id != relay.id && chosen.conn != nil
				})
			})
		}
	}
}

func TestSlowRelayIsReplaced(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "a", "b", "b")
	c.emulate = true
	c.run()
	origin, relay, target := c.node(1), c.node(3), c.node(4)
	eventually(t, "the relay has been prompt", func() bool { // slow means slower than the best from its region
		origin.tell(target, 1)
		origin.mu.Lock()
		defer origin.mu.Unlock()
		best := origin.table.regions[1].best
		return best > 0 && best < lagBy/2
	})
	_ = relay.Slow(2 * lagBy)
	eventually(t, "messages go around it", func() bool {
		origin.tell(target, 1)
		return slices.Contains(origin.linksTo(), target.id)
	})
}

func TestARelayThatSaysItIsPoorIsReplaced(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "a", "b", "b").run()
	origin, relay, target := c.node(1), c.node(3), c.node(4)
	relay.SetPoorRelay(true)
	eventually(t, "messages go around it", func() bool {
		origin.tell(target, 1)
		return slices.Contains(origin.linksTo(), target.id)
	})
}

func TestNeighbourCarriesWhatNoOwnLinkCan(t *testing.T) {
	c := planCluster(t, "a", "a", "b", "b")
	c.emulate = true
	c.run()
	origin, neighbour, relay, target := c.node(1), c.node(2), c.node(3), c.node(4)
	// The origin's own dialing would find the target in the end, so forbid it.
	origin.mu.Lock()
	origin.table.peer(target.id).addr = "127.0.0.1:1"
	origin.mu.Unlock()
	relay.kill()
	c.reach(origin, target, 1)
	if neighbour.Stats().Relayed == 0 {
		t.Error("the message did not go through the neighbour")
	}
}

func TestRestartedPeerIsReconnected(t *testing.T) {
	c := planCluster(t, "a", "a").run()
	for round := range uint64(6) {
		victim, other := c.nodes[round%2], c.nodes[1-round%2]
		victim.kill()
		c.start(victim, c.atlas)
		t.Log("reconnected in", c.reach(other, victim, round))
		c.reach(victim, other, round)
	}
}

func TestIdleLinksArePingedAndUnwantedOnesClosed(t *testing.T) {
	c := planCluster(t, "a", "a", "b", "b")
	c.edit(func(a *atlas.Atlas) { a.Voters = []object.ProxyID{1, 4} })
	c.run()
	c.edit(func(a *atlas.Atlas) { a.Voters = nil })
	n := c.node(1)
	n.SetAtlas(c.atlas)
	c.node(4).SetAtlas(c.atlas)
	n.mu.Lock()
	standing := n.table.peer(2).conn
	pongs := standing.ponged
	standing.heard -= pingIdleAfter
	n.table.peer(4).conn.heard -= unwantedAfter
	n.mu.Unlock()
	eventually(t, "the unwanted link closes", func() bool { return slices.Equal(n.linksTo(), []object.ProxyID{2, 3}) })
	eventually(t, "the idle link is pinged", func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return standing.ponged > pongs
	})
}

func TestSendingToAStuckPeerNeitherBlocksNorGrows(t *testing.T) {
	c := planCluster(t, "a", "a")
	sender, stuck := c.node(1), c.node(2)
	release := make(chan struct{})
	stuck.deliver = func(batch []Envelope) { <-release; stuck.take(batch) }
	c.run()
	m := &replica.Message{Context: make([]byte, 256<<10)}
	for m.Index = 0; m.Index < 400; m.Index++ {
		sender.Send(stuck.id, m)
		sender.Flush()
	}
	sender.mu.Lock()
	if link := sender.table.peer(stuck.id).conn; link != nil && link.socket.backlogged() > maxQueued+(300<<10) {
		t.Errorf("%d bytes are queued", link.socket.backlogged())
	}
	sender.mu.Unlock()
	if sender.Stats().Dropped == 0 {
		t.Error("100 MB were sent and none dropped")
	}
	close(release)
	c.reach(sender, stuck, 1000)
	if !slices.IsSortedFunc(stuck.from(sender), func(a, b *replica.Message) int { return int(a.Index) - int(b.Index) }) {
		t.Error("what did arrive is out of order")
	}
}

func TestMessageLargerThanTheQueueIsRelayed(t *testing.T) {
	c := planCluster(t, "a", "a", "b", "b").run()
	data := randomBytes(maxQueued + 1<<20)
	c.node(1).Send(4, &replica.Message{Index: 1, Context: data})
	c.node(1).Flush()
	eventually(t, "it arrives", func() bool { return c.node(4).has(c.node(1), 1) })
	if !bytes.Equal(c.node(4).from(c.node(1))[0].Context, data) {
		t.Error("it was changed on the way")
	}
}

func TestSnapshotHoldsUpNothing(t *testing.T) {
	c := planCluster(t, "a", "a", "b", "b").run()
	from, to := c.node(1), c.node(4)
	data, encoding, proceed := randomBytes(40<<20), make(chan struct{}), make(chan struct{})
	snapshot := func(index uint64, image func() []byte) {
		write := func(w io.Writer) error { _, err := w.Write(image()); return err }
		from.Send(to.id, &replica.Message{Group: 7, Term: index, Index: index, Snapshot: &replica.Snapshot{Image: write}})
	}
	snapshot(1, func() []byte { close(encoding); <-proceed; return data })
	<-encoding
	snapshot(2, func() []byte { t.Error("a superseded snapshot was encoded"); return nil })
	snapshot(3, func() []byte { return nil })
	c.reach(from, to, 9)
	close(proceed)
	eventually(t, "the snapshots arrive", func() bool { return to.has(from, 3) })
	i := slices.IndexFunc(to.from(from), func(m *replica.Message) bool { return m.Index == 1 })
	if i < 0 || !bytes.Equal(to.from(from)[i].Snapshot.Data, data) {
		t.Error("the first snapshot was lost or changed")
	}
	if sent := from.Stats().WANBytes; sent < 40<<20 || sent > 41<<20 {
		t.Errorf("%d bytes were counted as leaving the region", sent)
	}
}

func TestARetryIsDroppedOnceTheSnapshotBeforeItHasBeenSent(t *testing.T) {
	c := planCluster(t, "a", "a").run()
	from, to := c.node(1), c.node(2)
	snapshot := func(group replica.GroupID, index uint64, encode func()) {
		from.Send(to.id, &replica.Message{Group: group, Term: 1, Index: index, Snapshot: &replica.Snapshot{Image: func(io.Writer) error { encode(); return nil }}})
	}
	encoding, proceed := make(chan struct{}), make(chan struct{})
	snapshot(7, 1, func() { close(encoding); <-proceed })
	<-encoding
	snapshot(7, 2, func() { t.Error("the retry was encoded") })
	snapshot(8, 3, func() {})
	close(proceed)
	eventually(t, "the other group's snapshot arrives", func() bool { return to.has(from, 1) && to.has(from, 3) })
	snapshot(7, 4, func() {})
	eventually(t, "a later retry arrives", func() bool { return to.has(from, 4) })
}

func TestAPeerThatCannotBeDialedCallsBackForItsSnapshot(t *testing.T) {
	c := planCluster(t, "a", "a").run()
	from, to := c.node(1), c.node(2)
	from.mu.Lock()
	from.table.peer(to.id).addr = "127.0.0.1:1"
	from.mu.Unlock()
	eventually(t, "a snapshot arrives", func() bool {
		from.Send(to.id, &replica.Message{Index: 1, Snapshot: &replica.Snapshot{Data: []byte("state")}})
		return to.has(from, 1)
	})
}

func TestASnapshotMayBeLargerThanAnyFrame(t *testing.T) {
	const pieces, piece = 2050, 1 << 20
	c := planCluster(t, "a", "a")
	from, to := c.node(1), c.node(2)
	to.readSnapshot = func(m *replica.Message, r io.Reader) error {
		n, err := io.Copy(io.Discard, r)
		m.Commit = uint64(n)
		return err
	}
	c.run()
	image := func(w io.Writer) (err error) {
		zeros := make([]byte, piece)
		for i := 0; i < pieces && err == nil; i++ {
			_, err = w.Write(zeros)
		}
		return err
	}
	from.Send(to.id, &replica.Message{Index: 1, Snapshot: &replica.Snapshot{Image: image}})
	for deadline := time.Now().Add(5 * time.Minute); !to.has(from, 1); time.Sleep(10 * time.Millisecond) {
		if from.Stats().Dropped > 0 || time.Now().After(deadline) {
			t.Fatal("it was not sent")
		}
	}
	if got := to.from(from)[0].Commit; got != pieces*piece {
		t.Errorf("%d bytes arrived", got)
	}
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.Read(data)
	return data
}
