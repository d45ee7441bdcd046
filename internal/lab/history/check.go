package history

import (
	"time"

	"github.com/halden-market/fletch/internal/object"
)

// Options say how to check a history.
type Options struct {
	// Call runs a procedure on the values of the operation's keys. It must be
	// safe for concurrent use. A history without calls needs none.
	Call func(op *object.Operation, values []object.Value) object.Effects
	// Uncertainty is the most by which any two of the recording clocks disagreed.
	Uncertainty time.Duration
}

// Kind sorts violations.
type Kind string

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

// Check checks a whole history, whose records may be in any order. It does not
// change them.
func Check(records []Record, options Options) *Report {
	return &Report{Violations: []Violation{{Kind: "unchecked", Message: "the checker is not built yet"}}}
}
