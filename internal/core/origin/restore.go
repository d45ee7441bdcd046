package origin

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// restorer paces a restore, which is bulk. Each shelf has a line, in which the shares of batches wait,
// and leave in pieces as its window allows. Only a piece is ever sent again.
//
// An object may be larger than its shelf's whole window, and must still go. All shelves share the same links,
// so they take turns at that: only one such piece is under way at a time. On wide links the windows soon outgrow any object.
//
// Invariant: a line in which a share waits has a piece under way, whose end moves it on, or is in turns behind one that has.
// Each share belongs to a batch, which the tracker ends at its deadline. The shell bounds the bytes of those.
type restorer struct {
	env      *env.Env
	router   *locate.Router
	requests *tracker
	lines    map[object.ShelfID]*restoreLine
	// oversized is set while a piece is under way that is too large for its window. Turns has, once each, the lines that wait to send one.
	oversized bool
	turns     []*restoreLine
	// created has the keys of the latest such pieces that are done. A batch of those may take longer than its client
	// waits, and would never end if each try sent them all again.
	created map[object.Key]bool
}

type restoreLine struct {
	window  flow.Window
	waiting []*share
}

// share is the objects of a batch that have yet to leave for one shelf.
type share struct {
	batch   *request
	objects []wire.Restored
}

const (
	// piecesInWindow spreads a window over its round trip.
	piecesInWindow = 4
	// mostCreated is more large objects than the batches that a proxy takes at once can have.
	mostCreated = 4096
	// slowestLoad is the bytes a second at which a piece reaches a holder and then its four followers, over links of 2.5 Mbit/s.
	slowestLoad = 64 << 10
)

// Restore has the shelves of some objects' buckets create them. Doing it again is harmless, whatever the outcome.
func (o *restorer) Restore(objects []wire.Restored, timeout time.Duration, done func(object.Outcome)) {
	objects = slices.DeleteFunc(slices.Clone(objects), func(restored wire.Restored) bool { return o.created[restored.Key] })
	missing := len(objects)
	if missing == 0 {
		done(object.Outcome{})
		return
	}
	batch := o.requests.start(nil, timeout, func(r *request) { r.resendAt = r.deadline }, func(reply wire.Message) (over bool) {
		switch piece, answered := reply.(*wire.RestoreResponse); {
		case !answered:
			done(object.Outcome{Status: object.TimedOut, Detail: "some shelves have not stored their share in time"})
		case piece.Problem != "":
			done(object.Outcome{Status: object.Rejected, Detail: piece.Problem})
		case len(piece.Done) < missing:
			missing -= len(piece.Done)
			return false
		default:
			done(object.Outcome{})
		}
		return true
	})
	shares := o.byShelf(objects, nil)
	for _, id := range slices.Sorted(maps.Keys(shares)) {
		line := cmp.Or(o.lines[id], &restoreLine{window: flow.NoisyWithin(o.longestWay(id))})
		o.lines[id] = line
		line.waiting = append(slices.DeleteFunc(line.waiting, o.over), &share{batch, shares[id]})
		o.moveOn(line)
	}
}

// longestWay is more than a piece takes where it meets no queue. A narrow link's first piece takes longer, and must not be taken for the usual.
func (o *restorer) longestWay(id object.ShelfID) time.Duration {
	view := o.env.View
	var farthest time.Duration
	if s := view.Shelf(id); s != nil {
		for _, voter := range s.Voters {
			farthest = max(farthest, view.RoundTrip(s.Region, o.env.RegionOf(voter)), view.RoundTrip(o.env.Region, o.env.RegionOf(voter)))
		}
	}
	return 3*farthest + flow.Target // to the holder, for the commit, and for the flush
}

func (o *restorer) over(s *share) bool {
	return len(s.objects) == 0 || o.requests.pending[s.batch.id] == nil || o.env.Now >= s.batch.deadline
}

