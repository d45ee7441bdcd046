package api

import (
	"crypto/tls"
	"errors"
	"hash/maphash"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/api/h2"
	"github.com/halden-market/fletch/internal/shell/rawio"
	"github.com/halden-market/fletch/internal/shell/source"
)

var addressSeed = maphash.MakeSeed()

// reception takes new connections as far as their first request: past the kernel's queue, the registry, the lobby and TLS.
type reception struct {
	tls    *tls.Config // nil for plain HTTP
	limits Limits
	log    *slog.Logger
	shares admit.Shares
	gate   *admit.Gatekeeper
	conns  *admit.Registry
	// hasPass judges a hello. The others take a connection over.
	hasPass                func([]byte) bool
	serveHTTP1, serveTrunk func(*conn)

	suspects admit.Suspects

	mu        sync.Mutex
	listeners []net.Listener
}

func servingTLS(config *tls.Config) *tls.Config {
	if config = config.Clone(); config != nil {
		config.NextProtos = []string{"http/1.1", h2.Protocol} // in this order, so that no browser gets a trunk
		admit.PayForHandshakes(config)
	}
	return config
}

// listen returns nil after close.
func (r *reception) listen(l net.Listener) error {
	l = admit.Gated(admit.Pace(l, r.shares.Arrivals), r.gate)
	r.mu.Lock()
	r.listeners = append(r.listeners, l)
	r.mu.Unlock()
	if r.conns.Closing.Load() {
		_ = l.Close()
	}
	for {
		socket, err := l.Accept()
		switch {
		case err == nil:
			r.accept(socket)
		case r.conns.Closing.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			r.log.Warn("cannot accept a client", "error", err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// close follows the setting of the registry's Closing.
func (r *reception) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.listeners {
		_ = l.Close()
	}
}

func (r *reception) newConn(socket net.Conn, from netip.Prefix) *conn {
	c := &conn{patience: r.limits.Write, caller: object.Caller(maphash.Comparable(addressSeed, from))}
	c.Open(socket, from, r.shares)
	c.Conn = &c.Socket
	return c
}

func (r *reception) accept(raw net.Conn) {
	c := r.newConn(rawio.AnsweringConn(raw), source.Of(raw))
	if !r.conns.Admit(&c.Connection) {
		_ = raw.Close()
		return
	}
	go func() {
		if r.handshake(c) != nil {
			c.Socket.Rest()
			r.conns.Close(&c.Connection)
		} else if secure, is := c.Conn.(*tls.Conn); is && secure.ConnectionState().NegotiatedProtocol == h2.Protocol {
			r.serveTrunk(c)
		} else {
			r.serveHTTP1(c)
		}
	}()
}

// creditFirstRequest is for a connection that no lobby has paced.
func (r *reception) creditFirstRequest(c *conn) {
	if !r.suspects.Has(c.Address, time.Now()) {
		c.Socket.Credit = admit.FirstRequestCredit
	}
}

func (r *reception) handshake(c *conn) error {
	if r.tls == nil {
		c.regular = true // so that its first request goes straight to the gate, where a crowd can be seen and refused
		r.creditFirstRequest(c)
		return nil
	}
	_ = c.SetReadDeadline(time.Now().Add(r.limits.Read))
	if err := c.Socket.Await(); err != nil {
		return err
	}
	c.HasPass = r.showsPass(c)
	if err := r.conns.Lobby.Enter(&c.Connection, r.gate); err != nil {
		if errors.Is(err, admit.ErrNoRoom) {
			r.conns.TurnedAway.Add(1)
		}
		return err
	}
	secure := tls.Server(&c.Socket, r.tls)
	c.Conn, c.Socket.Secured = secure, true
	_ = secure.SetDeadline(time.Now().Add(r.limits.Read))
	err := secure.Handshake()
	c.Socket.Swallowed = 0
	return err
}

var hellos = sync.Pool{New: func() any { return new([4 << 10]byte) }}

// showsPass looks into a hello, and leaves it in the kernel. It parses nothing, since only an operator knows what to put there.
func (r *reception) showsPass(c *conn) bool {
	hello := hellos.Get().(*[4 << 10]byte)
	defer hellos.Put(hello)
	return r.hasPass(hello[:rawio.Peek(c.Socket.Conn, hello[:])])
}
