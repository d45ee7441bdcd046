package node

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// SoundingTime is how long a proxy listens to the witnesses before its disk is confirmed. It outlasts any round trip.
	SoundingTime = 600 * time.Millisecond
	// reviewTime is how long a review waits for proxies that may be dead.
	reviewTime = 4 * atlasPollEvery
)

// Runs names one process of each of some proxies, by the proxy's name.
type Runs map[string]uint64

// confirmer passes an operator's word for some disks on to their proxies. She thus needs one proxy's machine, and not each one's.
//
// Her word is about the processes that she has reviewed, or else those that run as she gives it. So each proxy is first asked
// for its run, and the word goes only to that. A message that is late finds no proxy that has restarted since.
//
// That question also has the proxy ask all witnesses, as a confirmed disk no longer does. So her word, even if it is
// wrong, elects no log that a witness which answers can refute. It is put again after a review, since a witness may have returned.
type confirmer struct {
	env  *env.Env
	rand *rand.Rand
	job  *confirmation // nil unless one is under way
}

type confirmation struct {
	requestID uint64
	awaited   []*atlas.Proxy
	runs      Runs                     // each is set once
	readyAt   map[string]time.Duration // when that run has heard the witnesses
	reviews   bool                     // it only asks for the runs
	// done gets the names of the proxies that are still awaited.
	done            func(missing []string)
	endsAt, askedAt time.Duration
}

// review finds the runs of all proxies that answer. It gives nil while another job is under way.
func (c *confirmer) review(done func(Runs)) {
	if c.job != nil {
		done(nil)
		return
	}
	job := &confirmation{runs: Runs{}, reviews: true, endsAt: c.env.Now + reviewTime}
	job.done = func([]string) { done(job.runs) }
	for p := range c.env.View.Roster().Fleet {
		job.awaited = append(job.awaited, p)
	}
	c.begin(job)
}

// confirm takes the runs of a review, or nil.
func (c *confirmer) confirm(names []string, reviewed Runs, endsAt time.Duration, done func(CommandResult)) {
	if c.job != nil {
		done(CommandResult{Status: object.Unavailable, Detail: "this proxy is passing on another such command"})
		return
	}
	job := &confirmation{runs: Runs{}, endsAt: endsAt}
	for _, name := range names {
		p := c.env.View.ProxyNamed(name)
		if p == nil {
			done(CommandResult{Status: object.Invalid, Detail: fmt.Sprintf("no proxy is named %.80q", name)})
			return
		}
		job.awaited, job.runs[name] = append(job.awaited, p), reviewed[name]
	}
	job.done = func(missing []string) {
		if len(missing) == 0 {
			done(CommandResult{Atlas: c.env.View.Atlas})
			return
		}
		done(CommandResult{Status: object.TimedOut, Detail: "all are confirmed but these, which did not answer, or have restarted meanwhile: " + strings.Join(missing, ", ")})
	}
	c.begin(job)
}

func (c *confirmer) begin(job *confirmation) {
	job.requestID, job.readyAt = c.rand.Uint64(), map[string]time.Duration{}
	c.job = job
	c.tick()
}

func (c *confirmer) onAnswer(from object.ProxyID, m *wire.DiskConfirmed) {
	job := c.job
	if job == nil || m.Request.RequestID != job.requestID {
		return
	}
	switch at := slices.IndexFunc(job.awaited, func(p *atlas.Proxy) bool { return p.ID == from }); {
	case at < 0:
	case m.Request.Run == m.Run:
		job.awaited = slices.Delete(job.awaited, at, at+1)
	case job.readyAt[job.awaited[at].Name] == 0:
		name := job.awaited[at].Name
		job.runs[name], job.readyAt[name] = cmp.Or(job.runs[name], m.Run), c.env.Now+SoundingTime
	}
}

func (c *confirmer) tick() {
	job := c.job
	if job == nil {
		return
	}
	ready := func(p *atlas.Proxy) bool { return job.readyAt[p.Name] != 0 && c.env.Now >= job.readyAt[p.Name] }
	if job.reviews {
		job.awaited = slices.DeleteFunc(job.awaited, ready)
	}
	switch {
	case len(job.awaited) == 0 || c.env.Now >= job.endsAt:
		c.job = nil
		var missing []string
		for _, p := range job.awaited {
			missing = append(missing, p.Name)
		}
		job.done(missing)
	case job.askedAt == 0 || c.env.Now-job.askedAt >= atlasPollEvery:
		job.askedAt = c.env.Now
		for _, p := range job.awaited {
			request := &wire.ConfirmDisk{RequestID: job.requestID}
			if ready(p) {
				request.Run = job.runs[p.Name]
			}
			c.env.Send(p.ID, request)
		}
	}
}
