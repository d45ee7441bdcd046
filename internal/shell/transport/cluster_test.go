package transport

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// timeout is how long a test waits for what should take milliseconds.
const timeout = 30 * time.Second

// cluster is real links on loopback, with a test in place of the cores.
type cluster struct {
	t       testing.TB
	atlas   *atlas.Atlas
	nodes   []*node
	emulate bool

	authority pki.Authority
}

type node struct {
	readSnapshot func(*replica.Message, io.Reader) error
	*Links
	id       object.ProxyID
	key      *pki.Key
	logger   *slog.Logger
	seeds    []string
	behind   func() bool
	meets    Newcomers
	addr     string
	listener net.Listener
	removed  chan struct{}
	admit    pki.Admit
	answer   func(*atlas.Atlas, object.ProxyID, []byte) []byte
	refused  sync.Map         // has the peers whose ports have refused it
	deliver  func([]Envelope) // in place of the inbox

	inboxMu sync.Mutex
	inbox   map[object.ProxyID][]*replica.Message
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// planCluster makes the atlas of a cluster with a proxy for each region named.
func planCluster(t testing.TB, regions ...string) *cluster {
	c := &cluster{t: t}
	for _, region := range regions {
		c.enlist(region, loopback.ForTest(t))
	}
	return c
}

func (c *cluster) enlist(region, addr string) *node {
	n := &node{id: object.ProxyID(len(c.nodes) + 1), key: must(pki.NewKey()), listener: must(net.Listen("tcp", addr))}
	n.addr = n.listener.Addr().String()
	c.nodes = append(c.nodes, n)
	c.t.Cleanup(n.kill)
	who := atlas.JoinRequest{Name: fmt.Sprint(region, "-", n.id), Region: region, Addr: n.addr, PublicKey: n.key.Public()}
	if c.atlas == nil {
		c.authority = must(pki.NewAuthority())
		c.atlas = atlas.Bootstrap(who, atlas.DefaultSettings(), c.authority.Certificate)
	} else {
		c.edit(func(a *atlas.Atlas) { _ = a.Do(atlas.Command{Join: &who}) })
	}
	return n
}

// edit makes a new atlas, and tells nobody.
func (c *cluster) edit(change func(*atlas.Atlas)) {
	c.atlas = c.atlas.Edit()
	change(c.atlas)
}

func (c *cluster) node(id object.ProxyID) *node { return c.nodes[id-1] }

func (c *cluster) start(n *node, a *atlas.Atlas) {
	if n.listener == nil {
		n.listener = must(net.Listen("tcp", n.addr))
	}
	n.inbox, n.removed = map[object.ProxyID][]*replica.Message{}, make(chan struct{})
	started := make(chan struct{})
	defer close(started)
	deliver := n.deliver
	if deliver == nil {
		deliver = func(batch []Envelope) { <-started; n.take(batch) }
	}
	n.Links = must(Start(Config{
		Identity: certified(c.authority, n.key, a), Atlas: a, Listener: n.listener, Emulate: c.emulate, Seeds: n.seeds, Behind: n.behind,
		Deliver: deliver, Removed: func() { close(n.removed) }, Admit: n.admit, Answer: n.answer, ReadSnapshot: n.readSnapshot,
		Refused: func(id object.ProxyID) { n.refused.Store(id, true) }, Log: n.logger, Newcomers: n.meets,
	}))
}

func certified(ca pki.Authority, key *pki.Key, a *atlas.Atlas) *pki.Identity {
	identity := must(pki.NewIdentity(key, a))
	if err := identity.Accept(must(ca.Certify(a.Proxy(identity.ID()), nil, time.Now()))); err != nil {
		panic(err)
	}
	return identity
}

// run starts all proxies and waits for their standing links.
func (c *cluster) run() *cluster {
	for _, n := range c.nodes {
		c.start(n, c.atlas)
	}
	for _, n := range c.nodes {
		eventually(c.t, "standing links come up", n.linked)
	}
	return c
}

func (n *node) linked() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.table.regions {
		if atlas.RegionID(i) != n.table.home && n.table.regions[i].relay == nil {
			return false
		}
	}
	return !slices.ContainsFunc(n.table.peers, func(p *peer) bool { return n.table.wants(p) && (p.conn == nil || p.conn.ponged == 0) })
}

func (n *node) kill() {
	if n.listener == nil {
		return
	}
	if n.Links != nil {
		_ = n.Close()
	}
	_ = n.listener.Close()
	n.listener = nil
}

func (n *node) take(batch []Envelope) {
	n.inboxMu.Lock()
	defer n.inboxMu.Unlock()
	for _, e := range batch {
		switch m := e.Message.(type) {
		case *atlas.Atlas:
			n.SetAtlas(m)
		case *replica.Message:
			n.inbox[e.From] = append(n.inbox[e.From], m)
		}
	}
}

func (n *node) from(other *node) []*replica.Message {
	n.inboxMu.Lock()
	defer n.inboxMu.Unlock()
	return slices.Clone(n.inbox[other.id])
}

func (n *node) has(other *node, index uint64) bool {
	return slices.ContainsFunc(n.from(other), func(m *replica.Message) bool { return m.Index == index })
}

func (n *node) tell(to *node, index uint64) {
	n.Send(to.id, &replica.Message{Index: index})
	n.Flush()
}

// reach sends a message until it arrives, and returns how long that took.
func (c *cluster) reach(from, to *node, index uint64) time.Duration {
	c.t.Helper()
	began := time.Now()
	eventually(c.t, fmt.Sprintf("proxy %d reaches proxy %d", from.id, to.id), func() bool {
		from.tell(to, index)
		return to.has(from, index)
	})
	return time.Since(began)
}

func (n *node) linksTo() (ids []object.ProxyID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range n.table.peers {
		if p.conn != nil {
			ids = append(ids, p.id)
		}
	}
	return ids
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func repeat(n int, regions ...string) (all []string) {
	for _, region := range regions {
		all = append(all, slices.Repeat([]string{region}, n)...)
	}
	return all
}

func everybody(*atlas.Proxy) bool { return true }

func only(n *node) func(*atlas.Proxy) bool { return func(p *atlas.Proxy) bool { return p.ID == n.id } }
