package check

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"fletchaudit/record"
)

// grace is what an answer may take beyond its Fletch-Timeout: the way there and back, on busy machines.
const grace = 750 * time.Millisecond

// timeouts checks that no proxy kept a client waiting beyond Fletch-Timeout, unless it was too far
// gone to pass a health check. The API does not offer that header for deploys.
func (c *checker) timeouts() {
	for _, op := range c.rec.Ops {
		for _, a := range op.Attempts {
			switch late := a.Waited - a.Timeout; {
			case op.Kind == record.Deploy || a.Waited == 0:
			case late > grace && c.lapsed(a.Proxy, a.Done-a.Waited, a.Done, record.Alive):
				c.Counts["attempts that outlasted Fletch-Timeout at a silent proxy (allowed)"]++
			case late > grace:
				c.broke(Timeouts, "op %d waited %v at %s, until %v, though it gave %v: status %d", op.N, a.Waited, a.Proxy, a.Done, a.Timeout, a.Status)
			case late >= 0 && a.Status == http.StatusGatewayTimeout:
				c.Counts["attempts that Fletch-Timeout ended in time"]++
			}
		}
	}
}

// lapsed reports whether a proxy failed one of those health checks between from and to.
func (c *checker) lapsed(proxy string, from, to time.Duration, checks ...string) bool {
	return slices.ContainsFunc(c.rec.Lapses, func(l record.Lapse) bool {
		return l.From <= to && from <= l.To && l.Proxy == proxy && slices.Contains(checks, l.Check)
	})
}

// faults returns those that were in force at some time between from and to.
func (c *checker) faults(from, to time.Duration) (found []record.Fault) {
	for _, f := range c.rec.Faults {
		if f.From <= to && from <= f.To {
			found = append(found, f)
		}
	}
	return found
}

// reach judges nothing. It says how hard the run was on writes.
func (c *checker) reach() {
	const longest = "seconds that the longest write took"
	for _, e := range c.events {
		if !e.op.Writes() || e.end == never {
			continue
		}
		c.Counts[longest] = max(c.Counts[longest], int((e.end - e.op.Attempts[0].Sent).Round(time.Second).Seconds()))
		if spansRegions(e.op) {
			c.Counts["writes over objects born in different regions"]++
		}
	}
}

func spansRegions(op *record.Op) bool {
	regions := map[string]bool{}
	for _, key := range keysOf(op.Request) {
		if _, region, _ := strings.Cut(key, "@"); key != op.Witness() {
			regions[region] = true
		}
	}
	return len(regions) > 1
}
