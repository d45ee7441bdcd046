package docs

import (
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// goTests lists the runs of go test that a target of the Makefile would start.
func goTests(t *testing.T, target string) []string {
	command := exec.Command("make", "-C", "../..", "--dry-run", target)
	command.Env = []string{"PATH=" + os.Getenv("PATH")} // without the flags of a make that runs this test
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return finds(`(?m)^(go test .*)$`, string(output))
}

func TestMakeTestIsShortAndTestAllLeavesNothingOut(t *testing.T) {
	for target, short := range map[string]bool{"test": true, "test-all": false} {
		runs := goTests(t, target)
		if len(runs) != 4 {
			t.Errorf("make %s should test four modules, and runs %q", target, runs)
		}
		for _, run := range runs {
			if strings.Contains(run, " -short") != short || !short && strings.Contains(run, "-vet") {
				t.Errorf("make %s runs %s", target, run)
			}
		}
	}
}

func TestCIRunsTestAll(t *testing.T) {
	script, err := fs.ReadFile(repository, ".ci/run")
	if err != nil {
		t.Fatal(err)
	}
	stages := strings.Fields(strings.Join(finds(`(?m)^lane (.*)$`, string(script)), " "))
	if !slices.Contains(stages, "test-all") {
		t.Errorf("CI would leave out the tests that -short skips: its lanes are %v", stages)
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
