package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// askerIdle is how long a connection is kept for the next question. The other side waits for bulkIdle.
const askerIdle = bulkIdle / 4

// Asker is Links.Ask for questions that come often or are large. It keeps its connections, which
// carry one question at a time and hold up no link. Any goroutine may use it.
type Asker struct {
	links *Links
	mu    sync.Mutex
	idle  map[object.ProxyID][]idleSession
}

type idleSession struct {
	*session
	expiry *time.Timer
}

// NewAsker returns one without connections.
func (l *Links) NewAsker() *Asker { return &Asker{links: l, idle: map[object.ProxyID][]idleSession{}} }

// Ask may put its question twice, so that must do no harm.
func (a *Asker) Ask(ctx context.Context, to object.ProxyID, question []byte) ([]byte, error) {
	p, lag, err := a.links.askable(to)
	if err != nil {
		return nil, err
	}
	time.Sleep(lag)
	defer time.Sleep(lag)
	if kept := a.take(to); kept != nil {
		if answer, err := a.askOn(ctx, kept, to, question); err == nil || ctx.Err() != nil {
			return answer, err
		}
	}
	fresh, err := a.links.call(ctx, p)
	if err != nil {
		return nil, err
	}
	return a.askOn(ctx, fresh, to, question)
}

func (a *Asker) askOn(ctx context.Context, s *session, to object.ProxyID, question []byte) ([]byte, error) {
	answer, err := a.links.exchange(ctx, s, to, question)
	if err != nil {
		s.end()
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.idle[to] = append(a.idle[to], idleSession{s, time.AfterFunc(askerIdle, func() {
		s.end()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.idle[to] = slices.DeleteFunc(a.idle[to], func(i idleSession) bool { return i.session == s })
	})})
	return answer, nil
}

// take returns the connection that was used last, or nil.
func (a *Asker) take(to object.ProxyID) *session {
	a.mu.Lock()
	defer a.mu.Unlock()
	idle := a.idle[to]
	if len(idle) == 0 || !idle[len(idle)-1].expiry.Stop() {
		return nil
	}
	a.idle[to] = idle[:len(idle)-1]
	return idle[len(idle)-1].session
}
