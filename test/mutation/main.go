// Mutation proves that the tests can fail. It breaks each rule of the design in
// turn, as the files in breakages say, and demands that the test named there notices.
// The broken source exists only in an overlay for `go test`, so none of it can
// reach a build of the product.
//
// Run it from the repository's root:
//
//	go run -C test ./mutation [-only TEXT] [-jobs N] [-list]
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
)

func main() {
	only := flag.String("only", "", "try only the breakages whose rule, description, test or file in the catalogue has this text")
	list := flag.Bool("list", false, "print the rules and their breakages in Markdown, and try nothing")
	jobs := flag.Int("jobs", max(1, runtime.GOMAXPROCS(0)/2), "how many breakages to try at once")
	flag.Parse()
	breakages, err := load()
	if err == nil {
		err = os.Chdir("..") // from this module to the repository's root
	}
	breakages = slices.DeleteFunc(breakages, func(b breakage) bool { return !strings.Contains(b.rule+b.what+b.test+b.listedIn, *only) })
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

// result is what became of one breakage.
type result struct {
	complaint string
	err       error
}

// start tries the breakages, some at a time. Each result arrives on a channel of its own.
func start(breakages []breakage, jobs int) []chan result {
	results := make([]chan result, len(breakages))
	queue := make(chan int, len(breakages))
	for i := range breakages {
		results[i] = make(chan result, 1)
		queue <- i
	}
	close(queue)
	intact := map[string]func() string{} // a test runs on the intact code only once
	for _, b := range breakages {
		intact[b.pkg+b.test] = sync.OnceValue(func() string { return runTest(b) })
	}
	for range jobs {
		go func() {
			for i := range queue {
				b := breakages[i]
				complaint, err := try(b, intact[b.pkg+b.test]())
				results[i] <- result{complaint, err}
			}
		}()
	}
	return results
}

// tryAll prints the results in the catalogue's order.
func tryAll(breakages []breakage, jobs int) error {
	if len(breakages) == 0 {
		return errors.New("no breakage matches")
	}
	results := start(breakages, jobs)
	failed, rule := 0, ""
	for i, b := range breakages {
		if b.rule != rule {
			rule = b.rule
			fmt.Printf("\n%s\n", rule)
		}
		if r := <-results[i]; r.err != nil {
			failed++
			fmt.Printf("  FAILED  %s\n          %v\n", b.what, r.err)
		} else {
			fmt.Printf("  caught  %s\n          %s: %.140s\n", b.what, b.test, r.complaint)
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
func try(b breakage, intactOutput string) (complaint string, err error) {
	broken, err := b.apply(".")
	if err != nil {
		return "", err
	}
	if !strings.Contains(intactOutput, "--- PASS: "+b.test+" ") {
		return "", fmt.Errorf("%s does not pass on the intact code:\n%s", b.test, intactOutput)
	}
	dir, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir, broken)
	if err != nil {
		return "", err
	}
	switch output := runTest(b, "-overlay", overlay); {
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

func runTest(b breakage, flags ...string) string {
	pattern := "^" + strings.ReplaceAll(b.test, "/", "$/^") + "$"
	args := slices.Concat([]string{"test", "-v", "-vet=off", "-tags=quiet", "-timeout=2m", "-run", pattern}, flags)
	cmd := exec.Command("go", args...)
	cmd.Dir = b.pkg // whose module may be any
	output, err := cmd.CombinedOutput()
	return fmt.Sprintln(string(output), err)
}

func writeOverlay(dir string, sources map[string]string) (path string, err error) {
	replace := map[string]string{}
	for file, source := range sources {
		original, err := filepath.Abs(file)
		if err != nil {
			return "", err
		}
		replace[original] = filepath.Join(dir, strings.ReplaceAll(file, "/", "_"))
		if err := os.WriteFile(replace[original], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}
