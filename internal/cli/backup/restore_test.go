package backup

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestTinyObjectsAreLoadedAFewAtATime(t *testing.T) {
	const count = 50*batchLines + 1 // enough for batches to grow beyond that
	var lines []byte
	for n := range count {
		lines = fmt.Appendf(lines, `{"key":"%x","value":1}`+"\n", n)
	}
	items := filepath.Join(t.TempDir(), "items.jsonl")
	must(t, os.WriteFile(items, lines, 0o600))
	source, err := Verify(t.Context(), items, nil)
	must(t, err)

	var loaded atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		batch, _ := io.ReadAll(r.Body)
		objects := bytes.Count(batch, []byte("\n"))
		if objects > batchLines {
			t.Errorf("a batch has %d objects", objects)
		}
		loaded.Add(int64(objects))
		_, _ = io.WriteString(w, "{}")
	}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	must(t, err)
	must(t, source.load(t.Context(), c, nil))
	if loaded.Load() != count {
		t.Errorf("%d of %d objects were loaded", loaded.Load(), count)
	}
}
