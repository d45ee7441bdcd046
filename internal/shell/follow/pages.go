package follow

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/halden-market/fletch/client"
)

const (
	// commitNews is longer than a leader takes to hear of a commit that its courier has already acknowledged.
	commitNews = 500 * time.Millisecond
	// unreachedPatience outlasts a failover, and the time until a dead proxy counts as absent.
	unreachedPatience = 20 * time.Second
)

// Pages is client.Client.FollowFeed, and also tells of shelves that stay out of reach. With untilCaughtUp those are
// an error, and it ends once it has yielded all that was acknowledged before it began.
func Pages(ctx context.Context, c *client.Client, feed string, read client.FeedRead, untilCaughtUp bool, note func(string, ...any)) iter.Seq2[client.FeedPage, error] {
	if untilCaughtUp {
		read.FromLeaders, read.WaitMs = true, commitNews.Milliseconds()/4
	}
	return func(yield func(client.FeedPage, error) bool) {
		began, reached := time.Now(), time.Now()
		lateEnough := 0 // pages. The first three may have been asked for earlier
		for page, err := range c.FollowFeed(ctx, feed, read) {
			if time.Since(began) > commitNews {
				lateEnough++
			}
			if !yield(page, err) || untilCaughtUp && page.CaughtUp && lateEnough > 3 {
				return
			}
			switch stuck := fmt.Errorf("shelves %v cannot be read, so their changes wait", page.UnreachedShelves); {
			case len(page.UnreachedShelves) == 0:
				reached = time.Now()
			case time.Since(reached) < unreachedPatience:
			case untilCaughtUp:
				yield(client.FeedPage{}, stuck)
				return
			default:
				note("%v", stuck)
				reached = time.Now()
			}
		}
	}
}
