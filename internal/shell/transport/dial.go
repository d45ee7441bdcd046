package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/shell/pki"
)

const (
	// dialTimeout allows for one lost SYN. A new attempt beats TCP's longer waits.
	dialTimeout = 1500 * time.Millisecond
	// A closed port is tried often for a while, because trying is cheap and a
	// restart is likely. Failed handshakes are not cheap, and back off at once.
	eagerPause = 100 * time.Millisecond
	eagerFor   = 10 * time.Second
	longPause  = 2 * time.Second
)

var (
	errUnreachable = errors.New("unreachable")
	errCrossed     = errors.New("it is already connecting to this proxy")
)

// redial connects to a peer, for as long as that is wanted and has not happened.
func (l *Links) redial(p *peer) {
	began, pause, warned := l.now(), eagerPause/2, false
	for l.stillDialing(p) {
		err := l.dialLink(p)
		if errors.Is(err, syscall.ECONNREFUSED) && l.config.Refused != nil {
			l.config.Refused(p.id)
		}
		switch {
		case err == nil, errors.Is(err, errCrossed), errors.Is(err, errUnreachable) && l.now()-began < eagerFor:
			pause = eagerPause
		default:
			pause = min(2*pause, longPause)
		}
		if errors.Is(err, errFormat) && !warned {
			warned = true
			l.config.Log.Error("cannot link", "peer", p.name, "reason", err)
		} else if err != nil {
			l.config.Log.Debug("cannot link", "peer", p.name, "reason", err)
		}
		if !l.sleep(pause) {
			return
		}
	}
}

func (l *Links) stillDialing(p *peer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.conn != nil || !l.wants(p) || p.cut {
		p.dialing = 0
	}
	return p.dialing != 0
}

func (l *Links) dialLink(p *peer) error {
	s, err := l.dial(p)
	if err == nil {
		if err = l.offerLink(s, p); err != nil {
			s.end()
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	p.greeting, p.sought = false, false
	if err == nil {
		l.install(s, p)
	} else if !errors.Is(err, errCrossed) {
		// A region that is all gone is searched at the pace of upkeep, not faster.
		if l.regions[p.region].relay == p && !p.shunned(l.now()) {
			l.wake()
		}
		p.failed = l.now()
	}
	return err
}

func (l *Links) offerLink(s *session, p *peer) error {
	l.mu.Lock()
	linked := p.conn != nil
	p.greeting = !linked
	l.mu.Unlock()
	if linked {
		return errCrossed
	}
	return l.greet(s, wantLink)
}

// dial connects to a peer and checks that it is who the atlas says.
func (l *Links) dial(p *peer) (*session, error) {
	l.mu.Lock()
	addr := p.addr
	l.mu.Unlock()
	tcp, err := (&net.Dialer{Timeout: dialTimeout, KeepAlive: -1}).DialContext(l.ctx, "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	s, err := l.secure(tcp, tls.Client)
	if err != nil {
		return nil, err
	}
	a, _ := l.currentAtlas()
	id, standing := l.config.Identity.Recognize(a, s.ConnectionState())
	if id == p.id && standing == pki.Member {
		return s, nil
	}
	defer s.end()
	if standing == pki.Newcomer {
		l.meetSuccessor(s, id)
	}
	return nil, fmt.Errorf("somebody else answers at %s", addr)
}

// greet says what this proxy wants of a session, and succeeds if it is welcome.
func (l *Links) greet(s *session, want word) error {
	a, _ := l.currentAtlas()
	if err := l.say(s, want, a.Version); err != nil {
		return err
	}
	if err := s.hear(); err != nil {
		return err
	}
	if err := s.theirs.checkFormat(); err != nil {
		return err
	}
	switch s.theirs.Word {
	case sayWelcome:
		return nil
	case sayCrossed:
		return errCrossed
	case sayUnknown:
		return errors.New("it does not know this proxy yet")
	case sayRemoved:
		if l.config.Removed != nil {
			l.sayRemoved.Do(l.config.Removed)
		}
		return errors.New("this proxy has been removed from the cluster")
	default:
		return errors.New("it refused the connection")
	}
}
