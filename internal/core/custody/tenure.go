package custody

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

// Tenure says whether the leader may serve. To lead the Raft group is not enough, since an object can
// be alive elsewhere without a word of that in this log. There are three ways, and Open rules out each:
//
//   - An earlier leader gave it away by express, and the give was lost. The fencing finds all such gives (express.go).
//   - The shelf was taken for lost, and has been recovered. A recovery first waits out every permit (permit.go).
//   - The shelf is itself a successor, whose plan may yet be discarded. It is hidden until the atlas publishes it.
//
// Open does not show that the leader still leads. A write shows that by committing, and a read by its barrier.
// If a clock has jumped in between, the permit may have run out in truth, so both then wait for a new one.
type Tenure struct {
	env      *env.Env
	group    Group
	permit   *Permit
	pipeline *pipeline
	fencing  *fencing

	hidden bool // it is a successor that has not been published
	// doubted has the callbacks of read barriers that wait for a new permit.
	doubted []func()
	ledAt   atlas.Version // see LedAt
}

func newTenure(e *env.Env, group Group, permit *Permit, p *pipeline, f *fencing) Tenure {
	t := Tenure{env: e, group: group, permit: permit, pipeline: p, fencing: f}
	if planned := e.View.Shelf(p.ID()); planned != nil {
		// One that has been discarded is no longer known as a successor, except by its log.
		t.hidden = e.View.Losses().Hidden(planned) || planned.Ended() && p.Committed.Recovery != nil
	}
	return t
}

// Open reports whether the leader may serve: it knows all that earlier leaders
// gave away, is not hidden or handing over, and cannot have been recovered.
func (t *Tenure) Open() bool {
	return !t.pipeline.deposed && !t.hidden && t.fencing.done() && t.group.LeaderTerm() == t.pipeline.Term && t.group.Serving() && t.permit.Valid()
}

// ReadBarrier calls then once it is certain that Committed is now the shelf's newest committed
// state, except for entries that a courier may have committed (see Exposed). It returns false
// if the leader is not open.
func (t *Tenure) ReadBarrier(then func()) bool {
	if !t.Open() {
		return false
	}
	t.group.Confirm(func() {
		if t.permit.doubted() {
			t.doubted = append(t.doubted, then)
		} else {
			then()
		}
	})
	return true
}

// releaseReads passes the barriers that have waited for a permit, and reports whether there were any.
func (t *Tenure) releaseReads() bool {
	reads := t.doubted
	t.doubted = nil
	for _, then := range reads {
		then()
	}
	return len(reads) > 0
}

// Permitted is when the permit ends by the cluster's clock, or 0 if that is not known.
func (t *Tenure) Permitted() object.Millis { return t.permit.ends }

// giveUp stops a leader that has been handed an object which it holds already. Only a later leader
// can have given that away, so this one has been deposed, unless the other copy is in error.
func (t *Tenure) giveUp(key object.Key) {
	t.pipeline.deposed = true
	t.env.Log.Warn("a deposed leader has got a second copy of an object, and stops serving", "shelf", t.pipeline.ID(), "key", key)
}

// GaveUp reports whether the leader will never serve again, and so must step down.
func (t *Tenure) GaveUp() bool { return t.pipeline.deposed }

// MayLoad reports whether the leader is that of a hidden successor, and may propose a part of its plan.
func (t *Tenure) MayLoad() bool { return t.hidden && t.group.Serving() }

// reveal lets a successor serve once the atlas has published it, and reports whether that is now. Its whole plan had committed before.
func (t *Tenure) reveal() bool {
	if !t.hidden {
		return false
	}
	planned := t.env.View.Shelf(t.pipeline.ID())
	t.hidden = planned.State == atlas.Creating || planned.Ended()
	return !t.hidden
}

// Fenced is atlas.ShelfReport.Fenced.
func (t *Tenure) Fenced() object.Epoch {
	view, recovering := t.env.View, false
	for i := range view.Shelves {
		s := &view.Shelves[i]
		if s.State == atlas.Lost && !t.pipeline.Committed.FencedLost(s.ID) {
			return 0
		}
		recovering = recovering || s.Recovering()
	}
	if !recovering || !t.Open() {
		return 0
	}
	return view.NextEpoch()
}

// LedAt is the newest atlas of a closing cluster that this leader had before it last showed that
// it leads. A deposed leader cannot call the shelf empty for a later one.
func (t *Tenure) LedAt() atlas.Version { return t.ledAt }

func (t *Tenure) advanceLedAt() {
	if view := t.env.View; view.Restore.Stage == atlas.Closing && t.ledAt < view.Version {
		t.ReadBarrier(func() { t.ledAt = max(t.ledAt, view.Version) })
	}
}
