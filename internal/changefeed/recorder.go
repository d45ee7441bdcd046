package changefeed

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/traffic"
)

// Recorder makes the records of a proxy's core, and adds them to its store.
type Recorder struct {
	store   *Store
	record  Record
	scratch []byte
	limit   int // of the bytes that may wait
}

// NewRecorder is for one core.
func NewRecorder(store *Store) *Recorder { return &Recorder{store: store, limit: maxUnwritten} }

// Attach implements recording.Recorder.
func (r *Recorder) Attach(state *shelf.State, scale env.Scale) {
	r.limit = scale.Of(maxUnwritten)
	state.OnPublish(func(s *shelf.Stream, p *shelf.Publication, writes []shelf.Written) { r.add(state.ID, s, p, writes) })
}

func (r *Recorder) add(id object.ShelfID, stream *shelf.Stream, p *shelf.Publication, writes []shelf.Written) {
	names := append(r.scratch[:0], p.Procedure...)
	r.record = Record{Sum: stream.Sum, ID: p.ID, At: p.At, Procedure: names, ModuleVersion: p.ModuleVersion, Changes: r.record.Changes[:0]}
	for i := range writes {
		w := &writes[i]
		if !stream.Has(w.Key) {
			continue
		}
		names = append(names, w.Key...)
		old := w.Before.JSON
		head, tail := shelf.CommonEnds(old, w.After.JSON)
		r.record.Changes = append(r.record.Changes, Change{
			Key: names[len(names)-len(w.Key):], Version: w.After.Version, Previous: w.Before.Version,
			Value: w.After.JSON, Replaced: old[head : len(old)-tail], Head: head, Tail: tail,
		})
	}
	r.store.add(StreamID{stream.Feed, id}, stream.Length-1, &r.record, r.limit)
	clear(r.record.Changes)
	r.scratch = names
}

// SetHeads implements recording.Recorder.
func (r *Recorder) SetHeads(heads []recording.Head, past object.Millis, stepped bool) {
	r.store.setHeads(heads, past, stepped)
}

// Forget implements recording.Recorder.
func (r *Recorder) Forget(id object.ShelfID) {
	s := r.store
	s.locked(func() {
		for _, st := range s.streams {
			if st.id.Shelf == id {
				st.discard()
			}
		}
	})
}

// Refuses implements recording.Recorder.
func (r *Recorder) Refuses(a *atlas.Atlas, state *shelf.State) (refuses bool) {
	s := r.store
	s.locked(func() {
		refuses = slices.ContainsFunc(state.Feeding.Streams, func(st shelf.Stream) bool { return s.refuses(a, StreamID{st.Feed, state.ID}) })
	})
	return refuses
}

// Copied implements recording.Recorder.
func (r *Recorder) Copied(a *atlas.Atlas, self object.ProxyID) bool {
	var copied bool
	s := r.store
	s.locked(func() {
		if a.Proxy(self).State == atlas.Leaving {
			copied = s.handedOver(a)
		} else {
			copied = s.settled(a, self)
		}
	})
	return copied
}

// Trouble implements recording.Recorder.
func (r *Recorder) Trouble(a *atlas.Atlas, self object.ProxyID) traffic.FeedTrouble {
	trouble := traffic.FeedTrouble{Uncopied: !r.Copied(a, self)}
	s := r.store
	s.locked(func() {
		trouble.NoRoom = len(a.Feeds) > 0 && (s.disk.short || s.disk.failing)
		trouble.Refusing = slices.ContainsFunc(s.heads, func(h recording.Head) bool { return s.stuck(a, s.streams[streamOf(h)]) })
	})
	return trouble
}

// AskSync implements recording.Recorder.
func (r *Recorder) AskSync() recording.Ticket { return r.store.askSync() }

// Synced implements recording.Recorder.
func (r *Recorder) Synced(id object.ShelfID, t recording.Ticket) bool {
	return t == 0 || r.store.hasSynced(id, t)
}
