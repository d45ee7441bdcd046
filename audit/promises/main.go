// Command promise-check runs real Fletch clusters under load and faults, and holds what clients saw against PROMISES.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"promisecheck/check"
	"promisecheck/record"
	"promisecheck/rig"
	"promisecheck/scenario"
	"promisecheck/tally"
)

const quickLimit = 19*time.Minute + 30*time.Second

var (
	fletch   = flag.String("fletch", "", "the `program` to check")
	earlier  = flag.String("earlier", "", "an earlier `program`, for the scenario that upgrades from it")
	postgres = flag.String("postgres", rig.PostgresPrograms(), "the `folder` of PostgreSQL's programs, for the scenario of archives")
	browser  = flag.String("browser", rig.Chromium(), "the `program` of Chromium, for the scenario of tabs")
	bundle   = flag.String("bundle", "examples/storefront/page/fletch.min.js", "the TypeScript client as one `file`, for that scenario")
	mount    = flag.Bool("mount", false, "also play the scenario that cuts the power of file systems, which needs root and loop devices")
	clocks   = flag.Bool("clocks", false, "also play the scenarios that set and freeze the clocks of single proxies, which needs x86-64 and Linux 6.11")
	only     = flag.String("only", "*", "play only the scenarios that fit these `patterns`, like 'old-*,api-pull'")
	full     = flag.Bool("full", false, "play each fault of the load three times")
	control  = flag.Bool("control", false, "play the scenarios that have a trigger without it; nothing should break")
	repeat   = flag.Int("repeat", 1, "play each scenario so many `times`")
	limit    = flag.Duration("limit", 0, "stop after this long (default 19m30s for each repeat, and 1h with -full)")
	cores    = flag.Float64("cores", float64(runtime.NumCPU()), "how many to keep busy")
	out      = flag.String("out", "", "the `folder` for records, logs and the verdict (default: a new temporary one)")
	promises = flag.String("promises", "audit/PROMISES.md", "the `list`, for the IDs that no scenario tries")
	readme   = flag.String("readme", "README.md", "the `file` whose known issues may excuse a break")
	list     = flag.Bool("list", false, "list the scenarios")
	recheck  = flag.String("check", "", "only check a saved `record` again")
)

// The exit codes.
const held, broken, incomplete = 0, 1, 2

func main() {
	flag.Parse()
	code, err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "promise-check:", err)
		code = incomplete
	}
	os.Exit(code)
}

func run() (int, error) {
	if *recheck != "" {
		return checkAgain(*recheck)
	}
	chosen := slices.DeleteFunc(slices.Clone(scenario.All), func(s scenario.Scenario) bool { return !isChosen(s) })
	if *list {
		for _, s := range chosen {
			fmt.Printf("%-26s %4.0f s  %s\n", s.Name, s.Takes.Seconds(), s.For)
		}
		return held, nil
	}
	if *fletch == "" || len(chosen) == 0 {
		return 0, errors.New("give -fletch PROGRAM, and patterns that fit some scenario of -list")
	}
	config, err := configure()
	defer os.RemoveAll(config.Work)
	if err != nil {
		return 0, err
	}
	if *limit == 0 {
		if *limit = quickLimit * time.Duration(*repeat); *full {
			*limit = time.Hour * time.Duration(*repeat)
		}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *limit)
	defer cancel()
	context.AfterFunc(ctx, func() { // should anything hang, the kernel kills the proxies with this process
		time.Sleep(25 * time.Second)
		fmt.Fprintln(os.Stderr, "promise-check: some scenario did not stop")
		_ = os.RemoveAll(config.Work)
		os.Exit(incomplete)
	})

	began := time.Now()
	go rig.Machine.Watch(config.Work)
	total, unfinished := playAll(ctx, chosen, config)
	verdict, err := os.Create(filepath.Join(config.Out, "verdict.txt"))
	if err != nil {
		return 0, err
	}
	defer verdict.Close()
	w := io.MultiWriter(os.Stdout, verdict)
	report(w, total)
	unlisted := reportBreaks(w, total)
	for _, why := range unfinished {
		fmt.Fprintln(w, "No verdict from", why)
	}
	var slow time.Duration
	for _, s := range rig.Machine.Since(began) {
		slow += s.To.Sub(s.From)
	}
	fmt.Fprintf(w, "%d scenarios took %v. For %v of that the machine was full or slow.\n", len(chosen)**repeat, time.Since(began).Round(time.Second), slow.Round(time.Second))
	fmt.Println("The records and logs are in", config.Out)
	switch {
	case unlisted > 0:
		return broken, nil
	case len(unfinished) > 0:
		return incomplete, nil
	}
	return held, nil
}

func isChosen(s scenario.Scenario) bool {
	fits := slices.ContainsFunc(strings.Split(*only, ","), func(pattern string) bool {
		ok, _ := path.Match(pattern, s.Name)
		return ok
	})
	given := map[string]bool{"": true, "earlier": *earlier != "", "postgres": *postgres != "", "browser": *browser != "", "mount": *mount, "clocks": *clocks}
	return fits && (s.Control || !*control) && given[s.Flag]
}

