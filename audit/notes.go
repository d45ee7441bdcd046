package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"fletchaudit/record"
)

// readNotes returns the faults that clients cannot see for themselves. A line has a time in RFC 3339, a
// fault's name and the proxies that it cuts off. The fault lasts until the next line, which may be a time alone.
func readNotes(path string, at func(time.Time) time.Duration, end time.Duration) ([]record.Fault, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var faults []record.Fault
	for line := range strings.Lines(string(text)) {
		stamp, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		when, err := time.Parse(time.RFC3339, stamp)
		if err != nil {
			return faults, fmt.Errorf("%s: %w", path, err)
		}
		if last := len(faults) - 1; last >= 0 {
			faults[last].To = min(faults[last].To, at(when))
		}
		if words := strings.Fields(rest); len(words) > 0 {
			faults = append(faults, record.Fault{Name: words[0], From: at(when), To: end, Cut: words[1:]})
		}
	}
	return faults, nil
}
