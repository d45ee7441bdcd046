package feedpage

import (
	"cmp"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
)

// A cluster that goes back to old disks may revive a shelf that a consumer has seen end, and may end it again in another way.
// No keeper is asked about such a shelf, so the cursor remembers how it ended, and each page compares that with the atlas.

// unsummed is the Sum of an end for which the atlas has none. Digests are odd. The cursors of 4fe11fcb have 0, and no end at all.
const unsummed = 2

// endOf is for a shelf that has ended. That of a lost one is known by the date of its recovery.
func endOf(a *atlas.Atlas, feed atlas.Version, s *atlas.Shelf) changefeed.Position {
	if s.State == atlas.Retired {
		left := s.Remains.Of(feed)
		return changefeed.Position{Next: left.Records, Sum: cmp.Or(left.Sum, unsummed)}
	}
	if heir := a.Shelf(s.Successor); !s.Recovering() && heir != nil && heir.Recovery.Complete() {
		return changefeed.Position{Next: changefeed.Endless, Sum: uint32(heir.Recovery.Horizon)<<1 | 1}
	}
	return changefeed.Position{Next: changefeed.Endless, Sum: unsummed}
}

// contradicts reports whether two positions cannot be the same point of one history.
func contradicts(p, other changefeed.Position) bool {
	bothSummed := p.Sum&other.Sum&1 == 1
	return p.Next != other.Next || bothSummed && p.Sum != other.Sum
}

// noteEnds fills in the ends of the shelves that are newly over.
func noteEnds(c *changefeed.Cursor, a *atlas.Atlas) {
	for i := range a.Shelves {
		if p, s := &c.Shelves[i], &a.Shelves[i]; p.Over && p.At.Sum == 0 && s.Ended() {
			p.At = endOf(a, c.Feed, s)
		}
	}
}

// Reopened returns nil, unless the cursor is past the end of some shelves that an atlas has not ended so. If that is the newest atlas,
// the cluster has gone back to old disks. The result is then the consumer's next page, after which it reads those shelves anew.
func Reopened(c *changefeed.Cursor, a *atlas.Atlas) (page *Page) {
	for i := range min(len(c.Shelves), len(a.Shelves)) {
		p, s := c.Shelves[i], &a.Shelves[i]
		if !p.Over || s.Ended() && (p.At.Sum == 0 || !contradicts(p.At, endOf(a, c.Feed, s))) {
			continue
		}
		if page == nil {
			page = &Page{More: true, Cursor: extended(c, a)}
		}
		page.Cursor.Shelves[i] = changefeed.Progress{}
		page.Gaps = append(page.Gaps, Gap{Shelf: s.ID, Reason: Rewound})
	}
	return page
}
