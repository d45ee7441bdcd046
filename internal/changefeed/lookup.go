package changefeed

import (
	"errors"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// The times from which a consumer gets all that is kept, and only what is yet to come.
const (
	Oldest object.Millis = 0
	Now    object.Millis = math.MaxInt64
)

// maxScanned bounds the work for one want whose filter picks little.
const maxScanned = 16 << 20

var (
	errNotHeld   = errors.New("the store lacks that record")
	blockReaders = sync.Pool{New: func() any { return new(blockReader) }}
)

// runAt returns the run or the block that has a record. It is valid until the reader's next use.
func (s *Store) runAt(id StreamID, number uint64, reader *blockReader) (run, error) {
	found, seg, was := s.locate(id, number)
	if seg == nil && found.Empty() {
		return found, errNotHeld
	} else if seg == nil {
		return found, nil
	}
	blocks, err := s.blocksOf(seg, &was)
	if err == nil {
		i := sort.Search(len(blocks), func(i int) bool { return blocks[i].End > number })
		found, err = reader.read(s.files, was.name(), blocks[i])
	}
	s.noteFailure(seg, &was, err)
	return found, err
}

// locate finds a record's unwritten run, or else its segment and a copy of that.
func (s *Store) locate(id StreamID, number uint64) (unwritten run, seg *segment, was segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.streams[id]
	if st == nil || !st.held.has(number) {
		return run{}, nil, was
	}
	if i := slices.IndexFunc(st.unwritten, func(r *run) bool { return r.has(number) }); i >= 0 {
		return *st.unwritten[i], nil, was
	}
	seg = st.segments[sort.Search(len(st.segments), func(i int) bool { return st.segments[i].End > number })]
	seg.used = true
	return run{}, seg, *seg
}

func (s *Store) blocksOf(seg, was *segment) ([]block, error) {
	if was.blocks != nil {
		return was.blocks, nil
	}
	blocks, err := scan(s.files, was.name(), was.size, was.First)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 || blocks[len(blocks)-1].End < was.End {
		return nil, ErrDamaged
	}
	s.unlessReplaced(seg, was, func() { seg.blocks = blocks })
	return blocks, nil
}

// noteFailure has a segment dropped if it cannot be read, so that repair brings it again.
// An open one may only have been sealed, and so renamed.
func (s *Store) noteFailure(seg, was *segment, err error) {
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrNoFile) && was.sealed {
		s.unlessReplaced(seg, was, func() { seg.damaged = true })
	}
}

// unlessReplaced calls a function with the lock, if a segment's file is surely still the one that a copy of it tells of.
func (s *Store) unlessReplaced(seg, was *segment, do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.edition == was.edition && was.edition%2 == 0 {
		do()
	}
}

// walk calls a function with the consecutive records from some number on, until that returns false or the next is missing.
func (s *Store) walk(id StreamID, from uint64, do func(r *Record, encoded []byte) bool) error {
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	for more := true; more; {
		found, err := s.runAt(id, from, reader)
		if err != nil {
			return err
		}
		number := found.First
		err = Each(found.records, func(r *Record, encoded []byte) bool {
			number++
			more = number <= from || do(r, encoded)
			return more
		})
		if err != nil {
			return err
		}
		from = found.End
	}
	return nil
}

// read answers a want of records.
func (s *Store) read(id StreamID, w *Want, filter *Filter) Batch {
	b := Batch{Status: More, To: w.From}
	scanned := 0
	err := s.walk(id, w.From.Next, func(r *Record, encoded []byte) bool {
		if b.To.Sum != 0 && shelf.NextSum(b.To.Sum, r.ID, r.At) != r.Sum {
			b.Status = Diverged
			return false
		}
		b.To = Position{b.To.Next + 1, r.Sum}
		b.makeRoom(w)
		b.Records = filter.appendPicked(b.Records, r, encoded)
		scanned += len(encoded)
		return len(b.Records) < w.Bytes && scanned < maxScanned
	})
	resume := b.To
	if errors.Is(err, errNotHeld) {
		b.Status, resume = s.beyond(id, b.To)
	} else if err != nil {
		b.Status = Unsure
	}
	if b.To == w.From {
		b.To = resume
	} else {
		b.Status = max(b.Status, More)
	}
	return b
}

