package changefeed

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
)

const (
	// blockBytes is how many bytes of records fill a block.
	blockBytes = 256 << 10
	// maxUnwritten bounds the records that wait for the disk. Whoever makes a further one must write some first.
	maxUnwritten = 64 << 20
)

// Store has a proxy's records.
//
// The core adds records, any goroutine reads them, and one calls Maintain. They share one lock, which nobody holds
// while using the disk. So a reader may find that its file has just gone, and then says that it is Unsure.
// Files are changed by Maintain, but the core writes blocks too if that falls behind. The writer's lock is for that, and is taken first.
// Sealing and erasing need it not, since they touch only segments that the writer's atlas and time have closed.
//
// Invariants:
//   - A stream's held numbers are those of its segments and its unwritten runs, of which no two overlap. A void one has none.
//   - Each record that a replica here has made is held or owed, unless it has been synced, or dropped on purpose.
//   - The bytes of a run never change, though more may be appended.
type Store struct {
	files Files

	mu            sync.Mutex
	streams       map[StreamID]*stream
	heads         []recording.Head
	unwritten     int // bytes
	asked, synced recording.Ticket
	erased        atlas.Version
	past          object.Millis // see env.Env.Past
	stepped       bool
	round         round
	disk          diskState

	writer struct {
		sync.Mutex
		// atlas and now are those of the last Maintain.
		atlas   *atlas.Atlas
		now     object.Millis
		scratch []byte
		litter  string // a file that a failed write may have left
	}

	// These are Maintain's own.
	flushed, thinned object.Millis
}

type stream struct {
	id        StreamID
	held      spans
	segments  []*segment // ascending
	unwritten []*run
	lastRun   int // the bytes of the last that was written
	// floor is the end of the last segment that was dropped for its feed's limits. Nothing before it is wanted back.
	floor uint64
	// owed are the records that the disk has failed to take. The log is kept until they have come by repair, most keepers have
	// vouched for them since, or the feed's limits have ended them. A restart makes them again. offeredOwed are those that were in the last offer.
	owed, offeredOwed spans
	// length is the most records that it is known to have had.
	length                uint64
	horizon, savedHorizon Horizon
	// void is set from a discard until the files are gone.
	void bool
	// gifted stands for the sync of the last record that came by repair.
	gifted recording.Ticket

	copies map[object.ProxyID]vouch
	// born is the round after its first record was made here, and keptIn the last in which this proxy may have been its keeper.
	born, keptIn round
	// offeredFor counts the rounds in a row in which it has been offered.
	offeredFor round
	// offerEnd is how far the replica here had come a round ago. Later records are still on their way to the others' logs.
	offerEnd uint64
}

// Open reads a folder. A segment that was being written is kept up to its first torn block, and sealed by the next Maintain.
func Open(files Files) (*Store, error) {
	s := &Store{files: files, streams: map[StreamID]*stream{}}
	s.writer.atlas, s.writer.now = &atlas.Atlas{}, 1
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
	if id, h, ok := horizonNamed(name); ok {
		s.stream(id).horizon = h
		return s.keepHorizon(s.stream(id), h)
	}
	seg := segmentNamed(name, size)
	if name == rewriteName || strings.HasSuffix(name, ".ahead") { // the latter are notes that only earlier releases need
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

// add takes a record that a replica has made. If more than a limit are waiting, it returns only once some are written.
func (s *Store) add(id StreamID, number uint64, r *Record, limit int) {
	s.mu.Lock()
	st := s.stream(id)
	switch {
	case st.held.has(number):
	case st.void || s.disk.failing && s.unwritten > limit:
		st.owed.add(Span{number, number + 1})
	default:
		if number == 0 && len(st.held) == 0 {
			st.born = s.round + 1
		}
		s.hold(st, number, r)
	}
	writes := s.unwritten > limit && !s.disk.failing
	s.mu.Unlock()
	if writes {
		s.makeRoom(limit)
	}
}

// addGift takes a record from another proxy, and reports whether there was room for it. Gifts leave half of that to the core.
func (s *Store) addGift(id StreamID, number uint64, r *Record) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.stream(id)
	if st.void || s.unwritten > maxUnwritten/2 {
		return false
	}
	if !st.held.has(number) {
		s.hold(st, number, r)
		s.asked++
		st.gifted = s.asked
	}
	return true
}

// hold has a record written soon. Its caller has the lock.
func (s *Store) hold(st *stream, number uint64, r *Record) {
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
	st.length = max(st.length, number+1)
}

func (s *Store) setHeads(heads []recording.Head, past object.Millis, stepped bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heads, s.past, s.stepped = heads, past, stepped
}

// Past is the core's latest env.Env.Past.
func (s *Store) Past() (past object.Millis) {
	s.locked(func() { past = s.past })
	return past
}

// JustStepped reports whether this proxy has seen the cluster's time step so lately that the atlas may not say so yet.
func (s *Store) JustStepped() (stepped bool) {
	s.locked(func() { stepped = s.stepped })
	return stepped
}

func streamOf(h recording.Head) StreamID { return StreamID{h.Feed, h.Shelf} }

// head finds that of a stream. Its caller has the lock.
func (s *Store) head(id StreamID) (h recording.Head, found bool) {
	if i := slices.IndexFunc(s.heads, func(h recording.Head) bool { return streamOf(h) == id }); i >= 0 {
		return s.heads[i], true
	}
	return recording.Head{}, false
}

func (s *Store) askSync() recording.Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.asked++
	return s.asked
}

// hasSynced reports whether all records of a shelf that were made before a ticket are on the disk.
func (s *Store) hasSynced(shelf object.ShelfID, t recording.Ticket) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, st := range s.streams {
		if id.Shelf == shelf && len(st.owed) > 0 {
			return false
		}
	}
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
