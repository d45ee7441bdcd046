package feedpage

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAStartFromTheOldestDoesNotPassOverARetiredShelfsAbsentVoters(t *testing.T) {
	records := []atlas.FeedLength{{Feed: theStream.Feed, Records: 20}}
	retired := func(id, successor object.ShelfID, voters ...object.ProxyID) atlas.Shelf {
		return atlas.Shelf{ID: id, State: atlas.Retired, Successor: successor, Remains: &atlas.FeedRemains{Lengths: records, Voters: voters}}
	}
	for name, shelves := range map[string][]atlas.Shelf{
		"its only voter":             {retired(2, 1, 4)},
		"beside one that has left":   {retired(2, 1, 4, 5)},
		"beside a former voter":      {retired(2, 1, 4, 1)},
		"of a successor that is too": {retired(2, 3, 5), retired(3, 1, 4)},
	} {
		page := pageOf(t, [3]uint64{}, func(r Reader) *Read {
			r.Atlas.Proxies = append(r.Atlas.Proxies, atlas.Proxy{ID: 4, State: atlas.Absent}, atlas.Proxy{ID: 5, State: atlas.Removed})
			r.Atlas.Shelves = slices.Concat(r.Atlas.Shelves[:1], shelves)
			return r.Seek(changefeed.Filter{}, changefeed.Oldest)
		})
		if p := page.Cursor.Shelves[1]; (p.Over || p.At.Next > 0) && len(page.Gaps) == 0 {
			t.Errorf("%s: it starts at %+v, without a gap", name, p)
		}
	}
}

func TestAStartFromTheOldestNeedsNoAbsentVoterForWhatHasExpired(t *testing.T) {
	store, a, now := storeOf(t, changefeed.Span{End: 20}), newAtlas(), object.Millis(1e12)
	a.Regions = make([]atlas.Region, 1)
	a.Proxies = []atlas.Proxy{{ID: 1, State: atlas.Up}, {ID: 2, State: atlas.Absent}}
	left := &atlas.FeedRemains{Lengths: []atlas.FeedLength{{Feed: theStream.Feed, Records: 20}}, Voters: []object.ProxyID{2}}
	a.Shelves = []atlas.Shelf{{ID: 1, State: atlas.Retired, Successor: 2, Remains: left}, {ID: 2, State: atlas.Open, Voters: []object.ProxyID{1}}}
	a.Feeds[0].MaxBytes = 1
	for range 2 {
		now += 60_000
		if err := store.Maintain(a, now, 1<<40); err != nil {
			t.Fatal(err)
		}
	}
	read := Reader{Atlas: a, Self: 1, Feed: &a.Feeds[0], Silent: func(object.ProxyID) bool { return false }}.Seek(changefeed.Filter{}, changefeed.Oldest)
	for _, ask := range read.Next() {
		read.Hear(ask, changefeed.NewKeeper(1, store, nil).Answer(a, 1, ask.Question, now))
	}
	if at := read.Page().Cursor.Shelves[0].At.Next; at != 20 {
		t.Errorf("it starts at %d, and so gets a needless gap", at)
	}
}
