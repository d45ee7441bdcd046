package scenario

import (
	"slices"
	"time"

	"promisecheck/record"
)

// countReach counts the attempts that the checker is given, and those of them that a full proxy has turned away.
func (c *cluster) countReach() {
	counts := map[string]int{}
	for _, op := range c.Record.Ops {
		neverRan := op.ID != "" && !slices.ContainsFunc(op.Attempts, func(a record.Attempt) bool { return a.Outcome() != record.Refused })
		for _, a := range op.Attempts {
			counts["attempts"]++
			var kind string
			switch {
			case a.AtGate():
				kind = "refusals at the gate"
			case a.Diverted():
				kind = "diversions"
			default:
				continue
			}
			counts[kind]++
			if neverRan {
				counts[kind+", of writes that may never run"]++
			}
			if c.amidFault(a.Got) {
				counts[kind+", amid a kill, a pause or a cut"]++
			}
		}
	}
	for what, n := range counts {
		c.run.Reach(what, n)
	}
}

// amidFault goes by the faults that have names of their own.
func (c *cluster) amidFault(at time.Duration) bool {
	return slices.ContainsFunc(c.Record.Faults, func(f *record.Fault) bool {
		return f.From <= at && at <= f.To && slices.ContainsFunc(faultsOfProcesses, func(named fault) bool { return named.name == f.Kind })
	})
}
