package server

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestAStopIsCountedOnlyWithinOneBoot(t *testing.T) {
	const noon, hour object.Millis = 1e12, 3_600_000
	path := filepath.Join(t.TempDir(), uptimeFile)
	readUptime(path, "first", time.Minute).note(noon, time.Hour)
	readUptime(path, "first", 2*time.Hour).note(noon+1, 2*time.Hour) // an atlas that has yet to count the stop
	for boot, want := range map[string]object.Millis{"first": noon + 2*hour, "second": 0, "": 0} {
		if got := readUptime(path, boot, 3*time.Hour).atStart; got != want {
			t.Errorf("in the boot %q the time has come to %d, and not to %d", boot, got, want)
		}
	}
}
