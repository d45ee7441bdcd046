package feeds

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/changefeed"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/knownbug"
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
func (l *lagging) pageAfterItsEnd(t *testing.T) (*changefeed.Page, error) {
	s, err := Open(t.TempDir(), Config{Self: 1, Proxy: l, Erasures: masked{}, Now: func() object.Millis { return 1e12 }})
	if err != nil {
		t.Fatal(err)
	}
	cursor := &changefeed.Cursor{Feed: 7, Shelves: []changefeed.Progress{{Over: true}}}
	page, release, err := s.Page(t.Context(), Request{Feed: &l.Atlas().Feeds[0], Cursor: cursor, Wanted: t.Context()})
	release()
	return page, err
}

func TestAShelfThatServesAgainAfterItsEndHasAGap(t *testing.T) {
	open, retired := &atlas.Shelf{ID: 1}, &atlas.Shelf{ID: 1, State: atlas.Retired}
	page, err := (&lagging{known: open, newest: open}).pageAfterItsEnd(t)
	if err != nil || !slices.Equal(page.Gaps, []changefeed.Gap{{Shelf: 1, Reason: changefeed.Rewound}}) || page.Cursor.Shelves[0].Over {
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

func TestAShelfThatHasEndedAgainWithMoreChangesIsNotPassedOver(t *testing.T) {
	if knownbug.Fails(t, 1415, "has caught up without") {
		return
	}
	longer := &atlas.Shelf{ID: 1, State: atlas.Retired, Remains: &atlas.FeedRemains{Lengths: []atlas.FeedLength{{Feed: 7, Records: 20}}}}
	page, err := (&lagging{known: longer, newest: longer}).pageAfterItsEnd(t)
	if err == nil && len(page.Gaps)+len(page.Unreached) == 0 {
		t.Error("a consumer that saw the shelf end empty has caught up without its 20 changes")
	}
}
