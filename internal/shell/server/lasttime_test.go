package server

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestTheNextRunOfABootKnowsTheTimeFromBeforeAStepThatTheAtlasMayLack(t *testing.T) {
	const noon, step object.Millis = 1e12, 30_000
	path := filepath.Join(t.TempDir(), lastTimeFile)
	expect := func(boot string, want object.Millis) {
		t.Helper()
		if got, known := readLastTime(path, boot, 0).at(0); known != (want != 0) || got != want {
			t.Errorf("the time at boot %q was %d, and not %d", boot, got, want)
		}
	}
	run := readLastTime(path, "first", 0)
	run.note(noon+1000, time.Second)
	expect("first", noon)
	expect("second", 0)
	run.note(noon+step+2000, 2*time.Second)
	expect("first", noon)
	run.note(noon+step+60_000, time.Minute)
	expect("first", noon+step)
}
