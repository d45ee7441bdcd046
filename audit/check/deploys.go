package check

import (
	"slices"
	"time"

	"fletchaudit/record"
)

// reconnect is how long a proxy must have been healthy before it counts as reachable.
const reconnect = 3 * time.Second

// A deploy is one that was answered, and the proxies on which it is binding.
type deploy struct {
	code   int
	done   time.Duration
	excuse map[string]bool // for each proxy, whether it may have been out of reach
	harmed bool            // some proxy was
}

// deploys checks that no call ran code older than a deploy that was answered before it started.
// That is promised for every proxy that was reachable.
func (c *checker) deploys() {
	byCode := map[int]*record.Op{}
	var answered []deploy
	for _, op := range c.rec.Ops {
		if op.Kind != record.Deploy {
			continue
		}
		byCode[op.Code] = op
		if a := op.Answer(); a != nil {
			answered = append(answered, c.deploy(op.Code, a))
		}
	}
	for _, e := range c.events {
		if e.result.Saw != nil {
			c.code(e, byCode[e.result.Code], answered)
		}
	}
}

// deploy excuses nobody outside faults. During one it excuses those who were unhealthy or cut off,
// and everybody if the proxy that was asked was cut off itself.
func (c *checker) deploy(code int, a *record.Attempt) deploy {
	d := deploy{code: code, done: a.Done, excuse: map[string]bool{}}
	faults := c.faults(a.Sent, a.Done)
	for proxy := range c.proxies {
		cut := slices.ContainsFunc(faults, func(f record.Fault) bool {
			return slices.Contains(f.Cut, proxy) || slices.Contains(f.Cut, a.Proxy)
		})
		d.excuse[proxy] = cut || faults != nil && c.lapsed(proxy, a.Sent-reconnect, a.Done, record.Alive, record.Ready)
		d.harmed = d.harmed || d.excuse[proxy]
	}
	c.Counts["deploys answered"]++
	if d.harmed {
		c.Counts["deploys answered while some proxy was out of reach"]++
	}
	return d
}

// binds reports whether the call came after the deploy, and only through proxies that it reached.
func (d deploy) binds(e *event) bool {
	return d.done < e.start && !slices.ContainsFunc(e.op.Attempts, func(a record.Attempt) bool {
		return a.Outcome != record.Refused && a.Sent < e.end && d.excuse[a.Proxy]
	})
}

func (c *checker) code(e *event, ran *record.Op, answered []deploy) {
	if ran == nil {
		c.Broke(Deploys, "%v ran code %d, which nobody deployed", e, e.result.Code)
		return
	}
	if sent, possible := ran.Start(); !possible || sent > e.end {
		c.Broke(Deploys, "%v ran code %d, which was refused or not yet sent", e, ran.Code)
	}
	if ran.Answer() == nil {
		return // It may have taken effect at any time, also after later ones.
	}
	excused := false
	for _, d := range answered {
		switch {
		case d.code == ran.Code && d.harmed && d.binds(e):
			c.Counts["calls held to a deploy that was answered while some proxy was out of reach"]++
		case d.code > ran.Code && d.binds(e):
			c.Broke(Deploys, "%v at %s ran code %d, though %d was deployed at %v", e, e.op.Attempts[0].Proxy, ran.Code, d.code, d.done)
			return
		case d.code > ran.Code && d.done < e.start:
			excused = true
		}
	}
	if excused {
		c.Counts["calls that ran old code through a proxy that had been out of reach (allowed)"]++
	}
}
