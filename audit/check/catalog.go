package check

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"fletchaudit/record"
)

// listings checks that each has, in order and once, every key that existed throughout,
// and none that was absent throughout.
func (c *checker) listings() {
	covered := map[string]map[string]*history{}
	for _, op := range c.rec.Ops {
		a := op.Answer()
		if op.Kind != record.List || a == nil {
			continue
		}
		if covered[op.Name] == nil {
			covered[op.Name] = map[string]*history{}
			for key, h := range c.keys {
				if strings.HasPrefix(key, op.Name) {
					covered[op.Name][key] = h
				}
			}
		}
		c.listing(op, a, covered[op.Name])
	}
}

func (c *checker) listing(op *record.Op, a *record.Attempt, covered map[string]*history) {
	c.Counts["listings checked"]++
	var body struct{ Keys []string }
	if err := json.Unmarshal(a.Body, &body); err != nil {
		c.broke(Protocol, "op %d: %v", op.N, err)
	}
	for i, key := range body.Keys {
		if covered[key] == nil || i > 0 && key <= body.Keys[i-1] {
			c.broke(Listings, "op %d at %s lists %s, which is unknown, repeated or out of order", op.N, a.Proxy, key)
		}
	}
	for key, h := range covered {
		exists, absent := h.couldBe(key, a.Sent, a.Done)
		if listed := slices.Contains(body.Keys, key); listed && !exists || !listed && !absent {
			c.broke(Listings, "op %d at %s, %v to %v: listed is %t for %s, against its state throughout", op.N, a.Proxy, a.Sent, a.Done, listed, key)
		}
	}
}

// couldBe reports whether the key may have existed, and may have been absent, at some time from from to to.
func (h *history) couldBe(key string, from, to time.Duration) (exists, absent bool) {
	// A write that ended before the start of one that was over by from has been overwritten.
	settled := time.Duration(-1)
	for _, e := range h.events {
		if e.end < from && e.start > settled {
			if _, wrote := e.wrote[key]; wrote {
				settled = e.start
			}
		}
	}
	absent = settled < 0
	for _, e := range h.events {
		if e.end >= settled && e.start <= to {
			if written, wrote := e.wrote[key]; wrote {
				exists, absent = exists || written.Version != 0, absent || written.Version == 0
			}
		}
	}
	return exists, absent
}

// deploys checks that no call ran code older than a deploy that was answered before it started.
// That is promised only for proxies that were reachable, so a deploy during a fault binds nobody.
func (c *checker) deploys() {
	byCode := map[int]*record.Op{}
	var answered []*record.Op
	for _, op := range c.rec.Ops {
		if op.Kind == record.Deploy {
			byCode[op.Code] = op
			if op.Answer() != nil {
				answered = append(answered, op)
				c.Counts["deploys answered"]++
			}
		}
	}
	for _, e := range c.events {
		if e.result.Saw != nil {
			c.code(e, byCode[e.result.Code], answered)
		}
	}
}

func (c *checker) code(e *event, ran *record.Op, answered []*record.Op) {
	if ran == nil {
		c.broke(Deploys, "%v ran code %d, which nobody deployed", e, e.result.Code)
		return
	}
	if sent, possible := ran.Start(); !possible || sent > e.end {
		c.broke(Deploys, "%v ran code %d, which was refused or not yet sent", e, ran.Code)
	}
	if ran.Answer() == nil {
		return // It may have taken effect at any time, also after later ones.
	}
	excused := false
	for _, later := range answered {
		if a := later.Answer(); later.Code > ran.Code && a.Done < e.start {
			if c.calm(a.Sent, a.Done) {
				c.broke(Deploys, "%v ran code %d, though %d was deployed at %v", e, ran.Code, later.Code, a.Done)
				return
			}
			excused = true
		}
	}
	if excused {
		c.Counts["calls that ran old code after a deploy during a fault (allowed)"]++
	}
}

func (c *checker) calm(from, to time.Duration) bool {
	return !slices.ContainsFunc(c.rec.Faults, func(f record.Fault) bool { return f.From <= to && from <= f.To })
}
