package custody

import (
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

const (
	// maxBlanks bounds those that wait. A later sweep finds the others again.
	maxBlanks = 100_000
)

// blanker takes the values out of receipts that a wrong clock has dated in the future. By their dates they would keep
// deleted values for as long as the clock was ahead. They are not dropped, since that would shut out new IDs once those dates come.
//
// Invariants:
//   - A receipt is blanked only once as much time has passed, on the monotonic clock, as any is kept under right
//     clocks. So it does not matter which clock was wrong.
//   - Noted has those that wait, and those of the archive that are done.
type blanker struct {
	env      *env.Env
	pipeline *pipeline
	waiting  []dueBlank // oldest first
	noted    map[shelf.Blank]bool
}

type dueBlank struct {
	shelf.Blank
	at time.Duration
}

func (b *blanker) noteObject(o *object.Object, wall object.Millis) {
	if blank, needed := shelf.BlankAfter(o, wall+object.MaxLead); needed {
		b.note(blank)
	}
}

func (b *blanker) noteArchive(wall object.Millis) {
	for _, blank := range b.pipeline.Committed.Archive.BlanksAfter(wall + object.MaxLead) {
		b.note(blank)
	}
}

func (b *blanker) note(blank shelf.Blank) {
	if b.noted[blank] || len(b.waiting) >= maxBlanks {
		return
	}
	b.noted[blank] = true
	b.waiting = append(b.waiting, dueBlank{blank, b.env.Now + b.env.View.Settings.Receipts + time.Duration(object.MaxLead)*time.Millisecond})
}

// tick blanks a few objects' receipts, or one second of the archive.
func (b *blanker) tick() {
	for step := 0; step < sweepStep && len(b.waiting) > 0 && b.waiting[0].at <= b.env.Now; step++ {
		blank := b.waiting[0].Blank
		b.waiting = b.waiting[1:]
		if blank.Archived {
			b.pipeline.applyLazy(shelf.Change{Blank: &blank})
			return
		}
		delete(b.noted, blank)
		if b.pipeline.atRest(blank.Key) {
			b.pipeline.Do(shelf.Change{Blank: &blank})
			b.pipeline.Touch(blank.Key)
		}
	}
}
