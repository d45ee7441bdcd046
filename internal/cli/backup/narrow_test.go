package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
)

// narrowLink carries the bodies of all requests and answers in turns, at 1 Mbit/s. Like a proxy, it tells how far an upload has come.
type narrowLink struct {
	proxy http.HandlerFunc

	mu       sync.Mutex
	freeAt   time.Time
	carried  int
	received map[string]int
}

func (l *narrowLink) client(t *testing.T) *client.Client {
	l.received = map[string]int{}
	c, err := client.New(client.Config{URLs: []string{"http://proxy.invalid"}, Transport: l})
	must(t, err)
	return c
}

func (l *narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.URL.Path == "/v1/progress" {
		l.mu.Lock()
		defer l.mu.Unlock()
		_, _ = fmt.Fprintf(w, `{"received":%d}`, l.received[r.FormValue("id")])
		return w.Result(), nil
	}
	if _, err := io.Copy(io.Discard, &crossing{r.Body, r, l, 0}); err != nil {
		return nil, err
	}
	l.proxy(w, r)
	answer := w.Result()
	answer.Body = &crossing{answer.Body, r, l, 0}
	return answer, nil
}

type crossing struct {
	io.ReadCloser
	request *http.Request
	link    *narrowLink
	done    int
}

func (c *crossing) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p[:min(len(p), 4096)])
	c.done += n
	l := c.link
	l.mu.Lock()
	wait := max(time.Until(l.freeAt), 0) + time.Duration(n)*8*time.Microsecond
	l.freeAt = time.Now().Add(wait)
	l.carried += n
	l.received[c.request.Header.Get("Idempotency-Key")] = c.done
	l.mu.Unlock()
	if !sleep(c.request.Context(), wait) {
		return 0, context.Cause(c.request.Context())
	}
	return n, err
}

func sourceOf(t *testing.T, objects, bytes int) *Source {
	var lines []byte
	for n := range objects {
		lines = fmt.Appendf(lines, `{"key":"%x","value":"%s"}`+"\n", n, strings.Repeat("x", bytes))
	}
	items := filepath.Join(t.TempDir(), "items.jsonl")
	must(t, os.WriteFile(items, lines, 0o600))
	source, err := Verify(t.Context(), items, nil)
	must(t, err)
	return source
}

// Bug 1046. The setup is one request, which takes the link longer than the patience.
func TestARestoreOverANarrowLinkSendsEverythingOnce(t *testing.T) {
	source := sourceOf(t, 600, 10_000)
	source.Setup.Origins = []string{strings.Repeat("x", 3_000_000)}
	synctest.Test(t, func(t *testing.T) {
		link := &narrowLink{proxy: func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"stage":"loading"}`) }}
		_, err := source.Restore(t.Context(), link.client(t), RestoreOptions{Patience: 20 * time.Second})
		if err != nil || link.carried > 12_100_000 {
			t.Errorf("12 MB take %d bytes, and end with %v", link.carried, err)
		}
	})
}

func TestARestoreThatGetsNowhereEndsAndSaysThatTheClusterIsClosed(t *testing.T) {
	source := sourceOf(t, 1, 100_000)
	for _, stage := range []string{"closing", "loading"} {
		synctest.Test(t, func(t *testing.T) {
			var first sync.Once
			link := &narrowLink{proxy: func(w http.ResponseWriter, _ *http.Request) {
				first.Do(func() { _, _ = fmt.Fprintf(w, `{"stage":%q}`, stage) })
				w.WriteHeader(http.StatusServiceUnavailable)
			}}
			began := time.Now()
			restore, err := source.Restore(t.Context(), link.client(t), RestoreOptions{})
			if took := time.Since(began); err == nil || restore.Stage != stage || took > DefaultPatience+5*time.Second {
				t.Errorf("while %s, it ends after %v at stage %q, with %v", stage, took, restore.Stage, err)
			}
		})
	}
}

// pagedShelves answers for some shelves of one page each. It also tells how many bytes those take.
func pagedShelves(shelves int) (proxy http.HandlerFunc, bytes int) {
	cluster := &scripted{url: "http://proxy.invalid", cuts: []client.Cut{{Number: 1}}}
	summary := backup.Summary{Entries: 2}
	for id := range object.ShelfID(shelves) {
		cluster.cuts[0].Shelves = append(cluster.cuts[0].Shelves, client.CutShelf{ID: uint32(id + 1)})
		summary.Heard = append(summary.Heard, id)
	}
	for n := range object.BucketCount("") {
		summary.Buckets = append(summary.Buckets, backup.BucketCopy{ID: object.BucketID{Number: uint16(n)}})
	}
	value := fmt.Appendf(nil, "%q", strings.Repeat("x", backup.PageBytes))
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/parts" {
			cluster.ServeHTTP(w, r)
			return
		}
		answer, _ := summary.MarshalMsg(nil)
		if key := object.Key(r.FormValue("shelf")); r.FormValue("from") != "" {
			answer, _ = (&backup.Page{Entries: []backup.Entry{{Key: key, Name: true}, {Key: key, Rank: 1, Value: value}}}).MarshalMsg(nil)
		}
		_, _ = w.Write(answer)
	}, shelves * (len(value) + summary.Msgsize())
}

// Bug 1048.
func TestABackupOverANarrowLinkFetchesEverythingOnce(t *testing.T) {
	const shelves = 40
	proxy, bytes := pagedShelves(shelves)
	synctest.Test(t, func(t *testing.T) {
		link := &narrowLink{proxy: proxy}
		m, err := Take(t.Context(), link.client(t), folder(t.TempDir()), TakeOptions{})
		if err != nil || m.Objects != shelves || link.carried > bytes {
			t.Errorf("%d pages take %d bytes, and end with %v", shelves, link.carried, err)
		}
	})
}

// Bug 1642. A proxy cuts off an answer that gets too small a share of its link.
func TestABackupTriesItsLinkWithOnePage(t *testing.T) {
	proxy, _ := pagedShelves(6)
	synctest.Test(t, func(t *testing.T) {
		link := &narrowLink{}
		var carried []int // when each page was asked for
		link.proxy = func(w http.ResponseWriter, r *http.Request) {
			if r.FormValue("from") != "" {
				link.mu.Lock()
				carried = append(carried, link.carried)
				link.mu.Unlock()
			}
			proxy(w, r)
		}
		_, err := Take(t.Context(), link.client(t), folder(t.TempDir()), TakeOptions{})
		must(t, err)
		if between := carried[1] - carried[0]; between < backup.PageBytes {
			t.Errorf("the second page was asked for after %d bytes of the first", between)
		}
	})
}

func TestAWindowFollowsItsLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 1000
		w := newWindow(step, 1000*step)
		for _, perSecond := range []int{200, 5, 50} {
			var steps sync.WaitGroup
			freeAt := time.Now()
			for range 2000 {
				leave := w.enter(step)
				wait := max(time.Until(freeAt), 0) + time.Second/time.Duration(perSecond)
				freeAt = time.Now().Add(wait)
				steps.Go(func() {
					time.Sleep(wait)
					leave()
				})
			}
			if queue := time.Until(freeAt); queue < stepTime/4 || queue > 3*stepTime {
				t.Errorf("at %d steps a second, the queue is %v", perSecond, queue)
			}
			steps.Wait()
		}
	})
}
