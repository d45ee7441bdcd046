package proxy

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	lobbySize = 16384
	lobbyTime = 1500 * time.Millisecond
	// lobbyRush is the size up to which the lobby is retried on any news, and not just each tick.
	lobbyRush = 256
)

// lobby keeps messages that have come too early: before their object, their
// shelf's leader or the atlas that explains them.
type lobby struct {
	held     []held
	bulk     bulk
	stirred  bool  // there is news, which is reason enough to retry a small crowd
	due      bool  // any crowd is to be retried
	retrying *held // keeps its deadline if it is held again
}

type held struct {
	from    object.ProxyID
	message wire.Message
	until   time.Duration
}

func (l *lobby) hold(p *Proxy, from object.ProxyID, m wire.Message) {
	until := p.router.Now + lobbyTime
	if l.retrying != nil && l.retrying.message == m {
		until = l.retrying.until
	}
	if len(l.held) >= lobbySize || until <= p.router.Now {
		return
	}
	if l.bulk.admit(m) {
		l.held = append(l.held, held{from, m, until})
	}
}

// release retries everything, now that a shelf has opened or closed. A crowd has to queue.
func (l *lobby) release(p *Proxy) {
	l.due = true
	if len(l.held) > lobbyRush {
		p.intake.readmit(p, l.held)
		l.held = nil
		l.bulk = 0
	}
}

func (l *lobby) retry(p *Proxy) bool {
	held, now := l.held, l.due || l.stirred && len(l.held) <= lobbyRush
	l.stirred, l.due = false, false
	if !now || len(held) == 0 {
		return false
	}
	l.held = nil
	l.bulk = 0
	for i := range held {
		l.retrying = &held[i]
		switch m := held[i].message.(type) {
		case wire.Seeker:
			p.seek(0, m)
		case wire.Mail:
			p.onMail(held[i].from, m)
		}
	}
	l.retrying = nil
	return true
}