func configure() (c scenario.Config, err error) {
	began := time.Now()
	c = scenario.Config{Postgres: *postgres, Browser: *browser, Bundle: *bundle, Control: *control, Rounds: 1, Out: *out, Log: func(name, text string) {
		fmt.Fprintf(os.Stderr, "%4.0f s  %s: %s\n", time.Since(began).Seconds(), name, text)
	}}
	if *full {
		c.Rounds = 3
	}
	if *earlier != "" {
		if c.Earlier, err = filepath.Abs(*earlier); err != nil {
			return c, err
		}
	}
	if c.Out == "" {
		if c.Out, err = os.MkdirTemp("", "promise-check-"); err != nil {
			return c, err
		}
	}
	if c.Out, err = filepath.Abs(c.Out); err != nil {
		return c, err
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return c, err
	}
	if c.Work, err = os.MkdirTemp(c.Out, "disks-"); err != nil {
		return c, err
	}
	program, err := os.ReadFile(*fletch) // a copy, so that a build meanwhile changes nothing
	c.Fletch = filepath.Join(c.Work, "fletch")
	return c, errors.Join(err, os.WriteFile(c.Fletch, program, 0o700))
}

// playAll starts the scenarios in their order, each as soon as there are cores for it.
func playAll(ctx context.Context, chosen []scenario.Scenario, config scenario.Config) (total *tally.Tally, unfinished []string) {
	total = &tally.Tally{}
	var mu sync.Mutex
	var all sync.WaitGroup
	ended, busy := make(chan float64, len(chosen)**repeat), 0.0
	for round := range *repeat {
		for _, s := range chosen {
			for busy > 0 && busy+s.Cores > *cores {
				busy -= <-ended
			}
			busy += s.Cores
			name := s.Name
			if *repeat > 1 {
				name += fmt.Sprint(".", round+1)
			}
			all.Go(func() {
				defer func() { ended <- s.Cores }()
				if why := play(ctx, s, config, name, total); why != "" {
					mu.Lock()
					defer mu.Unlock()
					unfinished = append(unfinished, name+": "+why)
				}
			})
			time.Sleep(300 * time.Millisecond) // a cluster's start is its busiest time
		}
	}
	all.Wait()
	return total, unfinished
}

// play gives a scenario that could not set up its fault, and broke nothing, one more go.
func play(ctx context.Context, s scenario.Scenario, config scenario.Config, name string, total *tally.Tally) (unfinished string) {
	began := time.Now()
	result, unfinished := scenario.Play(ctx, s, config, name)
	if deadline, _ := ctx.Deadline(); unfinished != "" && len(result.Broken()) == 0 && ctx.Err() == nil && time.Until(deadline) > 2*s.Takes {
		config.Log(name, "once more, since "+unfinished)
		result, unfinished = scenario.Play(ctx, s, config, name+".again")
	}
	total.Merge(name, result)
	summary := "nothing broke"
	if ids := result.Broken(); len(ids) > 0 {
		summary = "BROKE " + strings.Join(ids, " ")
	}
	if unfinished != "" {
		summary += "; not finished: " + unfinished
	}
	config.Log(name, fmt.Sprintf("ended after %.0f s: %s", time.Since(began).Seconds(), summary))
	return unfinished
}

// report prints one line for each promise, in the list's order.
func report(w io.Writer, total *tally.Tally) {
	rows := total.Rows()
	var ids []string
	text, err := os.ReadFile(*promises)
	if err != nil {
		fmt.Fprintln(w, "Only the promises that were tried follow:", err)
	}
	for _, match := range regexp.MustCompile(`(?m)^\| ([A-Z]+-\d+) \|`).FindAllSubmatch(text, -1) {
		ids = append(ids, string(match[1]))
	}
	for _, id := range slices.Sorted(maps.Keys(rows)) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	counts := map[string]int{}
	for _, id := range ids {
		row, detail := rows[id], ""
		switch {
		case row.Failures > 0:
			detail = fmt.Sprintf("%d of %d checks, in %s. %.400s", row.Failures, row.Checks, strings.Join(row.BrokenIn, ", "), row.Examples[0])
		case len(row.Missing) > 0:
			detail = fmt.Sprintf("%d checks found nothing, but %.200s", row.Checks, row.Missing[0])
		case row.Checks > 0:
			detail = fmt.Sprint(row.Checks, " checks")
		}
		counts[row.State()]++
		fmt.Fprintln(w, strings.TrimSpace(fmt.Sprintf("%-9s %-9s  %s", id, row.State(), strings.Join(strings.Fields(detail), " "))))
	}
	fmt.Fprintln(w, "\nThe checks have reached:")
	reached := total.Reached()
	for _, what := range slices.Sorted(maps.Keys(reached)) {
		fmt.Fprintf(w, "%9d  %s\n", reached[what], what)
	}
	fmt.Fprintf(w, "\nOf %d promises, %d are BROKEN, %d held and %d were not tried.\n", len(ids), counts["BROKEN"], counts["held"], counts["not tried"])
}

func checkAgain(file string) (int, error) {
	r, err := record.Open(file)
	if err != nil {
		return 0, err
	}
	result := check.Record(r)
	for _, f := range result.Findings {
		fmt.Printf("%8.3f s  %s  %s\n", f.At.Seconds(), f.Promise, f.Text)
	}
	fmt.Printf("%d operations, %d findings. Checks: %v\n", len(r.Ops), len(result.Findings), result.Checks)
	return min(len(result.Findings), broken), nil
}
