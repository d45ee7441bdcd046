package load

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/workload"
)

// timeToRun is how long after its time a call has usually committed.
const timeToRun = 500 * time.Millisecond

// followUp learns the outcome of every call that has been scheduled, and of those that they schedule in turn.
func (d *Driver) followUp(ctx context.Context) error {
	deadline := d.Now() + followups.Patience
	for {
		d.flying.Wait()
		calls := d.scheduled.Take()
		if len(calls) == 0 {
			return nil
		}
		if max(d.Now(), calls[len(calls)-1].Due) > deadline {
			return errors.New("follow-ups are still pending long after the play")
		}
		if err := d.askAbout(ctx, calls); err != nil {
			return err
		}
	}
}

func (d *Driver) askAbout(ctx context.Context, calls []*workload.Op) error {
	const width = 2048
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(width)
	for _, op := range calls {
		if wait := op.Due + timeToRun - d.Now(); wait > 0 {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			break
		}
		asking.Go(func() error {
			if end := d.await(ctx, op, d.setupRules()); !end.status.Ran() {
				return fmt.Errorf("the follow-up %v on %v has no outcome; the last answer was %q", op.ID, op.Keys, end.detail)
			}
			d.setupKeys.Add(1)
			return nil
		})
	}
	return asking.Wait()
}
