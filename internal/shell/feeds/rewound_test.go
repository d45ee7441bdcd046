package feeds

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

// lagging is a proxy that has the newest plan of its one shelf only once it has asked. Without one, that fails.
type lagging struct {
	Proxy
	known, newest *atlas.Shelf
}

func (l *lagging) Atlas() *atlas.Atlas {
	return &atlas.Atlas{Version: 9, Feeds: []atlas.Feed{{ID: 7}}, Proxies: []atlas.Proxy{{ID: 1}}, Shelves: []atlas.Shelf{*l.known}}
}

func (l *lagging) NewestAtlas(time.Duration) node.CommandResult {
	if l.newest == nil {
		return node.CommandResult{Status: object.TimedOut}
	}
	l.known = l.newest
	return node.CommandResult{Status: object.Succeeded}
}

// pageAfterItsEnd is for a consumer that has seen the shelf end.
func (l *lagging) pageAfterItsEnd(t *testing.T) (*feedpage.Page, error) {
	return l.pageAfter(t, changefeed.Progress{Over: true})
}

func (l *lagging) pageAfter(t *testing.T, p changefeed.Progress) (*feedpage.Page, error) {
	s, err := Open(t.TempDir(), Config{Self: 1, Proxy: l, Erasures: masked{}, Now: func() object.Millis { return 1e12 }})
	if err != nil {
		t.Fatal(err)
	}
	cursor := &changefeed.Cursor{Feed: 7, Shelves: []changefeed.Progress{p}}
	page, release, err := s.Page(t.Context(), Request{Feed: &l.Atlas().Feeds[0], Cursor: cursor, Wanted: t.Context()})
	release()
	return page, err
}

func TestAShelfThatServesAgainAfterItsEndHasAGap(t *testing.T) {
	open, retired := &atlas.Shelf{ID: 1}, &atlas.Shelf{ID: 1, State: atlas.Retired}
	page, err := (&lagging{known: open, newest: open}).pageAfterItsEnd(t)
	if err != nil || !slices.Equal(page.Gaps, []feedpage.Gap{{Shelf: 1, Reason: feedpage.Rewound}}) || page.Cursor.Shelves[0].Over {
		t.Errorf("after a rewind the page is %+v, with the error %v", page, err)
	}
	page, err = (&lagging{known: open, newest: retired}).pageAfterItsEnd(t)
	if err != nil || len(page.Gaps) > 0 || !page.Cursor.Shelves[0].Over {
		t.Errorf("at a proxy that is only behind the page is %+v, with the error %v", page, err)
	}
	if page, err = (&lagging{known: open}).pageAfterItsEnd(t); err == nil {
		t.Errorf("a proxy that cannot tell gives the page %+v", page)
	}
}

func retiredWith(records uint64, sum uint32) *lagging {
	s := &atlas.Shelf{ID: 1, State: atlas.Retired, Remains: &atlas.FeedRemains{Lengths: []atlas.FeedLength{{Feed: 7, Records: records, Sum: sum}}}}
	return &lagging{known: s, newest: s}
}

func TestAShelfThatHasEndedAgainWithOtherChangesIsNotPassedOver(t *testing.T) {
	lost, five := &atlas.Shelf{ID: 1, State: atlas.Lost}, changefeed.Position{Next: 5, Sum: 11}
	for name, c := range map[string]struct {
		had   changefeed.Position
		again *lagging
		gaps  int
	}{
		"the same":             {five, retiredWith(5, 11), 0},
		"the same, unsummed":   {five, retiredWith(5, 0), 0},
		"more, where none was": {changefeed.Position{}, retiredWith(20, 0), 1},
		"fewer":                {five, retiredWith(4, 0), 1},
		"as many others":       {five, retiredWith(5, 13), 1},
		"lost":                 {five, &lagging{known: lost, newest: lost}, 1},
	} {
		first, err := retiredWith(c.had.Next, c.had.Sum).pageAfter(t, changefeed.Progress{At: c.had})
		if err != nil || len(first.Gaps) > 0 || !first.Cursor.Shelves[0].Over {
			t.Fatalf("%s: the first end gives %+v, %v", name, first, err)
		}
		for _, p := range []changefeed.Progress{first.Cursor.Shelves[0], {At: c.had}} {
			if page, err := c.again.pageAfter(t, p); err != nil || len(page.Gaps) != c.gaps {
				t.Errorf("%s: after %+v the page is %+v, %v", name, p, page, err)
			}
		}
	}
}
