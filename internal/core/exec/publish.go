package exec

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// write makes an operation's writes, and publishes those that are in change feeds. Asked and op are as in store.
func (x *runner) write(asked, op *object.Operation, objects []*object.Object, puts []object.Put) {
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
		x.Leader.Publish(x.publication(asked, op), fed)
	}
}

// overfeeds reports whether an operation would add to a feed that has no room.
func (x *runner) overfeeds(objects []*object.Object, puts []object.Put) bool {
	return x.Leader.FeedsFull && slices.ContainsFunc(puts, func(put object.Put) bool { return x.Leader.Draft.Feeding.Has(objects[put.Key].Key) })
}

func (x *runner) publication(asked, op *object.Operation) shelf.Publication {
	p := shelf.Publication{ID: asked.ID, At: x.Leader.Time()}
	if p.At == 0 {
		p.At = x.Env.WallAtZero + object.Millis(x.Env.Now.Milliseconds())
	}
	p.At = shelf.DateOf(p.At, max(x.Env.Past(), x.Env.PastWithStop()))
	if asked.RunsFollowUp() {
		p.ID = asked.Step.FollowUp
	}
	if op.Call != nil {
		p.Procedure = op.Call.Module + "." + op.Call.Function
		if module := x.Env.View.Module(op.Call.Module); module != nil { // a call runs the code of its holder's atlas
			p.ModuleVersion = module.Version
		}
	}
	return p
}
