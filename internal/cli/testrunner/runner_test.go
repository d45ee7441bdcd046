package testrunner

import (
	"context"
	"errors"
	"flag"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

var rewrite = flag.Bool("rewrite", false, "write testdata/failing.txt anew")

func resultsOf(t *testing.T, paths ...string) (results []Result) {
	t.Helper()
	files, err := Find(paths)
	if err == nil {
		err = Run(t.Context(), files, Options{FirstSeed: 1, Seeds: 20}, func(r Result) { results = append(results, r) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return results
}

func TestWhatShouldPassDoes(t *testing.T) {
	for _, result := range resultsOf(t, "testdata/passing") {
		if result.Status != Passed {
			t.Error(result.Text())
		}
	}
}

func TestEachFailureIsExplained(t *testing.T) {
	t.Chdir("testdata")
	var got strings.Builder
	for _, result := range resultsOf(t, "failing") {
		if !result.Bad() {
			t.Errorf("%s has not failed", result.Test)
		}
		got.WriteString(result.Text())
	}
	if *rewrite {
		if err := os.WriteFile("failing.txt", []byte(got.String()), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if want, _ := os.ReadFile("failing.txt"); got.String() != string(want) {
		t.Errorf("failing.txt differs from this; -rewrite replaces it:\n%s", &got)
	}
}

func TestTheFirstSeedThatFailsIsReportedOnAnyNumberOfProcessors(t *testing.T) {
	t.Chdir(t.TempDir())
	source := `def test_rarely(t):
    t.deploy(library = "allot")
    allow_read("a/*")
    if t.choice(range(5)) == 0:
        reject({"unlucky": True})
`
	if err := os.WriteFile("rare_test.star", []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	want := resultsOf(t, ".")[0]
	if want.Status != Failed || want.Seed < 3 {
		t.Fatalf("the first seeds should pass, and a later one fail:\n%s", want.Text())
	}
	for _, processors := range []int{2, 7, 32} {
		runtime.GOMAXPROCS(processors)
		if got := resultsOf(t, ".")[0]; got.Text() != want.Text() || got.Runs != want.Runs {
			t.Errorf("on %d processors, after %d runs:\n%s\nand on one:\n%s", processors, got.Runs, got.Text(), want.Text())
		}
	}
}

func TestATestThatNeverEndsIsStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	results := resultsOf(t, "testdata/endless")
	for i, want := range []string{"100000000 steps", "over 100000 follow-ups"} {
		if r := results[i]; r.Status != Failed || !strings.Contains(r.Message, want) || len(r.Printed) != maxPrinted || len(r.Calls) > maxCalls {
			t.Errorf("want %q and %d printed lines, and got\n%s", want, maxPrinted, r.Text())
		}
	}
}

func TestAnInterruptedTestHasNoResult(t *testing.T) {
	for _, name := range []string{"loop", "chain"} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		err := Run(ctx, []string{"testdata/endless/tick_test.star"}, Options{Filter: regexp.MustCompile(name), Seeds: 1}, func(r Result) { t.Error(r.Text()) })
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func manual(t *testing.T) string {
	page, err := os.ReadFile("../../../docs/testing.md")
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func TestTheManualHasAllThatTHas(t *testing.T) {
	var listed []string
	for _, match := range regexp.MustCompile("(?m)(?:^\\| |, )`t\\.(\\w+)").FindAllStringSubmatch(manual(t), -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(listed)
	if have := new(test).AttrNames(); !slices.Equal(slices.Compact(listed), have) {
		t.Errorf("t has\n%v\nand the page\n%v", have, listed)
	}
}

func TestTheManualsExampleFailsAsItShows(t *testing.T) {
	page := manual(t)
	t.Chdir(t.TempDir())
	for _, match := range regexp.MustCompile("(?s)```python\n(# (\\w+\\.star)\n.*?)```").FindAllStringSubmatch(page, -1) {
		if err := os.WriteFile(match[2], []byte(match[1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	results := resultsOf(t, ".")
	if len(results) != 3 || results[0].Bad() || results[1].Bad() || !strings.Contains(page, results[2].Text()) {
		for _, result := range results {
			t.Error("\n" + result.Text())
		}
	}
}
