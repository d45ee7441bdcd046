package changefeed

import (
	"errors"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// eraseStep is the bytes of files that one Maintain searches for values to erase.
	eraseStep = 2 << 20
	// rewriteName is that of a segment's next contents, until they are whole.
	rewriteName = "rewrite"
)

// eraser has the erasures of each key.
type eraser map[string][]atlas.Erasure

// eraserOf is for the erasures after some ID that concern a feed.
func eraserOf(a *atlas.Atlas, id, after atlas.Version) (e eraser) {
	feed := a.Feed(id)
	for _, erasure := range a.Erasures {
		if erasure.ID <= after || feed != nil && !strings.HasPrefix(string(erasure.Key), feed.Prefix) {
			continue
		}
		if e == nil {
			e = eraser{}
		}
		e.add(erasure)
	}
	return e
}

func (e eraser) add(erasure atlas.Erasure) {
	e[string(erasure.Key)] = append(e[string(erasure.Key)], erasure)
}

func (e eraser) covers(key []byte, version object.Version, at object.Millis) bool {
	return slices.ContainsFunc(e[string(key)], func(erasure atlas.Erasure) bool {
		return version <= erasure.Through && (erasure.Dates == nil || erasure.Dates.Has(at))
	})
}

// apply returns a run with markers in the place of the values, and reports whether it had any.
// Records that are dated after some time count as misdated, and so as older than any erasure.
func (e eraser) apply(r run, latest object.Millis) (_ run, changed bool) {
	if len(e) == 0 {
		return r, false
	}
	untouched := 0
	// Most runs have nothing to erase, and are not copied.
	var records []byte
	_ = Each(r.records, func(record *Record, encoded []byte) bool { // a store has encoded them
		erased := e.eraseIn(record, latest)
		if erased && !changed {
			records = append(make([]byte, 0, len(r.records)), r.records[:untouched]...)
			changed = true
		}
		switch {
		case erased:
			records = record.appendTo(records)
		case changed:
			records = append(records, encoded...)
		default:
			untouched += len(encoded)
		}
		return true
	})
	if changed {
		r.records = records
	}
	return r, changed
}

func (e eraser) eraseIn(r *Record, latest object.Millis) (changed bool) {
	at := r.At
	if at > latest {
		at = Oldest
	}
	for i := range r.Changes {
		switch c := &r.Changes[i]; {
		case len(c.Value)+len(c.Replaced) == 0:
		case e.covers(c.Key, c.Version, at):
			*c = Change{Key: c.Key, Version: c.Version, Previous: c.Previous, Erased: !c.Deleted(), PreviousErased: c.Previous != 0}
			changed = true
		case c.Previous != 0 && !c.PreviousErased && e.covers(c.Key, c.Previous, at):
			*c = Change{Key: c.Key, Version: c.Version, Previous: c.Previous, Value: c.Value, Erased: c.Erased, PreviousErased: true}
			changed = true
		}
	}
	return changed
}

// Erased is the ID of the last erasure whose values, and those of all before it, are in none of the files.
func (s *Store) Erased() (id atlas.Version) {
	s.locked(func() { id = s.erased })
	return id
}

// erase takes a step through the segments that were written before the atlas's erasures.
// Flushed says that all records which were waiting have just been written by this atlas.
func (s *Store) erase(a *atlas.Atlas, flushed bool) error {
	last := a.LastErasure()
	if last <= s.Erased() {
		return nil
	}
	searched := int64(0)
	for _, seg := range s.segments(func(seg *segment) bool { return seg.erased < last }) {
		if searched >= eraseStep {
			return nil
		}
		if e := eraserOf(a, seg.stream.Feed, seg.erased); len(e) > 0 {
			searched += seg.size
			if err := s.rewrite(seg, e); err != nil {
				s.locked(func() { seg.damaged = seg.damaged || errors.Is(err, ErrDamaged) || errors.Is(err, ErrNoFile) })
				return err
			}
		}
		s.locked(func() { seg.erased = last })
	}
	if flushed {
		s.locked(func() { s.erased = last })
	}
	return nil
}

// rewrite replaces a segment's file, if that has any value to erase.
func (s *Store) rewrite(seg *segment, e eraser) error {
	var was segment
	s.locked(func() { was = *seg })
	data, blocks, err := s.erasedCopy(seg, &was, e)
	if err != nil || data == nil {
		return err
	}
	if err := errors.Join(s.files.Remove(rewriteName), s.files.Append(rewriteName, data), s.files.Sync([]string{rewriteName})); err != nil {
		return err
	}
	s.locked(func() { seg.edition++ })
	err = s.files.Rename(rewriteName, was.name())
	s.locked(func() {
		seg.edition++
		if err == nil {
			seg.blocks, seg.size = blocks, int64(len(data))
		}
	})
	return errors.Join(err, s.files.Sync(nil))
}

// erasedCopy returns no data if there is nothing to erase. A torn end cannot be searched, so that always goes.
func (s *Store) erasedCopy(seg, was *segment, e eraser) (data []byte, blocks []block, err error) {
	old, err := s.blocksOf(seg, was)
	var reader blockReader
	found, whole := was.torn, int64(0)
	for _, b := range old {
		r, err := reader.read(s.files, was.name(), b)
		if err != nil {
			return nil, nil, err
		}
		encoded := reader.packed
		whole += int64(len(encoded))
		if r, changed := e.apply(r, Now); changed {
			encoded, b.header = encodeBlock(nil, &r)
			found = true
		}
		blocks = append(blocks, block{b.header, int64(len(data))})
		data = append(data, encoded...)
	}
	if err != nil || !found && whole == was.size {
		return nil, nil, err
	}
	return data, blocks, nil
}
