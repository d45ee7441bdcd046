package changefeed

import (
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/patch"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// Recorder is the core's way to its proxy's store. Without a store it records nothing.
type Recorder struct {
	store   *Store
	record  Record
	scratch []byte
	headed  bool // the store has some heads
}

// NewRecorder takes a store, or nil.
func NewRecorder(store *Store) *Recorder { return &Recorder{store: store} }

// Attach records what is published in a committed state from now on.
func (r *Recorder) Attach(state *shelf.State) {
	if r.store != nil {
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
		head := patch.CommonHead(old, w.After.JSON)
		tail := patch.CommonTail(old[head:], w.After.JSON[head:])
		r.record.Changes = append(r.record.Changes, Change{
			Key: names[len(names)-len(w.Key):], Version: w.After.Version, Previous: w.Before.Version,
			Value: w.After.JSON, Replaced: old[head : len(old)-tail], Head: head, Tail: tail,
		})
	}
	r.store.add(StreamID{stream.Feed, id}, stream.Length-1, &r.record)
	clear(r.record.Changes)
	r.scratch = names
}

// SetHeads lists the streams of this proxy's replicas.
func (r *Recorder) SetHeads(heads []Head) {
	if r.store != nil && (r.headed || len(heads) > 0) {
		r.headed = len(heads) > 0
		r.store.setHeads(heads)
	}
}

// AskSync has all records so far synced soon.
func (r *Recorder) AskSync() Ticket {
	if r.store == nil {
		return 0
	}
	return r.store.askSync()
}

// Synced reports whether the sync that a ticket stands for is over.
func (r *Recorder) Synced(t Ticket) bool { return t == 0 || r.store.hasSynced(t) }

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
	return r.Synced(b.ticket)
}
