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
		c.Broke(Protocol, "op %d: %v", op.N, err)
	}
	for i, key := range body.Keys {
		if covered[key] == nil || i > 0 && key <= body.Keys[i-1] {
			c.Broke(Listings, "op %d at %s lists %s, which is unknown, repeated or out of order", op.N, a.Proxy, key)
		}
	}
	for key, h := range covered {
		exists, absent := h.couldBe(key, a.Sent, a.Done)
		if listed := slices.Contains(body.Keys, key); listed && !exists || !listed && !absent {
			c.Broke(Listings, "op %d at %s, %v to %v: listed is %t for %s, against its state throughout", op.N, a.Proxy, a.Sent, a.Done, listed, key)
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
