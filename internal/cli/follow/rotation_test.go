package follow

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/halden-market/fletch/client"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// copyAndTruncate rotates as logrotate's copytruncate does. Meanwhile may be nil.
func copyAndTruncate(t *testing.T, path string, meanwhile func()) {
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, os.WriteFile(path+".1", text, 0o600)))
	if meanwhile != nil {
		meanwhile()
	}
	must(t, os.Truncate(path, 0))
}

func compress(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(text) // a buffer takes all
	must(t, errors.Join(err, w.Close(), os.WriteFile(path+".gz", packed.Bytes(), 0o600), os.Remove(path)))
}

var keyInLine = regexp.MustCompile(`(?m)^\{"key":"(\w+)".*\}$`)

func keysIn(path string) (keys []string) {
	text, _ := os.ReadFile(path) // one that is absent has none
	for _, found := range keyInLine.FindAllSubmatch(text, -1) {
		keys = append(keys, string(found[1]))
	}
	return keys
}

func keepKey(t *testing.T, to Destination, key string) error {
	return to.Keep(t.Context(), Step{FeedPage: client.FeedPage{Cursor: key, Changes: []client.FeedChange{{Key: key}}}})
}

func startAt(t *testing.T, path string) (*File, error) {
	f, err := ToFile(path, path+".cursor", "the test")
	if err == nil {
		_, err = f.Resume(t.Context())
		t.Cleanup(func() { _ = f.file.Close() })
	}
	return f, err
}

// Each case happens after the line a. Then the line b must be at the path, or the follower must stop in this run and the next.
func TestALineIsAtItsPathOrTheFollowerStops(t *testing.T) {
	for name, c := range map[string]struct {
		happens func(t *testing.T, path string)
		has     string
		stops   string
	}{
		"renamed": {has: "b", happens: func(t *testing.T, path string) { must(t, os.Rename(path, path+".1")) }},
		"deleted": {has: "b", happens: func(t *testing.T, path string) { must(t, os.Remove(path)) }},
		"renamed, created and compressed": {has: "b", happens: func(t *testing.T, path string) {
			must(t, errors.Join(os.Rename(path, path+".1"), os.WriteFile(path, nil, 0o600)))
			compress(t, path+".1")
		}},
		"copied and emptied": {has: "b", happens: func(t *testing.T, path string) { copyAndTruncate(t, path, nil) }},
		"copied, emptied and compressed": {has: "b", happens: func(t *testing.T, path string) {
			copyAndTruncate(t, path, nil)
			compress(t, path+".1")
		}},
		"replaced by its copy": {has: "a b", happens: func(t *testing.T, path string) {
			copyAndTruncate(t, path, nil)
			must(t, os.Rename(path+".1", path))
		}},
		"its folder replaced": {has: "b", happens: func(t *testing.T, path string) {
			folder := filepath.Dir(path)
			must(t, errors.Join(os.Rename(folder, folder+".1"), os.Mkdir(folder, 0o700)))
		}},
		"its folder deleted": {stops: "no such file", happens: func(t *testing.T, path string) { must(t, os.RemoveAll(filepath.Dir(path))) }},
		"emptied":            {stops: "emptied in place", happens: func(t *testing.T, path string) { must(t, os.Truncate(path, 0)) }},
		"emptied after too early a copy": {stops: "emptied in place", happens: func(t *testing.T, path string) {
			copyAndTruncate(t, path, nil)
			must(t, os.Truncate(path+".1", 5))
		}},
		"cut short": {stops: "shorter", happens: func(t *testing.T, path string) { must(t, os.Truncate(path, 5)) }},
		"replaced by another": {stops: "not the file", happens: func(t *testing.T, path string) {
			must(t, errors.Join(os.WriteFile(path+".1", bytes.Repeat([]byte("other\n"), 99), 0o600), os.Rename(path+".1", path)))
		}},
	} {
		for _, stopped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", stopped ", stopped), func(t *testing.T) {
				path := filepath.Join(t.TempDir(), "out", "orders.jsonl")
				must(t, os.Mkdir(filepath.Dir(path), 0o700))
				f, err := startAt(t, path)
				must(t, errors.Join(err, keepKey(t, f, "a")))
				if stopped {
					must(t, f.Close())
				}
				c.happens(t, path)
				if stopped {
					f, err = startAt(t, path)
				}
				if err == nil {
					err = keepKey(t, f, "b")
				}
				if f != nil {
					must(t, f.Close())
				}
				_, again := startAt(t, path)
				if c.stops == "" && (err != nil || again != nil || strings.Join(keysIn(path), " ") != c.has) {
					t.Errorf("it has %v, after %v and %v", keysIn(path), err, again)
				}
				if c.stops != "" && (!strings.Contains(fmt.Sprint(err), c.stops) || !strings.Contains(fmt.Sprint(again), c.stops)) {
					t.Errorf("it ends with %v, and then with %v", err, again)
				}
			})
		}
	}
}

func TestACursorThatIsTakenAwayIsSavedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	f, err := startAt(t, path)
	must(t, errors.Join(err, keepKey(t, f, "a"), os.Rename(path, path+".1"), os.Remove(path+".cursor"), f.Close()))
	if f, err = startAt(t, path); err != nil || f.state.Cursor != "a" {
		t.Errorf("it goes on from %q: %v", f.state.Cursor, err)
	}
}

func TestAFileDoesNotMoveWithTheWorkingFolder(t *testing.T) {
	folder := t.TempDir()
	t.Chdir(folder)
	f, err := startAt(t, "orders.jsonl")
	must(t, errors.Join(err, keepKey(t, f, "a"), os.Rename(folder, folder+".1"), os.Mkdir(folder, 0o700), keepKey(t, f, "b")))
	if keys := keysIn(folder + "/orders.jsonl"); len(keys) != 1 {
		t.Errorf("it has %v", keys)
	}
}

// The rotator reads each file as soon as it has renamed it, and deletes it.
func TestNoLineIsLostToARotationWithinItsPage(t *testing.T) {
	const pages = 200
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	f, err := startAt(t, path)
	must(t, err)
	seen, rotations := map[string]bool{}, make(chan struct{}, 1)
	rotate := func() {
		_ = os.Rename(path, path+".1")
		if next, err := os.OpenFile(path, os.O_CREATE, 0o600); err == nil {
			_ = next.Close()
		}
		for _, key := range keysIn(path + ".1") {
			seen[key] = true
		}
		_ = os.Remove(path + ".1")
	}
	var rotator sync.WaitGroup
	rotator.Go(func() {
		for range rotations {
			rotate()
		}
	})
	for page := range pages {
		rotations <- struct{}{}
		err = errors.Join(err, keepKey(t, f, strconv.Itoa(page)))
	}
	close(rotations)
	rotator.Wait()
	if rotate(); err != nil || len(seen) != pages {
		t.Errorf("%d of %d lines were in a file: %v", len(seen), pages, err)
	}
}

func TestOnlyAnOrdinaryFileIsTaken(t *testing.T) {
	if _, err := ToFile(os.DevNull, filepath.Join(t.TempDir(), "cursor"), "the test"); err == nil {
		t.Error("it would keep its lines in a device")
	}
}

func TestAFollowerStopsWhenItsRedirectedOutputGoes(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells the path of a descriptor")
	}
	for name, c := range map[string]struct {
		happens      func(t *testing.T, path string, keep func())
		stops, again bool
	}{
		"renamed":                               {stops: true, happens: func(t *testing.T, path string, _ func()) { must(t, os.Rename(path, path+".1")) }},
		"deleted":                               {stops: true, happens: func(t *testing.T, path string, _ func()) { must(t, os.Remove(path)) }},
		"copied and emptied":                    {happens: func(t *testing.T, path string, _ func()) { copyAndTruncate(t, path, nil) }},
		"written between the copy and emptying": {stops: true, again: true, happens: copyAndTruncate},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "orders.jsonl")
			out, err := os.Create(path)
			must(t, err)
			defer out.Close()
			p, err := ToPipe(out, path+".cursor", "the test")
			must(t, errors.Join(err, keepKey(t, p, "a")))
			c.happens(t, path, func() { must(t, keepKey(t, p, "between")) })
			stopped := keepKey(t, p, "b")
			p, err = ToPipe(io.Discard, path+".cursor", "the test")
			must(t, err)
			cursor, again := p.Resume(t.Context())
			if (stopped != nil) != c.stops || IsGap(again) != c.again || (cursor == "b") == c.stops || (len(keysIn(path)) == 1) == c.stops {
				t.Errorf("it ends with %v and leaves %v, and goes on from %q with %v", stopped, keysIn(path), cursor, again)
			}
			must(t, keepKey(t, p, "c"))
		})
	}
}

