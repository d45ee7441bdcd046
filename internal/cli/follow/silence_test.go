package follow

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// onlyUp gives a page at the host "up", and is silent at all others.
type onlyUp struct{}

func (onlyUp) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "up" {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"cursor":"next"}`))}, nil
}

func TestAFollowerGetsPastNineSilentProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var urls []string
		for i := range 9 {
			urls = append(urls, fmt.Sprint("http://silent", i))
		}
		c, err := client.New(client.Config{URLs: append(urls, "http://up"), Token: "t", Transport: onlyUp{}, Timeout: 10 * time.Second})
		if err != nil {
			t.Fatal(err)
		}
		for range 30 {
			if _, err = c.ReadFeed(t.Context(), "orders", client.FeedRead{Cursor: "first"}); err == nil {
				return
			}
			time.Sleep(retryEvery)
		}
		t.Errorf("no page has come: %v", err)
	})
}
