package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Call runs a procedure on the values of the operation's keys. The context is the one that
// the operation's outcome tells of, and otherwise empty.
type Call func(ctx object.Context, op *object.Operation, values []object.Value) object.Effects

// Options say how to check a history.
type Options struct {
	// Call must be safe for concurrent use. A history without calls needs none.
	Call Call
	// CallsUpdate promises that a client's call that succeeds changes every one of its write
	// keys, and neither creates nor deletes any. Its answer then claims its versions,
	// which leaves unknown outcomes few places to be. A false promise can raise a
	// false alarm, and can never make a wrong history pass.
	CallsUpdate bool
	// Uncertainty is the most by which any two of the recording clocks disagreed.
	Uncertainty time.Duration
	// Hint, if set, ranks the writes in the order in which they probably ran. It
	// only says which order to try first, so a wrong hint costs time, and can never
	// make a wrong history pass. It pays when hundreds of operations that delete a
	// few keys are under way at once.
	Hint func(id object.OpID) int
	// Patience is how many steps the search spends on wrong guesses, without getting
	// further than before, until it gives up; 0 means ten million. Counting steps, not
	// time, makes its verdict the same on every run.
	Patience int
}

// Kind sorts violations.
type Kind string

// The kinds of violation.
const (
	// Malformed: a record lacks something that every answer has.
	Malformed Kind = "malformed record"
	// Disagreement: one operation ID got two different outcomes.
	Disagreement Kind = "duplicates disagree"
	// Fork: two operations made the same version, so one update is lost.
	Fork Kind = "two writers"
	// Phantom: no operation can have made some version. One was applied twice, or
	// one that was refused or rejected left something behind.
	Phantom Kind = "version without a writer"
	// Cycle: versions and real time put some operation before itself.
	Cycle Kind = "cycle"
	// Mismatch: a replay gives another value or outcome than the client saw.
	Mismatch Kind = "wrong answer"
	// NoOrder: no order of the deletions and unknown outcomes explains the answers.
	NoOrder Kind = "no order"
	// Undecided: the search for such an order gave up. Nothing is proved either way.
	Undecided Kind = "undecided"
)

// Violation is one broken promise.
type Violation struct {
	Kind    Kind
	Message string
}

func (v Violation) String() string { return string(v.Kind) + ": " + v.Message }

// Report is the verdict on a history.
type Report struct {
	// Violations is empty if every promise held. It has the first few of each kind.
	Violations []Violation
	Checked    int // operations, reads included
	Unknown    int // of those, writes whose outcome no client learned
}

// OK reports whether every promise held.
func (r *Report) OK() bool { return len(r.Violations) == 0 }

const violationsPerKind = 5

// Add notes a violation, unless there are enough of its kind.
func (r *Report) Add(kind Kind, format string, args ...any) {
	if !r.full(kind) {
		r.Violations = append(r.Violations, Violation{kind, fmt.Sprintf(format, args...)})
	}
}

func (r *Report) full(kind Kind) bool {
	count := 0
	for _, v := range r.Violations {
		if v.Kind == kind {
			count++
		}
	}
	return count >= violationsPerKind
}

// Check checks a whole history, whose records may be in any order. It does not
// change them.
func Check(records []Record, options Options) *Report { return Pack(records, options).Check() }

// longHistory is the length from which the graph costs more than a search that fails.
const longHistory = 5_000_000

// Check first looks for a proof of guilt in versions and real time alone. Finding
// none, it looks for a proof of innocence: one order of the operations that,
// replayed from an empty store, gives every answer. Only that makes a report OK.
//
// Such an order also shows that there is no cycle, so a long history is searched
// for cycles only if it has failed.
func (h *History) Check() *Report {
	report := h.report
	report.Violations = slices.Clone(report.Violations)
	x := newIndex(h)
	checkVersions(x, &report)
	checkGaps(x, &report)
	graphFirst := len(h.ops) < longHistory || !report.OK()
	if graphFirst {
		checkGraph(x, &report)
	}
	if !report.OK() {
		return &report
	}
	if deadEnd, found := newSearch(x).run(); !found {
		if !graphFirst {
			checkGraph(x, &report)
		}
		report.Violations = append(report.Violations, deadEnd)
	}
	return &report
}
