package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// awaitsFeeding reports whether a command has created a feed that some shelf could still write past.
// A shelf that is created later logs the feed before it serves.
func (c *commands) awaitsFeeding(cmd *command, current *atlas.Atlas) bool {
	if cmd.Command.PutFeed == nil {
		return false
	}
	feed := current.FeedNamed(cmd.Command.PutFeed.Name)
	return feed != nil && slices.ContainsFunc(current.Shelves, func(s atlas.Shelf) bool {
		if s.Ended() {
			return false
		}
		logged := c.news.shelf(s.ID).Feeds
		return logged == nil || logged.Atlas < feed.ID
	})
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
