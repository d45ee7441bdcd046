package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/wire"
)

// awaitsFeeding reports whether a command has created a feed that some shelf could still write past, or whose birth some proxy has yet to hear of.
func (c *commands) awaitsFeeding(cmd *command, current *atlas.Atlas) bool {
	if cmd.Command.PutFeed == nil {
		return false
	}
	switch feed := current.FeedNamed(cmd.Command.PutFeed.Name); {
	case feed == nil:
		return false
	case feed.Birth == nil:
		return !c.news.allFeed(current, feed)
	default:
		return feed.Birth.In == 0 || slices.ContainsFunc(current.Proxies, func(p atlas.Proxy) bool {
			return c.news.answers(&p) && c.news.proxy(p.ID).atlas < feed.Birth.In
		})
	}
}

// allFeed reports whether every shelf has logged a feed. One that is created later does so before it serves.
func (n *news) allFeed(a *atlas.Atlas, feed *atlas.Feed) bool {
	return !slices.ContainsFunc(a.Shelves, func(s atlas.Shelf) bool {
		if s.Ended() {
			return false
		}
		logged := n.shelf(s.ID).Feeds
		return logged == nil || logged.Atlas < feed.ID
	})
}

// dateFeeds completes the births of those that every shelf has logged.
func dateFeeds(p *plan) {
	for i := range p.next.Feeds {
		if f := &p.next.Feeds[i]; f.Birth != nil && f.Birth.In == 0 && p.news.allFeed(p.next, f) {
			f.Birth = &atlas.FeedBirth{Asked: f.Birth.Asked, At: max(p.wall, p.past), In: p.next.Version}
			p.amended = true
		}
	}
}

// feedHandover is how far a proxy that no group needs has come with passing on its feeds' records. It is probed once
// it has an atlas that names their new keepers, and answers once most of those have them.
type feedHandover struct {
	unneededIn atlas.Version
	probedAt   time.Duration // first
	done       bool
}

// handsOverFeeds reports whether a leaving proxy must stay for its feeds' records. One that is long silent cannot pass them on.
func handsOverFeeds(p *plan, proxy *atlas.Proxy) bool {
	news := p.news.proxy(proxy.ID)
	return len(p.next.Feeds) > 0 && !news.feeds.done && p.now-news.heard <= p.next.Settings.RetireAfter
}

// probeLeavers asks those that no group needs whether they have passed on their records.
func (c *Controller) probeLeavers() {
	current := c.machine.Atlas
	for i := range current.Proxies {
		p := &current.Proxies[i]
		if len(current.Feeds) == 0 || p.State != atlas.Leaving || inAnyGroup(current, p.ID) {
			continue
		}
		news := c.news.proxy(p.ID)
		news.feeds.unneededIn = cmp.Or(news.feeds.unneededIn, current.Version)
		if news.atlas >= news.feeds.unneededIn && !news.feeds.done {
			news.feeds.probedAt = cmp.Or(news.feeds.probedAt, c.env.Now)
			c.env.Send(p.ID, &wire.ReadyProbe{Stamp: c.env.Now})
		}
	}
}

// onAck takes the answer to a probe. A stamp that is later than now is from the clock of an earlier run.
func (h *feedHandover) onAck(stamp, now time.Duration) {
	h.done = h.done || h.probedAt != 0 && h.probedAt <= stamp && stamp <= now
}

// awaitsOwnVersion holds back a second feed in one version of the atlas, since that is a feed's ID.
func (cmd *command) awaitsOwnVersion(p *plan) bool {
	return cmd.Command.PutFeed != nil && p.next.Feed(p.next.Version) != nil
}

// feedRemains is for a shelf that has emptied, and so has added its last record.
func feedRemains(s *atlas.Shelf, last *atlas.FeedReport) *atlas.FeedRemains {
	if last == nil || len(last.Lengths) == 0 {
		return nil
	}
	return &atlas.FeedRemains{Lengths: last.Lengths, Voters: slices.Concat(s.Voters, s.Former)}
}
