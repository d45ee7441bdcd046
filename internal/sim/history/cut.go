package history

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Torn is a backup that has a part of an operation, or has one without another that it depends on.
const Torn Kind = "torn backup"

// Cut is a backup, as whoever took it saw it.
type Cut struct {
	Began, Ended time.Duration
	// Values may be digests. A key that is not among them is absent.
	Values map[object.Key]object.Value
}

// Read is what the backup says of one key, as a read that lasted as long. A history with those of
// all keys shows that the backup has true values, and all that was acknowledged before it began.
func (c *Cut) Read(key object.Key) Record {
	r := BeginRead(key, c.Began)
	r.Answer(object.Outcome{Got: []object.Value{c.Values[key]}}, c.Ended)
	return r
}

// CutReport is the verdict on a backup as a whole.
type CutReport struct {
	Violations []Violation
	// Overlap is 0 if one instant parts the operations before the cut from those after it. Otherwise it
	// is the longest that one after the cut had been answered when one before the cut was sent.
	Overlap time.Duration
}

// CheckCut shows that the operations fall into those before a backup and those after it. Each
// has left versions behind, and none may have left one that the backup has not reached
// beside one that the backup has passed.
func (h *History) CheckCut(cut *Cut) CutReport {
	versions, known := h.versionsAt(cut)
	var report Report
	lastBefore, firstAfter := -never, never
	for i := range h.ops {
		e := &h.ops[i]
		var before, after object.Key
		h.uses(e, func(_ int, k keyNum, r role, v object.Version) {
			switch {
			case v == 0 || !known[k]:
			case v > versions[k]:
				after = h.names[k]
			case v < versions[k] || r == writes:
				before = h.names[k]
			}
		})
		switch {
		case before != "" && after != "":
			report.Add(Torn, "by %s the backup is after, and by %s it is before %v", before, after, h.decode(e))
		case after != "" && e.deadline < cut.Began:
			report.Add(Torn, "the backup began at %s, and by %s it is before %v", clock(cut.Began), after, h.decode(e))
		case before != "":
			lastBefore = max(lastBefore, e.sent)
		case after != "":
			firstAfter = min(firstAfter, e.deadline)
		}
	}
	if lastBefore <= firstAfter {
		return CutReport{Violations: report.Violations}
	}
	return CutReport{Violations: report.Violations, Overlap: lastBefore - firstAfter}
}

// versionsAt has each key's version in a backup. That of an absent key is known only if
// nothing can have deleted it.
func (h *History) versionsAt(cut *Cut) (versions []object.Version, known []bool) {
	versions, known = make([]object.Version, len(h.names)), make([]bool, len(h.names))
	for k, name := range h.names {
		versions[k] = cut.Values[name].Version
		known[k] = true
	}
	for i := range h.ops {
		h.uses(&h.ops[i], func(_ int, k keyNum, r role, _ object.Version) {
			known[k] = known[k] && (versions[k] != 0 || r != mayWrite)
		})
	}
	return versions, known
}
