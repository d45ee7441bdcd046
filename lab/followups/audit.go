package followups

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
)

// The kinds of violation that Audit can find.
const (
	NeverRan history.Kind = "follow-up never ran"
	Early    history.Kind = "follow-up ran early"
)

// Audit adds to a report how the scheduled calls of a history went, if it has any.
func Audit(h *history.History, r *report.Report) {
	var verdict history.Report
	var scheduled []object.OpID
	var late []float64
	figures, ran := &report.FollowUps{}, map[object.OpID]bool{}
	for record := range h.WithContext() {
		for _, f := range record.Outcome.FollowUps {
			if followed(&record.Op, f) {
				scheduled = append(scheduled, f.ID)
			}
		}
		if id, given := record.Op.ID, record.Outcome.Context; given.Allowance > 0 {
			ran[id] = true
			late = append(late, float64(given.Now-id.Time()))
			if given.Now < id.Time() {
				verdict.Add(Early, "%v ran %d ms before its time", id, id.Time()-given.Now)
			}
			if record.Outcome.Status != object.Succeeded {
				figures.Rejected++
			}
		}
	}
	if len(scheduled) == 0 {
		return
	}
	for _, id := range scheduled {
		if !ran[id] {
			verdict.Add(NeverRan, "%v was scheduled, and has no outcome", id)
		}
	}
	figures.Scheduled = len(scheduled)
	figures.DueInOneMinute = busiest(scheduled, time.Minute)
	figures.Time(late)
	r.FollowUps = figures
	for _, v := range verdict.Violations {
		r.Violations = append(r.Violations, v.String())
	}
}

// busiest is the most IDs that are dated within some span of each other.
func busiest(ids []object.OpID, span time.Duration) (most int) {
	slices.SortFunc(ids, object.OpID.Compare)
	first := 0
	for last, id := range ids {
		for id.Time()-ids[first].Time() >= object.Millis(span.Milliseconds()) {
			first++
		}
		most = max(most, last-first+1)
	}
	return most
}
