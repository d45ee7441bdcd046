package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"promisecheck/tally"
)

// knownBreak is a promise that one scenario is known to break. It counts only while the
// README's known issues have its link, so no break is excused that users are not told of.
type knownBreak struct{ promise, scenario, link string }

var knownBreaks = []knownBreak{
	{"BRIEF-6", "power-cut-erases-region", "bug-33-restart-after-a-lost-region.md"},
	{"CLOCK-1", "clock-step", "guarantees.md#clocks"},
}

// isListed takes the name of a play, which may end in the number of its round.
func isListed(readme, promise, play string) bool {
	scenario, _, _ := strings.Cut(play, ".")
	_, issues, _ := strings.Cut(readme, "\n## Known issues\n")
	issues, _, _ = strings.Cut(issues, "\n## ")
	return slices.ContainsFunc(knownBreaks, func(k knownBreak) bool {
		return k.promise == promise && k.scenario == scenario && strings.Contains(issues, k.link)
	})
}

// reportBreaks says of each break whether the README lists it, and counts those that it does not.
func reportBreaks(w io.Writer, total *tally.Tally) (unlisted int) {
	text, err := os.ReadFile(*readme)
	if err != nil {
		fmt.Fprintln(w, "No break counts as listed:", err)
	}
	rows := total.Rows()
	for _, promise := range total.Broken() {
		for _, play := range rows[promise].BrokenIn {
			if isListed(string(text), promise, play) {
				fmt.Fprintf(w, "%s broke in %s, which is a known issue.\n", promise, play)
			} else {
				fmt.Fprintf(w, "%s broke in %s, which is NEW.\n", promise, play)
				unlisted++
			}
		}
	}
	return unlisted
}
