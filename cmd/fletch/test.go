package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/cli/testrunner"
)

func init() { commands = append(commands, newTest) }

// testFlags are those of `fletch test`.
type testFlags struct {
	testrunner.Options
	run, junit string
	verbose    bool
}

func newTest() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "test [FILE | FOLDER]...",
		GroupID: groupUse,
		Short:   "Run the tests of your procedures, without a cluster",
		Long: `Run the tests in the files named *_test.star, by default in and below this folder.
Each test starts with no objects, and those of shop_test.star with shop.star deployed:

    def test_a_hold_expires(t):
        t.put("block/1", {"free": 4})
        t.call("shop.hold", write = ["cart/ann", "block/1"], args = {"seats": 4}, user = "ann")
        t.rejects("sold out", "shop.hold", write = ["cart/bob", "block/1"], args = {"seats": 1})
        t.advance(seconds = 60)
        t.equal(t.get("block/1")["free"], 4)

A function setup(t) runs before each test of its file. t has:

    calls       deploy, call, try_call, rejects, refuses, fails
    objects     get, put, delete, version, objects, may_read
    follow-ups  now, advance, set_time, step, pending, sent
    checks      equal, true, skip, choice

Follow-ups that are due together run in an order that a seed draws. The command exits
with 1 if a test fails, or if there is none. docs/testing.md has more.`,
		Example: `  fletch test
  fletch test shop_test.star --run expires -v
  fletch test --seeds 1000 --junit report.xml`,
		ValidArgsFunction: completeSources,
	}
	f, out := &testFlags{}, newPrinter(cmd)
	cmd.Flags().StringVarP(&f.run, "run", "k", "", "run only the tests in whose names this regular `expression` is found")
	cmd.Flags().IntVar(&f.Seeds, "seeds", 20, "the `number` of seeds for each test whose course depends on its seed")
	cmd.Flags().Uint64Var(&f.FirstSeed, "seed", 1, "the first seed's `number`; without --seeds, the only one")
	cmd.Flags().StringVar(&f.junit, "junit", "", "also write a JUnit report to this `file`")
	cmd.Flags().BoolVarP(&f.verbose, "verbose", "v", false, "also list the tests that pass, with what they print")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if cmd.Flags().Changed("seed") && !cmd.Flags().Changed("seeds") {
			f.Seeds = 1
		}
		if err := place.Local("--junit", f.junit); err != nil {
			return err
		}
		if len(paths) == 0 {
			paths = []string{"."}
		}
		report, err := f.test(out, paths)
		if errors.Is(err, testrunner.ErrNoTests) {
			return hinted(err, "`fletch test --help` shows what a test looks like")
		} else if err != nil {
			return err
		}
		return f.conclude(out, report)
	}
	return cmd
}

func (f *testFlags) test(out *printer, paths []string) (report *testrunner.Report, err error) {
	if f.Seeds < 1 {
		return nil, errors.New("--seeds is at least 1")
	}
	if f.Filter, err = regexp.Compile(f.run); err != nil {
		return nil, fmt.Errorf("--run: %w", err)
	}
	files, err := testrunner.Find(paths)
	if err != nil {
		return nil, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // tests make much garbage and keep next to nothing
	report, began := new(testrunner.Report), time.Now()
	err = testrunner.Run(out.cmd.Context(), files, f.Options, func(result testrunner.Result) {
		report.Add(result)
		if !out.asJSON && (f.verbose || result.Status != testrunner.Passed) {
			_, _ = io.WriteString(out.cmd.OutOrStdout(), result.Text()) // the printer would turn its tabs into columns
		}
	})
	report.Seconds = time.Since(began).Seconds()
	return report, err
}

func (f *testFlags) conclude(out *printer, report *testrunner.Report) error {
	unprinted := out.line(report, "%s", report.Summary())
	if f.junit != "" {
		var text bytes.Buffer
		if err := errors.Join(report.WriteJUnit(&text), os.WriteFile(f.junit, text.Bytes(), 0o666)); err != nil {
			return err
		}
	}
	if report.Failed > 0 {
		return fmt.Errorf("%d of %d tests have failed", report.Failed, len(report.Tests))
	}
	return unprinted
}
