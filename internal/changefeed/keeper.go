package changefeed

import (
	"iter"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
)

// MaxPageBytes is the most that a page may be asked to have.
const MaxPageBytes = 16 << 20

// Keeper is a proxy's part in the feeds: it answers questions from its store and its parts, and repairs the stores of others.
// Any goroutine may use it.
type Keeper struct {
	self  object.ProxyID
	store *Store
	// part is node.Node.Part.
	part func(cut atlas.Version, shelf object.ShelfID) *backup.Part

	mu       sync.Mutex
	images   map[imageID]*image
	supplies map[StreamID]supply
}

// NewKeeper returns a proxy's keeper.
func NewKeeper(self object.ProxyID, store *Store, part func(atlas.Version, object.ShelfID) *backup.Part) *Keeper {
	return &Keeper{
		self: self, store: store, part: part,
		images: map[imageID]*image{}, supplies: map[StreamID]supply{},
	}
}

// Answer answers a question from some proxy, which may be this one.
func (k *Keeper) Answer(a *atlas.Atlas, from object.ProxyID, q *Question, now object.Millis) *Answer {
	answer := &Answer{Atlas: a.Version}
	bytes := 0
	for i := range q.Wants {
		b := Batch{Status: More, To: q.Wants[i].From}
		if bytes < MaxPageBytes { // each want may get a record that is far larger than it has asked for
			b = k.serve(a, q, &q.Wants[i], now)
		}
		bytes += len(b.Records)
		answer.Batches = append(answer.Batches, b)
	}
	for i := range q.Gifts {
		k.accept(from, &q.Gifts[i], now)
	}
	for i := range q.Offers {
		answer.Replies = append(answer.Replies, k.consider(a, from, &q.Offers[i], now))
	}
	return answer
}

func (k *Keeper) serve(a *atlas.Atlas, q *Question, w *Want, now object.Millis) Batch {
	id, feed := StreamID{q.Feed, w.Shelf}, a.Feed(q.Feed)
	switch {
	case feed == nil:
		return Batch{Status: Unsure}
	case q.Kind == Positions:
		b := k.store.seek(a, id, q.Since)
		b.To.Sum = k.store.sumBefore(id, b.To.Next)
		if (b.Status < More || q.Since == Oldest && b.To.Next > 0) && k.supplied(id, now) {
			b.Status = Unsure
		} else if q.Since == Oldest {
			b.Ended = k.store.endedToTell(a, id, now)
		}
		return b
	case q.Kind == Records:
		b := k.store.read(id, w, &q.Filter)
		if b.Status < More && k.supplied(id, now) {
			b.Status = Unsure
		} else if b.Status == Skipped {
			b.Ended = k.store.endedToTell(a, id, now)
		}
		return b
	}
	switch img := k.image(imageID{id, q.Cut}); {
	case img == nil:
		return Batch{Status: Unsure}
	case q.Kind == Surveys:
		return img.survey()
	default:
		return img.read(w, &q.Filter)
	}
}

// Keepers lists the proxies that should have a shelf's records.
func Keepers(a *atlas.Atlas, id object.ShelfID) []object.ProxyID {
	for s := range Lineage(a, id) {
		if !s.Ended() {
			return s.Voters
		}
	}
	return nil
}

// Lineage yields a shelf and its successors, as far as one that has not ended.
func Lineage(a *atlas.Atlas, id object.ShelfID) iter.Seq[*atlas.Shelf] {
	return func(yield func(*atlas.Shelf) bool) {
		for hops, s := 0, a.Shelf(id); s != nil && hops < len(a.Shelves); hops, s = hops+1, a.Shelf(s.Successor) {
			if !yield(s) || !s.Ended() {
				return
			}
		}
	}
}
