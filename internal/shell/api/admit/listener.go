package admit

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/shell/source"
)

// acceptsPerTurn take about half a burst.
const acceptsPerTurn = 8

// mostMadeUp bounds the connections with which a listener makes up for a late turn.
const mostMadeUp = 512

// PacedListener pays for each connection before it is taken, since a client may hang up without a byte.
// Those who come faster than that wait in the kernel. One goroutine may call Accept.
//
// On a full proxy a turn comes once in a poll, long after it was due. A crowd would then wait in the kernel
// for seconds, untold, and an operator behind it. So the listener makes up for a quarter of each wait, and pays afterwards.
type PacedListener struct {
	net.Listener
	throttle *Throttle
	paidFor  int
	toMakeUp int
	closed   chan struct{}
	close    func()
}

func Pace(l net.Listener, t *Throttle) *PacedListener {
	closed := make(chan struct{})
	return &PacedListener{Listener: l, throttle: t, paidFor: acceptsPerTurn, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
}

func (l *PacedListener) Accept() (net.Conn, error) {
	if l.toMakeUp > 0 {
		l.toMakeUp--
		defer l.throttle.charge(connectionCost)
		return l.Listener.Accept()
	}
	if l.paidFor == 0 {
		began := time.Now()
		if err := l.throttle.Wait(acceptor, acceptsPerTurn*connectionCost, l.closed); err != nil {
			return nil, err
		}
		l.paidFor = acceptsPerTurn
		l.toMakeUp = min(int(time.Since(began)/4/connectionCost), mostMadeUp) - acceptsPerTurn
	}
	l.paidFor--
	return l.Listener.Accept()
}

func (l *PacedListener) Close() error {
	l.close()
	return l.Listener.Close()
}

// acceptsPerStep is how many connections a listener takes for one step at the gate, which may come only once in a poll.
const acceptsPerStep = 64

// Gated has a listener's connections wait in the kernel until the gate has time for them. One goroutine may call its Accept.
func Gated(l net.Listener, gate *Gatekeeper) net.Listener {
	return &gatedListener{Listener: l, gate: gate}
}

type gatedListener struct {
	net.Listener
	gate     *Gatekeeper
	accepted int
}

func (l *gatedListener) Accept() (net.Conn, error) {
	l.accepted++
	if l.accepted%acceptsPerStep == 0 {
		<-l.gate.await(Accept, acceptsPerStep*connectionCost)
	}
	return l.Listener.Accept()
}

// PeerPort gives those who connect to a listener a quarter of a processor, in turns by address. That is
// apart from the clients' shares, so that no flood of clients can keep proxies apart. Its connections are transport.Metered.
func PeerPort(l net.Listener) net.Listener { return peerPort{Pace(l, ofFirstCore(halfCore/2))} }

type peerPort struct{ *PacedListener }

func (l peerPort) Accept() (net.Conn, error) {
	raw, err := l.PacedListener.Accept()
	if err != nil {
		return nil, err
	}
	c := &peerSocket{Socket: Socket{Conn: raw}}
	c.Account = Account{throttle: l.throttle, closed: make(chan struct{}), caller: Caller{Address: source.Of(raw)}, timed: true}
	return c, nil
}

type peerSocket struct{ Socket }

func (c *peerSocket) Unmetered() net.Conn { return c.Conn }

func (c *peerSocket) SyscallConn() (syscall.RawConn, error) {
	if system, ok := c.Conn.(syscall.Conn); ok {
		return system.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}
