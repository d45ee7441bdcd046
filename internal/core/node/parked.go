package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	parkedLimit = 16384
	// parkedLife outlasts a failover. A message that has waited longer is at a dead end, and its retry will take another way.
	parkedLife = 1500 * time.Millisecond
	// parkedFew is how many messages are retried on any news. More wait for news that concerns this proxy, or for a tick.
	parkedFew = 256
	// retriesPerTick is how many the ticks retry, on average. All at every tick would leave a
	// leader that is handing over a hot shelf no time to finish that.
	retriesPerTick = 4 * parkedFew
)

// parked keeps messages that have come too early: before their object, their shelf's
// leader or the atlas that explains them. It is bounded in number, bytes and time, and
// drops what exceeds a bound, since every sender retries.
type parked struct {
	env      *env.Env
	held     []parkedMessage // in order of arrival
	bulk     bulk            // of held
	news     bool            // something has changed, so a few are worth retrying
	due      bool            // all are to be retried, however many
	credit   int             // the retries that ticks have earned since the last
	retrying *parkedMessage  // keeps its deadline if it is parked again
}

type parkedMessage struct {
	from         object.ProxyID
	message      wire.Message
	since, until time.Duration
}

func (p *parked) park(from object.ProxyID, m wire.Message) {
	until := p.env.Now + parkedLife
	if r, isOp := m.(*wire.OpRequest); isOp {
		until = min(until, p.env.Now+r.Left)
	}
	if p.retrying != nil && p.retrying.message == m {
		until = p.retrying.until
	}
	if len(p.held) >= p.env.Scale.Of(parkedLimit) || until <= p.env.Now {
		return
	}
	if routed, isRouted := m.(wire.KeyRouted); isRouted {
		p.env.Note(routed.Routing(), wire.Parked)
	}
	if p.bulk.admit(m, p.env.Scale) {
		p.held = append(p.held, parkedMessage{from, m, p.env.Now, until})
	}
}

// retryIfFew and retryAll ask for a retry later in this round.
func (p *parked) retryIfFew() { p.news = true }
func (p *parked) retryAll()   { p.due = true }

func (p *parked) tick() {
	p.credit = min(p.credit+p.env.Scale.Of(retriesPerTick), parkedLimit)
	p.due = p.due || p.credit >= len(p.held)
}

func (p *parked) len() int { return len(p.held) }

// removeAll hands over all the messages.
func (p *parked) removeAll() []parkedMessage {
	held := p.held
	for _, h := range held {
		spend(h.message, p.env.Now-h.since)
	}
	p.held = nil
	p.bulk = 0
	p.credit = 0
	return held
}

// retry delivers the messages again if that was asked for, and reports whether it did.
// Deliver may park them again.
func (p *parked) retry(deliver func(from object.ProxyID, m wire.Message)) bool {
	asked := p.due || p.news && len(p.held) <= p.env.Scale.Of(parkedFew)
	p.news = false
	p.due = false
	if !asked || len(p.held) == 0 {
		return false
	}
	held := p.removeAll()
	for i := range held {
		p.retrying = &held[i]
		deliver(held[i].from, held[i].message)
	}
	p.retrying = nil
	return true
}
