// Package testrunner runs the tests that users write in Starlark for their procedures. docs/testing.md is the manual.
//
// Each run of a test has an empty [offline.Cluster] to itself, and the globals of its file are frozen. So what
// happens in it depends on the files and the seed alone, and never on the machine, the date or the other tests.
package testrunner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/procedure"
)

// suffix ends the name of a file of tests.
const suffix = "_test.star"

// Options say which tests run, and how often.
type Options struct {
	// Filter picks tests by their names. If it is nil, all run.
	Filter *regexp.Regexp
	// A test whose course depends on its seed is run with Seeds of them, counting up from FirstSeed, until one fails.
	FirstSeed uint64
	Seeds     int
}

// Status says how a test has ended.
type Status string

// The statuses. A file that cannot be loaded has one result, which is Broken.
const (
	Passed  Status = "passed"
	Failed  Status = "failed"
	Skipped Status = "skipped"
	Broken  Status = "broken"
)

// Result tells of one test. All from Seed on is of its last run.
type Result struct {
	File    string  `json:"file"`
	Test    string  `json:"test,omitempty"`
	Status  Status  `json:"status"`
	Seconds float64 `json:"seconds"`
	Runs    int     `json:"runs"`

	Seed    uint64            `json:"seed"`
	Message string            `json:"message,omitempty"`
	Hint    string            `json:"hint,omitempty"`
	Stack   []procedure.Frame `json:"stack,omitempty"` // outermost first
	Calls   []string          `json:"calls,omitempty"` // the latest, if it has failed
	Printed []procedure.Line  `json:"printed,omitempty"`
	Replay  string            `json:"replay,omitempty"` // a command
}

// Bad reports whether the result should fail a build.
func (r *Result) Bad() bool { return r.Status == Failed || r.Status == Broken }

// Find lists the files of tests among some paths, and in and below those that are folders.
func Find(paths []string) (files []string, err error) {
	for _, path := range paths {
		found, err := findAt(filepath.Clean(path))
		if err != nil {
			return nil, err
		}
		for _, file := range found {
			if !slices.Contains(files, file) {
				files = append(files, file)
			}
		}
	}
	return files, nil
}

func findAt(root string) (files []string, err error) {
	info, err := os.Stat(root)
	switch {
	case err != nil:
		return nil, err
	case !info.IsDir() && strings.HasSuffix(root, suffix):
		return []string{root}, nil
	case !info.IsDir():
		return nil, fmt.Errorf("%s is no file of tests, whose names end in %s", root, suffix)
	}
	err = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		ignored := path != "." && strings.HasPrefix(entry.Name(), ".") || entry.Name() == "node_modules"
		if entry.IsDir() && (ignored || path != "." && isFletchsSource(filepath.Join(root, path))) {
			return fs.SkipDir
		}
		if !entry.IsDir() && !ignored && strings.HasSuffix(path, suffix) {
			files = append(files, filepath.Join(root, path))
		}
		return nil
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%w: %s has no file whose name ends in %s", ErrNoTests, root, suffix)
	}
	return files, err
}

var fletchsModule = regexp.MustCompile(`(?m)^module github\.com/halden-market/fletch\s`)

// isFletchsSource knows the clone that docs/installing.md puts into a project's folder.
func isFletchsSource(dir string) bool {
	text, _ := os.ReadFile(filepath.Join(dir, "go.mod")) // most folders have none
	return fletchsModule.Match(text)
}

// ErrNoTests is an error, so that a misspelt path or filter cannot pass for a success.
var ErrNoTests = errors.New("no tests")

// Run runs the tests of some files, and tells of each as it ends. It fails only if it is cancelled, or finds no test.
func Run(ctx context.Context, files []string, options Options, ended func(Result)) error {
	found := false
	modules := newModules()
	for _, path := range files {
		file, err := loadFile(ctx, path, modules)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			result := Result{File: path}
			result.explain(err)
			result.Status = Broken
			found = true
			ended(result)
			continue
		}
		for _, name := range file.tests {
			if options.Filter != nil && !options.Filter.MatchString(name) {
				continue
			}
			result := runSeeds(ctx, file, name, options)
			if ctx.Err() != nil {
				return fmt.Errorf("%s: %s: %w", path, name, context.Cause(ctx))
			}
			found = true
			ended(result)
		}
	}
	if !found {
		return fmt.Errorf("%w: no name matches %s", ErrNoTests, options.Filter)
	}
	return nil
}

// runSeeds runs the first seed alone, since most tests need no other, and then one on each processor.
// The result is that of running them in turn.
func runSeeds(ctx context.Context, file *file, name string, options Options) Result {
	began := time.Now()
	for runs, width := 0, 1; ; width = min(runtime.GOMAXPROCS(0), options.Seeds-runs) {
		tests, results := make([]*test, width), make([]Result, width)
		var all sync.WaitGroup
		for i := range tests {
			tests[i] = newTest(ctx, file, options.FirstSeed+uint64(runs+i))
			all.Go(func() { results[i] = tests[i].run(name) })
		}
		all.Wait()
		for i, result := range results {
			runs++
			if result.Status != Passed || !tests[i].drawn || runs >= options.Seeds {
				result.Runs = runs
				result.Seconds = time.Since(began).Seconds()
				return result
			}
		}
	}
}
