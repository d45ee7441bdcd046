// Package gotest lets `go test` run the Starlark tests of the modules in this repository.
package gotest

import (
	"regexp"
	"testing"

	"github.com/halden-market/fletch/internal/cli/testrunner"
)

// Run does what `fletch test --run FILTER --seeds SEEDS` does in the package's folder. Each result is a subtest.
func Run(t *testing.T, filter string, seeds int) {
	t.Helper()
	files, err := testrunner.Find([]string{"."})
	if err != nil {
		t.Fatal(err)
	}
	options := testrunner.Options{Filter: regexp.MustCompile(filter), FirstSeed: 1, Seeds: seeds}
	err = testrunner.Run(t.Context(), files, options, func(result testrunner.Result) {
		t.Run(result.Test, func(t *testing.T) {
			if result.Status != testrunner.Passed {
				t.Error("\n" + result.Text())
			}
		})
	})
	if err != nil {
		t.Fatal(err)
	}
}
