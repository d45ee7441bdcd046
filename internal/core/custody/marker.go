package custody

import (
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// A backup has each shelf as it was at a marker in its log (see package backup). The markers
// fit together by one rule: a message that makes a shelf gain or drop a copy of an object
// carries the number of its sender's last marker, and the shelf logs that marker first.
// Those messages are Parcel, Taken and Fenced.

// markerHold is how long a leader proposes nothing after a marker, so that nothing behind the marker
// is answered. If all shelves mark within this time of each other, a client can therefore not hear of an
// operation after the cut and then send one that is before it. The cut is then one instant.
const markerHold = 200 * time.Millisecond

// mark logs a marker, unless the draft has one with that number or a higher.
func (p *pipeline) mark(cut atlas.Version) {
	if cut > p.Draft.Cut {
		clear(p.batch().writes) // a later write must not replace one that is before the marker
		p.Do(shelf.Change{Mark: cut})
		p.paced = p.env.Now + markerHold
	}
}

// Marking reports whether a marker has yet to commit.
func (p *pipeline) Marking() bool { return p.Draft.Cut > p.Committed.Cut }

// markTimer logs the markers that no message has brought. When it does so decides only how
// close together in time the shelves' markers are.
type markTimer struct {
	awaited atlas.Version // the cut that it last waited for
	since   time.Duration
}

// due is the cut whose time has come, or 0. A slow wall clock delays it only so long.
func (t *markTimer) due(cuts []atlas.Cut, marked atlas.Version, wall object.Millis, now time.Duration) atlas.Version {
	for _, cut := range cuts {
		if cut.Number <= marked {
			continue
		}
		if t.awaited != cut.Number {
			*t = markTimer{cut.Number, now}
		}
		if wall >= cut.At || now-t.since > 2*atlas.CutNotice {
			return cut.Number
		}
		break
	}
	return 0
}

// MarkIfDue logs the marker of a cut whose time has come by this proxy's wall clock. It is for the
// start of every round and of a term, so that nothing runs after that time and before the marker.
func (l *Leader) MarkIfDue(wall object.Millis) {
	if cut := l.markTimer.due(l.env.View.Cuts, l.Draft.Cut, wall, l.env.Now); cut != 0 && l.group.Serving() {
		l.mark(cut)
	}
}
