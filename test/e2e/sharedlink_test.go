package e2e

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// packetBytes is how much a sharedLink sends at a time.
const packetBytes = 1500

// sharedLink is one direction of a slow link, which sends the packets of all connections in the order in which they came.
type sharedLink struct {
	bytesPerSecond int
	queue          int // the bytes that one connection may have waiting

	mu        sync.Mutex
	busyUntil time.Time
	carried   atomic.Int64
}

func (l *sharedLink) schedule(bytes int) (arrives time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.busyUntil = time.Now().Add(max(time.Until(l.busyUntil), 0) + time.Duration(bytes)*time.Second/time.Duration(l.bytesPerSecond))
	l.carried.Add(int64(bytes))
	return l.busyUntil
}

// surroundings is the network between one client and a proxy, which it shows under any number of addresses.
// All work well until the trouble begins. Like a balancer, it takes the client's bytes long before it passes them on.
type surroundings struct {
	proxy       string
	trouble     atomic.Bool
	up, down    sharedLink
	connections atomic.Int32
}

// crowdedWait is how long a crowded proxy keeps each connection in line.
const crowdedWait = 5500 * time.Millisecond

// offer returns an address at which the proxy is "up", "slow", "silent", "dead" or "crowded".
func (s *surroundings) offer(t *testing.T, kind string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			s.connections.Add(1)
			go s.connect(near, kind)
		}
	}()
	return listener.Addr().String()
}

func (s *surroundings) connect(near net.Conn, kind string) {
	if kind == "crowded" {
		time.Sleep(crowdedWait)
		kind = "up"
	}
	if kind == "dead" {
		_ = near.Close()
	} else if far, err := net.Dial("tcp", s.proxy); err == nil {
		go s.relay(far, near, kind, &s.up)
		s.relay(near, far, kind, &s.down)
	}
}

func (s *surroundings) relay(to io.WriteCloser, from io.Reader, kind string, link *sharedLink) {
	type packet struct {
		bytes   []byte
		arrives time.Time
	}
	packets := make(chan packet, 1+link.queue/packetBytes)
	defer close(packets)
	go func() {
		for p := range packets {
			time.Sleep(time.Until(p.arrives))
			_, _ = to.Write(p.bytes)
		}
		_ = to.Close()
	}()
	for {
		bytes := make([]byte, packetBytes)
		switch n, err := from.Read(bytes); {
		case err != nil:
			return
		case kind == "up" || !s.trouble.Load():
			packets <- packet{bytes: bytes[:n]}
		case kind == "slow":
			packets <- packet{bytes[:n], link.schedule(n)}
		}
	}
}
