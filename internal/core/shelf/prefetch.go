package shelf

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/prefetch"
)

// Unpacked is Peek, but it returns nil for an object that is packed.
func (t *Objects) Unpacked(key object.Key) *object.Object {
	if u := t.unpacked[key]; u != nil {
		return &u.Object
	}
	return nil
}

// PrefetchObjects readies the cache for some objects.
func PrefetchObjects(objects []*object.Object) {
	for _, o := range objects {
		prefetch.Value(o)
	}
	followUps := make([]*object.FollowUp, 0, prefetch.Batch)
	for _, o := range objects {
		prefetch.String(o.Key)
		prefetch.Slice(o.Value)
		prefetch.Slice(o.Receipts)
		prefetch.Slice(o.FollowUps)
	}
	for _, o := range objects {
		if len(o.FollowUps) > 0 {
			followUps = append(followUps, o.FollowUps[0])
		}
		if len(o.Receipts) > 0 {
			prefetch.Slice(o.Receipts[0].Outcome)
		}
	}
	prefetchFollowUps(followUps)
}

func prefetchFollowUps(followUps []*object.FollowUp) {
	for _, f := range followUps {
		prefetch.Value(f)
	}
	for _, f := range followUps {
		prefetch.Slice(f.Keys)
		prefetch.Value(f.Call)
	}
}

// Prefetch readies the cache for the changes that visits make, if there are many.
func (e Entry) Prefetch() {
	if len(e) < prefetch.Batch {
		return
	}
	for i := range e {
		c := &e[i]
		prefetch.Value(c.Write)
		prefetch.Value(c.Record)
		prefetch.Value(c.Schedule)
		prefetch.Value(c.Give)
		prefetch.Value(c.Take)
	}
	taken, scheduled := make([]*object.Object, 0, 4*prefetch.Batch), make([]*object.FollowUp, 0, 4*prefetch.Batch)
	for i := range e {
		switch c := &e[i]; {
		case c.Take != nil && len(taken)+len(c.Take.Objects) <= cap(taken):
			taken = append(taken, c.Take.Objects...)
		case c.Schedule != nil:
			scheduled = append(scheduled, c.Schedule.FollowUp)
		case c.Record != nil:
			prefetch.String(c.Record.Key)
		case c.Give != nil:
			prefetch.Slice(c.Give.Objects)
		}
	}
	PrefetchObjects(taken)
	prefetchFollowUps(scheduled)
}
