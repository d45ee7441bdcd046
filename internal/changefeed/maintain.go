package changefeed

import (
	"errors"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
)

const (
	// MaintainEvery is how often Maintain should be called.
	MaintainEvery = 100 * time.Millisecond
	// flushEvery is how long records wait for others to share their block. They can be read meanwhile.
	flushEvery object.Millis = 2000
	// thinEvery is how long a sealed segment's list of blocks is kept without use.
	thinEvery object.Millis = 60_000
)

// Maintain writes and syncs the records that are due, drops those that the atlas's feeds no longer keep, and carries out its erasures.
// Spare is the room that is left for them on the disk, and below 0 what they should give back.
// After an error the store works on, and the logs keep the records that it could not.
func (s *Store) Maintain(a *atlas.Atlas, now object.Millis, spare int64) error {
	s.writer.Lock()
	s.writer.atlas, s.writer.now = a, now
	s.writer.Unlock()
	var ticket recording.Ticket
	var syncs bool
	s.locked(func() {
		ticket, syncs = s.asked, s.asked > s.synced
		s.disk.measure(spare, s.round)
	})
	all, least := syncs || passed(s.flushed, now, flushEvery), blockBytes
	if all {
		least = 0
	}
	err, unwritten := s.sweep(a), s.flush(least, 0)
	if syncs && unwritten == nil {
		err = errors.Join(err, s.sync(s.segments(func(seg *segment) bool { return seg.unsynced })))
		s.locked(func() { s.synced = ticket })
	}
	if all {
		s.flushed = now
		s.abandonUnwritable(a)
		err = errors.Join(err, s.seal(a, now), s.trim(a, now, spare), s.saveHorizons())
		s.thin(now)
	}
	return errors.Join(err, unwritten, s.erase(a, all && unwritten == nil))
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
