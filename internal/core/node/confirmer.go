package node

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// confirmer passes an operator's word for some disks on to their proxies. Where too few can vouch for a token,
// she thus needs one proxy's machine, and not each one's.
//
// Her word is about the processes that run as she gives it. So it goes only to the run that answers first,
// and a message that is late finds no proxy that has restarted since.
type confirmer struct {
	env  *env.Env
	rand *rand.Rand
	job  *confirmation // nil unless one is under way
}

type confirmation struct {
	requestID       uint64
	awaited         []object.ProxyID
	runs            map[object.ProxyID]uint64 // each is set once
	done            func(CommandResult)
	endsAt, askedAt time.Duration
}

func (c *confirmer) start(names []string, endsAt time.Duration, done func(CommandResult)) {
	ids, err := c.find(names)
	switch {
	case err != nil:
		done(CommandResult{Status: object.Invalid, Detail: err.Error()})
	case c.job != nil:
		done(CommandResult{Status: object.Unavailable, Detail: "this proxy is passing on another such command"})
	default:
		c.job = &confirmation{requestID: c.rand.Uint64(), awaited: ids, runs: map[object.ProxyID]uint64{}, done: done, endsAt: endsAt}
		c.tick()
	}
}

func (c *confirmer) find(names []string) (ids []object.ProxyID, err error) {
	view := c.env.View
	for _, name := range names {
		p := view.ProxyNamed(name)
		if p == nil {
			return nil, fmt.Errorf("no proxy is named %.80q", name)
		}
		ids = append(ids, p.ID)
	}
	return ids, nil
}

func (c *confirmer) onAnswer(from object.ProxyID, m *wire.DiskConfirmed) {
	job := c.job
	if job == nil || m.Request.RequestID != job.requestID {
		return
	}
	job.runs[from] = cmp.Or(job.runs[from], m.Run)
	if m.Request.Run == m.Run {
		job.awaited = slices.DeleteFunc(job.awaited, func(id object.ProxyID) bool { return id == from })
	}
}

func (c *confirmer) tick() {
	switch job := c.job; {
	case job == nil:
	case len(job.awaited) == 0:
		c.job = nil
		job.done(CommandResult{Atlas: c.env.View.Atlas})
	case c.env.Now >= job.endsAt:
		c.job = nil
		job.done(CommandResult{Status: object.TimedOut, Detail: c.describe(job.awaited)})
	case job.askedAt == 0 || c.env.Now-job.askedAt >= atlasPollEvery:
		job.askedAt = c.env.Now
		for _, id := range job.awaited {
			c.env.Send(id, &wire.ConfirmDisk{RequestID: job.requestID, Run: job.runs[id]})
		}
	}
}

func (c *confirmer) describe(awaited []object.ProxyID) string {
	var names []string
	for _, id := range awaited {
		names = append(names, c.env.View.Proxy(id).Name)
	}
	return "all are confirmed but these, which did not answer, or have restarted meanwhile: " + strings.Join(names, ", ")
}