// makeRoom gives a batch that has become large all its room at once. Grown in steps, it would leave four times its size as garbage.
func (b *Batch) makeRoom(w *Want) {
	const large = 256 << 10
	if most := min(w.Bytes, MaxPageBytes); len(b.Records) > large && cap(b.Records) < most {
		b.Records = slices.Grow(b.Records, most+large-len(b.Records))
	}
}

// beyond says why the record at a position is not here, and where this store could go on.
func (s *Store) beyond(id StreamID, at Position) (Status, Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var held, owed spans
	if st := s.streams[id]; st != nil {
		held, owed = st.held, st.owed
	}
	head, _ := s.head(id)
	behind := max(head.Length, head.Drafted) < at.Next && !held.has(at.Next-1)
	switch next, found := held.after(at.Next); {
	case held.has(at.Next): // it has just come
		return More, at
	case len(owed.without(Span{0, at.Next})) > 0: // the log has some
		return Unsure, at
	case found:
		return Skipped, Position{Next: next}
	case head.Length > at.Next:
		return Skipped, Position{Next: head.Length}
	case head.Length == at.Next && at.Sum != 0 && at.Sum != head.Sum:
		return Diverged, at
	case head.Leads && behind:
		return Diverged, Position{Next: head.Length}
	case head.InTouch && behind:
		return Lacking, Position{Next: head.Length}
	case head.Leads:
		return AtLeadersEnd, at
	case head.InTouch:
		return AtEnd, at
	}
	return Lacking, at
}

// seek answers a want of a position: that of the first record which is dated at or after some time, or else of the end.
// It says Skipped unless it can show that all records before that are older.
func (s *Store) seek(a *atlas.Atlas, id StreamID, since object.Millis) Batch {
	from, known := s.seekRoughly(id, since, FinalLength(a, id))
	if !known {
		return Batch{Status: Lacking}
	}
	err := s.walk(id, from, func(r *Record, _ []byte) bool {
		if r.At < since {
			from++
		}
		return r.At < since
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if since == Oldest && from == Endless { // the oldest that the feed should have
		since = max(s.past-keep(a.Feed(id.Feed)), 1)
	}
	switch st := s.streams[id]; {
	case err != nil && !errors.Is(err, errNotHeld), since != Now && st != nil && len(st.owed) > 0:
		return Batch{Status: Unsure}
	case since != Oldest && since != Now && !st.older(from, since):
		return Batch{Status: Skipped, To: Position{Next: from}}
	}
	return Batch{Status: More, To: Position{Next: from}}
}

// sumBefore is the Sum of the position at some number.
func (s *Store) sumBefore(id StreamID, number uint64) (sum uint32) {
	s.locked(func() {
		if head, _ := s.head(id); head.Length == number {
			sum = head.Sum
		}
	})
	if sum == 0 && number > 0 {
		_ = s.walk(id, number-1, func(r *Record, _ []byte) bool { // without that record it is not known
			sum = r.Sum
			return false
		})
	}
	return sum
}

// seekRoughly is seek to within a segment, without the disk.
func (s *Store) seekRoughly(id StreamID, since object.Millis, final uint64) (from uint64, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	head, known := s.head(id)
	st := s.streams[id]
	if st == nil || len(st.held) == 0 || final == Endless {
		return max(head.Length, final), known || final > 0
	}
	from = max(head.Length, final, st.held[len(st.held)-1].End)
	for _, r := range st.unwritten {
		if r.newest >= since {
			from = min(from, r.First)
		}
	}
	for _, seg := range st.segments {
		if seg.newest >= since {
			from = min(from, seg.First)
		}
	}
	return from, true
}
