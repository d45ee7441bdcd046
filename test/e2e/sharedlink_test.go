package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/knownbug"
)

// sharedLink is shared by all attempts. Alone, one needs so long for the body of a put or the answer to a get.
type sharedLink struct {
	alone time.Duration
	users atomic.Int64
}

func (l *sharedLink) RoundTrip(r *http.Request) (*http.Response, error) {
	rest := strings.NewReader(`{"key":"k","version":7}`)
	body := io.MultiReader(crossing{l, r}, rest)
	if r.Method == http.MethodPut {
		if _, err := io.ReadAll(crossing{l, r}); err != nil {
			return nil, err
		}
		body = rest
	} else if r.URL.Path == "/v1/caller" { // a small answer, for the epoch
		body = rest
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(body)}, nil
}

// crossing is an empty reader that takes the time of one transfer.
type crossing struct {
	link    *sharedLink
	request *http.Request
}

func (c crossing) Read([]byte) (int, error) {
	const tick = 100 * time.Millisecond
	c.link.users.Add(1)
	defer c.link.users.Add(-1)
	for left := c.link.alone; left > 0; left -= tick / time.Duration(c.link.users.Load()) {
		select {
		case <-c.request.Context().Done():
			return 0, c.request.Context().Err()
		case <-time.After(tick):
		}
	}
	return 0, io.EOF
}

// The control of the next test.
func TestALargeRequestCrossesASlowLinkToOneURL(t *testing.T) {
	putAndGetOverSharedLink(t, "http://a")
}

func TestCopiesOfALargeRequestDoNotShareASlowLinkForEver(t *testing.T) {
	if knownbug.Fails(t, 252, `a (put|get): `) {
		return
	}
	putAndGetOverSharedLink(t, "http://a", "http://b", "http://c", "http://d")
}

func putAndGetOverSharedLink(t *testing.T, urls ...string) {
	synctest.Test(t, func(t *testing.T) {
		c, err := client.New(client.Config{URLs: urls, Token: "t", Transport: &sharedLink{alone: 7 * time.Second}})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", strings.Repeat("x", 200_000)); err != nil {
			t.Errorf("a put: %v", err)
		}
		if _, err := c.Get(t.Context(), "k"); err != nil {
			t.Errorf("a get: %v", err)
		}
	})
}

// The control of the next test.
func TestAShortTimeoutIsEnoughForASlowPutToThreeURLs(t *testing.T) {
	putWithinTenSeconds(t, 3)
}

func TestAShortTimeoutIsEnoughForASlowPutToNineURLs(t *testing.T) {
	if knownbug.Fails(t, 294, `a put: `) {
		return
	}
	putWithinTenSeconds(t, 9)
}

func putWithinTenSeconds(t *testing.T, proxies int) {
	synctest.Test(t, func(t *testing.T) {
		var urls []string
		for i := range proxies {
			urls = append(urls, fmt.Sprintf("http://p%d", i))
		}
		link := &sharedLink{alone: 3500 * time.Millisecond}
		c, err := client.New(client.Config{URLs: urls, Token: "t", Timeout: 10 * time.Second, Transport: link})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Put(t.Context(), "k", strings.Repeat("x", 105_000)); err != nil {
			t.Errorf("a put: %v", err)
		}
	})
}
