package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// lateHeads gives each request a stream of the next version, which arrives after as long as its host's name says.
type lateHeads struct{ version atomic.Int32 }

func (l *lateHeads) RoundTrip(r *http.Request) (*http.Response, error) {
	state := fmt.Sprintf("event: object\ndata: {\"key\":\"k\",\"version\":%d}\n\n", l.version.Add(1))
	wait, _ := time.ParseDuration(r.URL.Host)
	select {
	case <-time.After(wait):
		return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(state))}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func watchLateHeads(t *testing.T, urls string, each func(client.Event)) {
	c, err := client.NewInformed(client.Config{URLs: strings.Fields(urls), Token: "t", Transport: new(lateHeads)})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for e, err := range c.Watch(ctx, "k") {
		if err != nil {
			t.Fatal(err)
		}
		each(e)
	}
}

func TestARequestThatWasLeftOpenNeverTakesAWatchBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var versions []uint64
		watchLateHeads(t, "http://5s http://1s", func(e client.Event) {
			if e.Kind == client.Changed {
				versions = append(versions, e.Version)
			}
		})
		if len(versions) < 2 || !slices.IsSorted(versions) {
			t.Errorf("it showed the versions %v", versions)
		}
	})
}

func TestAStreamThatHasWaitedForItsCallerBeginsWithoutALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kinds []client.EventKind
		watchLateHeads(t, "http://4s", func(e client.Event) {
			if kinds = append(kinds, e.Kind); len(kinds) == 1 {
				time.Sleep(4 * time.Second)
			}
		})
		if !slices.Equal(kinds, []client.EventKind{client.Stale, client.Changed}) {
			t.Errorf("it was told %v", kinds)
		}
	})
}

// thawing answers after 8 s, with an old state. Its heartbeats renew the lease only if it is in touch.
type thawing struct{ inTouch bool }

func (p thawing) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(8 * time.Second)
	body, stream := io.Pipe()
	context.AfterFunc(r.Context(), func() { _ = stream.Close() })
	go func() {
		_, err := io.WriteString(stream, "event: object\ndata: {\"key\":\"k\",\"version\":1}\n\n")
		for age := 0; err == nil; age += 500 {
			_, err = fmt.Fprintf(stream, ": %d %d\n\n", age, 2000+map[bool]int{true: age}[p.inTouch])
			time.Sleep(500 * time.Millisecond)
		}
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: body}, nil
}

func TestAStreamThatWasSlowToBeginIsLiveOnlyUnderANewLease(t *testing.T) {
	for inTouch, want := range map[bool]string{false: "[stale object]", true: "[stale object live]"} {
		synctest.Test(t, func(t *testing.T) {
			c, err := client.NewInformed(client.Config{URLs: []string{"http://proxy"}, Token: "t", Transport: thawing{inTouch}})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10900*time.Millisecond)
			defer cancel()
			var kinds []client.EventKind
			for e, err := range c.Watch(ctx, "k") {
				if err != nil {
					t.Fatal(err)
				}
				kinds = append(kinds, e.Kind)
			}
			if fmt.Sprint(kinds) != want {
				t.Errorf("it was told %v, and not %s", kinds, want)
			}
			time.Sleep(time.Second) // until the proxy has noticed
		})
	}
}
