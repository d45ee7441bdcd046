package report

import (
	"fmt"
	"strings"
	"time"
)

// LateAfter is how long after it was due an operation counts as sent late.
const LateAfter = 10 * time.Millisecond

// lateness says in which phases the load was not the workload's: over a hundredth of the operations
// left late, or some attempt was held back. It is empty if there was none.
func lateness(phases []Phase) string {
	var parts []string
	for i := range phases {
		if p := &phases[i]; p.Lateness.P99 > Ms(LateAfter) || p.HeldBack > 0 {
			parts = append(parts, fmt.Sprintf("in phase %d by %v ms at p99, with %d operations held back", i+1, p.Lateness.P99, p.HeldBack))
		}
	}
	if len(parts) == 0 {
		return ""
	}
	return "THE GENERATOR WAS LATE, and the waits include that: " + strings.Join(parts, "; ")
}

// SetPhases adds the figures of the phases, and notes if the generator was late in any.
func (r *Report) SetPhases(phases []Phase) {
	r.Phases = phases
	r.GeneratorLate = lateness(phases)
}
