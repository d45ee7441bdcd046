package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ownCacheFrom is how many breakages are worth a cold build. Each would add about 35 MB to Go's usual cache.
const ownCacheFrom = 50

// workshop builds and runs tests, in a temporary folder.
//
// For a long run it has a build cache of its own, which only ever holds the intact code. Each breakage is
// built in a copy of that, made of hard links, and removed with it. So the disk holds one build of the
// tree, and what the breakages under way have added, however many are tried.
type workshop struct {
	ctx   context.Context
	dir   string
	cache string // empty for Go's usual one
	// intact runs a test on the intact code, only once. It is by package and test.
	intact map[string]func() (output string)
}

// openWorkshop builds the intact tests of some breakages.
func openWorkshop(ctx context.Context, breakages []breakage, jobs int) (*workshop, error) {
	dir, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return nil, err
	}
	w := &workshop{ctx: ctx, dir: dir, intact: map[string]func() string{}}
	var builds errgroup.Group
	builds.SetLimit(jobs)
	if len(breakages) >= ownCacheFrom {
		w.cache = filepath.Join(dir, "cache")
		// This comes first, or the builds below would each compile what they share. They also report any error.
		_, _ = w.run(".", w.environment(w.cache), "go", "build", "./...")
	}
	programs := map[string]string{}
	for _, b := range breakages {
		if programs[b.pkg] == "" {
			program := filepath.Join(dir, strings.ReplaceAll(b.pkg, "/", "_")+".test")
			programs[b.pkg] = program
			builds.Go(func() error { return w.build(b, program, w.environment(w.cache)) })
		}
		program := programs[b.pkg]
		w.intact[b.pkg+b.test] = sync.OnceValue(func() string { return w.test(b, program, w.environment(w.cache)) })
	}
	if err := builds.Wait(); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *workshop) close() { _ = os.RemoveAll(w.dir) }

// runBroken returns the output of a breakage's test on the broken code.
func (w *workshop) runBroken(b breakage) (output string, err error) {
	broken, err := b.apply(".")
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(w.dir, "broken")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	overlay, err := writeOverlay(dir, broken)
	if err != nil {
		return "", err
	}
	var cache string
	if w.cache != "" {
		cache = filepath.Join(dir, "cache")
		if err := linkTree(w.cache, cache); err != nil {
			return "", err
		}
	}
	// A test that builds a proxy inherits the overlay.
	program, environment := filepath.Join(dir, "broken.test"), w.environment(cache, "-overlay="+overlay)
	if err := w.build(b, program, environment); err != nil {
		return "", err
	}
	return w.test(b, program, environment), nil
}

func (w *workshop) environment(cache string, goFlags ...string) []string {
	// A test that fails may keep its files. And programs that were built beforehand would not be broken.
	environment := append(os.Environ(), "TMPDIR="+w.dir, "FLETCH_BINARY=", "FLETCH_LAB_BINARY=")
	if cache != "" {
		environment = append(environment, "GOCACHE="+cache)
		goFlags = append(goFlags, "-gcflags=all=-dwarf=false") // nearly all the time goes to compiling
	}
	return append(environment, "GOFLAGS="+strings.Join(append(goFlags, os.Getenv("GOFLAGS")), " "))
}

func (w *workshop) build(b breakage, program string, environment []string) error {
	if output, err := w.run(b.pkg, append(environment, "GOGC=400"), "go", "test", "-c", "-vet=off", "-tags=slow", "-ldflags=-s", "-o", program); err != nil {
		return fmt.Errorf("%s does not build: %w\n%.2000s", b.pkg, err, output)
	}
	return nil
}

func (w *workshop) test(b breakage, program string, environment []string) string {
	pattern := "^" + strings.ReplaceAll(b.test, "/", "$/^") + "$"
	return fmt.Sprintln(w.run(b.pkg, environment, program, "-test.v", "-test.timeout=5m", "-test.run", pattern))
}

// run runs a program in a package's folder, whose module may be any.
func (w *workshop) run(pkg string, environment []string, program string, args ...string) (string, error) {
	cmd := exec.CommandContext(w.ctx, program, args...)
	cmd.Dir, cmd.Env = pkg, environment
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// linkTree copies a folder, with hard links for its files.
func linkTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(to, path), 0o700)
		}
		return os.Link(filepath.Join(from, path), filepath.Join(to, path))
	})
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
