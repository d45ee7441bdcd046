// Package bulk is the engine of the commands that work on many keys of a cluster that is serving: import, each, archive and unarchive.
//
// It promises that they use the cluster's spare time and stand in no queue, that their memory does not grow with the
// number of keys, and that a write which may have taken effect is repeated only under its own ID.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/halden-market/fletch/client"
)

// Limits are what a user may choose about a job's pace.
type Limits struct {
	// Parallel bounds the tasks under way, and Rate, unless it is 0, the tasks a second.
	Parallel, Rate int
	// Patience is how long a request is repeated through an outage. Overload is waited out however long it lasts.
	Patience time.Duration
}

// Check refuses limits that cannot work.
func (l Limits) Check() error {
	switch {
	case l.Parallel < 1 || l.Parallel > 4096 || l.Rate < 0:
		return errors.New("--parallel is from 1 to 4096, and --rate is not negative")
	case l.Patience < 0:
		return errors.New("--patience is not negative")
	}
	return nil
}

// Engine runs one job's tasks, and makes their requests. It is safe for concurrent use.
type Engine struct {
	Cluster *client.Client
	Limits
	link *link
}

// New returns an engine that has learnt nothing of its cluster yet.
func New(cluster *client.Client, limits Limits) *Engine {
	return &Engine{Cluster: cluster, Limits: limits, link: newLink(limits.Parallel)}
}

// Start begins a task once there is room for it. An error says that the job is ending, and takes no more.
type Start func(task func(context.Context) error) error

// Run runs the tasks that feed starts, side by side, and returns once all have ended.
// The first that fails cancels the context of feed and of the others.
func (e *Engine) Run(ctx context.Context, feed func(context.Context, Start) error) error {
	pace := rate.NewLimiter(rate.Inf, 1)
	if e.Rate > 0 {
		pace = rate.NewLimiter(rate.Limit(e.Rate), e.Rate/100+1)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	underWay := newWindow(e.Parallel)
	err := feed(ctx, func(task func(context.Context) error) error {
		if err := cmp.Or(pace.Wait(ctx), underWay.even.Wait(ctx)); err != nil {
			return err
		}
		leave := underWay.enter()
		tasks.Go(func() error {
			began := time.Now()
			defer func() { leave(time.Since(began)) }()
			return task(ctx)
		})
		return nil
	})
	if failed := tasks.Wait(); failed != nil {
		return failed
	}
	return err
}
