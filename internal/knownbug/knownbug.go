// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// The test, or the subtest, begins with
//
//	if knownbug.Fails(t, 3, `reads .* as "free"`) {
//		return
//	}
//
// It then runs in a process of its own, and must fail there with output that matches the symptom.
// Any other failure, as of a set-up, is a real one. To see the bug, set FLETCH_SHOW_BUGS=1.
package knownbug

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const show = "FLETCH_SHOW_BUGS"

// Fails is for a test that fails every time. Its passing is an error, so that the mark goes with the bug.
// The test must return at once if the result is true.
func Fails(t *testing.T, bug int, symptom string) (done bool) {
	t.Helper()
	return expect(t, bug, symptom, t.Errorf)
}

// MayFail is Fails for a test that depends on timing. Its passing is only reported.
func MayFail(t *testing.T, bug int, symptom string) (done bool) {
	t.Helper()
	return expect(t, bug, symptom, t.Logf)
}

func expect(t *testing.T, bug int, symptom string, passed func(format string, args ...any)) bool {
	t.Helper()
	if os.Getenv(show) != "" {
		return false
	}
	output, err := runAlone(t)
	var exit *exec.ExitError
	failed := errors.As(err, &exit) && strings.Contains(output, "--- FAIL: "+t.Name()+" ")
	shown := regexp.MustCompile(symptom).FindString(output)
	switch {
	case err == nil && strings.Contains(output, "--- PASS: "+t.Name()+" "):
		passed("the test of open bug %d has passed. If the bug is mended, take the mark off", bug)
	case failed && shown != "" && !strings.Contains(output, "WARNING: DATA RACE"):
		t.Logf("open bug %d shows as expected: %s", bug, shown)
	default:
		t.Errorf("the test of open bug %d must fail with %q, but ended otherwise (%v):\n%s", bug, symptom, err, output)
	}
	return true
}

// runAlone runs this test, and no other, in a new process.
func runAlone(t *testing.T) (output string, err error) {
	program, err := os.Executable()
	if err != nil {
		return "", err
	}
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(levels, "/")}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.timeout" || f.Name == "test.short" {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	command := exec.CommandContext(t.Context(), program, args...)
	command.Env = append(os.Environ(), show+"=1")
	out, err := command.CombinedOutput()
	return string(out), err
}
