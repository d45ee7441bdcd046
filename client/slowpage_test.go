package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// narrowLink brings a page at 16 KiB a second, unless it leads to a silent proxy. It stalls after some bytes.
type narrowLink struct{ stallsAfter int }

func (l narrowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "silent" {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	}
	page := `{"cursor":"next","changes":[` + strings.Repeat(" ", 1<<20) + `]}`
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(&slowPage{r, strings.NewReader(page), l.stallsAfter})}, nil
}

type slowPage struct {
	request *http.Request
	rest    io.Reader
	left    int
}

func (s *slowPage) Read(p []byte) (int, error) {
	p = p[:min(len(p), 4<<10)]
	pause := time.Duration(len(p)) * time.Second / (16 << 10)
	if s.left <= 0 {
		pause = 24 * time.Hour
	}
	select {
	case <-s.request.Context().Done():
		return 0, context.Cause(s.request.Context())
	case <-time.After(pause):
	}
	n, err := s.rest.Read(p)
	s.left -= n
	return n, err
}

func TestAPageOfAFeedIsWaitedForWhileItKeepsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := func(stallsAfter int, urls ...string) error {
			c, err := client.New(client.Config{URLs: urls, Token: "secret", Timeout: 20 * time.Second, Transport: narrowLink{stallsAfter}})
			if err == nil {
				_, err = c.ReadFeed(t.Context(), "orders", client.FeedRead{Cursor: "first"})
			}
			return err
		}
		if err := errors.Join(read(2<<20, "http://narrow"), read(2<<20, "http://silent", "http://narrow")); err != nil {
			t.Error(err)
		}
		began := time.Now()
		if err := read(64<<10, "http://narrow"); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > time.Minute {
			t.Errorf("a page that stalled ended after %v: %v", time.Since(began), err)
		}
	})
}

// Bug 1643.
func TestAPageOfAListingIsWaitedForWhileItKeepsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := func(stallsAfter int) error {
			c, err := client.New(client.Config{URLs: []string{"http://silent", "http://narrow"}, Token: "secret", Transport: narrowLink{stallsAfter}})
			if err == nil {
				_, err = c.ListObjects(t.Context(), "", "", 0)
			}
			return err
		}
		if err := list(2 << 20); err != nil {
			t.Error(err)
		}
		began := time.Now()
		if err := list(64 << 10); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) > time.Minute {
			t.Errorf("a page that stalled ended after %v: %v", time.Since(began), err)
		}
	})
}

// Bug 1828.
func TestAReaderOfAFeedGetsPastSilentProxies(t *testing.T) {
	page := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"cursor":"next"}`) }
	for silent, reads := range map[int]int{3: 1, 5: 1, 6: 2} {
		synctest.Test(t, func(t *testing.T) {
			c := behindSilence{silent, page}.client(t, 10*time.Second)
			for range reads {
				if _, err := c.ReadFeed(t.Context(), "orders", client.FeedRead{Cursor: "first"}); err == nil {
					return
				}
				time.Sleep(time.Second)
			}
			t.Errorf("%d reads have not got past %d silent proxies", reads, silent)
		})
	}
}

// answersOnlyProbes is a behindSilence whose silent proxies pass a roll call.
type answersOnlyProbes struct{ behindSilence }

func (a answersOnlyProbes) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/progress" {
		return inMemory(succeed).RoundTrip(r)
	}
	return a.behindSilence.RoundTrip(r)
}

// Bug 1828.
func TestAReaderOfAFeedGetsPastProxiesThatAnswerOnlyProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"cursor":"next"}`) }
		urls := strings.Fields("http://silent1 http://silent2 http://silent3 http://up")
		c, err := client.New(client.Config{URLs: urls, Token: "t", Timeout: 10 * time.Second, Transport: answersOnlyProbes{behindSilence{up: page}}})
		if err == nil {
			_, err = c.ReadFeed(t.Context(), "orders", client.FeedRead{Cursor: "first"})
		}
		if err != nil {
			t.Error(err)
		}
	})
}
