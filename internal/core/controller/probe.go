package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	probeEvery = 250 * time.Millisecond
	// probeTimeout allows for the wait until the next probe, and a round trip between any two regions.
	probeTimeout = probeEvery + 500*time.Millisecond
)

// readyProbe answers requests for the cluster's status. A status is made of reports, which go on
// looking well for seconds after a proxy has died. But "settled" is an operator's cue to take the
// next proxy down. So it is said only once every proxy has answered a probe sent after the request.
type readyProbe struct {
	env     *env.Env
	machine *Machine
	status  func() *atlas.ClusterStatus

	waiting  []statusRequest // oldest first
	probedAt time.Duration
	acked    map[object.ProxyID]time.Duration // the latest probe that each has answered
}

type statusRequest struct {
	replyTo wire.ReplyTo
	since   time.Duration
}

func (r *readyProbe) add(replyTo wire.ReplyTo) {
	if status := r.status(); !status.Settled {
		r.env.Send(replyTo.Proxy, &wire.CommandResponse{RequestID: replyTo.RequestID, Status: status})
	} else if len(r.waiting) < maxWaiting {
		r.waiting = append(r.waiting, statusRequest{replyTo, r.env.Now})
		r.probe()
	}
}

// probe serves all requests at once, so that its cost does not grow with their number.
func (r *readyProbe) probe() {
	if len(r.waiting) == 0 || r.env.Now-r.probedAt < probeEvery {
		return
	}
	r.probedAt = r.env.Now
	for _, id := range r.unheard(r.waiting[len(r.waiting)-1].since) {
		r.env.Send(id, &wire.ReadyProbe{Stamp: r.env.Now})
	}
}

// unheard lists the proxies that are up and have answered no probe since some time.
func (r *readyProbe) unheard(since time.Duration) (ids []object.ProxyID) {
	for _, p := range r.machine.Atlas.Proxies {
		if p.State == atlas.Up && r.acked[p.ID] < since {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (r *readyProbe) onAck(from object.ProxyID, m *wire.ReadyAck) {
	// A later stamp is from the clock of an earlier run.
	if m.Stamp <= r.probedAt {
		r.acked[from] = max(r.acked[from], m.Stamp)
	}
}

// reply answers a request whose probe is over, and reports whether it did.
func (r *readyProbe) reply(q statusRequest) bool {
	complete := len(r.unheard(q.since)) == 0
	if !complete && r.env.Now-q.since < probeTimeout {
		return false
	}
	status := r.status()
	status.Settled = status.Settled && complete
	r.env.Send(q.replyTo.Proxy, &wire.CommandResponse{RequestID: q.replyTo.RequestID, Status: status})
	return true
}

func (r *readyProbe) tick() {
	r.waiting = slices.DeleteFunc(r.waiting, r.reply)
	r.probe()
}
