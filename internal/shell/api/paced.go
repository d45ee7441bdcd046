package api

import (
	"errors"
	"net"
	"sync"
	"syscall"

	"github.com/halden-market/fletch/internal/shell/source"
)

// acceptsPerTurn take about half a burst.
const acceptsPerTurn = 8

// acceptor stands for a listener. It goes ahead, since nobody can have a turn before being accepted.
var acceptor = caller{token: "the listener", ahead: true}

// pacedListener pays for each connection before it is taken, since a client may hang up without a byte.
// Those who come faster than that wait in the kernel. One goroutine may call Accept.
type pacedListener struct {
	net.Listener
	throttle *throttle
	paidFor  int
	closed   chan struct{}
	close    func()
}

func pace(l net.Listener, t *throttle) *pacedListener {
	closed := make(chan struct{})
	return &pacedListener{Listener: l, throttle: t, paidFor: acceptsPerTurn, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

func (l *pacedListener) Accept() (net.Conn, error) {
	if l.paidFor == 0 {
		if err := l.throttle.wait(acceptor, acceptsPerTurn*connectionCost, l.closed); err != nil {
			return nil, err
		}
		l.paidFor = acceptsPerTurn
	}
	l.paidFor--
	return l.Listener.Accept()
}

func (l *pacedListener) Close() error {
	l.close()
	return l.Listener.Close()
}

// PeerPort gives those who connect to a listener a quarter of a processor, in turns by address. That is
// apart from the clients' half, so that no flood of clients can keep proxies apart. Its connections are transport.Metered.
func PeerPort(l net.Listener) net.Listener { return peerPort{pace(l, &throttle{surcharge: 1})} }

type peerPort struct{ *pacedListener }

func (l peerPort) Accept() (net.Conn, error) {
	raw, err := l.pacedListener.Accept()
	if err != nil {
		return nil, err
	}
	c := &peerSocket{socket: socket{Conn: raw}}
	c.account = account{throttle: l.throttle, closed: make(chan struct{}), caller: caller{address: source.Of(raw)}, timed: true}
	return c, nil
}

type peerSocket struct {
	socket
	closing sync.Once
}

func (c *peerSocket) StopTiming() { c.stopTiming() }

func (c *peerSocket) Unmetered() net.Conn { return c.Conn }

func (c *peerSocket) SyscallConn() (syscall.RawConn, error) {
	if system, ok := c.Conn.(syscall.Conn); ok {
		return system.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *peerSocket) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
