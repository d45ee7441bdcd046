// Package series plays a list of runs on one set of machines, without letting them
// stand idle while a history is checked.
//
// Every run is an ordinary split run, with new processes, new data and a secret of
// its own, so nothing of one can reach the next. The first machines take turns as its
// runner: as soon as one has read everything back, another starts the next run, while
// the first fetches its history and checks it. Machine 0 keeps the Board of turns.
package series

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Run is one line of a list.
type Run struct {
	Name     string // of its report, its log and its folders
	Workload string
	Flags    []string
	// Lab is another build of fletch-lab to make the run with, if the line has --lab=PROGRAM.
	Lab string
	// Title and Length are the workload's own. Parse leaves them to the caller.
	Title  string
	Length time.Duration
}

var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func newRun(words []string) Run {
	run := Run{Name: words[0], Workload: words[1]}
	for _, word := range words[2:] {
		if lab, found := strings.CutPrefix(word, "--lab="); found {
			run.Lab = lab
		} else {
			run.Flags = append(run.Flags, word)
		}
	}
	return run
}

// Parse reads lines of the form NAME WORKLOAD [FLAG...]. A # starts a comment.
func Parse(list string) (runs []Run, err error) {
	for i, line := range strings.Split(list, "\n") {
		line, _, _ = strings.Cut(line, "#")
		switch words := strings.Fields(line); {
		case len(words) == 0:
		case len(words) < 2 || !plainName.MatchString(words[0]):
			return nil, fmt.Errorf("line %d: want a plain name, a workload, and any flags", i+1)
		case slices.ContainsFunc(runs, func(r Run) bool { return r.Name == words[0] }):
			return nil, fmt.Errorf("line %d: there is already a run named %s", i+1, words[0])
		default:
			runs = append(runs, newRun(words))
		}
	}
	if len(runs) == 0 {
		return nil, errors.New("the list has no runs")
	}
	return runs, nil
}
