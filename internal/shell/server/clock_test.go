package server

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/clock"
)

func TestTokensAreJudgedByTheTimeOfTheCoresLastRound(t *testing.T) {
	l := &loop{wall: new(wallClock)}
	judge := operations.NewClock(backend{loop: l})
	for _, atZero := range []object.Millis{1_000_000, 9_000_000, 5_000_000} {
		l.clusterTime.set(atZero, true)
		earliest := atZero + object.Millis(clock.Mono().Milliseconds())
		if got := judge.Now(); got < earliest || got > atZero+object.Millis(clock.Mono().Milliseconds()) {
			t.Errorf("the core says %d, and the clock %d", earliest, got)
		}
	}
}