// byShelf sorts objects by the shelves of their buckets, or by those that some lead names.
func (o *restorer) byShelf(objects []wire.Restored, leads map[object.Key]object.ShelfID) map[object.ShelfID][]wire.Restored {
	shares := map[object.ShelfID][]wire.Restored{}
	for _, restored := range objects {
		id := cmp.Or(leads[restored.Key], o.env.View.BucketShelf(restored.Key.Bucket()))
		shares[id] = append(shares[id], restored)
	}
	return shares
}

// moveOn sends as many pieces as the line's window has room for.
func (o *restorer) moveOn(line *restoreLine) {
	for line.window.Room() > 0 {
		if line.waiting = slices.DeleteFunc(line.waiting, o.over); len(line.waiting) == 0 {
			return
		}
		next, n, bytes := line.waiting[0], 0, 0
		for ; n < len(next.objects) && bytes < line.window.Size()/piecesInWindow; n++ {
			bytes += next.objects[n].Msgsize()
		}
		oversized := bytes > line.window.Size()
		if oversized && o.oversized {
			if !slices.Contains(o.turns, line) {
				o.turns = append(o.turns, line)
			}
			return
		}
		o.oversized = o.oversized || oversized
		piece, sentAt := slices.Clone(next.objects[:n]), o.env.Now
		next.objects = next.objects[n:]
		line.window.Sent(bytes)
		// A piece outlasts its batch, since it takes up the links whether or not anybody waits for it.
		o.sendPiece(piece, bytes, max(next.batch.deadline-sentAt, flow.Patience), func(end *wire.RestoreResponse) {
			switch {
			case end == nil:
				line.window.Confirmed(bytes, flow.Patience)
			case end.Repeat:
				line.window.Release(bytes)
			default:
				line.window.Confirmed(bytes, o.env.Now-sentAt)
			}
			if end != nil {
				o.requests.Hear(next.batch.id, end)
			}
			if oversized {
				o.noteCreated(end)
				o.passTurn()
			}
			o.moveOn(line)
		})
	}
}

func (o *restorer) noteCreated(end *wire.RestoreResponse) {
	if o.created == nil || len(o.created) > mostCreated {
		o.created = map[object.Key]bool{}
	}
	for i := 0; end != nil && i < len(end.Done); i++ {
		o.created[end.Done[i]] = true
	}
}

func (o *restorer) passTurn() {
	o.oversized = false
	for !o.oversized && len(o.turns) > 0 {
		line := o.turns[0]
		o.turns = o.turns[1:]
		o.moveOn(line)
	}
}

// sendPiece tells done that all the objects have been created, or why they cannot be. At its deadline it tells nil.
func (o *restorer) sendPiece(missing []wire.Restored, bytes int, timeout time.Duration, done func(*wire.RestoreResponse)) {
	var keys []object.Key
	for i := range missing {
		keys = append(keys, missing[i].Key)
	}
	repeat := true
	leads := map[object.Key]object.ShelfID{} // each is followed once, and the next try asks the bucket again
	o.requests.start(nil, timeout, func(r *request) {
		r.resendAt += time.Duration(bytes) * time.Second / slowestLoad
		shares := o.byShelf(missing, leads)
		clear(leads)
		for _, id := range slices.Sorted(maps.Keys(shares)) {
			if r.sends > 1 {
				o.router.RefreshLeader(id)
			}
			o.router.SendToShelf(&wire.RestoreRequest{To: id, ReplyTo: o.requests.replyTo(r), Objects: shares[id]})
		}
	}, func(reply wire.Message) (over bool) {
		response, answered := reply.(*wire.RestoreResponse)
		if !answered || response.Problem != "" {
			done(response)
			return true
		}
		repeat = repeat && response.Repeat
		created := slices.Sorted(slices.Values(response.Done))
		missing = slices.DeleteFunc(missing, func(restored wire.Restored) bool {
			_, found := slices.BinarySearch(created, restored.Key)
			return found
		})
		for _, a := range response.Elsewhere {
			leads[a.Key] = a.Place.Shelf
		}
		if len(missing) == 0 {
			done(&wire.RestoreResponse{Done: keys, Repeat: repeat})
		}
		return len(missing) == 0
	})
}
