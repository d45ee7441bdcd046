package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A survey is made of reports, which go on looking well for seconds after a proxy
// has died. But "settled" is an operator's cue to take the next proxy down. So it is
// said only once every proxy has answered a roll call that began after the question.

const (
	probeEvery = 250 * time.Millisecond
	// probeTimeout allows for a turn to be called, and a round trip between any two regions.
	probeTimeout = probeEvery + 500*time.Millisecond
)

// statusRequest is a request for a survey that waits for the roll call.
type statusRequest struct {
	replyTo wire.ReplyTo
	since   time.Duration
}

func (c *Controller) ask(replyTo wire.ReplyTo) {
	if survey := c.status(); !survey.Settled {
		c.env.Send(replyTo.Proxy, &wire.CommandResponse{RequestID: replyTo.RequestID, Status: survey})
	} else if len(c.statusRequests) < maxCommands {
		c.statusRequests = append(c.statusRequests, statusRequest{replyTo, c.env.Now})
		c.probe()
	}
}

// probe serves all questions at once, so that its cost does not grow with their number.
func (c *Controller) probe() {
	if len(c.statusRequests) == 0 || c.env.Now-c.probedAt < probeEvery {
		return
	}
	c.probedAt = c.env.Now
	for _, id := range c.unheard(c.statusRequests[len(c.statusRequests)-1].since) {
		c.env.Send(id, &wire.ReadyProbe{Stamp: c.env.Now})
	}
}

// unheard lists the proxies that are up and have answered no roll call since some time.
func (c *Controller) unheard(since time.Duration) (ids []object.ProxyID) {
	for _, p := range c.machine.Atlas.Proxies {
		if p.State == atlas.Up && c.proxy(p.ID).acked < since {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// OnReadyAck takes an answer to a roll call.
func (c *Controller) OnReadyAck(from object.ProxyID, m *wire.ReadyAck) {
	// A later stamp is from the clock of an earlier run.
	if news := c.proxy(from); m.Stamp <= c.probedAt {
		news.acked = max(news.acked, m.Stamp)
	}
}

// reply answers a question whose roll call is over, and reports whether it did.
func (c *Controller) reply(q statusRequest) bool {
	complete := len(c.unheard(q.since)) == 0
	if !complete && c.env.Now-q.since < probeTimeout {
		return false
	}
	survey := c.status()
	survey.Settled = survey.Settled && complete
	c.env.Send(q.replyTo.Proxy, &wire.CommandResponse{RequestID: q.replyTo.RequestID, Status: survey})
	return true
}

func (c *Controller) tickStatus() {
	c.statusRequests = slices.DeleteFunc(c.statusRequests, c.reply)
	c.probe()
}

func (c *Controller) status() *atlas.ClusterStatus {
	current := c.machine.Atlas
	health := c.group.Health()
	survey := &atlas.ClusterStatus{Leader: c.env.Self}
	survey.Settled = c.quiet && current.BucketCreator != 0 && len(current.FormerVoters) == 0 && !health.Changing && sameSet(health.Healthy, current.Voters)
	for i := range current.Shelves {
		planned := &current.Shelves[i]
		if planned.Ended() {
			survey.Settled = survey.Settled && !planned.Recovering()
			continue
		}
		entry := atlas.ShelfStatus{ShelfReport: atlas.ShelfReport{ID: planned.ID}, Short: true}
		if news := c.shelf(planned.ID); c.led(planned.ID) {
			entry = atlas.ShelfStatus{ShelfReport: news.ShelfReport, Holder: news.holder, Short: len(news.Healthy) < len(planned.Voters)}
		}
		survey.Shelves = append(survey.Shelves, entry)
		survey.Settled = survey.Settled && planned.State != atlas.Creating && !entry.Unsettled && !entry.Changing &&
			len(planned.Former) == 0 && sameSet(entry.Healthy, planned.Voters) && (planned.State == atlas.Open || entry.Objects == 0)
	}
	for i := range current.Proxies {
		switch p := &current.Proxies[i]; p.State {
		case atlas.Up:
			survey.Settled = survey.Settled && c.proxy(p.ID).atlas >= c.arranged && p.Shelf != 0 && c.shelf(p.Shelf).holder == p.ID
		case atlas.Leaving:
			survey.Settled = false
		default:
		}
	}
	return survey
}
