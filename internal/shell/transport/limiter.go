package transport

import (
	"net"
	"slices"
	"sync"
)

// maxHandshakes is enough for a whole fleet to connect at once. Package api leaves
// open files for this many.
const maxHandshakes = 1024

// handshakeLimiter bounds the connections that have not yet proved anything. When it is
// full, the host with the most of them loses its oldest: turning newcomers away
// instead would let anyone lock the port by opening connections and stalling.
type handshakeLimiter struct {
	limit int // lowers maxHandshakes, unless it is 0

	mu      sync.Mutex
	pending []handshake // oldest first
	byHost  map[string]int
}

type handshake struct {
	conn net.Conn
	host string
}

// enter counts a connection until leave is called, which may happen more than once.
func (b *handshakeLimiter) enter(conn net.Conn) (leave func()) {
	host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.pending) == maxHandshakes || b.limit > 0 && len(b.pending) == b.limit {
		evicted := slices.MaxFunc(b.pending, func(x, y handshake) int { return b.byHost[x.host] - b.byHost[y.host] })
		b.remove(evicted)
		_ = evicted.conn.Close()
	}
	if b.byHost == nil {
		b.byHost = map[string]int{}
	}
	g := handshake{conn, host}
	b.pending = append(b.pending, g)
	b.byHost[host]++
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.remove(g)
	}
}

func (b *handshakeLimiter) remove(g handshake) {
	if i := slices.Index(b.pending, g); i >= 0 {
		b.pending = slices.Delete(b.pending, i, i+1)
		b.byHost[g.host]--
		if b.byHost[g.host] == 0 {
			delete(b.byHost, g.host)
		}
	}
}
