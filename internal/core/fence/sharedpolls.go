package fence

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// sharePollsFrom is the number of proxies from which it matters that each would ask all others.
const sharePollsFrom = 64

// sharedPolls has a region's hub ask all proxies for their atlases, once for the whole region, while the atlas has no leader.
//
// A result is as good as a poll of one's own, and rests on no clock. The hub's pings left after the request arrived,
// so whatever most proxies had saved when the request was made, the hub's atlas has. The asker takes the
// result only if its own atlas is as new. If the hub is silent, each proxy asks for itself before its lease ends.
type sharedPolls struct {
	env *env.Env
	hub object.ProxyID
	// waiting is oldest first. A proxy asks twice a second, and a request is kept for one second.
	waiting []awaitedPoll
}

type awaitedPoll struct {
	wire.PollRequest
	from    object.ProxyID
	arrived time.Duration
}

// delegated reports whether this proxy leaves its polls to a hub.
func (s *sharedPolls) delegated() bool {
	return s.hub != 0 && s.hub != s.env.Self && len(s.env.View.Proxies) >= s.env.Scale.Of(sharePollsFrom)
}

func (s *sharedPolls) request() {
	s.env.Send(s.hub, &wire.PollRequest{Stamp: s.env.Now, Run: s.env.Run})
}

// OnPollRequest takes a request at a hub.
func (c *CatchUp) OnPollRequest(from object.ProxyID, m *wire.PollRequest) {
	c.polls.waiting = append(c.polls.waiting, awaitedPoll{*m, from, c.env.Now})
}

// wantedSince reports whether a request is waiting that a poll at some time came too early for.
func (s *sharedPolls) wantedSince(polled time.Duration) bool {
	return len(s.waiting) > 0 && s.waiting[len(s.waiting)-1].arrived >= polled
}

// answer sends the results that are known.
func (s *sharedPolls) answer() {
	s.waiting = slices.DeleteFunc(s.waiting, func(w awaitedPoll) bool {
		known := w.arrived < s.env.MostAgreed
		if known {
			s.env.Send(w.from, &wire.PollResult{Request: w.PollRequest, Atlas: s.env.View.Version})
		}
		return known || s.env.Now-w.arrived > 2*renewEvery
	})
}

// OnPollResult takes the hub's answer.
func (c *CatchUp) OnPollResult(m *wire.PollResult) {
	if m.Request.Run == c.env.Run && m.Request.Stamp >= c.since && m.Atlas <= c.env.View.Version {
		c.mostAgreed(m.Request.Stamp)
		c.asOf = max(c.asOf, m.Request.Stamp)
	}
}
