package importer

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

func TestAnImportThatIsInterruptedAmidRefusalsSaysSo(t *testing.T) {
	ctx, interrupt := context.WithCancelCause(t.Context())
	defer interrupt(nil)
	signal := errors.New("a signal")
	var attempts atomic.Int32
	full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			_, _ = w.Write([]byte(`{"cluster_id":"a"}`))
			return
		}
		if attempts.Add(1) == 3 {
			interrupt(signal)
		}
		http.Error(w, `{"code":"overloaded"}`, http.StatusTooManyRequests)
	}))
	defer full.Close()
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	cluster, err := client.New(client.Config{URLs: []string{full.URL}})
	if err := errors.Join(err, os.WriteFile(path, []byte(`{"key":"a","value":1}`), 0o600)); err != nil {
		t.Fatal(err)
	}
	im := &Import{Cluster: cluster, Source: Source{Path: path, Format: "jsonl"}, Limits: bulk.Limits{Parallel: 1}, StateFile: path + ".progress"}
	if _, err := im.Run(ctx); err == nil || err.Error() != "the import was interrupted: a signal" {
		t.Errorf("it ends with %v", err)
	}
	if _, err := os.Stat(im.StateFile); err != nil {
		t.Errorf("it cannot go on: %v", err)
	}
}
