package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
)

// consumer is a follow.Destination that keeps each change for the check, and how long after its operation it has come.
type consumer struct {
	origin time.Time
	cursor string
	lags   []time.Duration
	feed   history.Feed
}

func (m *consumer) Resume(context.Context) (string, error) { return m.cursor, nil }
func (m *consumer) Close() error                           { return nil }

func (m *consumer) Keep(_ context.Context, step follow.Step) error {
	now := time.Now()
	for _, change := range step.Changes {
		m.lags = append(m.lags, now.Sub(change.At))
		m.feed.Changes = append(m.feed.Changes, history.Change{
			Key: object.Key(change.Key), Value: object.Value{Version: object.Version(change.Version), JSON: history.Digest(change.Value)},
			Previous: object.Version(change.Previous), Operation: change.Operation, Arrived: now.Sub(m.origin),
		})
	}
	m.cursor = step.Cursor
	return nil
}

// follower stops at a gap, since no fault of a workload may cause one.
func (c *runner) follower(admin *client.Client) *follow.Follower {
	follower := &follow.Follower{Cluster: admin, Feed: feedName, To: c.consumer, OnGap: follow.Stop, Note: c.display.say}
	follower.Read.From = client.FromOldest
	return follower
}

func (c *runner) measureLag(ctx context.Context, admin *client.Client) error {
	err := c.follower(admin).Run(ctx)
	if r, lags, count := c.report.Feed, c.consumer.lags, len(c.consumer.lags); count > 0 {
		slices.Sort(lags)
		r.Changes = count
		r.LagP50Ms, r.LagP99Ms, r.LagMaxMs = report.Ms(lags[count/2]), report.Ms(lags[count*99/100]), report.Ms(lags[count-1])
		c.display.say("the feed had %d changes, whose lag was %v ms at p50, %v at p99 and %v at most", count, r.LagP50Ms, r.LagP99Ms, r.LagMaxMs)
	}
	return err
}

// drainFeed is for when nothing is written any more.
func (c *runner) drainFeed(ctx context.Context) error {
	if c.consumer == nil {
		return nil
	}
	admin, err := c.admin()
	if err != nil {
		return err
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, c.WaitLimit)
	defer cancel()
	follower := c.follower(admin)
	follower.UntilCaughtUp = true
	if err := follower.Run(ctx); err != nil {
		return fmt.Errorf("the feed could not be read to its end: %w", err)
	}
	return nil
}

// feedReads has a read for each of the feed's changes, for the history.
func (c *runner) feedReads(options history.Options) *history.Part {
	part := history.NewPart(options)
	if c.consumer == nil {
		return part
	}
	feed := &c.consumer.feed
	for _, change := range feed.Changes {
		read := feed.Read(&change)
		part.Add(&read)
	}
	return part
}

func (c *runner) checkFeed(h *history.History) {
	if c.consumer == nil {
		return
	}
	c.report.Feed.Checked = len(c.consumer.feed.Changes)
	c.display.say("checking the feed's %d changes", c.report.Feed.Checked)
	for _, v := range h.CheckFeed(&c.consumer.feed) {
		c.fail(errors.New(v.String()))
	}
}
