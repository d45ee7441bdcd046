package docs

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// output runs a program at the repository's root, without the flags of a make that runs this test.
func output(t *testing.T, program string, args ...string) string {
	command := exec.Command(program, args...)
	command.Dir = "../.."
	command.Env = append(command.Environ(), "MAKEFLAGS=", "MAKELEVEL=")
	text, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return string(text)
}

// goTests lists the runs of go test that a target of the Makefile would start.
func goTests(t *testing.T, target string) []string {
	return finds(`(?m)((?:--only-tagged )?\bgo test .*?)(?: \|\| |$)`, output(t, "make", "--dry-run", target))
}

func TestMakeTestIsShortAndTestAllLeavesNothingOut(t *testing.T) {
	for target, short := range map[string]bool{"test": true, "test-all": false} {
		runs := goTests(t, target)
		for _, module := range []string{".", "client", "lab", "test"} {
			if !slices.ContainsFunc(runs, func(run string) bool { return strings.HasPrefix(run, "go test -C "+module+" ") }) {
				t.Errorf("make %s should test the module %s, and runs %q", target, module, runs)
			}
		}
		for _, run := range runs {
			if strings.Contains(run, " -short") != short || !short && (strings.Contains(run, "-vet") || strings.Contains(run, "-skip")) {
				t.Errorf("make %s runs %s", target, run)
			}
		}
	}
}

func TestTheShortEndToEndTestsExist(t *testing.T) {
	var exist []string
	for name, text := range files(t, "_test.go") {
		if strings.HasPrefix(name, "test/e2e/") && !strings.HasPrefix(text, "//go:build") {
			exist = append(exist, finds(`(?m)^func (Test\w+)`, text)...)
		}
	}
	for _, test := range finds(`"(Test\w+)"`, files(t, "e2e/short_test.go")["test/e2e/short_test.go"]) {
		if !slices.Contains(exist, test) {
			t.Errorf("shortTests names %s, which is gone or has a build tag", test)
		}
	}
}
