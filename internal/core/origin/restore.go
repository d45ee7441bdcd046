package origin

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Restore has the shelves of some objects' buckets create them. Doing it again is harmless, whatever the outcome.
func (o *Origin) Restore(objects []wire.Restored, timeout time.Duration, done func(object.Outcome)) {
	missing := make(map[object.Key]bool, len(objects))
	for i := range objects {
		missing[objects[i].Key] = true
	}
	leads := map[object.Key]object.ShelfID{} // each is followed once, and the next try asks the bucket again
	o.tracker.start(nil, timeout, func(r *request) {
		shares := map[object.ShelfID][]wire.Restored{}
		for _, restored := range objects {
			if missing[restored.Key] {
				id := cmp.Or(leads[restored.Key], o.env.View.BucketShelf(restored.Key.Bucket()))
				shares[id] = append(shares[id], restored)
			}
		}
		clear(leads)
		for _, id := range slices.Sorted(maps.Keys(shares)) {
			if r.sends > 1 {
				o.router.RefreshLeader(id)
			}
			o.router.SendToShelf(&wire.RestoreRequest{To: id, ReplyTo: o.tracker.replyTo(r), Objects: shares[id]})
		}
	}, func(reply wire.Message) (over bool) {
		response, answered := reply.(*wire.RestoreResponse)
		switch {
		case !answered:
			done(object.Outcome{Status: object.TimedOut, Detail: "some shelves have not stored their share in time"})
			return true
		case response.Problem != "":
			done(object.Outcome{Status: object.Rejected, Detail: response.Problem})
			return true
		}
		for _, key := range response.Done {
			delete(missing, key)
		}
		for _, a := range response.Elsewhere {
			leads[a.Key] = a.Place.Shelf
		}
		if len(missing) == 0 {
			done(object.Outcome{})
		}
		return len(missing) == 0
	})
}
