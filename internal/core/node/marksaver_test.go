package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestTheAnswersThatWaitForAStalledDiskAreBoundedInBytes(t *testing.T) {
	const size = 1 << 20
	saver := newMarkSaver()
	answer := &wire.Answer{Mark: object.Mark{Shelf: 1, Index: 1}, Outcome: object.Outcome{Result: make([]byte, size)}}
	for serial := uint64(1); serial <= 2; serial++ {
		released := map[*wire.Answer]int{}
		saver.change(1)
		for range maxHeldBytes/size + 10 {
			saver.afterSave(answer, func(a *wire.Answer) { released[a]++ })
		}
		saver.endRound(0, func() uint64 { return serial })
		saver.synced(serial)
		if released[answer] != maxHeldBytes/size || released[nil] != 10 {
			t.Errorf("in stall %d, %d answers have waited and %d were dropped", serial, released[answer], released[nil])
		}
	}
}
