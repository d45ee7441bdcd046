package transport

import (
	"net"
	"slices"
	"sync"
)

// maxGuests is enough for a whole fleet to connect at once. Package api leaves
// open files for this many.
const maxGuests = 1024

// lobby bounds the connections that have not yet proved anything. When it is
// full, the host with the most of them loses its oldest: turning newcomers away
// instead would let anyone lock the port by opening connections and stalling.
type lobby struct {
	mu     sync.Mutex
	guests []guest // oldest first
	byHost map[string]int
}

type guest struct {
	conn net.Conn
	host string
}

// enter returns the way out, which may be taken more than once.
func (b *lobby) enter(conn net.Conn) (leave func()) {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.guests) == maxGuests {
		evicted := slices.MaxFunc(b.guests, func(x, y guest) int { return b.byHost[x.host] - b.byHost[y.host] })
		b.remove(evicted)
		_ = evicted.conn.Close()
	}
	if b.byHost == nil {
		b.byHost = map[string]int{}
	}
	g := guest{conn, host}
	b.guests = append(b.guests, g)
	b.byHost[host]++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.remove(g)
	}
}

func (b *lobby) remove(g guest) {
	if i := slices.Index(b.guests, g); i >= 0 {
		b.guests = slices.Delete(b.guests, i, i+1)
		if b.byHost[g.host]--; b.byHost[g.host] == 0 {
			delete(b.byHost, g.host)
		}
	}
}
