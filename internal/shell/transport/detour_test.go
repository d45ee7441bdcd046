package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/knownbug"
)

func TestABrokenPairIsNamedUntilItIsMended(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "a", "b")
	one, other := c.node(1), c.node(2)
	wire := c.runWithCable([]*node{one}, []*node{other})
	wire.limit(4000, 4000) // handshakes and pings pass
	link := func() *conn {
		one.mu.Lock()
		defer one.mu.Unlock()
		return one.table.peer(other.id).conn
	}
	first := link()
	one.Send(other.id, &replica.Message{Context: make([]byte, 30_000)})
	one.Flush()
	eventually(t, "the pair is named, though it has linked anew", func() bool {
		now := link()
		return now != nil && now != first && one.now()-now.born > upkeepEvery && slices.Equal(one.Detoured(), []object.ProxyID{other.id})
	})
	wire.limit(0, 0)
	eventually(t, "the link is used again", func() bool { return len(one.Detoured()) == 0 && one.linked() })
}

func TestADeadProxyHasNoDetour(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "a", "b").run()
	n := c.node(1)
	c.node(2).kill()
	var d detour
	eventually(t, "it is sought", func() bool {
		n.tell(c.node(2), 1)
		n.mu.Lock()
		defer n.mu.Unlock()
		d = n.table.peer(2).detour
		return d.misses > 3
	})
	if d.via != nil {
		t.Errorf("it has one through %d", d.via.id)
	}
}

func TestADetouredFrameTakesNoSecondDetour(t *testing.T) {
	table := newTable(nil, 3, 4)
	s, target, now := &sender{base: table.base, table: table}, table.peer(2), table.now()
	target.detour.answered(table.peer(4), now)
	for kind, want := range map[frameKind]bool{frameMessages: true, frameDetoured: false} {
		if got := s.tryForward(frame{kind, 5, target.id, nil}, table.peer(3), now); got != want {
			t.Errorf("a frame of kind %d is sent on: %v", kind, got)
		}
	}
}

func TestWhatADoubtedRelayHasNotConfirmedGoesAnotherWay(t *testing.T) {
	table, out := newTable(nil, 3, 4), &tape{}
	l := &Links{base: table.base, table: table, sender: &sender{base: table.base, table: table, output: out}}
	relay := table.peer(3)
	table.regions[1].relay = relay
	for index := range uint64(2) {
		l.Send(5, &replica.Message{Index: index})
		l.mu.Lock()
		l.sender.ping(relay.conn, l.now())
		l.sender.flush()
		if index == 0 {
			l.sender.pong(relay.conn, relay.conn.pinged, l.now())
		}
		out.frames = nil
		l.mu.Unlock()
	}
	l.Doubt(relay.id)
	l.mu.Lock()
	defer l.mu.Unlock()
	var again []Envelope
	for _, f := range out.frames {
		if f.kind.hasMessages() {
			again = must(f.decode(again))
		}
	}
	if len(again) != 1 || again[0].Message.(*replica.Message).Index != 1 || len(table.peer(4).conn.unconfirmed.frames) == 0 {
		t.Errorf("these were sent again: %v", again)
	}
}

func TestSnapshotsAndQuestionsGoAroundABrokenPair(t *testing.T) {
	t.Parallel()
	c := planCluster(t, "a", "a", "b")
	from, to, data := c.node(1), c.node(2), randomBytes(2<<20)
	to.answer = func(_ *atlas.Atlas, asker object.ProxyID, _ []byte) []byte { return []byte{byte(asker)} }
	c.runWithCable([]*node{from}, []*node{to}).limit(1, 1)
	c.reach(from, to, 1)
	from.Send(to.id, inParts(2, data, 1, nil))
	if answer, err := from.Ask(t.Context(), to.id, nil); !bytes.Equal(answer, []byte{byte(from.id)}) {
		t.Errorf("the answer is %v: %v", answer, err)
	}
	eventually(t, "the snapshot arrives whole", func() bool {
		return slices.ContainsFunc(to.from(from), func(m *replica.Message) bool { return m.Snapshot != nil && bytes.Equal(m.Snapshot.Data, data) })
	})
}

