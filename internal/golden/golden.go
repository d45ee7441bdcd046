// Package golden pins what proxies send and store, in a folder of testdata for each cluster version.
// The tests are beside the code of each format, and their names begin with TestGolden.
//
// `make golden` rewrites the files that no longer match, but never those of a released version.
package golden

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
)

// Check compares the description of a format with its file, at each version. A later version
// may add lines, but the build must still give every line of the earlier ones, and no constant,
// kind of message or record that they lacked.
func Check(t *testing.T, name string, describe func(*Sheet)) {
	t.Helper()
	CheckSince(t, 1, name, describe)
}

// CheckSince is Check for formats of which earlier versions have nothing.
func CheckSince(t *testing.T, since format.Version, name string, describe func(*Sheet)) {
	t.Helper()
	for v := since; v <= format.Newest; v++ {
		sheet := &Sheet{Version: v, t: t}
		describe(sheet)
		slices.Sort(sheet.lines)
		lines := slices.Compact(sheet.lines)
		path := pathOf(t, v, name+".txt")
		settle(t, v, path, func() error { return compare(path, lines, v == format.Newest) }, func() error {
			return os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o644)
		})
	}
}

func compare(path string, lines []string, exactly bool) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	pinned := strings.Split(strings.TrimSpace(string(text)), "\n")
	differences := lacking("\n- ", pinned, lines)
	if exactly || differences != "" {
		differences += lacking("\n+ ", lines, pinned)
	}
	if differences != "" {
		return fmt.Errorf("the format has changed:%s", differences)
	}
	if unmarked := lacking("\n+ ", slices.DeleteFunc(slices.Clone(lines), mayBeAdded), pinned); unmarked != "" {
		return fmt.Errorf("these are new, and must say since when. Give their type a method Since (see format.Added), or describe them only if the sheet's Version has them:%s", unmarked)
	}
	return nil
}

// mayBeAdded is false for what a released build could be sent or find on its disk, and would not know.
func mayBeAdded(line string) bool {
	word, _, _ := strings.Cut(line, " ")
	return word != "constant" && word != "kind" && word != "record"
}

// lacking lists the lines that others lacks, each after a mark.
func lacking(mark string, lines, others []string) (list string) {
	for _, line := range lines {
		if !slices.Contains(others, line) {
			list += fmt.Sprintf("%s%.400s", mark, line)
		}
	}
	return list
}

// Sample is for files that are not the same each time that they are made. It checks that this build
// reads a copy of the folder that was kept at each release, and a folder that it makes itself.
// None is kept of a draft, which no other build reads.
func Sample(t *testing.T, name string, create func(dir string), read func(dir string) error) {
	t.Helper()
	Kept(t, name, create, read)
	if format.Draft() != "" && !rewriting() {
		dir := t.TempDir()
		create(dir)
		if err := guarded(func() error { return read(dir) }); err != nil {
			t.Errorf("this build cannot read its own %s: %v", name, err)
		}
	}
}

// Kept is Sample for the released versions alone. `make golden` makes the folder of a version that has just been released.
func Kept(t *testing.T, name string, create func(dir string), read func(dir string) error) {
	t.Helper()
	for v := format.Version(1); v <= format.Released; v++ {
		path := pathOf(t, v, name)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) && v == format.Newest && rewriting() {
			made := t.TempDir()
			create(made)
			if err := os.CopyFS(path, os.DirFS(made)); err != nil {
				t.Fatal(err)
			}
		}
		settle(t, v, path, func() error {
			dir := filepath.Join(t.TempDir(), name)
			if err := os.CopyFS(dir, os.DirFS(path)); err != nil {
				return err
			}
			return guarded(func() error { return read(dir) })
		}, nil)
	}
}

func rewriting() bool { return os.Getenv("FLETCH_REWRITE_GOLDEN") != "" }

func guarded(do func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return do()
}

// settle checks a golden file or folder, and rewrites it first if that is wanted, needed and allowed.
func settle(t *testing.T, v format.Version, path string, check, rewrite func() error) {
	t.Helper()
	err := check()
	if err != nil && v > format.Released && rewriting() {
		if err = os.MkdirAll(filepath.Dir(path), 0o755); err == nil {
			err = rewrite()
		}
		if err == nil {
			err = check()
		}
	}
	switch {
	case err != nil && v > format.Released:
		t.Errorf("%s: %v\nVersion %d has not been released. If the change is meant, run `make golden`.", path, err, v)
	case err != nil:
		t.Errorf("%s: %v\nVersion %d has been released, so it must stay as it is. See \"A change of format\" in CONTRIBUTING.md.", path, err, v)
	}
}

func pathOf(t *testing.T, v format.Version, name string) string {
	return filepath.Join(root(t), "internal", "golden", "testdata", fmt.Sprint(v), name)
}

// root is the folder of the module whose test is running.
func root(t *testing.T) string {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, missing := os.Stat(filepath.Join(dir, "go.mod")); missing == nil {
			return dir
		}
	}
	t.Fatalf("no go.mod is above the test's folder (%v)", err)
	return ""
}
