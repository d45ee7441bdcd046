package server

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAStopIsCountedOnlyWithinOneBoot(t *testing.T) {
	const noon, hour object.Millis = 1e12, 3_600_000
	at := func(past object.Millis) *atlas.Atlas {
		return &atlas.Atlas{Past: past, Shelves: make([]atlas.Shelf, 1)}
	}
	path := filepath.Join(t.TempDir(), uptimeFile)
	readUptime(path, "first", time.Minute).note(at(noon), time.Hour)
	readUptime(path, "first", 2*time.Hour).note(at(noon+1), 2*time.Hour) // an atlas that has yet to count the stop
	for boot, want := range map[string]object.Millis{"first": noon + 2*hour, "second": 0, "": 0} {
		if got := readUptime(path, boot, 3*time.Hour).atStart; got != want {
			t.Errorf("in the boot %q the time has come to %d, and not to %d", boot, got, want)
		}
	}
}

func TestTheFirstProxysClockDoesNotOutlastItsRestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), uptimeFile)
	readUptime(path, "boot", time.Minute).note(&atlas.Atlas{Past: 1e12}, time.Minute)
	if got := readUptime(path, "boot", time.Hour).atStart; got != 0 {
		t.Errorf("the time has come to %d, by an atlas without shelves", got)
	}
}

func TestAStopBeforeAnyNewAtlasIsCounted(t *testing.T) {
	path, a := filepath.Join(t.TempDir(), uptimeFile), &atlas.Atlas{Past: 1e12, Shelves: make([]atlas.Shelf, 1)}
	startUptime(path, "boot", a, time.Minute)
	if got := startUptime(path, "boot", a, 2*time.Minute).atStart; got != a.Past+60_000 {
		t.Errorf("a minute after %d, the time has come to %d", a.Past, got)
	}
}

func TestAnAtlasWhoseTimeStandsStillLosesNoneForTheNextRun(t *testing.T) {
	path, a := filepath.Join(t.TempDir(), uptimeFile), &atlas.Atlas{Past: 1e12, Shelves: make([]atlas.Shelf, 1)}
	startUptime(path, "boot", a, time.Minute).note(a, 2*time.Minute)
	if got := readUptime(path, "boot", 3*time.Minute).atStart; got != a.Past+120_000 {
		t.Errorf("two minutes after %d, the time has come to %d", a.Past, got)
	}
}
