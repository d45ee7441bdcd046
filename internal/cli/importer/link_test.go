package importer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/bulk"
)

// sharedLink takes some time for each write, and shares itself among all that are under way.
type sharedLink struct {
	t      *testing.T
	each   time.Duration
	flying atomic.Int64
	ids    sync.Map // by URL
}

func (l *sharedLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		id := r.Header.Get("Idempotency-Key")
		if first, _ := l.ids.LoadOrStore(r.URL.String(), id); first != id {
			l.t.Errorf("%s was sent with two IDs", r.URL)
		}
		l.flying.Add(1)
		defer l.flying.Add(-1)
		const step = 100 * time.Millisecond
		for left := l.each; left > 0; left -= step / time.Duration(l.flying.Load()) {
			select {
			case <-r.Context().Done():
				return nil, context.Cause(r.Context())
			case <-time.After(step):
			}
		}
	}
	answer := fmt.Sprintf(`{"cluster_id":"a","key":%q,"version":1}`, r.URL.Query().Get("key"))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(answer))}, nil
}

func importOver(t *testing.T, rows int, each time.Duration) (Counts, error) {
	var lines []byte
	for n := range rows {
		lines = fmt.Appendf(lines, `{"key":"%d","value":1}`+"\n", n)
	}
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	if err := os.WriteFile(path, lines, 0o600); err != nil {
		t.Fatal(err)
	}
	cluster, err := client.New(client.Config{URLs: []string{"http://proxy.invalid"}, Timeout: 10 * time.Second, Transport: &sharedLink{t: t, each: each}})
	if err != nil {
		t.Fatal(err)
	}
	im := &Import{Cluster: cluster, Source: Source{Path: path, Format: "jsonl"}, Limits: bulk.Limits{Parallel: 1024}, StateFile: path + ".progress", Progress: func(int, int) {}}
	return im.Run(t.Context())
}

// Bug 1644.
func TestAnImportOverANarrowLinkSendsFewerRowsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if counts, err := importOver(t, 200, time.Second); err != nil || counts.Created != 200 {
			t.Errorf("it ends with %+v: %v", counts, err)
		}
	})
}

func TestAnImportEndsIfNotEvenOneRowCrossesItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, err := importOver(t, 200, time.Hour); client.OutcomeOf(err) != client.Unknown || time.Since(began) > 25*time.Second {
			t.Errorf("it ends after %v: %v", time.Since(began), err)
		}
	})
}