func TestLinksThatStallInTwoRegionsHaveAllOthersTriedWithLargePackets(t *testing.T) {
	table := newTable(nil, 2, 3, 4, 5)
	table.atlas.Format.InUse = framePadding.Since()
	s, now := &sender{base: table.base, table: table, output: &tape{}}, table.now()+2*brokenAfter
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range []object.ProxyID{3, 4, 2} {
		s.bypass(table.peer(id).conn, now)
		s.padSuspects(table.peer(id), now)
		if own, other := table.peer(id).conn.padded != 0, table.peer(5).conn.padded != 0; !own || other != (id == 2) {
			t.Errorf("after the link to %d has stalled, it is padded: %v, and a healthy one: %v", id, own, other)
		}
	}
}

// A peer that hears nothing keeps pinging, so the link is still written.
func TestPongsDoNotPutOffThePingForUnconfirmedFrames(t *testing.T) {
	table := newTable(nil, 2)
	l := &Links{base: table.base, table: table, sender: &sender{base: table.base, table: table, output: &tape{}}}
	c := table.peer(2).conn
	c.pinged = l.now() + time.Hour // so that none rides along
	l.Send(2, &replica.Message{})
	l.Flush()
	l.mu.Lock()
	defer l.mu.Unlock()
	c.pinged = l.now()
	now := c.pinged + 2*upkeepEvery
	c.heard, c.spoke, c.wrote, c.used = now, now, now, now
	if l.tend(c, now); !c.pingDue {
		t.Error("nothing would show that the frames are lost")
	}
}

// A starved proxy blames no link, so its upkeep is the first to find that the relay is silent.
func TestWhatASilentRelayHasNotConfirmedOutlastsItsLink(t *testing.T) {
	table := newTable(nil, 3, 4)
	l := &Links{base: table.base, table: table, sender: &sender{base: table.base, table: table, output: &tape{}}}
	relay := table.peer(3)
	table.regions[1].relay = relay
	end, other := net.Pipe()
	defer other.Close()
	relay.conn.socket = &socket{Conn: end}
	l.Send(5, &replica.Message{})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sender.ping(relay.conn, l.now())
	l.sender.flush()
	if l.tend(relay.conn, l.now()+2*deadAfter); relay.conn != nil {
		t.Fatal("the link has not ended")
	}
	if l.sender.flush(); len(table.peer(4).conn.unconfirmed.frames) == 0 && len(l.sender.parked.frames) == 0 {
		t.Error("the message is lost, though another relay is up")
	}
}

func TestALossIsReportedOnceWhenItsPeerIsHeardAgain(t *testing.T) {
	table, reports := newTable(nil, 3, 4), 0
	l := &Links{base: table.base, table: table, sender: &sender{base: table.base, table: table, output: &tape{}}, onLost: func() { reports++ }}
	const far, other object.ProxyID = 5, 4
	hear := func(from object.ProxyID) {
		l.dispatch(table.peer(3).conn, frame{kind: frameMessages, from: from, to: l.self}, l.now())
	}
	l.sender.park(frame{kind: frameMessages, from: l.self, to: far}, nil, l.now())
	l.sender.retryParked(l.now() + 2*parkedLife)
	if hear(other); reports != 0 {
		t.Fatal("it was reported while a retry might be lost too")
	}
	hear(far)
	if hear(far); reports != 1 {
		t.Errorf("it was reported %d times", reports)
	}
}

// Each of four regions reaches only those beside it.
func TestMessagesGoAlongAChainOfRegions(t *testing.T) {
	if knownbug.Fails(t, 1913, `the ends stay apart`) {
		return
	}
	c, silent := planCluster(t, "a", "b", "c", "d"), must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	for i, n := range c.nodes {
		a := c.atlas.Edit()
		a.Version = c.atlas.Version
		for j, to := range c.nodes {
			if max(i-j, j-i) > 1 {
				a.Proxy(to.id).Addr = silent.Addr().String()
			}
		}
		c.start(n, a)
	}
	first, last := c.nodes[0], c.nodes[3]
	c.reach(first, c.nodes[2], 1)
	c.reach(c.nodes[1], last, 1)
	eventually(t, "it arrives, or every region has been tried", func() bool {
		first.tell(last, 1)
		first.mu.Lock()
		misses := first.table.peer(last.id).detour.misses
		first.mu.Unlock()
		return last.has(first, 1) || misses > 2+wideSearches
	})
	if !last.has(first, 1) {
		t.Error("the ends stay apart")
	}
}
