package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

// handshakeTimeout bounds TLS and the hellos together.
const handshakeTimeout = 10 * time.Second

// hello is the first thing that each end says, the dialer first. Its layout is
// fixed, so that proxies of any two formats can tell that they differ.
type hello struct {
	Format      uint32
	Word        word
	Atlas       atlas.Version
	Incarnation uint64
}

// word is what the dialer wants, or the answer.
type word uint8

const (
	wantLink word = iota + 1
	wantBulk
	wantAtlas

	sayWelcome
	sayRemoved
	sayUnknown // "you are not in my atlas"
	sayCrossed // "we dialed each other: keep the other connection"
	sayRefused
)

var errFormat = errors.New("wire formats differ")

func (h hello) checkFormat() error {
	if h.Format != wire.Format {
		return fmt.Errorf("%w: it speaks format %d and this proxy %d; run the same release on both", errFormat, h.Format, wire.Format)
	}
	return nil
}

// session is a connection from its handshake until it has a use.
type session struct {
	*tls.Conn
	socket *socket
	theirs hello
	keep   func() bool // stops the closing of the links from closing the socket
}

// secure shakes hands, with tls.Client or tls.Server. It closes tcp if it fails.
func (l *Links) secure(tcp net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (*session, error) {
	socket, err := newSocket(tcp)
	if err != nil {
		return nil, errors.Join(err, tcp.Close())
	}
	s := &session{Conn: side(socket, l.tls), socket: socket}
	s.keep = context.AfterFunc(l.ctx, func() { _ = tcp.Close() })
	if err = s.SetDeadline(time.Now().Add(handshakeTimeout)); err == nil {
		err = s.Handshake()
	}
	if err != nil {
		s.end()
		return nil, err
	}
	return s, nil
}

// end skips TLS's farewell, which could wait on a peer that does not read.
func (s *session) end() {
	s.keep()
	_ = s.socket.Close()
}

func (l *Links) say(s *session, w word, version atlas.Version) error {
	return binary.Write(s, binary.BigEndian, hello{wire.Format, w, version, l.incarnation})
}

func (s *session) hear() error { return binary.Read(s, binary.BigEndian, &s.theirs) }

// meter counts what a session sends if it leaves the region.
func (l *Links) meter(s *session, p *peer) {
	if p.region != l.home {
		s.socket.meter = &l.wanBytes
	}
}

// install makes a session the link to a peer. The caller holds the mutex.
func (l *Links) install(s *session, p *peer) {
	if !s.keep() || l.ctx.Err() != nil || p.removed || s.SetDeadline(time.Time{}) != nil {
		s.end()
		return
	}
	l.hangUp(p, errors.New("it has connected anew"))
	l.meter(s, p)
	s.socket.unblock()
	now := l.now()
	c := &conn{peer: p, tls: s.Conn, socket: s.socket, incarnation: s.theirs.Incarnation, born: now, heard: now, rtt: assumedRTT}
	p.conn, p.failed, p.sought, l.lastLink = c, 0, false, now
	l.config.Log.Debug("link made", "peer", p.name)
	l.spawn(func() { l.receive(c) })
	if s.theirs.Atlas > l.atlas.Version {
		l.suspectNewerAtlas(p)
	}
	l.ping(c, now)
	l.retryStrays(now)
	l.flush()
}