func TestNoCursorMovesIfTheOutputWasDeletedBeforeTheStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	out, err := os.Create(path)
	must(t, errors.Join(err, os.Remove(path)))
	defer out.Close()
	for _, cursor := range []string{"", path + ".cursor"} {
		p, err := ToPipe(out, cursor, "the test")
		must(t, err)
		if err := keepKey(t, p, "a"); (err == nil) != (cursor == "") {
			t.Errorf("with the cursor %q it ends with %v", cursor, err)
		}
	}
}

func TestTheRuleForGapsAppliesToAFileThatIsEmptied(t *testing.T) {
	for rule, wants := range map[GapRule]string{Stop: "", Continue: "b"} {
		path := filepath.Join(t.TempDir(), "orders.jsonl")
		var emptied atomic.Bool
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var read client.FeedRead
			_ = json.NewDecoder(r.Body).Decode(&read) // the client has made it
			if read.Cursor != "a" {
				_, _ = io.WriteString(w, `{"cursor":"b","caught_up":true}`)
				return
			}
			if !emptied.Swap(true) {
				_ = os.Truncate(path, 0)
			}
			_, _ = io.WriteString(w, `{"cursor":"b","changes":[{"key":"b"}]}`)
		}))
		defer proxy.Close()
		c, err := client.New(client.Config{URLs: []string{proxy.URL}})
		must(t, err)
		f, err := startAt(t, path)
		must(t, errors.Join(err, keepKey(t, f, "a")))
		follower := Follower{Cluster: c, Feed: "f", To: f, OnGap: rule, UntilCaughtUp: true, Note: t.Logf}
		if err := follower.Run(t.Context()); IsGap(err) != (rule == Stop) || strings.Join(keysIn(path), " ") != wants {
			t.Errorf("with %s it ends with %v, and has %v", rule, err, keysIn(path))
		}
	}
}

// A full disk or a kill leaves such a line. Its page comes again, and must not be joined to it.
func TestALineThatWasTornOnStandardOutputSpoilsNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	must(t, os.WriteFile(path, []byte(`{"ke`), 0o600))
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer out.Close()
	pipe, err := ToPipe(out, path+".cursor", "the test")
	must(t, err)
	must(t, errors.Join(keepKey(t, pipe, "a"), keepKey(t, pipe, "b"), pipe.Close()))
	if text, _ := os.ReadFile(path); fmt.Sprint(keysIn(path)) != "[a b]" || bytes.Count(text, []byte("\n")) != 3 {
		t.Errorf("it has %s", text)
	}
}

func TestACursorIsSavedWhereItsLinkLeads(t *testing.T) {
	path, volume := filepath.Join(t.TempDir(), "orders.jsonl"), filepath.Join(t.TempDir(), "cursor")
	must(t, os.Symlink(volume, path+".cursor"))
	f, err := startAt(t, path)
	must(t, err)
	must(t, keepKey(t, f, "a"))
	if text, err := os.ReadFile(volume); !bytes.Contains(text, []byte(`"cursor":"a"`)) {
		t.Errorf("it has %s: %v", text, err)
	}
}

func TestANamedPipeIsNoCursor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders.jsonl")
	must(t, syscall.Mkfifo(path+".cursor", 0o600))
	if _, err := startAt(t, path); err == nil || !strings.Contains(err.Error(), "no ordinary file") {
		t.Error(err)
	}
}
