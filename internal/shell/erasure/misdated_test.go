package erasure

import (
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/changefeed"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/feeds"
)

// withMisdatedChange has one in the second proxy's feed. No receipt shows its date, since a right clock has made its ID.
func withMisdatedChange(t *testing.T) (c *cluster, date object.Millis) {
	c = newCluster(t)
	c.atlas.Feeds = []atlas.Feed{{ID: 1, Keep: time.Hour, MaxBytes: 1 << 30}}
	c.atlas.Shelves = []atlas.Shelf{{ID: 1, State: atlas.Open}}
	c.openFeed()
	state := shelf.New(1)
	changefeed.NewRecorder(c.proxies[1].service.Feeds).Attach(state, nil)
	for _, change := range []shelf.Change{
		{Feed: &shelf.Feeding{Atlas: 1, Streams: []shelf.Stream{{Feed: 1}}}},
		{Take: &shelf.Parcel{Giver: 2, Taker: 1, Number: 1, Objects: []*object.Object{{Key: "k"}}}},
		{Publish: &shelf.Publication{Writes: 1, ID: object.NewOpID(c.now, 1, 2), At: c.now + day}},
		{Write: &shelf.Write{Key: "k", Value: []byte(secret), Version: 5}},
	} {
		state.Apply(&change)
	}
	return c, c.now + day
}

func (c *cluster) openFeed() {
	p := c.proxies[1]
	opened, err := feeds.Open(p.file+".feeds", feeds.Config{Proxy: struct{ feeds.Proxy }{}})
	if err != nil {
		c.t.Fatal(err)
	}
	p.service.Feeds = opened.Store
}

func (c *cluster) maintainFeed() {
	c.now += kept
	if err := c.proxies[1].service.Feeds.Maintain(c.atlas, c.now, 1<<40); err != nil {
		c.t.Fatal(err)
	}
}

// eraseMisdated expects the first proxy's ledger to cover a future date, and none beside it.
func (c *cluster) eraseMisdated(date object.Millis) {
	id := c.begin("k")
	c.maintainFeed()
	if !c.anyScrubs() || c.proxies[0].service.finish(c.atlas, id) != nil {
		c.t.Fatal("the erasure does not end")
	}
	c.now = date + 1 // no date is in the future any more
	for at, want := range map[object.Millis]bool{date - 1: true, date: false, date + 1: true} {
		record, _ := (&changefeed.Record{At: at, Changes: []changefeed.Change{{Key: []byte("k"), Version: 5, Value: []byte(secret)}}}).MarshalMsg(nil)
		if got := bytes.Contains(c.start(0).Mask(record), []byte(secret)); got != want {
			c.t.Errorf("whether a change of %d ms after the erased one has its value is %v", at-date, got)
		}
	}
}

func TestAnOldDiskBringsBackNoMisdatedChangeThatOnlyAFeedShows(t *testing.T) {
	for _, onDisk := range []bool{false, true} {
		c, date := withMisdatedChange(t)
		if onDisk {
			c.maintainFeed()
		}
		c.eraseMisdated(date)
	}
}

func TestAnOldDiskBringsBackNoMisdatedChangeThatFeedsHaveDropped(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, date := withMisdatedChange(t)
		c.atlas.Feeds[0].MaxBytes = 1
		c.maintainFeed()
		if restarts {
			c.openFeed()
		}
		c.eraseMisdated(date)
	}
}

// The dates that a feed has dropped are noted only in its own folder, and not at all by 4fe11fcb.
func TestAnOldDiskBringsBackNoMisdatedChangeThatNoProxyHasANoteOf(t *testing.T) {
	if knownbug.Fails(t, 1930, "of 0 ms after the erased one has its value is true") {
		return
	}
	c, date := withMisdatedChange(t)
	c.atlas.Feeds[0].MaxBytes = 1
	c.maintainFeed()
	if err := os.RemoveAll(c.proxies[1].file + ".feeds"); err != nil {
		t.Fatal(err)
	}
	c.openFeed()
	c.eraseMisdated(date)
}
