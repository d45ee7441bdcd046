package transport

import (
	"context"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Ask puts a question to another proxy's Config.Answer, and waits. It takes a connection of
// its own, so no relay sees either half, and is for what is rare or secret.
func (l *Links) Ask(ctx context.Context, to object.ProxyID, question []byte) ([]byte, error) {
	p, _, err := l.askable(to)
	if err != nil {
		return nil, err
	}
	s, err := l.call(ctx, p)
	if err != nil {
		return nil, err
	}
	defer s.end()
	return l.exchange(ctx, s, to, question)
}

// askable finds a peer, and the delay that the way to it has under emulation.
func (l *Links) askable(id object.ProxyID) (p *peer, lag time.Duration, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p = l.table.peer(id); p == nil || p.removed() || p.cut {
		return nil, 0, errUnreachable
	}
	if l.emulator != nil {
		lag = l.emulator.lag(p)
	}
	return p, lag, nil
}

// call opens a connection for questions.
func (l *Links) call(ctx context.Context, p *peer) (*session, error) {
	s, err := l.dialer.reach(p)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = s.socket.Close() })()
	if err := l.dialer.handshaker.greet(s, wantAnswer); err != nil {
		s.end()
		return nil, err
	}
	return s, nil
}

func (l *Links) exchange(ctx context.Context, s *session, to object.ProxyID, question []byte) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = s.socket.Close() })()
	if err := writeBulk(s, l.self, to, question); err != nil {
		return nil, err
	}
	return readFrame(s, to, nil)
}

func (ac *acceptor) serveQuestion(s *session, a *atlas.Atlas, p *peer) {
	if ac.answer == nil {
		_ = ac.handshaker.say(s, sayRefused, a)
		return
	}
	for err := ac.handshaker.say(s, sayWelcome, a); err == nil; {
		question, unread := readFrame(s, p.id, nil)
		// The asker may have held its question back until it was removed.
		a, _ = ac.table.currentAtlas()
		ac.mu.Lock()
		deaf := p.cut
		ac.mu.Unlock()
		if unread != nil || deaf || a.Proxy(p.id).State == atlas.Removed {
			return
		}
		err = writeBulk(s, ac.self, p.id, ac.answer(a, p.id, question))
	}
}
