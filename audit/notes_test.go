package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestANotedFaultLastsUntilTheNextLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	notes := "2027-01-01T00:00:01Z cut a b\n2027-01-01T00:00:02.5Z\n2027-01-01T00:00:04Z clocks\n"
	if err := os.WriteFile(path, []byte(notes), 0o600); err != nil {
		t.Fatal(err)
	}
	began := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	faults, err := readNotes(path, func(t time.Time) time.Duration { return t.Sub(began) }, 9*time.Second)
	if got, want := fmt.Sprint(faults), "[{cut 1s 2.5s [a b] []} {clocks 4s 9s [] []}]"; err != nil || got != want {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}
