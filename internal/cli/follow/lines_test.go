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
				copyAndTruncate(t, path, nil)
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

func TestAFileThatIsMovedAfterAKillWithinAPageIsAskedBack(t *testing.T) {
	page := func(key string) Step {
		return Step{FeedPage: client.FeedPage{Cursor: key, Changes: []client.FeedChange{{Key: key}}}}
	}
	for _, kept := range []string{"", "a"} {
		path := filepath.Join(t.TempDir(), "orders.jsonl")
		run := func(do func(*File) error) error {
			lines, err := ToFile(path, path+".cursor", "the test")
			if err != nil {
				t.Fatal(err)
			}
			if _, err = lines.Resume(t.Context()); err == nil && do != nil {
				err = do(lines)
			}
			return errors.Join(err, lines.Close())
		}
		killed := func(f *File) error {
			err, torn := f.Keep(t.Context(), page(kept)), []byte(`{"key":"b"`)
			err = errors.Join(err, f.announce(torn))
			_, failed := f.file.Write(torn)
			f.kept = false
			return errors.Join(err, failed)
		}
		if err := errors.Join(run(killed), os.Rename(path, path+".1")); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if err := run(nil); !IsGap(err) {
				t.Errorf("the next start ends with %v", err)
			}
		}
		err := errors.Join(os.Rename(path+".1", path), run(nil), os.Rename(path, path+".1"), run(nil))
		if text, _ := os.ReadFile(path + ".1"); err != nil || strings.Count(string(text), "\n") != len(kept) {
			t.Errorf("once it has been back, it has %s, and the follower ends with %v", text, err)
		}
		stopped := func(l *File) error { return l.Keep(t.Context(), page("b")) }
		if err := errors.Join(run(stopped), os.Rename(path, path+".2"), run(nil)); err != nil {
			t.Errorf("after a whole page it ends with %v", err)
		}
	}
}

func TestACursorMayNotOverwriteItsLines(t *testing.T) {
	for _, suffix := range []string{"", ".new"} {
		cursor := filepath.Join(t.TempDir(), "o")
		if _, err := ToFile(cursor+suffix, cursor, "the test"); err == nil || !strings.Contains(err.Error(), "would overwrite") {
			t.Errorf("o%s ends with %v", suffix, err)
		}
	}
}

func TestAnotherProgramsFileIsNoCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.json")
	for _, others := range []string{`{"keep":"me"}`, `{"keep":"me","source":null}`} {
		if err := os.WriteFile(path, []byte(others), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ToPipe(os.Stdout, path, "the test"); err == nil {
			t.Errorf("%s would be overwritten", others)
		}
	}
}

func TestLinesThatStandardOutputHasAddedAreNotCutOff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	keep := func(lines Destination, key string) error {
		return lines.Keep(t.Context(), Step{FeedPage: client.FeedPage{Cursor: key, Changes: []client.FeedChange{{Key: key, Version: 1}}}})
	}
	file, err := ToFile(path, path+".cursor", "the test")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	err = keep(file, "first")
	pipe, pipeErr := ToPipe(file.file, path+".cursor", "the test")
	if err := errors.Join(err, pipeErr); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(keep(pipe, "second"), file.file.Close()); err != nil {
		t.Fatal(err)
	}
	if file, err = ToFile(path, path+".cursor", "the test"); err != nil {
		t.Fatal(err)
	}
	_, err = file.Resume(t.Context())
	if left, _ := os.ReadFile(path); err == nil || !strings.Contains(string(left), "second") {
		t.Errorf("it ends with %v, and leaves %s", err, left)
	}
}

// 4fe11fcb left the file's length beside the cursor when it went on to standard output.
func TestLinesThatNoPageAnnouncedAreNotCutOff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	must(t, os.WriteFile(path, []byte("first\nsecond\n"), 0o600))
	must(t, os.WriteFile(path+".cursor", []byte(`{"source":"the test","cursor":"second","bytes":6}`), 0o600))
	file, err := ToFile(path, path+".cursor", "the test")
	must(t, err)
	_, err = file.Resume(t.Context())
	must(t, file.Close())
	if left, _ := os.ReadFile(path); err == nil || !strings.Contains(string(left), "second") {
		t.Errorf("it ends with %v, and leaves %q", err, left)
	}
}
