// Mutation proves that the tests can fail. It breaks each rule of the design in
// turn, as the files in breakages say, and demands that the test named there notices.
// The broken source exists only in an overlay for `go test`, so none of it can
// reach a build of the product.
//
// Run it from the repository's root:
//
//	go run -C test ./mutation [-only TEXT] [-shard I/N] [-jobs N] [-list]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	only := flag.String("only", "", "try only the breakages whose rule, description, test or file in the catalogue has this text")
	shard := flag.String("shard", "1/1", "try only one of some equal parts, such as 2/3")
	list := flag.Bool("list", false, "print the rules and their breakages in Markdown, and try nothing")
	jobs := flag.Int("jobs", max(1, runtime.GOMAXPROCS(0)/2), "how many breakages to try at once")
	flag.Parse()
	breakages, err := load()
	if err == nil {
		err = os.Chdir("..") // from this module to the repository's root
	}
	breakages = slices.DeleteFunc(breakages, func(b breakage) bool { return !strings.Contains(b.rule+b.what+b.test+b.listedIn, *only) })
	if err == nil {
		breakages, err = shardOf(breakages, *shard)
	}
	switch {
	case err != nil:
	case *list:
		fmt.Print(table(breakages))
	default:
		err = tryAll(breakages, max(1, *jobs))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

// shardOf returns every nth breakage, from the ith on, for a text "i/n".
func shardOf(breakages []breakage, text string) (shard []breakage, err error) {
	var i, n int
	if _, err := fmt.Sscanf(text, "%d/%d", &i, &n); err != nil || i < 1 || i > n {
		return nil, fmt.Errorf("a shard is like 2/3, not %q", text)
	}
	for i--; i < len(breakages); i += n {
		shard = append(shard, breakages[i])
	}
	return shard, nil
}

// result is what became of one breakage.
type result struct {
	complaint string
	err       error
	took      time.Duration
}

// tryAll tries some breakages at a time, and prints the results in the catalogue's order.
func tryAll(breakages []breakage, jobs int) error {
	if len(breakages) == 0 {
		return errors.New("no breakage matches")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	w, err := openWorkshop(ctx, breakages, jobs)
	if err != nil {
		return err
	}
	defer w.close()
	results := make([]chan result, len(breakages))
	for i := range results {
		results[i] = make(chan result, 1)
	}
	go func() {
		var tries errgroup.Group
		tries.SetLimit(jobs)
		for i, b := range breakages {
			tries.Go(func() error {
				began := time.Now()
				complaint, err := try(w, b)
				results[i] <- result{complaint, err, time.Since(began)}
				return nil
			})
		}
	}()

	failed, rule := 0, ""
	for i, b := range breakages {
		r := <-results[i]
		if ctx.Err() != nil {
			failed++
			continue
		}
		if b.rule != rule {
			rule = b.rule
			fmt.Printf("\n%s\n", rule)
		}
		if r.err != nil {
			failed++
			fmt.Printf("  FAILED  %s\n          %v\n", b.what, r.err)
		} else {
			fmt.Printf("  caught  %s (%.0f s)\n          %s: %.140s\n", b.what, r.took.Seconds(), b.test, r.complaint)
		}
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d breakages were not shown to be caught", failed, len(breakages))
	}
	fmt.Printf("\nall %d breakages were caught\n", len(breakages))
	return nil
}

var complaints = regexp.MustCompile(`(?m)^(?:\s+\w+\.go:\d+: |panic: )(.*)`)

// try returns what the test says of a breakage. A test that fails anyway proves
// nothing, and neither does a breakage that does not compile.
func try(w *workshop, b breakage) (complaint string, err error) {
	if output := w.intact[b.pkg+b.test](); !strings.Contains(output, "--- PASS: "+b.test+" ") {
		return "", fmt.Errorf("%s does not pass on the intact code:\n%s", b.test, output)
	}
	switch output, err := w.runBroken(b); {
	case err != nil:
		return "", err
	case strings.Contains(output, "--- PASS: "+b.test+" "):
		return "", fmt.Errorf("it survived %s", b.test)
	case !strings.Contains(output, "--- FAIL: "+b.test+" "):
		return "", fmt.Errorf("%s neither passed nor failed:\n%.2000s", b.test, output)
	default:
		if found := complaints.FindStringSubmatch(output); found != nil {
			complaint = found[1]
		}
		return complaint, nil
	}
}
