package api

import (
	"crypto/tls"
	"errors"
	"hash/maphash"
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

func (s *Server) newConn(socket net.Conn, from netip.Prefix) *conn {
	c := &conn{patience: s.config.Limits.Write, caller: object.Caller(maphash.Comparable(addressSeed, from))}
	c.Open(socket, from, s.shares)
	c.Conn = &c.Socket
	return c
}

func (s *Server) accept(raw net.Conn) {
	c := s.newConn(rawio.AnsweringConn(raw), source.Of(raw))
	if !s.conns.Admit(&c.Connection) {
		_ = raw.Close()
		return
	}
	go func() {
		if s.handshake(c) != nil {
			c.Socket.Rest()
			s.conns.Close(&c.Connection)
		} else if secure, is := c.Conn.(*tls.Conn); is && secure.ConnectionState().NegotiatedProtocol == h2.Protocol {
			s.serveTrunk(c)
		} else {
			s.attend(c)
		}
	}()
}

// creditFirstRequest is for a connection that no lobby has paced.
func (s *Server) creditFirstRequest(c *conn) {
	if !s.suspects.Has(c.Address, time.Now()) {
		c.Socket.Credit = admit.FirstRequestCredit
	}
}

func (s *Server) handshake(c *conn) error {
	if s.config.TLS == nil {
		c.regular = true // so that its first request goes straight to the gate, where a crowd can be seen and refused
		s.creditFirstRequest(c)
		return nil
	}
	_ = c.SetReadDeadline(time.Now().Add(s.config.Limits.Read))
	if err := c.Socket.Await(); err != nil {
		return err
	}
	c.HasPass = s.showsPass(c)
	if err := s.conns.Lobby.Enter(&c.Connection, s.gate); err != nil {
		if errors.Is(err, admit.ErrNoRoom) {
			s.conns.TurnedAway.Add(1)
		}
		return err
	}
	secure := tls.Server(&c.Socket, s.config.TLS)
	c.Conn, c.Socket.Secured = secure, true
	_ = secure.SetDeadline(time.Now().Add(s.config.Limits.Read))
	err := secure.Handshake()
	c.Socket.Swallowed = 0
	return err
}

var hellos = sync.Pool{New: func() any { return new([4 << 10]byte) }}

// showsPass looks into a hello, and leaves it in the kernel. It parses nothing, since only an operator knows what to put there.
func (s *Server) showsPass(c *conn) bool {
	hello := hellos.Get().(*[4 << 10]byte)
	defer hellos.Put(hello)
	return s.auth.HasPass(hello[:rawio.Peek(c.Socket.Conn, hello[:])])
}

func (s *Server) park(c *conn) {
	timeout := s.config.Limits.Read
	if c.token != "" {
		timeout = s.config.Limits.Idle
		s.conns.Move(&c.Connection, admit.Asleep)
	}
	deadline := time.Now().Add(timeout)
	if c.stalledAt.IsZero() && c.Socket.Swallowed > 0 {
		c.stalledAt = time.Now()
	}
	if !c.stalledAt.IsZero() {
		deadline = c.stalledAt.Add(s.config.Limits.Read)
	}
	_ = c.SetReadDeadline(deadline)
	if c.Socket.Await() != nil {
		s.conns.Close(&c.Connection)
		return
	}
	if c.token != "" {
		s.conns.Move(&c.Connection, admit.Awake)
	}
	s.attend(c)
}
