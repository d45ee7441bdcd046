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

// timeouts checks that no proxy kept a client waiting beyond Fletch-Timeout, unless it had an excuse.
// The API does not offer that header for deploys.
func (c *checker) timeouts() {
	for _, op := range c.rec.Ops {
		for _, a := range op.Attempts {
			switch late := a.Waited - a.Timeout; {
			case op.Kind == record.Deploy || a.Waited == 0:
			case late > grace && c.excused(a):
				c.Counts["attempts that outlasted Fletch-Timeout at a silent proxy (allowed)"]++
			case late > grace:
				c.Broke(Timeouts, "op %d waited %v at %s, until %v, though it gave %v: status %d", op.N, a.Waited, a.Proxy, a.Done, a.Timeout, a.Status)
			case late >= 0 && a.Status == http.StatusGatewayTimeout:
				c.Counts["attempts that Fletch-Timeout ended in time"]++
			}
		}
	}
}

// excused reports whether a proxy was silent for long enough to explain a late answer, and through no fault
// of its own: it had been stopped, or most others were silent too, as when the machine or the audit stalls.
func (c *checker) excused(a record.Attempt) bool {
	from := a.Done - a.Waited
	explains := func(proxy string) bool { return a.Waited-a.Timeout-c.silence(proxy, from, a.Done) <= grace }
	stopped := slices.ContainsFunc(c.faults(from, a.Done), func(f record.Fault) bool {
		return f.Name == record.Outside || slices.Contains(f.Stopped, a.Proxy)
	})
	silent := 0
	for proxy := range c.proxies {
		if proxy != a.Proxy && explains(proxy) {
			silent++
		}
	}
	return explains(a.Proxy) && (stopped || 2*silent >= len(c.proxies))
}

// silence returns how much of the time between from and to a proxy failed to answer /healthz.
func (c *checker) silence(proxy string, from, to time.Duration) (total time.Duration) {
	for _, l := range c.rec.Lapses {
		if l.Proxy == proxy && l.Check == record.Alive {
			total += max(0, min(to, l.To)-max(from, l.From))
		}
	}
	return total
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
