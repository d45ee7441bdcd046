package backup

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Load creates restored objects on an open shelf, and answers once its followers have them, so that the slowest link sets the pace. The origin
// sends again those that are not done. Only memory bounds their follow-ups, as it did on the shelves that were backed up.
//
// The cluster had only stubs and serves nothing, so a version above the floor shows that an object has been loaded.
// A copy of the request may also come long after the restore, to a leader whose atlas is old. If the
// object has been deleted and its stub reclaimed by then, the bucket's high water is above the floor.
func Load(e *env.Env, leader *custody.Leader, m *wire.RestoreRequest) {
	restore, draft := &e.View.Restore, leader.Draft
	if restore.Stage != atlas.Loading {
		return
	}
	response := &wire.RestoreResponse{RequestID: m.ReplyTo.RequestID, Repeat: e.View.Format.InUse >= wire.RepeatsSince}
	for _, o := range m.Objects {
		held := draft.Objects.Get(o.Key)
		switch place, unused := draft.Hint(o.Key); {
		case held != nil && held.Version > restore.Floor:
			response.Done = append(response.Done, o.Key)
		case held == nil && !unused:
			response.Elsewhere = append(response.Elsewhere, object.Arrow{Key: o.Key, Place: place})
		case held == nil && draft.Buckets[o.Key.Bucket()].HighWater.Version > restore.Floor || draft.Sealed:
		case leader.Pressure() >= budget.Severe:
			response.Problem = "the proxies are short of memory: add some, and run the restore again"
		default:
			create(leader, &o)
			response.Repeat = false
			response.Done = append(response.Done, o.Key)
		}
	}
	leader.Bulk.OnFlushed(func() { e.Send(m.ReplyTo.Proxy, response) })
}

func create(leader *custody.Leader, o *wire.Restored) {
	if !leader.Draft.Objects.Has(o.Key) {
		leader.Allocate(o.Key)
	}
	leader.Touch(o.Key)
	leader.Write(leader.Draft.Objects.Get(o.Key), o.Value)
	for _, f := range o.FollowUps {
		leader.Do(shelf.Change{Schedule: &shelf.Schedule{Key: o.Key, FollowUp: f}})
	}
}
