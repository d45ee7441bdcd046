package changefeed

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// MaintainEvery is how often Maintain should be called.
	MaintainEvery = 100 * time.Millisecond
	// flushEvery is how long records wait for others to share their block. They can be read meanwhile.
	flushEvery object.Millis = 2000
	// thinEvery is how long a sealed segment's list of blocks is kept without use.
	thinEvery object.Millis = 60_000
	// Records are dropped by segments. So a segment is sealed at this fraction of its feed's limits.
	segmentsPerLimit = 32
	largestSegment   = 4 << 20
)

// Maintain writes and syncs the records that are due, drops those that the atlas's feeds no longer keep, and carries out its erasures.
// Spare is the room that is left for them on the disk, and below 0 what they must give back.
// After an error the store works on without the records that it could not keep.
func (s *Store) Maintain(a *atlas.Atlas, now object.Millis, spare int64) error {
	var ticket Ticket
	var syncs bool
	s.locked(func() { ticket, syncs = s.asked, s.asked > s.synced })
	all := syncs || passed(s.flushed, now, flushEvery)
	err := s.flush(a, now, all)
	if syncs {
		err = errors.Join(err, s.sync(s.segments(func(seg *segment) bool { return seg.unsynced })))
		s.locked(func() { s.synced = ticket })
	}
	if all {
		s.flushed = now
		err = errors.Join(err, s.seal(a, now), s.trim(a, now, spare))
		s.thin(now)
	}
	return errors.Join(err, s.erase(a, all))
}

// passed reports whether a period has gone by, or the clock has been set back.
func passed(since, now, period object.Millis) bool { return now-since >= period || now < since }

// segments lists those that a function picks. It is called with the lock.
func (s *Store) segments(picks func(*segment) bool) (picked []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, st := range s.sorted() {
		for _, seg := range st.segments {
			if picks(seg) {
				picked = append(picked, seg)
			}
		}
	}
	return picked
}

// flush writes the runs that fill a block, or all.
func (s *Store) flush(a *atlas.Atlas, now object.Millis, all bool) (err error) {
	type due struct {
		of   *stream
		from *run
		run  run
	}
	var work []due
	s.locked(func() {
		for _, st := range s.sorted() {
			for _, r := range st.unwritten {
				if all || len(r.records) >= blockBytes {
					work = append(work, due{st, r, *r})
				}
			}
		}
	})
	for _, w := range work {
		err = cmp.Or(s.write(a, now, w.of, &w.run), err)
		s.locked(func() { // more may have been added meanwhile
			w.from.First, w.from.records = w.run.End, w.from.records[len(w.run.records):]
			w.of.unwritten = slices.DeleteFunc(w.of.unwritten, func(r *run) bool { return r.Empty() })
			w.of.lastRun = min(len(w.run.records), blockBytes)
			s.unwritten -= len(w.run.records)
		})
	}
	return err
}

// write appends a block to the segment that it continues, or to a new one.
func (s *Store) write(a *atlas.Atlas, now object.Millis, st *stream, r *run) error {
	seg := &segment{stream: st.id, Span: Span{r.First, r.First}, opened: now, erased: a.LastErasure()}
	s.locked(func() {
		for _, open := range slices.Backward(st.segments) {
			if open.End == r.First && !open.sealed && !open.damaged && !full(a, open, now) {
				seg = open
			}
			if open.End <= r.First {
				break
			}
		}
	})
	var h header
	erased, _ := eraserOf(a, st.id.Feed, 0).apply(*r)
	s.scratch, h = encodeBlock(s.scratch, &erased)
	err := s.files.Append(seg.name(), s.scratch)

	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.Empty() {
		st.insert(seg)
	}
	seg.blocks = append(seg.blocks, block{h, seg.size})
	seg.size += int64(len(s.scratch))
	seg.End, seg.newest = r.End, max(seg.newest, r.newest)
	seg.unsynced = true
	seg.damaged = seg.damaged || err != nil
	return err
}

