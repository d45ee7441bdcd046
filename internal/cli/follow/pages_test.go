package follow

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/feedpage"
)

// The feed always has more. Its leader is at record 300 when it is asked for its end, and its other keepers are far behind.
func TestCatchingUpEndsThoughWritesGoOn(t *testing.T) {
	const end = 300
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var read client.FeedRead
		_ = json.NewDecoder(r.Body).Decode(&read)
		cursor, err := feedpage.DecodeCursor(read.Cursor)
		var page client.FeedPage
		switch {
		case err != nil:
			cursor = &changefeed.Cursor{Filter: changefeed.Filter{Shares: uint16(read.Shares)}, Shelves: make([]changefeed.Progress, 1)}
		case cursor.Filter.Shares > 0:
			cursor.Shelves[0].At.Next, page.CaughtUp = end, true
		default:
			cursor.Shelves[0].At.Next++
			time.Sleep(5 * time.Millisecond)
		}
		page.Cursor = feedpage.CursorText(cursor)
		_ = json.NewEncoder(w).Encode(page)
	}))
	defer proxy.Close()
	c, err := client.New(client.Config{URLs: []string{proxy.URL}})
	if err != nil {
		t.Fatal(err)
	}
	records := -1
	for _, err := range Pages(t.Context(), c, "f", client.FeedRead{}, true, nil) {
		if records++; err != nil || records > 20*end {
			t.Fatalf("it has not ended after %d records: %v", records, err)
		}
	}
	if records < end {
		t.Errorf("it ends after %d records", records)
	}
}
