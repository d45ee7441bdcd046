package changefeed

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/traffic"
)

// Recorder is the core's way to its proxy's store. Without a store it records nothing.
type Recorder struct {
	store   *Store
	record  Record
	scratch []byte
	limit   int // of the bytes that may wait
}

// NewRecorder takes a store, or nil.
func NewRecorder(store *Store) *Recorder { return &Recorder{store: store, limit: maxUnwritten} }

// Attach records what is published in a committed state from now on.
func (r *Recorder) Attach(state *shelf.State, scale env.Scale) {
	if r.store != nil {
		r.limit = scale.Of(maxUnwritten)
		state.OnPublish(func(s *shelf.Stream, p *shelf.Publication, writes []shelf.Written) { r.add(state.ID, s, p, writes) })
	}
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

// SetHeads lists the streams of this proxy's replicas, and tells a time that has surely come.
func (r *Recorder) SetHeads(heads []Head, past object.Millis, stepped bool) {
	if r.store != nil {
		r.store.setHeads(heads, past, stepped)
	}
}

// Forget discards the records of a shelf whose log here has turned out to be of another history.
func (r *Recorder) Forget(id object.ShelfID) {
	r.locked(func(s *Store) {
		for _, st := range s.streams {
			if st.id.Shelf == id {
				st.discard()
			}
		}
	})
}

// Refuses reports whether a shelf must make no more records for now. See Refusal.
func (r *Recorder) Refuses(a *atlas.Atlas, state *shelf.State) (refuses bool) {
	r.locked(func(s *Store) {
		refuses = slices.ContainsFunc(state.Feeding.Streams, func(st shelf.Stream) bool { return s.refuses(a, StreamID{st.Feed, state.ID}) })
	})
	return refuses
}

// Copied reports whether enough others have this proxy's records: most keepers if it is leaving, and otherwise all that are up.
func (r *Recorder) Copied(a *atlas.Atlas, self object.ProxyID) bool {
	copied := true
	r.locked(func(s *Store) {
		if a.Proxy(self).State == atlas.Leaving {
			copied = s.handedOver(a)
		} else {
			copied = s.settled(a, self)
		}
	})
	return copied
}

// Trouble is for the cluster's status.
func (r *Recorder) Trouble(a *atlas.Atlas, self object.ProxyID) traffic.FeedTrouble {
	trouble := traffic.FeedTrouble{Uncopied: !r.Copied(a, self)}
	r.locked(func(s *Store) {
		trouble.NoRoom = len(a.Feeds) > 0 && (s.disk.short || s.disk.failing)
		trouble.Refusing = slices.ContainsFunc(s.heads, func(h Head) bool { return s.stuck(a, s.streams[h.Stream]) })
	})
	return trouble
}

func (r *Recorder) locked(do func(*Store)) {
	if r.store != nil {
		r.store.locked(func() { do(r.store) })
	}
}

// AskSync has all records so far synced soon.
func (r *Recorder) AskSync() Ticket {
	if r.store == nil {
		return 0
	}
	return r.store.askSync()
}

// Synced reports whether a shelf's records from before a ticket are all on the disk.
func (r *Recorder) Synced(id object.ShelfID, t Ticket) bool {
	return t == 0 || r.store.hasSynced(id, t)
}

// Barrier remembers the last sync that Secure has asked for.
type Barrier struct {
	records uint64
	ticket  Ticket
}

// Secure has the records of a state synced, and reports whether they all are.
func (r *Recorder) Secure(b *Barrier, state *shelf.State) bool {
	var records uint64
	for _, s := range state.Feeding.Streams {
		records += s.Length
	}
	if records != b.records {
		*b = Barrier{records, r.AskSync()}
	}
	return r.Synced(state.ID, b.ticket)
}
