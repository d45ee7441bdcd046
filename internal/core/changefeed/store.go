package changefeed

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// blockBytes is how many bytes of records fill a block.
	blockBytes = 256 << 10
	// maxUnwritten bounds the records that wait for a slow disk. Further ones are left for repair to bring.
	maxUnwritten = 64 << 20
)

// Store has a proxy's records.
//
// The core adds records, any goroutine reads them, and one calls Maintain, which alone changes files. They share one lock,
// which nobody holds while using the disk. So a reader may find that its file has just gone, and then says that it is Unsure.
//
// Invariants:
//   - A stream's held numbers are those of its segments and its unwritten runs, of which no two overlap.
//   - The bytes of a run never change, though more may be appended.
type Store struct {
	files Files

	mu            sync.Mutex
	streams       map[StreamID]*stream
	heads         []Head
	unwritten     int // bytes
	asked, synced Ticket
	erased        atlas.Version

	// These are Maintain's own.
	flushed, thinned object.Millis
	scratch          []byte
}

// Ticket stands for a sync that has been asked for.
type Ticket uint64

// Head is how far a replica of this proxy has come with a stream.
type Head struct {
	Stream StreamID
	Length uint64
	// InTouch is set if it has lately heard from its group, and Leads if it serves the shelf.
	InTouch, Leads bool
}

type stream struct {
	id        StreamID
	held      spans
	segments  []*segment // ascending
	unwritten []*run
	lastRun   int // the bytes of the last that was written
	// floor is the end of the last segment that was dropped for its age or for room. Nothing before it is wanted back.
	floor uint64
}

// Open reads a folder. A segment that was being written is kept up to its first torn block, and sealed by the next Maintain.
func Open(files Files) (*Store, error) {
	s := &Store{files: files, streams: map[StreamID]*stream{}}
	sizes, err := files.List()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if err := s.load(name, sizes[name]); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Store) load(name string, size int64) (err error) {
	seg := segmentNamed(name, size)
	if name == rewriteName {
		return s.files.Remove(name)
	} else if seg == nil {
		return nil
	}
	if !seg.sealed {
		if seg.blocks, err = scan(s.files, name, size, seg.First); err != nil {
			return err
		}
		for _, b := range seg.blocks {
			seg.End, seg.newest = b.End, max(seg.newest, b.Newest)
		}
		seg.unsynced = true
	}
	st := s.stream(seg.stream)
	// An overlap comes of a power cut that has undone the removal of a damaged file.
	if seg.Empty() || !slices.Equal(st.held, st.held.without(seg.Span)) {
		return s.files.Remove(name)
	}
	st.held.add(seg.Span)
	st.insert(seg)
	return nil
}

func (st *stream) insert(seg *segment) {
	i, _ := slices.BinarySearchFunc(st.segments, seg.First, func(s *segment, first uint64) int { return cmp.Compare(s.First, first) })
	st.segments = slices.Insert(st.segments, i, seg)
}

// stream finds or makes one. Its caller has the lock.
func (s *Store) stream(id StreamID) *stream {
	st := s.streams[id]
	if st == nil {
		st = &stream{id: id}
		s.streams[id] = st
	}
	return st
}

// sorted lists the streams in a fixed order. Its caller has the lock.
func (s *Store) sorted() []*stream {
	return slices.SortedFunc(maps.Values(s.streams), func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.id.Feed, b.id.Feed), cmp.Compare(a.id.Shelf, b.id.Shelf))
	})
}

// add takes a record, unless it is here already or too many are waiting.
func (s *Store) add(id StreamID, number uint64, r *Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.stream(id)
	if st.held.has(number) || s.unwritten > maxUnwritten {
		return
	}
	i := slices.IndexFunc(st.unwritten, func(r *run) bool { return r.End == number && len(r.records) < blockBytes })
	if i < 0 {
		i = len(st.unwritten)
		st.unwritten = append(st.unwritten, &run{Span: Span{number, number}, records: make([]byte, 0, st.lastRun+st.lastRun/4)})
	}
	to := st.unwritten[i]
	s.unwritten -= len(to.records)
	to.records = r.appendTo(to.records)
	s.unwritten += len(to.records)
	to.End++
	to.newest = max(to.newest, r.At)
	st.held.add(Span{number, number + 1})
}

func (s *Store) setHeads(heads []Head) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heads = heads
}

// head finds that of a stream. Its caller has the lock.
func (s *Store) head(id StreamID) (h Head, found bool) {
	if i := slices.IndexFunc(s.heads, func(h Head) bool { return h.Stream == id }); i >= 0 {
		return s.heads[i], true
	}
	return Head{}, false
}

func (s *Store) askSync() Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked++
	return s.asked
}

func (s *Store) hasSynced(t Ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.synced >= t
}

// Idle reports whether Maintain would have nothing to do, however long it waited.
func (s *Store) Idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.streams)+len(s.heads) == 0 && s.synced == s.asked
}

// locked calls a function with the lock.
func (s *Store) locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}
