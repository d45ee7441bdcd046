package transport

import (
	"net"
	"sync"
	"sync/atomic"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// cable carries the connections between two sets of proxies, and can be made to fail as a network does: silently.
type cable struct {
	// largest, unless it is 0, is the largest piece that crosses from the first set, and from the second.
	// A connection that loses a piece carries nothing more in that direction, like TCP's.
	largest [2]atomic.Int64
	carried atomic.Int64

	mu    sync.Mutex
	conns []net.Conn
}

// runWithCable is run, with all that goes between two sets of proxies on one cable.
func (c *cluster) runWithCable(first, second []*node) *cable {
	wire := &cable{}
	c.t.Cleanup(wire.reset)
	atlases := map[*node]*atlas.Atlas{}
	for side, ends := range [2][2][]*node{{first, second}, {second, first}} {
		a := c.atlas.Edit()
		a.Version = c.atlas.Version
		for _, to := range ends[1] {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			c.t.Cleanup(func() { _ = listener.Close() })
			a.Proxy(to.id).Addr = listener.Addr().String()
			go wire.serve(listener, to.addr, side)
		}
		for _, from := range ends[0] {
			atlases[from] = a
		}
	}
	for _, n := range c.nodes {
		if atlases[n] == nil {
			atlases[n] = c.atlas
		}
		c.start(n, atlases[n])
	}
	for _, n := range c.nodes {
		eventually(c.t, "standing links come up", n.linked)
	}
	return wire
}

func (w *cable) serve(listener net.Listener, addr string, side int) {
	for {
		in, err := listener.Accept()
		if err != nil {
			return
		}
		out, err := net.Dial("tcp", addr)
		if err != nil {
			_ = in.Close()
			continue
		}
		w.mu.Lock()
		w.conns = append(w.conns, in, out)
		w.mu.Unlock()
		go w.carry(in, out, &w.largest[side])
		go w.carry(out, in, &w.largest[1-side])
	}
}

func (w *cable) carry(from, to net.Conn, largest *atomic.Int64) {
	defer func() { _ = to.Close() }()
	for buf, stalled := make([]byte, 64<<10), false; ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		limit := largest.Load()
		stalled = stalled || limit != 0 && int64(n) > limit
		if !stalled {
			w.carried.Add(int64(n))
			_, _ = to.Write(buf[:n])
		}
	}
}

func (w *cable) limit(forth, back int64) {
	w.largest[0].Store(forth)
	w.largest[1].Store(back)
}

// reset ends all connections.
func (w *cable) reset() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, conn := range w.conns {
		_ = conn.Close()
	}
	w.conns = nil
}
