package changefeed

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
)

func TestAStartFromTheOldestDoesNotPassOverARetiredShelfsAbsentVoters(t *testing.T) {
	if knownbug.Fails(t, 1732, "without a gap") {
		return
	}
	left := &atlas.FeedRemains{Lengths: []atlas.FeedLength{{Feed: theStream.Feed, Records: 20}}, Voters: []object.ProxyID{4}}
	page := pageOf(t, [3]uint64{}, func(r Reader) *Read {
		r.Atlas.Proxies = append(r.Atlas.Proxies, atlas.Proxy{ID: 4, State: atlas.Absent})
		r.Atlas.Shelves = append(r.Atlas.Shelves[:1], atlas.Shelf{ID: 2, State: atlas.Retired, Successor: 1, Remains: left})
		return r.Seek(Filter{}, Oldest)
	})
	if p := page.Cursor.Shelves[1]; (p.Over || p.At.Next > 0) && len(page.Gaps) == 0 {
		t.Errorf("it starts at %+v, without a gap", p)
	}
}
