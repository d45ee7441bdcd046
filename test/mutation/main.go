// Mutation proves that the tests can fail. It breaks each rule of the design in
// turn, as breakages.txt says, and demands that the test named there notices.
// The broken source exists only in an overlay for `go test`, so none of it can
// reach a build of the product.
//
// Run it from the repository's root:
//
//	go run -C test ./mutation [-only TEXT] [-table]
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
	"slices"
	"strings"
)

func main() {
	only := flag.String("only", "", "try only the breakages whose rule, description or test has this text")
	table := flag.Bool("table", false, "update the table in "+document+", and try nothing")
	flag.Parse()
	breakages, err := parse(catalogue)
	if err == nil {
		err = os.Chdir("..") // from this module to the repository's root
	}
	switch {
	case err != nil:
	case *table:
		err = updateDocument(breakages)
	default:
		err = tryAll(slices.DeleteFunc(breakages, func(b breakage) bool { return !strings.Contains(b.rule+b.what+b.test, *only) }))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

func tryAll(breakages []breakage) error {
	if len(breakages) == 0 {
		return errors.New("no breakage matches")
	}
	failed, rule := 0, ""
	for _, b := range breakages {
		if b.rule != rule {
			rule = b.rule
			fmt.Printf("\n%s\n", rule)
		}
		if complaint, err := try(b); err != nil {
			failed++
			fmt.Printf("  FAILED  %s\n          %v\n", b.what, err)
		} else {
			fmt.Printf("  caught  %s\n          %s: %.140s\n", b.what, b.test, complaint)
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
func try(b breakage) (complaint string, err error) {
	broken, err := b.apply(".")
	if err != nil {
		return "", err
	}
	if output := runTest(b); !strings.Contains(output, "--- PASS: "+b.test+" ") {
		return "", fmt.Errorf("%s does not pass on the intact code:\n%s", b.test, output)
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
		return "", fmt.Errorf("%s came to no verdict:\n%.2000s", b.test, output)
	default:
		if found := complaints.FindStringSubmatch(output); found != nil {
			complaint = found[1]
		}
		return complaint, nil
	}
}

func runTest(b breakage, flags ...string) string {
	pattern := "^" + strings.ReplaceAll(b.test, "/", "$/^") + "$"
	args := slices.Concat([]string{"test", "-v", "-vet=off", "-timeout=2m", "-run", pattern}, flags)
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
