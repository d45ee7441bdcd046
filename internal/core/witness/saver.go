package witness

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// saveMarksEvery is for marks that came by gossip, on which nothing here rests.
	saveMarksEvery = time.Second
	// maxHeldAnswers is as many as a proxy has requests under way. Any more count as lost messages.
	maxHeldAnswers = 16384
	// maxHeldBytes bounds their values, since an answer may outlast its request.
	maxHeldBytes = 64 << 20
)

// markSaver keeps a crash from taking a witness's memory. It decides when the table of marks is written, and
// holds each answer until its mark is on disk. So no client is told of a commit that its proxy can forget.
//
// Invariants:
//   - A shelf's latest mark is on disk unless the shelf is in changed or in syncing. Even then, that in onDisk is.
//   - held is in the order of its serials, and those without one are last.
type markSaver struct {
	changed map[object.ShelfID]struct{}
	syncing map[object.ShelfID]writtenMark
	onDisk  map[object.ShelfID]object.Mark
	held    []heldAnswer
	bytes   int  // of the outcomes in held
	urgent  bool // the table must be written in this round
	along   bool // it must be written no later than anything else

	savedAt time.Duration
	serial  uint64 // of the last write of the table
}

type writtenMark struct {
	mark   object.Mark
	serial uint64
}

// heldAnswer waits for a write, whose serial is 0 until the round ends.
type heldAnswer struct {
	*wire.Answer
	serial  uint64
	size    int
	release func(*wire.Answer)
}

func newMarkSaver() markSaver {
	return markSaver{changed: map[object.ShelfID]struct{}{}, syncing: map[object.ShelfID]writtenMark{}, onDisk: map[object.ShelfID]object.Mark{}}
}

func (s *markSaver) change(id object.ShelfID) { s.changed[id] = struct{}{} }

// unsaved reports whether a crash could take a mark that has been noted.
func (s *markSaver) unsaved(mark object.Mark) bool {
	_, changed := s.changed[mark.Shelf]
	_, syncing := s.syncing[mark.Shelf]
	return (changed || syncing) && mark.Compare(s.onDisk[mark.Shelf]) > 0
}

// unwritten reports whether such a mark is not yet on its way to the disk either.
func (s *markSaver) unwritten(mark object.Mark) bool {
	return s.unsaved(mark) && mark.Compare(s.syncing[mark.Shelf].mark) > 0
}

// hurry has a mark written in this round.
func (s *markSaver) hurry(mark object.Mark) { s.urgent = s.urgent || s.unwritten(mark) }

// takeAlong has a mark written with the next write to a log. So it costs no sync, and no entry that rests on it gets to this disk sooner.
func (s *markSaver) takeAlong(mark object.Mark) { s.along = s.along || s.unwritten(mark) }

// afterSave releases an answer, whose mark has been noted, once that is on disk. With no room to wait, it releases nil.
func (s *markSaver) afterSave(a *wire.Answer, release func(*wire.Answer)) {
	s.hurry(a.Mark)
	switch {
	case !s.unsaved(a.Mark):
		release(a)
	case len(s.held) < maxHeldAnswers && s.bytes < maxHeldBytes:
		size := a.Outcome.Size()
		s.bytes += size
		s.held = append(s.held, heldAnswer{Answer: a, size: size, release: release})
	default:
		release(nil)
	}
}

// endRound calls write if the table is due. That returns the serial of its write.
func (s *markSaver) endRound(now time.Duration, logsAreWritten bool, table wire.KnownMarks, write func() uint64) {
	if s.urgent || s.along && logsAreWritten || len(s.changed) > 0 && now-s.savedAt >= saveMarksEvery {
		s.serial, s.savedAt, s.urgent, s.along = write(), now, false, false
		for id := range s.changed {
			s.syncing[id] = writtenMark{table[id].Mark, s.serial}
		}
		clear(s.changed)
	}
	for i := len(s.held) - 1; i >= 0 && s.held[i].serial == 0; i-- {
		s.held[i].serial = s.serial
	}
}

// synced releases the answers that waited for the writes up to serial.
func (s *markSaver) synced(serial uint64) {
	for id, written := range s.syncing {
		if written.serial <= serial {
			s.onDisk[id] = written.mark
			delete(s.syncing, id)
		}
	}
	for len(s.held) > 0 && s.held[0].serial != 0 && s.held[0].serial <= serial {
		next := s.held[0]
		s.held[0] = heldAnswer{}
		s.held = s.held[1:]
		s.bytes -= next.size
		next.release(next.Answer)
	}
}
