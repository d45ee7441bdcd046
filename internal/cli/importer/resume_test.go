package importer

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// importsTo returns a maker of imports of one table. Their cluster creates an object if take says so, and otherwise forbids it.
func importsTo(t *testing.T, table string, take func(key, value string) bool) func() *Import {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		value, _ := io.ReadAll(r.Body)
		switch key := r.URL.Query().Get("key"); {
		case r.URL.Path == "/v1/status":
			fmt.Fprint(w, `{"cluster_id":"a"}`)
		case take(key, string(value)):
			fmt.Fprintf(w, `{"key":%q,"version":1}`, key)
		default:
			http.Error(w, `{"code":"forbidden","outcome":"refused"}`, http.StatusForbidden)
		}
	}))
	t.Cleanup(proxy.Close)
	file := filepath.Join(t.TempDir(), "rows.csv")
	cluster, err := client.New(client.Config{URLs: []string{proxy.URL}})
	if err := errors.Join(err, os.WriteFile(file, []byte(table), 0o600)); err != nil {
		t.Fatal(err)
	}
	return func() *Import {
		return &Import{Cluster: cluster, Source: Source{Path: file, Key: "{id}"}, Limits: bulk.Limits{Parallel: 1}, StateFile: file + ".progress", Progress: func(int, int) {}}
	}
}

func TestRowsThatOvertookAFailedOneAreNotWrittenAgain(t *testing.T) {
	var resumed atomic.Bool
	var others sync.WaitGroup
	others.Add(3)
	newImport := importsTo(t, "id\na\nslow\nb\nc\n", func(key, _ string) bool {
		if key == "slow" {
			others.Wait()
		} else if resumed.Load() {
			t.Errorf("%s is written again", key)
		}
		return key != "slow" || resumed.Load()
	})
	first := newImport()
	first.Parallel, first.Progress = 2, func(int, int) { others.Done() }
	if _, err := first.Run(t.Context()); err == nil {
		t.Fatal("the slow row has not failed")
	}
	resumed.Store(true)
	if counts, err := newImport().Run(t.Context()); err != nil || counts != (Counts{Created: 4}) {
		t.Errorf("it goes on to %+v, %v", counts, err)
	}
}

func TestAProgressFileServesOneImportAtATime(t *testing.T) {
	newImport := importsTo(t, "id\na\n", func(string, string) bool { return true })
	first := newImport()
	first.Progress = func(int, int) {
		if _, err := newImport().Run(t.Context()); err == nil || !strings.Contains(err.Error(), "another import") {
			t.Errorf("its twin ends with %v", err)
		}
	}
	_, err := first.Run(t.Context())
	if left, _ := os.ReadDir(filepath.Dir(first.Path)); err != nil || len(left) != 1 {
		t.Errorf("it ends with %v, and leaves %v", err, left)
	}
}

func TestAnImportWritesOnlyRowsThatItHasChecked(t *testing.T) {
	table := "id,note\n"
	for i := range 20 {
		table += fmt.Sprintf("%d,%s\n", i, strings.Repeat("x", headBytes/2))
	}
	im := importsTo(t, table, func(key, value string) bool {
		if strings.Contains(value, "y") {
			t.Errorf("%s is written unchecked", key)
		}
		return true
	})()
	rewrite := sync.OnceValue(func() error {
		file, err := os.OpenFile(im.Path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteString(strings.ReplaceAll(table, "x", "y"))
		return errors.Join(err, file.Close())
	})
	im.Progress = func(int, int) { _ = rewrite() }
	if _, err := im.Run(t.Context()); rewrite() != nil || err == nil || !strings.Contains(err.Error(), "has changed") {
		t.Errorf("it ends with %v", errors.Join(err, rewrite()))
	}
}

func TestProgressIsSavedWhileARowStalls(t *testing.T) {
	var im *Import
	im = importsTo(t, "id\nslow\na\nb\n", func(key, _ string) bool {
		var saved state
		for began := time.Now(); key == "slow" && saved.Reached < 3; time.Sleep(10 * time.Millisecond) {
			if _, err := statefile.Read(im.StateFile, &saved); err != nil || time.Since(began) > 30*time.Second {
				t.Errorf("the file has %+v, %v", saved, err)
				return false
			}
		}
		return true
	})()
	im.Parallel = 2
	if counts, err := im.Run(t.Context()); err != nil || counts != (Counts{Created: 3}) {
		t.Errorf("it ends with %+v, %v", counts, err)
	}
}

func TestAnotherProgramsFileIsNoProgress(t *testing.T) {
	const others = `{"keep":"me"}`
	im := importsTo(t, "id\na\n", func(string, string) bool { return true })()
	if err := os.WriteFile(im.StateFile, []byte(others), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err := im.Run(t.Context())
	if left, _ := os.ReadFile(im.StateFile); err == nil || string(left) != others {
		t.Errorf("it ends with %v, and leaves %q", err, left)
	}
}
