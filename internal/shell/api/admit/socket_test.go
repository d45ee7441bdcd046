package admit

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Bug 890. A proxy that stalls just after a connection has woken parks it again, with nothing read.
func TestAwaitingTwiceLosesNoByte(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	go func() { _, _ = io.WriteString(client, "GET") }()
	s := &Socket{Conn: server}
	for range 2 {
		if err := s.Await(); err != nil {
			t.Fatal(err)
		}
	}
	first := make([]byte, 1)
	if _, err := s.Read(first); err != nil || first[0] != 'G' {
		t.Errorf("the request begins with %q: %v", first, err)
	}
}

// slowWriter takes some time over each write.
type slowWriter struct {
	net.Conn
	takes time.Duration
}

func (w slowWriter) Write(p []byte) (int, error) {
	time.Sleep(w.takes)
	return len(p), nil
}

// Bug 864.
func TestAStrangersShareIncludesItsWritesAndItsWaking(t *testing.T) {
	for _, write := range []time.Duration{0, 100 * time.Microsecond, 10 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			other, closed := NewShares(4).Other, make(chan struct{})
			other.quiet = 0
			began := time.Now()
			var strangers sync.WaitGroup
			var answers atomic.Int64
			for range 200 {
				s := &Socket{Conn: slowWriter{takes: write}, Account: Account{throttle: other, closed: closed, timed: true}}
				s.CountFor(Caller{Name: "stranger"})
				strangers.Go(func() {
					defer s.Rest()
					for ; s.Spend(RequestCost) == nil && time.Since(began) < time.Second; answers.Add(1) {
						_, _ = s.Write(nil)
					}
				})
			}
			time.Sleep(time.Second)
			close(closed)
			strangers.Wait()
			each := RequestCost + SyscallCost + wakeCost + min(write, longestWrite)
			if cores := float64(answers.Load()) * each.Seconds(); cores < 0.45 || cores > 0.55 {
				t.Errorf("with writes of %v they took %.2f cores", write, cores)
			}
		})
	}
}

// idleListener has a new connection whenever it is asked.
type idleListener struct{ net.Listener }

func (idleListener) Accept() (net.Conn, error) {
	c, _ := net.Pipe()
	return c, nil
}

func TestHellosAtThePeerPortGetAQuarterOfACoreWhateverTheyCost(t *testing.T) {
	for _, takes := range []time.Duration{HandshakeCost, 10 * HandshakeCost} {
		synctest.Test(t, func(t *testing.T) {
			port := PeerPort(idleListener{})
			var sockets []*peerSocket
			for range 200 {
				c, err := port.Accept()
				if err != nil {
					t.Fatal(err)
				}
				sockets = append(sockets, c.(*peerSocket))
			}
			var strangers sync.WaitGroup
			var hellos atomic.Int64
			began := time.Now()
			for _, s := range sockets {
				strangers.Go(func() {
					defer s.Rest()
					for ; s.Spend(HandshakeCost) == nil && time.Since(began) < time.Second; hellos.Add(1) {
						time.Sleep(takes)
						s.Rest()
					}
				})
			}
			time.Sleep(time.Second)
			if cores := float64(hellos.Load()) * takes.Seconds(); cores < 0.2 || cores > 0.27 {
				t.Errorf("hellos of %v took %.2f cores", takes, cores)
			}
			for _, s := range sockets {
				_ = s.Close()
			}
			strangers.Wait()
		})
	}
}