// full reports whether a segment should get no more blocks. One from before the start gets none, since its end may be torn.
func full(a *atlas.Atlas, seg *segment, now object.Millis) bool {
	if seg.opened == 0 || seg.size >= largestSegment {
		return true
	}
	feed := a.Feed(seg.stream.Feed)
	return feed != nil && (seg.size >= feed.MaxBytes/segmentsPerLimit || passed(seg.opened, now, keep(feed)/segmentsPerLimit))
}

func keep(f *atlas.Feed) object.Millis { return object.Millis(f.Keep.Milliseconds()) }

func (s *Store) sync(segments []*segment) error {
	if len(segments) == 0 {
		return nil
	}
	names := make([]string, len(segments))
	for i, seg := range segments {
		names[i] = seg.name()
	}
	err := s.files.Sync(names)
	s.locked(func() {
		for _, seg := range segments {
			seg.unsynced = false
			seg.damaged = seg.damaged || err != nil
		}
	})
	return err
}

func (s *Store) seal(a *atlas.Atlas, now object.Millis) error {
	due := s.segments(func(seg *segment) bool { return !seg.sealed && !seg.damaged && full(a, seg, now) })
	if err := s.sync(due); err != nil {
		return err
	}
	for _, seg := range due {
		sealed := segment{stream: seg.stream, Span: seg.Span, newest: seg.newest, sealed: true}
		if err := s.files.Rename(seg.name(), sealed.name()); err != nil {
			s.locked(func() { seg.damaged = true })
			return err
		}
		s.locked(func() { seg.sealed = true })
	}
	return nil
}

// trim drops the segments that are damaged, too old or of a removed feed, and then the oldest of those that take too much room.
func (s *Store) trim(a *atlas.Atlas, now object.Millis, spare int64) (err error) {
	removed := func(id StreamID) bool { return id.Feed <= a.Version && a.Feed(id.Feed) == nil }
	for _, seg := range s.segments(func(seg *segment) bool {
		feed := a.Feed(seg.stream.Feed)
		return seg.damaged || removed(seg.stream) || feed != nil && now-seg.newest > keep(feed)
	}) {
		spare += seg.size
		err = cmp.Or(s.drop(seg), err)
	}
	sizes := s.Sizes()
	over := func(id atlas.Version) bool { return spare < 0 || a.Feed(id) != nil && sizes[id] > a.Feed(id).MaxBytes }
	candidates := s.segments(func(seg *segment) bool { return over(seg.stream.Feed) })
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(a.newest, b.newest) })
	for _, seg := range candidates {
		if over(seg.stream.Feed) {
			spare += seg.size
			sizes[seg.stream.Feed] -= seg.size
			err = cmp.Or(s.drop(seg), err)
		}
	}
	s.locked(func() {
		for id, st := range s.streams {
			if removed(id) && len(st.held) == 0 {
				delete(s.streams, id)
			}
		}
	})
	return err
}

func (s *Store) drop(seg *segment) error {
	s.locked(func() {
		st := s.streams[seg.stream]
		st.segments = slices.DeleteFunc(st.segments, func(other *segment) bool { return other == seg })
		st.held = st.held.without(seg.Span)
		if !seg.damaged {
			st.floor = max(st.floor, seg.End)
		}
	})
	return s.files.Remove(seg.name())
}

// discard has all the files of a stream dropped. Like damaged ones, they are welcome again.
func (s *Store) discard(id StreamID) {
	s.locked(func() {
		for _, seg := range s.stream(id).segments {
			seg.damaged = true
		}
	})
}

func (s *Store) thin(now object.Millis) {
	if !passed(s.thinned, now, thinEvery) {
		return
	}
	s.thinned = now
	sealed := s.segments(func(seg *segment) bool { return seg.sealed })
	s.locked(func() {
		for _, seg := range sealed {
			if !seg.used {
				seg.blocks = nil
			}
			seg.used = false
		}
	})
}

// Sizes has the bytes that each feed takes on the disk.
func (s *Store) Sizes() map[atlas.Version]int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	sizes := map[atlas.Version]int64{}
	for id, st := range s.streams {
		for _, seg := range st.segments {
			sizes[id.Feed] += seg.size
		}
	}
	return sizes
}
