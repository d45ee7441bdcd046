package undo

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// earlyLoss is a gap from before all changes.
var earlyLoss = client.FeedGap{Shelf: 1, Reason: "recovered"}

// twoFeeds is a cluster whose feeds each have one page. The young one has the longer limit.
func twoFeeds(t *testing.T, young, old client.FeedPage) *client.Client {
	return serve(t, feedRoutes(young, old))
}

func feedRoutes(young, old client.FeedPage) *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/feeds", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"feeds":[{"name":"old","keep_seconds":10},{"name":"young","keep_seconds":20}]}`)
	})
	routes.HandleFunc("GET /v1/procedures", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"modules":[{"module":"prices","version":2}]}`)
	})
	routes.HandleFunc("POST /v1/feeds/{name}/read", func(w http.ResponseWriter, r *http.Request) {
		var read client.FeedRead
		var page client.FeedPage
		if _ = json.NewDecoder(r.Body).Decode(&read); read.Cursor == "" {
			page = map[string]client.FeedPage{"young": young, "old": old}[r.PathValue("name")]
		}
		if read.From != client.FromOldest {
			page.Gaps = slices.DeleteFunc(slices.Clone(page.Gaps), func(gap client.FeedGap) bool { return gap == earlyLoss })
		}
		page.Cursor, page.CaughtUp = "end", true
		time.Sleep(time.Duration(read.WaitMs) * time.Millisecond)
		_ = json.NewEncoder(w).Encode(page)
	})
	return routes
}

func serve(t *testing.T, routes http.Handler) *client.Client {
	proxy := httptest.NewServer(routes)
	t.Cleanup(proxy.Close)
	c, err := client.New(client.Config{URLs: []string{proxy.URL}})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestARevertGoesOnlyByAWholeHistory(t *testing.T) {
	now := time.Now()
	first := client.FeedChange{Key: "k", Version: 2, Previous: 1, PreviousValue: []byte("1"), Value: []byte("2"), At: now, Operation: "first"}
	second := client.FeedChange{Key: "k", Version: 3, Previous: 2, PreviousValue: []byte("2"), Value: []byte("3"), At: now}
	misdated := first
	misdated.At = now.Add(24 * time.Hour)
	has := func(changes ...client.FeedChange) client.FeedPage { return client.FeedPage{Changes: changes} }
	partial := client.FeedPage{Changes: []client.FeedChange{second}, Gaps: []client.FeedGap{{Reason: "dropped"}}}
	lacks := func(gap client.FeedGap) client.FeedPage {
		return client.FeedPage{Changes: []client.FeedChange{first}, Gaps: []client.FeedGap{gap}}
	}
	for name, c := range map[string]struct {
		young, old      client.FeedPage
		operation, want string
	}{
		"only the older feed is whole":     {partial, has(first, second), "", "2 changes back to 1"},
		"no feed is whole":                 {partial, partial, "", "does not reach back"},
		"the older feed has the operation": {has(second), has(first, second), "first", "1 changes back to 1"},
		"a recovery came before it":        {lacks(earlyLoss), has(), "first", "1 changes back to 1"},
		"a recovery came after it":         {lacks(client.FeedGap{Shelf: 2, Reason: "recovered"}), partial, "first", "shelf 2"},
		"no feed has the operation":        {has(second), has(second), "first", "no feed has a change"},
		"a change is dated in the future":  {has(misdated, second), has(), "", "dated in the future"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := Revert{Scope: Scope{Cluster: twoFeeds(t, c.young, c.old)}, Operation: c.operation}
			if c.operation == "" {
				r.Since, r.Until = now.Add(-time.Minute), now.Add(time.Minute)
			}
			keys, err := r.gather(t.Context())
			got := fmt.Sprint(err)
			if k := keys["k"]; k != nil {
				got = fmt.Sprintf("%d changes back to %s", k.Changes, k.Value)
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("it comes to %q, and not to %q", got, c.want)
			}
		})
	}
}
