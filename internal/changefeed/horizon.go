package changefeed

import (
	"cmp"
	"fmt"
	"math"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// A consumer that starts at some time must be shown that no record from since then is missing. A record that is
// older shows that for all before it. For those before its first, a keeper has only the stream's Horizon, which comes from
//
//   - the date of the segment that it has dropped;
//   - another keeper's offer;
//   - failing those, its own clock: what it lacks now was made before now.
//
// Each of these stays true whatever becomes of the feed's limits. So a horizon that is lost costs a needless gap, and never hides one.

// Endless is the length of a lost shelf's stream, since nobody knows how far it had come.
const Endless = math.MaxUint64

// horizonName is that of an empty file. Builds that know no horizons pass over it.
const horizonName = "%d-%d-%d-%d.horizon"

func (h Horizon) name(id StreamID) string {
	return fmt.Sprintf(horizonName, id.Feed, id.Shelf, h.End, h.At)
}

func horizonNamed(name string) (id StreamID, h Horizon, ok bool) {
	_, err := fmt.Sscanf(name, horizonName, &id.Feed, &id.Shelf, &h.End, &h.At)
	return id, h, err == nil && h.name(id) == name
}

// FinalLength is that of a stream whose shelf has retired or been recovered, and otherwise 0.
func FinalLength(a *atlas.Atlas, id StreamID) uint64 {
	switch s := a.Shelf(id.Shelf); {
	case s == nil || s.Recovering():
		return 0
	case s.State == atlas.Lost:
		return Endless
	default:
		return s.Remains.Length(id.Feed)
	}
}

// start is the number before which the store has no record of a stream.
func (st *stream) start() uint64 {
	if len(st.held) > 0 {
		return st.held[0].First
	}
	return st.length
}

// learn keeps the earliest of the horizons that cover all before the stream's start.
func (st *stream) learn(h Horizon) {
	if start := st.start(); start > 0 && h.End >= start && (st.horizon.End < start || h.At < st.horizon.At) {
		st.horizon = h
	}
}

// older reports whether all records before some number are known to be older than a time, given that those which are held are.
func (st *stream) older(number uint64, than object.Millis) bool {
	return number == 0 || st != nil && (st.held.has(number-1) || number <= st.horizon.End && st.horizon.At < than)
}

// saveHorizons brings their files up to date.
func (s *Store) saveHorizons() (err error) {
	var all []*stream
	s.locked(func() { all = s.sorted() })
	for _, st := range all {
		var h Horizon
		s.locked(func() { h = st.horizon })
		if h != st.savedHorizon && h.End > 0 {
			err = cmp.Or(s.saveHorizon(st, h), err)
		}
	}
	return err
}

func (s *Store) saveHorizon(st *stream, h Horizon) error {
	if err := s.files.Append(h.name(st.id), nil); err != nil {
		return err
	}
	return s.keepHorizon(st, h)
}

// keepHorizon removes the file of a stream's former horizon.
func (s *Store) keepHorizon(st *stream, h Horizon) error {
	former := st.savedHorizon
	st.savedHorizon = h
	if former.End == 0 {
		return nil
	}
	return s.files.Remove(former.name(st.id))
}
