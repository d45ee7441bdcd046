package backup

import (
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Load creates restored objects on an open shelf, and answers once that has committed. It passes
// over those whose buckets are elsewhere, which the origin will send again.
//
// The cluster was empty and serves nothing, so a name that is in use has been loaded already.
// A copy of the request may also come long after the restore, to a leader whose atlas is old. If the
// object has been deleted and its stub reclaimed by then, the bucket's high water is above the floor.
func Load(e *env.Env, leader *custody.Leader, m *wire.RestoreRequest) {
	restore, draft := &e.View.Restore, leader.Draft
	if restore.Stage != atlas.Loading {
		return
	}
	response := &wire.RestoreResponse{RequestID: m.ReplyTo.RequestID}
	for _, o := range m.Objects {
		bucket, held := draft.Buckets[o.Key.Bucket()], draft.Objects[o.Key]
		switch _, unused := draft.Hint(o.Key); {
		case bucket == nil || bucket.HighWater.Version > restore.Floor || draft.Sealed:
			continue
		case held != nil && held.Version <= restore.Floor:
			response.Problem = string(o.Key) + " was written just as the restore began: start again with a new cluster"
		case unused && leader.Pressure() >= budget.Severe:
			response.Problem = "the proxies are short of memory: add some, and run the restore again"
		case unused:
			create(leader, &o)
		}
		response.Done = append(response.Done, o.Key)
	}
	leader.OnCommit(custody.NewEntry, func() { e.Send(m.ReplyTo.Proxy, response) })
}

func create(leader *custody.Leader, o *wire.Restored) {
	leader.Allocate(o.Key)
	leader.Write(leader.Draft.Objects[o.Key], o.Value)
	for _, f := range o.FollowUps {
		leader.Do(shelf.Change{Schedule: &shelf.Schedule{Key: o.Key, FollowUp: f}})
	}
}
