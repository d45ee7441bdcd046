package main

import (
	"io"
	"slices"
	"testing"

	"promisecheck/scenario"
	"promisecheck/tally"
)

// unlistedAfter counts the unlisted breaks of a run in which some plays broke one promise.
func unlistedAfter(file, promise string, plays ...string) int {
	var total, broke tally.Tally
	broke.Check(promise, false, "it broke")
	for _, play := range plays {
		total.Merge(play, &broke)
	}
	*readme = file
	return reportBreaks(io.Discard, &total)
}

func TestOnlyWhatTheREADMEListsIsExcused(t *testing.T) {
	const listing, other = "../../README.md", "README.md"
	for _, k := range knownBreaks {
		if !slices.ContainsFunc(scenario.All, func(s scenario.Scenario) bool { return s.Name == k.scenario }) {
			t.Errorf("there is no scenario %s", k.scenario)
		}
		if unlistedAfter(listing, k.promise, k.scenario, k.scenario+".2") > 0 {
			t.Errorf("the README's known issues do not link to %s: restore the link, or remove %s from known.go", k.link, k.promise)
		}
		for what, unlisted := range map[string]int{
			"in another scenario too":    unlistedAfter(listing, k.promise, k.scenario, "load"),
			"of another promise":         unlistedAfter(listing, "ORDER-1", k.scenario),
			"that the README leaves out": unlistedAfter(other, k.promise, k.scenario),
		} {
			if unlisted != 1 {
				t.Errorf("%s: a break %s counts %d times", k.promise, what, unlisted)
			}
		}
	}
}
