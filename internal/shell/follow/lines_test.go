package follow

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestAFollowerCutsOnlyItsOwnFile(t *testing.T) {
	for name, changes := range map[string][]client.FeedChange{"before any line": nil, "after a line": {{Key: "a", Version: 1}}} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "orders.jsonl")
			run := func(cursor string, changes []client.FeedChange) error {
				lines, err := ToFile(path, path+".cursor", "the test")
				if err != nil {
					t.Fatal(err)
				}
				if _, err = lines.Resume(t.Context()); err == nil {
					err = lines.Keep(t.Context(), Step{FeedPage: client.FeedPage{Cursor: cursor, Changes: changes}})
				}
				return errors.Join(err, lines.Close())
			}
			others := strings.Repeat(`{"key":"somebody else's"}`+"\n", 20)
			if err := errors.Join(run("1", changes), run("2", changes), os.WriteFile(path, []byte(others), 0o600)); err != nil {
				t.Fatal(err)
			}
			err := run("3", nil)
			if left, _ := os.ReadFile(path); err == nil || string(left) != others {
				t.Errorf("it ends with %v, and leaves %d of %d bytes", err, len(left), len(others))
			}
		})
	}
}

func TestAFileIsKnownByTheLinesBeforeItsCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	// Each letter is a page, and a dash empties the file as logrotate's copytruncate does.
	run := func(path, steps string) error {
		lines, err := ToFile(path, path+".cursor", "the test")
		if err != nil {
			t.Fatal(err)
		}
		_, err = lines.Resume(t.Context())
		for step := range strings.SplitSeq(steps, "") {
			page := client.FeedPage{Cursor: step, Changes: []client.FeedChange{{Key: strings.Repeat(step, 300), Version: uint64(step[0])}}}
			if step == "-" {
				err = errors.Join(err, os.Truncate(path, 0))
			} else {
				err = errors.Join(err, lines.Keep(t.Context(), Step{FeedPage: page}))
			}
		}
		return errors.Join(err, lines.Close())
	}
	if err := errors.Join(run(path, "a-bc"), run(path, "d")); err != nil {
		t.Errorf("its own file: %v", err)
	}
	if err := errors.Join(run(path+"1", "ab"), run(path+"2", "acb"), os.Rename(path+"2", path+"1")); err != nil {
		t.Fatal(err)
	}
	if run(path+"1", "") == nil {
		t.Error("it cuts the file of another follower, which begins like its own")
	}
}

func TestAPageWhoseCursorIsNotSavedLeavesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	lines, err := ToFile(path, path+".cursor", "the test")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = lines.Close() }()
	keep := func(key string) error {
		return lines.Keep(t.Context(), Step{FeedPage: client.FeedPage{Cursor: key, Changes: []client.FeedChange{{Key: key}}}})
	}
	if err := errors.Join(keep("a"), os.Remove(path+".cursor"), os.Mkdir(path+".cursor", 0o700)); err != nil {
		t.Fatal(err)
	}
	err = keep("b")
	if text, _ := os.ReadFile(path); err == nil || strings.Count(string(text), "\n") != 1 {
		t.Errorf("it ends with %v, and leaves %s", err, text)
	}
}
