package admit

import (
	"net"
	"sync"

	"github.com/halden-market/fletch/internal/shell/source"
)

// reputation is how many handshakes an address's past counts for, or against. It is
// small, so that even a member's address cannot take the port.
const reputation = 8

// The pasts that an address may have.
const (
	member = iota
	unknown
	suspect
	pasts
)

// Handshakes bounds the connections to the peers' port that have not yet proved anything. When it is full, the
// network with the most of them loses one, of its busiest host. A lobby would let a flood keep proxies apart for seconds.
// A flood may have just one from each address, so an address's past counts too.
type Handshakes struct {
	Places int

	mu       sync.Mutex
	byPast   [pasts]Ledger[*handshake]
	tickets  uint64
	members  source.Set // where members have been dialed, or have come from
	suspects source.Set // others that have come while over half of the places were taken
}

type handshake struct {
	Entry
	conn   net.Conn
	ticket uint64
}

// Enter counts a connection until leave is called, which may happen more than once.
func (b *Handshakes) Enter(conn net.Conn) (leave func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.size() == b.Places {
		evicted := b.victim()
		evicted.Remove()
		_ = evicted.conn.Close()
	}
	b.tickets++
	h := &handshake{conn: conn, ticket: b.tickets}
	past, network, host := b.pastOf(conn), source.Of(conn), source.Exactly(conn)
	if past == member {
		network = host // since a whole fleet may share one
	}
	h.Entry = b.byPast[past].Add(h, Caller{Group: network.String(), Address: host}, Anonymous, 1)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		h.Remove()
	}
}

func (b *Handshakes) pastOf(conn net.Conn) int {
	switch network := source.Of(conn); {
	case b.members.Has(source.Exactly(conn)):
		return member
	case b.suspects.Has(network):
		return suspect
	case b.size() > b.Places/2:
		b.suspects.Add(network)
	}
	return unknown
}

// victim holds suspicion against an address only while suspects have most places. Otherwise
// they are not the flood, and may well be honest ones that try again.
func (b *Handshakes) victim() (worst *handshake) {
	weights, most := [pasts]int{member: -reputation}, 0
	if b.byPast[suspect].Total() > b.size()/2 {
		weights[suspect] = reputation
	}
	for past, weight := range weights {
		if h := b.byPast[past].First(&b.byPast[past].All, Anything); h != nil {
			if blame := h.share.whole.amount + weight; worst == nil || blame > most || blame == most && h.ticket < worst.ticket {
				worst, most = h, blame
			}
		}
	}
	return worst
}

// Favour notes that a member is at the other end of a connection.
func (b *Handshakes) Favour(conn net.Conn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.members.Add(source.Exactly(conn))
}

func (b *Handshakes) size() int {
	return b.byPast[member].Total() + b.byPast[unknown].Total() + b.byPast[suspect].Total()
}
