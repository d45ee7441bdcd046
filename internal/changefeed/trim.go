package changefeed

import (
	"cmp"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Only a feed's own limits end a record's life: its age, the feed's room on a proxy, and the feed's removal.
// A copy that goes for any other reason is wanted back.

func keep(f *atlas.Feed) object.Millis { return object.Millis(f.Keep.Milliseconds()) }

func removed(a *atlas.Atlas, id StreamID) bool { return id.Feed <= a.Version && a.Feed(id.Feed) == nil }

// trim drops the segments that are damaged or too old, and then the oldest of those that take too much room.
func (s *Store) trim(a *atlas.Atlas, now object.Millis, spare int64) (err error) {
	sizes := s.Sizes()
	drop := func(seg *segment, forGood bool) {
		spare += seg.size
		sizes[seg.stream.Feed] -= seg.size
		err = cmp.Or(s.drop(seg, forGood), err)
	}
	for _, seg := range s.segments(func(seg *segment) bool { return seg.damaged }) {
		drop(seg, false)
	}
	for _, seg := range s.expired(a, now) {
		drop(seg, true)
	}
	over := func(id atlas.Version) bool { return a.Feed(id) != nil && sizes[id] > a.Feed(id).MaxBytes }
	for _, seg := range s.oldestFirst(func(seg *segment) bool { return over(seg.stream.Feed) }) {
		if over(seg.stream.Feed) {
			drop(seg, true)
		}
	}
	for _, seg := range s.oldestFirst(func(seg *segment) bool { return spare < 0 && s.maySpare(a, seg) }) {
		if spare < 0 {
			drop(seg, false)
		}
	}
	return err
}

func (s *Store) oldestFirst(picks func(*segment) bool) []*segment {
	picked := s.segments(picks)
	slices.SortStableFunc(picked, func(a, b *segment) int { return cmp.Compare(a.newest, b.newest) })
	return picked
}

// expired lists the segments that are older than their feeds keep, by a time that has surely come.
// One that is dated in the future is at least as old as those that follow it. Any is as old as the rounds that it has spent here.
func (s *Store) expired(a *atlas.Atlas, now object.Millis) (old []*segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, st := range s.sorted() {
		feed, earlier := a.Feed(st.id.Feed), len(old)
		for _, seg := range slices.Backward(st.segments) {
			if feed != nil && min(now, s.past)-seg.newest > keep(feed) || seg.newest > now && len(old) > earlier || s.outstays(seg, feed) {
				old = append(old, seg)
			}
		}
	}
	slices.Reverse(old)
	return old
}

// ended is the number before which the feed's limits are known to have ended a stream's records. Its caller has the lock.
func (s *Store) ended(a *atlas.Atlas, st *stream, now object.Millis) uint64 {
	if feed := a.Feed(st.id.Feed); feed != nil && min(now, s.past)-st.horizon.At > keep(feed) {
		return max(st.floor, min(st.horizon.End, st.start()))
	}
	return st.floor
}

// endedToTell is ended for other proxies, which need then wait for no copy of those records.
func (s *Store) endedToTell(a *atlas.Atlas, id StreamID, now object.Millis) (end uint64) {
	s.locked(func() {
		if st := s.streams[id]; st != nil {
			end = s.ended(a, st, now)
		}
	})
	return end
}

// outstays reports whether this run has had a segment for as long as its feed keeps any. Its caller has the lock.
func (s *Store) outstays(seg *segment, feed *atlas.Feed) bool {
	return feed != nil && s.round > seg.grewIn+1+round(feed.Keep/OfferEvery)
}

func (s *Store) drop(seg *segment, forGood bool) error {
	s.writer.Lock()
	defer s.writer.Unlock()
	s.locked(func() {
		st := s.streams[seg.stream]
		st.segments = slices.DeleteFunc(st.segments, func(other *segment) bool { return other == seg })
		st.held = st.held.without(seg.Span)
		st.learn(Horizon{seg.End, seg.newest})
		if forGood {
			st.floor = max(st.floor, seg.End)
			st.owed = st.owed.without(Span{0, st.floor})
		} else if seg.damaged && seg.unsynced {
			st.owed.add(seg.Span)
		}
	})
	return s.files.Remove(seg.name())
}

// abandonUnwritable lets go of the records that the disk fails to take while most keepers can, so that the logs need not grow for ever.
func (s *Store) abandonUnwritable(a *atlas.Atlas) {
	s.writer.Lock()
	defer s.writer.Unlock()
	runs := s.runs(0)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range runs {
		if s.disk.failing && s.mostHave(a, w.of, nil, 0) {
			w.of.held = w.of.held.without(w.Span)
			w.of.owed.add(w.Span)
			w.of.unwritten = slices.DeleteFunc(w.of.unwritten, func(r *run) bool { return r == w.run })
			s.unwritten -= len(w.records)
			*w.run = run{}
		}
	}
	s.disk.failing = s.disk.failing && s.unwritten > 0
}

// discard has all that is known of a stream forgotten, and its files removed soon. Its records are welcome again after that.
// Its caller has the lock.
func (st *stream) discard() {
	st.void = true
	st.held, st.owed, st.offeredOwed, st.floor, st.horizon, st.copies = nil, nil, nil, 0, Horizon{}, nil
}

// sweep carries out discards, and forgets the streams of removed feeds.
func (s *Store) sweep(a *atlas.Atlas) (err error) {
	s.writer.Lock()
	defer s.writer.Unlock()
	var names []string
	var gone []*segment
	s.locked(func() {
		for _, st := range s.sorted() {
			if !st.void && !removed(a, st.id) {
				continue
			}
			gone = append(gone, st.segments...)
			if st.savedHorizon.End > 0 {
				names = append(names, st.savedHorizon.name(st.id))
			}
			for _, r := range st.unwritten {
				s.unwritten -= len(r.records)
				*r = run{}
			}
			delete(s.streams, st.id)
			if len(st.owed) > 0 && !removed(a, st.id) {
				s.stream(st.id).owed = st.owed
			}
		}
	})
	for _, seg := range gone {
		names = append(names, seg.name())
	}
	for _, name := range names {
		err = cmp.Or(s.files.Remove(name), err)
	}
	return err
}
