package changefeed

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// Records are dropped by segments. So a segment is sealed at this fraction of its feed's limits.
	segmentsPerLimit = 32
	largestSegment   = 4 << 20
)

// waiting is an unwritten run.
type waiting struct {
	of *stream
	*run
}

// runs lists the unwritten ones that have at least some bytes, with each stream's oldest first.
func (s *Store) runs(least int) (found []waiting) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, st := range s.sorted() {
		for _, r := range st.unwritten {
			if len(r.records) >= least {
				found = append(found, waiting{st, r})
			}
		}
	}
	return found
}

// flush writes the runs that have at least some bytes, while more than a limit are waiting. After an error they wait on.
func (s *Store) flush(least, limit int) error {
	for _, w := range s.runs(least) {
		if !s.backlogOver(limit) {
			break
		}
		if err := s.write(w); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) backlogOver(limit int) (over bool) {
	s.locked(func() { over = s.unwritten > limit })
	return over
}

// makeRoom has its caller write records until no more than a limit are waiting. So whoever makes
// them faster than Maintain writes them is slowed to the disk's pace. Maintain meets any error again, and reports it.
func (s *Store) makeRoom(limit int) {
	if s.backlogOver(limit) && s.flush(blockBytes, limit) == nil {
		_ = s.flush(0, limit)
	}
}

// write appends a run, as a block, to the segment that it continues, or to a new one.
func (s *Store) write(w waiting) error {
	s.writer.Lock()
	defer s.writer.Unlock()
	var r run
	s.locked(func() { r = *w.run })
	if r.Empty() { // another has written it
		return nil
	}
	seg := s.segmentFor(w.of, r.First)
	var h header
	erased, _ := eraserOf(s.writer.atlas, w.of.id.Feed, 0).apply(r, Now)
	s.writer.scratch, h = encodeBlock(s.writer.scratch, &erased)
	if err := s.appendTo(seg, s.writer.scratch); err != nil {
		s.locked(func() { seg.torn, s.disk.failing = true, true })
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.Empty() {
		w.of.insert(seg)
	}
	seg.blocks = append(seg.blocks, block{h, seg.size})
	seg.size += int64(len(s.writer.scratch))
	seg.End, seg.newest = r.End, max(seg.newest, r.newest)
	seg.unsynced, s.disk.failing = true, false
	seg.grewIn = s.round

	w.First, w.records = r.End, w.records[len(r.records):] // more may have been added meanwhile
	w.of.unwritten = slices.DeleteFunc(w.of.unwritten, func(r *run) bool { return r.Empty() })
	w.of.lastRun = min(len(r.records), blockBytes)
	s.unwritten -= len(r.records)
	return nil
}

// appendTo leaves no file of a new segment that it could not write, as far as it can. The next try begins by making sure.
func (s *Store) appendTo(seg *segment, data []byte) error {
	if s.writer.litter != "" {
		if err := s.files.Remove(s.writer.litter); err != nil {
			return err
		}
		s.writer.litter = ""
	}
	err := s.files.Append(seg.name(), data)
	if err != nil && seg.Empty() && s.files.Remove(seg.name()) != nil {
		s.writer.litter = seg.name()
	}
	return err
}

// segmentFor finds or makes the segment for a block. Its caller has the writer's lock.
func (s *Store) segmentFor(st *stream, first uint64) *segment {
	a, now := s.writer.atlas, s.writer.now
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, open := range slices.Backward(st.segments) {
		if open.End == first && !open.sealed && !open.damaged && open.erased >= a.LastErasure() && !full(a, open, now) {
			return open
		} else if open.End <= first {
			break
		}
	}
	return &segment{stream: st.id, Span: Span{first, first}, opened: now, erased: a.LastErasure()}
}

// full reports whether a segment should get no more blocks. One from before the start gets none, since its end may be torn.
func full(a *atlas.Atlas, seg *segment, now object.Millis) bool {
	if seg.opened == 0 || seg.torn || seg.size >= largestSegment {
		return true
	}
	feed := a.Feed(seg.stream.Feed)
	return feed != nil && (seg.size >= feed.MaxBytes/segmentsPerLimit || passed(seg.opened, now, keep(feed)/segmentsPerLimit))
}

// sync makes segments durable. A second try may succeed without the data, so a failure leaves their records owed.
func (s *Store) sync(segments []*segment) error {
	if len(segments) == 0 {
		return nil
	}
	names, had := make([]string, len(segments)), make([]Span, len(segments))
	s.locked(func() {
		for i, seg := range segments {
			names[i], had[i] = seg.name(), seg.Span
			seg.unsynced = false
		}
	})
	err := s.files.Sync(names)
	s.locked(func() {
		for i, seg := range segments {
			seg.damaged = seg.damaged || err != nil
			if st := s.streams[seg.stream]; seg.damaged {
				st.owed.add(had[i])
			} else {
				st.owed = st.owed.without(had[i])
			}
		}
	})
	return err
}
