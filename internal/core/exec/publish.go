package exec

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
)

// write makes an operation's writes, and publishes those that are in change feeds. Op is as in store.
func (x *runner) write(op *object.Operation, objects []*object.Object, puts []object.Put) {
	fed := make([]custody.Put, 0, object.MaxKeys)
	for _, put := range puts {
		switch o := objects[put.Key]; {
		case !o.Exists() && len(put.Value) == 0:
		case x.Leader.Draft.Feeding.Has(o.Key):
			fed = append(fed, custody.Put{Object: o, Value: put.Value})
		default:
			x.Leader.Write(o, put.Value)
		}
	}
	if len(fed) > 0 {
		x.Leader.Publish(x.Leader.Clock.Publication(op.ID, op.Call), fed)
	}
}

// overfeeds reports whether an operation would add to a feed that has no room.
func (x *runner) overfeeds(objects []*object.Object, puts []object.Put) bool {
	return x.Leader.FeedsFull && slices.ContainsFunc(puts, func(put object.Put) bool { return x.Leader.Draft.Feeding.Has(objects[put.Key].Key) })
}
