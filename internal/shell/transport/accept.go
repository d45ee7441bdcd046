package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// crossingWindow is how long after a link is made that another from the same
// run of the same peer is taken for a crossed attempt, not for a replacement.
const crossingWindow = 2 * time.Second

func (l *Links) listen() {
	for {
		tcp, err := l.config.Listener.Accept()
		if err == nil {
			leave := l.lobby.enter(tcp)
			l.tasks.Go(func() { l.accept(tcp, leave) })
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return
		}
		l.config.Log.Warn("accepting a peer's connection", "error", err)
		if !l.sleep(eagerPause) {
			return
		}
	}
}

func (l *Links) accept(tcp net.Conn, leaveLobby func()) {
	defer leaveLobby()
	s, err := l.secure(tcp, tls.Server)
	if err != nil {
		l.refused.Add(1)
		return
	}
	if s.ConnectionState().NegotiatedProtocol == pki.JoinProtocol {
		l.serveJoin(s)
	} else if p := l.identify(s); p != nil {
		leaveLobby()
		if l.serve(s, p) {
			return
		}
	}
	s.end()
}

func (l *Links) serveJoin(s *session) {
	err := errors.New("this proxy admits nobody")
	if a, _ := l.currentAtlas(); l.config.Admit != nil {
		err = pki.ServeJoin(l.ctx, s.Conn, a, l.config.Wall(), l.config.Admit)
	}
	if err != nil {
		l.refused.Add(1)
		l.config.Log.Warn("a proxy could not join", "from", s.RemoteAddr(), "reason", err)
	}
}

// identify hears a member's hello. Anybody else is told why not, if they have a
// right to know, and the result is nil.
func (l *Links) identify(s *session) *peer {
	a, _ := l.currentAtlas()
	id, standing := l.config.Identity.Recognize(a, s.ConnectionState())
	if standing == pki.Stranger {
		l.refused.Add(1)
		return nil
	}
	if s.hear() != nil {
		return nil
	}
	if err := s.theirs.checkFormat(); err != nil {
		l.config.Log.Error("cannot link", "from", s.RemoteAddr(), "reason", err)
		_ = l.say(s, sayRefused, 0)
		return nil
	}
	if standing == pki.Newcomer {
		a = l.awaitProxy(id)
		id, standing = l.config.Identity.Recognize(a, s.ConnectionState())
	}
	return l.member(s, a, id, standing)
}

// member returns the peer that a recognized session belongs to, or else tells it why there is none.
func (l *Links) member(s *session, a *atlas.Atlas, id object.ProxyID, standing pki.Standing) *peer {
	answer := sayUnknown
	if standing == pki.Removed {
		answer = sayRemoved
	} else if standing == pki.Member && id != l.self {
		l.mu.Lock()
		defer l.mu.Unlock()
		if p := l.peer(id); !p.cut {
			return p
		}
		return nil
	}
	l.refused.Add(1)
	_ = l.say(s, answer, a.Version)
	return nil
}

// serve gives a member what it asked for, and reports whether the session has
// become a link.
func (l *Links) serve(s *session, p *peer) (linked bool) {
	a, _ := l.currentAtlas()
	switch s.theirs.Word {
	case wantLink:
		return l.acceptLink(s, p)
	case wantBulk:
		if l.say(s, sayWelcome, a.Version) == nil {
			l.receiveBulk(s, p)
		}
	case wantAtlas:
		if l.say(s, sayWelcome, a.Version) == nil {
			_ = writeBulk(s, l.self, p.id, wire.Append(nil, a))
		}
	default:
		_ = l.say(s, sayRefused, a.Version)
	}
	return false
}

// acceptLink lets the lower ID decide when two proxies dial each other, so that
// both keep the same connection and nothing is ever sent on the other.
func (l *Links) acceptLink(s *session, p *peer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	s.socket.unblock()
	fresh := p.conn != nil && p.conn.incarnation == s.theirs.Incarnation && l.now()-p.conn.born < crossingWindow
	if l.self < p.id && (p.greeting || fresh) {
		_ = l.say(s, sayCrossed, l.atlas.Version)
		return false
	}
	if l.say(s, sayWelcome, l.atlas.Version) != nil {
		return false
	}
	l.install(s, p)
	return true
}
