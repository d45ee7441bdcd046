package transport

import (
	"context"
	"errors"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Ask puts a question to another proxy's Config.Answer, and waits. It takes a connection of
// its own, so no relay sees either half, and is for what is rare or secret.
func (l *Links) Ask(ctx context.Context, to object.ProxyID, question []byte) ([]byte, error) {
	l.mu.Lock()
	p := l.table.peer(to)
	unreachable := p == nil || p.removed() || p.cut
	l.mu.Unlock()
	if unreachable {
		return nil, errUnreachable
	}
	s, err := l.dialer.dial(p)
	if err != nil {
		return nil, err
	}
	defer s.end()
	defer context.AfterFunc(ctx, func() { _ = s.socket.Close() })()
	if err := l.dialer.handshaker.greet(s, wantAnswer); err != nil {
		return nil, err
	}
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
	err := ac.handshaker.say(s, sayWelcome, a)
	question, unread := readFrame(s, p.id, nil)
	// The asker may have held its question back until it was removed.
	if a, _ = ac.table.currentAtlas(); errors.Join(err, unread) == nil && a.Proxy(p.id).State != atlas.Removed {
		_ = writeBulk(s, ac.self, p.id, ac.answer(a, p.id, question))
	}
}
