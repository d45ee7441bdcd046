package exec

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/prefetch"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Prefetch readies the cache for a batch of requests, and for their first objects.
func (x *Executor) Prefetch(batch []*wire.OpRequest) {
	for _, r := range batch {
		prefetch.Value(r)
	}
	for _, r := range batch {
		prefetch.Value(r.Op)
		prefetch.Slice(r.ObjectHints)
		prefetch.String(r.Route.Key)
	}
	for _, r := range batch {
		prefetch.Slice(r.Op.Keys)
		prefetch.Value(r.Op.Call)
		prefetch.Value(r.Op.User)
	}
	for _, r := range batch {
		for _, key := range r.Op.Keys {
			prefetch.String(key)
		}
		if call := r.Op.Call; call != nil {
			prefetch.String(call.Module)
			prefetch.Slice(call.Args)
		}
	}
	firsts := make([]*object.Object, 0, prefetch.Batch)
	for _, r := range batch {
		if o := x.shelf.Leader.Draft.Objects.Unpacked(r.Op.Keys[0]); o != nil {
			firsts = append(firsts, o)
		}
	}
	shelf.PrefetchObjects(firsts)
}
