package node

import (
	"time"

	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// startPollEvery also comes before the first question, since most proxies have a replica by then.
const startPollEvery = 2 * time.Second

// startPoll finds the time for a proxy that has no replica, at cluster versions whose pongs do not tell it.
// It asks all proxies for their clocks, as thawPoll does, until most agree.
type startPoll struct {
	host   *replica.Host
	clocks *clockSync

	began, askedAt time.Duration
	answers        clockAnswers // nil while there is no poll
}

func (n *Node) mustAskTheTime() bool {
	return !n.clocks.told && n.catchUp.done && n.env.View.Format.InUse < wire.WallSince && n.replicas.atlas == nil && len(n.replicas.shelves) == 0
}

func (n *Node) hearClock(from object.ProxyID, asked time.Duration, wall object.Millis) {
	n.thawPoll.hear(from, asked, wall)
	n.startPoll.hear(from, asked, wall)
}

func (p *startPoll) hear(from object.ProxyID, asked time.Duration, wall object.Millis) {
	if p.answers != nil && p.began <= asked && asked <= p.host.Now {
		p.answers.add(from, wall, asked, p.host.Now)
	}
}

func (p *startPoll) tick(needed bool) {
	if !needed {
		p.answers = nil
		return
	}
	now, all := p.host.Now, p.host.Proxies()
	if p.answers == nil {
		p.began, p.askedAt, p.answers = now, now, clockAnswers{}
	}
	p.hear(p.host.Self, now, p.host.Wall)
	if bounds, polled := p.answers.bounds(len(all)/2 + 1); polled && bounds.most.At(now) <= bounds.least.At(now)+smallStep {
		p.clocks.set(bounds.least, bounds.most)
	} else if now-p.askedAt >= max(startPollEvery, fanout.Pause(len(all), p.askedAt-p.began)) {
		p.askedAt = now
		p.host.AskClocks()
	}
}
