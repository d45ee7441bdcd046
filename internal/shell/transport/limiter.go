package transport

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/shell/source"
)

// maxHandshakes is enough for a whole fleet to connect at once. Package api leaves
// open files for this many.
const maxHandshakes = 1024

// reputation is how many handshakes an address's past counts for, or against. It is
// small, so that even a member's address cannot take the port.
const reputation = 8

// handshakeLimiter bounds the connections that have not yet proved anything. When it is
// full, the address with the most of them loses its oldest: turning newcomers away
// instead would let anyone lock the port by opening connections and stalling.
// A flood may have just one from each address, so an address's past counts too.
type handshakeLimiter struct {
	limit int // lowers maxHandshakes, unless it is 0

	mu        sync.Mutex
	pending   []handshake // oldest first
	byAddress map[netip.Prefix]*share
	members   source.Set // where members have been dialed, or have come from
	suspects  source.Set // others that have come while over half of the places were taken
}

type handshake struct {
	conn  net.Conn
	share *share
	host  netip.Prefix // its exact address
}

// share is what one address has under way.
type share struct {
	address    netip.Prefix
	handshakes int
	byHost     map[netip.Prefix]int
	past       int // counts like so many more
}

// enter counts a connection until leave is called, which may happen more than once.
func (b *handshakeLimiter) enter(conn net.Conn) (leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pending) == b.places() {
		evicted := b.victim()
		b.remove(evicted)
		_ = evicted.conn.Close()
	}
	g := b.charge(conn)
	b.pending = append(b.pending, g)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.remove(g)
	}
}

// victim holds suspicion against an address only while suspects have most places. Otherwise
// they are not the flood, and may well be honest ones that try again.
func (b *handshakeLimiter) victim() handshake {
	suspected, worstPast := 0, 0
	for _, g := range b.pending {
		if g.share.past > 0 {
			suspected++
		}
	}
	if suspected > len(b.pending)/2 {
		worstPast = reputation
	}
	blame := func(s *share) int { return s.handshakes + min(s.past, worstPast) }
	return slices.MaxFunc(b.pending, func(x, y handshake) int {
		if x.share == y.share {
			return cmp.Compare(x.share.byHost[x.host], y.share.byHost[y.host])
		}
		return cmp.Compare(blame(x.share), blame(y.share))
	})
}

// charge counts one more handshake against an address. A member's is kept apart from its network.
func (b *handshakeLimiter) charge(conn net.Conn) handshake {
	host, address := source.Exactly(conn), source.Of(conn)
	if b.members.Has(host) {
		address = host
	}
	if b.byAddress == nil {
		b.byAddress = map[netip.Prefix]*share{}
	}
	s := b.byAddress[address]
	if s == nil {
		s = &share{address: address, byHost: map[netip.Prefix]int{}}
		b.byAddress[address] = s
	}
	s.handshakes++
	s.byHost[host]++
	switch {
	case b.members.Has(address):
		s.past = -reputation
	case b.suspects.Has(address):
		s.past = reputation
	case len(b.pending) > b.places()/2:
		b.suspects.Add(address)
	}
	return handshake{conn, s, host}
}

// favour notes that a member is at the other end of a connection.
func (b *handshakeLimiter) favour(conn net.Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.members.Add(source.Exactly(conn))
}

func (b *handshakeLimiter) places() int {
	if b.limit > 0 {
		return min(b.limit, maxHandshakes)
	}
	return maxHandshakes
}

func (b *handshakeLimiter) remove(g handshake) {
	if i := slices.Index(b.pending, g); i >= 0 {
		b.pending = slices.Delete(b.pending, i, i+1)
		if g.share.byHost[g.host]--; g.share.byHost[g.host] == 0 {
			delete(g.share.byHost, g.host)
		}
		g.share.handshakes--
		if g.share.handshakes == 0 {
			delete(b.byAddress, g.share.address)
		}
	}
}
