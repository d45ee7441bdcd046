package node

import (
	"regexp"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/core/timeshare"
)

const (
	// logErrorsEvery spaces out the log's lines about one procedure.
	logErrorsEvery = 10 * time.Second
	// recentPeriod is how long calls count as recent: at least once that, and at most twice.
	recentPeriod = 30 * time.Second
	// A procedure's recent time is reported from notableTime on, and from the cluster version timesSince.
	notableTime = recentPeriod / 1000
	timesSince  = 4
)

// ProcedureStats counts how the calls of one procedure have ended at this proxy, follow-ups included.
type ProcedureStats struct {
	Name                        string // like "shop.hold"
	Succeeded, Rejected, Errors uint64
	// Time is the processor time of all its runs, also of those that came to nothing.
	Time time.Duration
	// Costly counts the runs that took longer than timeshare.CheapTime. Such calls share a quarter of the proxy's thread.
	Costly uint64
}

// callTallies make the errors of procedures seen, which to a caller look much like "sold out".
// They count at the holder, where a retry is not counted again and a follow-up is counted too.
//
// Invariants:
//   - There is a tally only for a procedure that some proxy has had, so callers cannot add any.
//   - Every error is counted in a line of the log within logErrorsEvery, and a report's interval.
type callTallies struct {
	env    *env.Env
	byName map[procedureName]*callTally
	all    []*callTally // in a fixed order
}

type procedureName struct{ module, function string }

type callTally struct {
	ProcedureStats
	module string

	// unlogged counts the errors since the last line of the log, and place is where the latest arose.
	unlogged  uint64
	place     string
	nextLogAt time.Duration

	// The recent calls are those of one version of the module, in this period and the last.
	version           uint64
	current, previous callCounts
	periodEnd         time.Duration
}

type callCounts struct {
	calls, errors, runs, costly uint64
	time                        time.Duration
}

// placeOfFault finds the file and the line. The rest of an error may quote a value, which no erasure could get back from a log.
var placeOfFault = regexp.MustCompile(`^[\w/.-]+\.star(:\d+)+`)

// count adds a call that has run. Fault is empty unless it ended in an error.
func (c *callTallies) count(call *object.Call, status object.Status, fault string) {
	t := c.tally(procedureName{call.Module, call.Function})
	t.current.calls++
	switch {
	case fault != "":
		t.Errors++
		t.current.errors++
		t.unlogged++
		t.place = strings.Clone(placeOfFault.FindString(fault))
		c.logIfDue(t)
	case status == object.Succeeded:
		t.Succeeded++
	default:
		t.Rejected++
	}
}

// spend adds a run, whatever has become of it.
func (c *callTallies) spend(call *object.Call, cost procedure.Cost) {
	t := c.tally(procedureName{call.Module, call.Function})
	t.Time += cost.Measured
	t.current.time += cost.Measured
	t.current.runs++
	if cost.Time > timeshare.CheapTime {
		t.Costly++
		t.current.costly++
	}
}

func (c *callTallies) tally(name procedureName) *callTally {
	t := c.byName[name]
	if t == nil {
		t = &callTally{module: name.module}
		t.Name = name.module + "." + name.function
		c.age(t)
		c.byName[name] = t
		c.all = append(c.all, t)
	}
	return t
}

func (c *callTallies) logIfDue(t *callTally) {
	if t.unlogged > 0 && c.env.Now >= t.nextLogAt {
		c.env.Log.Error("a procedure is failing", "procedure", t.Name, "errors", t.unlogged, "at", t.place)
		t.unlogged = 0
		t.nextLogAt = c.env.Now + logErrorsEvery
	}
}

// age forgets the calls that are no longer recent. A deploy forgets all, so that its effect shows at once.
func (c *callTallies) age(t *callTally) {
	if deployed := c.env.View.Module(t.module); deployed != nil && deployed.Version != t.version {
		t.version = deployed.Version
		t.current = callCounts{}
	} else if c.env.Now < t.periodEnd {
		return
	}
	t.previous = t.current
	t.current = callCounts{}
	t.periodEnd = c.env.Now + recentPeriod
}

// review logs the errors that are due, and lists the procedures that have recently had some, or taken much time.
func (c *callTallies) review() (failing []atlas.FailingProcedure) {
	for _, t := range c.all {
		c.logIfDue(t)
		c.age(t)
		told := atlas.FailingProcedure{Name: t.Name, Errors: t.current.errors + t.previous.errors}
		if told.Errors > 0 {
			told.Calls = t.current.calls + t.previous.calls
		}
		if spent := t.current.time + t.previous.time; spent >= notableTime && c.env.View.Format.InUse >= timesSince {
			told.Time, told.Runs, told.Costly = spent, t.current.runs+t.previous.runs, t.current.costly+t.previous.costly
		}
		if told.Errors > 0 || told.Time > 0 {
			failing = append(failing, told)
		}
	}
	return failing
}

func (c *callTallies) stats() (stats []ProcedureStats) {
	for _, t := range c.all {
		stats = append(stats, t.ProcedureStats)
	}
	return stats
}
