package changefeed

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// An erasure that has ended covers changes by their dates, so it must learn of those that clocks which were ahead have put
// in its future. An old copy of a disk may have such a change long after the feeds have dropped it. So a store
// keeps the dates of the records that it drops, until they have surely come. Those are a few spans: see object.Dates.

// aheadName is that of an empty file for each span. Builds that know no such files pass over them.
const aheadName = "%d-%d.ahead"

func spanName(span object.Span) string { return fmt.Sprintf(aheadName, span.First, span.Last) }

func spanNamed(name string) (span object.Span, ok bool) {
	_, err := fmt.Sscanf(name, aheadName, &span.First, &span.Last)
	return span, err == nil && spanName(span) == name
}

// DatesAhead has the dates of the changes that this run's erasures have covered, and of all that have been dropped. It may lack those that have surely come.
func (s *Store) DatesAhead() (spans []object.Span) {
	s.locked(func() { spans = slices.Concat(s.erasedDates, s.droppedDates) })
	return spans
}

// stillAhead returns the union of some spans, without those that have ended by some time.
func stillAhead(past object.Millis, lists ...[]object.Span) []object.Span {
	spans := slices.DeleteFunc(slices.Concat(lists...), func(span object.Span) bool { return span.Last <= past })
	return object.Dates{}.Union(object.Dates{Later: spans}, 0).Later
}

// noteDropped adds to DatesAhead those of a segment whose file is about to go. One that cannot be read may have any up to its newest.
func (s *Store) noteDropped(seg *segment) {
	var was segment
	s.locked(func() { was = *seg })
	past := s.Past()
	if was.newest <= past {
		return
	}
	var dates []object.Span
	blocks, err := s.blocksOf(seg, &was)
	var reader blockReader
	for i := 0; i < len(blocks) && err == nil; i++ {
		var r run
		if r, err = reader.read(s.files, was.name(), blocks[i]); err == nil {
			var inBlock []object.Span
			err = Each(r.records, func(record *Record, _ []byte) bool {
				inBlock = append(inBlock, object.Span{First: record.At, Last: record.At})
				return true
			})
			dates = stillAhead(past, dates, inBlock)
		}
	}
	if err != nil {
		dates = []object.Span{{First: past + 1, Last: was.newest}}
	}
	s.locked(func() { s.droppedDates = stillAhead(past, s.droppedDates, dates) })
}

// saveDropped brings the files of those dates up to date.
func (s *Store) saveDropped() (err error) {
	var spans []object.Span
	s.locked(func() {
		s.droppedDates = stillAhead(s.past, s.droppedDates)
		spans = s.droppedDates
	})
	if slices.Equal(spans, s.savedDates) {
		return nil
	}
	for _, span := range spans {
		err = cmp.Or(err, s.files.Append(spanName(span), nil))
	}
	if err = cmp.Or(err, s.files.Sync(nil)); err != nil {
		return err
	}
	for _, span := range s.savedDates {
		if !slices.Contains(spans, span) {
			err = cmp.Or(s.files.Remove(spanName(span)), err)
		}
	}
	s.savedDates = spans
	return err
}
