package load

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// askInTime does Resolve's work for the writes that cannot wait for it, until stop is called.
// Only its receipt can tell how a write ended, and without one the checker must guess. So
// a write is sent again once half of its receipt's life has passed, and a follow-up is asked about
// then. Shorter runs are not touched.
func (d *Driver) askInTime(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var asking errgroup.Group
		asking.SetLimit(256)
		for tick := time.Tick(time.Second); d.config.Receipts > 0 && ctx.Err() == nil; {
			for _, op := range append(d.takeAgeing(), d.scheduled.TakeAgeing(d.Now(), d.config.Receipts)...) {
				asking.Go(func() error { d.askAgain(ctx, op); return nil })
			}
			select {
			case <-tick:
			case <-ctx.Done():
			}
		}
		_ = asking.Wait()
	}()
	return func() { cancel(); <-stopped }
}

// askAgain leaves the write among the unknown ones, unless it learns the outcome.
func (d *Driver) askAgain(ctx context.Context, op *workload.Op) {
	if ctx.Err() != nil {
		d.noteUnknown(op)
		return
	}
	d.await(ctx, op, d.config.Rules)
}

func (d *Driver) noteUnknown(op *workload.Op) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unknown = append(d.unknown, op)
}

// takeAgeing hands over the unknown writes whose receipts are in the second half of their life.
func (d *Driver) takeAgeing() (ageing []*workload.Op) {
	now, life := object.Millis(time.Now().UnixMilli()), object.Millis(d.config.Receipts.Milliseconds())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unknown = slices.DeleteFunc(d.unknown, func(op *workload.Op) bool {
		due := op.ID.Time()+life/2 <= now && now < op.ID.Time()+life
		if due {
			ageing = append(ageing, op)
		}
		return due
	})
	return ageing
}
