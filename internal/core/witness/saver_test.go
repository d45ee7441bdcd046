package witness

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestTheAnswersThatWaitForAStalledDiskAreBoundedInBytes(t *testing.T) {
	const size = 1 << 20
	saver := newMarkSaver()
	answer := &wire.Answer{Mark: object.Mark{Shelf: 1, Index: 3}, Outcome: object.Outcome{Result: make([]byte, size)}}
	for serial := uint64(1); serial <= 2; serial++ {
		released := map[*wire.Answer]int{}
		saver.change(1)
		for range maxHeldBytes/size + 10 {
			saver.afterSave(answer, func(a *wire.Answer) { released[a]++ })
		}
		saver.endRound(0, false, wire.KnownMarks{1: {Mark: object.Mark{Shelf: 1, Index: serial}}}, func() uint64 { return serial })
		saver.synced(serial)
		if released[answer] != maxHeldBytes/size || released[nil] != 10 {
			t.Errorf("in stall %d, %d answers have waited and %d were dropped", serial, released[answer], released[nil])
		}
	}
}

func TestAnAnswerWaitsOnlyForTheWriteThatHasItsOwnMark(t *testing.T) {
	saver, serial, released := newMarkSaver(), uint64(0), []uint64{}
	mark := func(index uint64) object.Mark { return object.Mark{Shelf: 1, Index: index} }
	answer := func(index uint64) {
		saver.afterSave(&wire.Answer{Mark: mark(index)}, func(*wire.Answer) { released = append(released, index) })
	}
	endRound := func(known uint64, logsAreWritten bool) {
		saver.endRound(0, logsAreWritten, wire.KnownMarks{1: {Mark: mark(known)}}, func() uint64 { serial++; return serial })
	}
	expect := func(writes uint64, want ...uint64) {
		t.Helper()
		if serial != writes || !slices.Equal(released, want) {
			t.Fatalf("%d writes have released %v, where %d should have released %v", serial, released, writes, want)
		}
	}
	saver.change(1)
	saver.takeAlong(mark(5))
	endRound(5, false)
	expect(0)
	endRound(5, true)
	saver.change(1)
	answer(4)
	endRound(9, true)
	expect(1)
	saver.synced(1)
	answer(5)
	answer(6)
	endRound(9, false)
	expect(2, 4, 5)
	saver.synced(2)
	expect(2, 4, 5, 6)
}
