package timed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/workload"
)

// askInTime asks about the calls whose receipts would not last until the end of a long play.
func (c *cluster) askInTime() (again bool) {
	for _, r := range c.regions {
		if calls := r.shoppers.scheduled.TakeAgeing(c.now, c.config.Settings.Receipts); len(calls) > 0 {
			r.shoppers.sendAll(slices.Values(calls), 512, false)
		}
	}
	return c.now < c.playAt+c.layout.Length()
}

// followUp learns the outcome of every call that has been scheduled, and of those that they schedule in turn.
func (c *cluster) followUp(ctx context.Context) error {
	for deadline := c.now + followups.Patience; ; {
		calls, latest := make([][]*workload.Op, len(c.regions)), c.now
		for i, r := range c.regions {
			calls[i] = r.shoppers.scheduled.Take()
			if n := len(calls[i]); n > 0 {
				latest = max(latest, calls[i][n-1].Due)
			}
		}
		if !slices.ContainsFunc(calls, func(ops []*workload.Op) bool { return len(ops) > 0 }) {
			return nil
		}
		if latest > deadline {
			return errors.New("follow-ups are still pending long after the play")
		}
		if err := c.runUntil(ctx, stagePatience, "follow-ups to fall due", func() bool { return c.now >= latest }); err != nil {
			return err
		}
		for i, r := range c.regions {
			r.shoppers.unknown = nil
			r.shoppers.sendAll(slices.Values(calls[i]), 512, false)
		}
		if err := c.awaitFlights(ctx); err != nil {
			return err
		}
		for _, r := range c.regions {
			if left := r.shoppers.unknown; len(left) > 0 {
				return fmt.Errorf("the follow-up %v on %v has no outcome", left[0].ID, left[0].Keys)
			}
		}
	}
}
