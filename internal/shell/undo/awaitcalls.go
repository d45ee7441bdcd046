package undo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/client"
)

// LongestWaitForCalls covers a hold, and then the time to pay for it.
const LongestWaitForCalls = 30 * time.Minute

// AwaitCalls returns once no pending follow-up would read or write a key. Such a call needs the value for what it owes to
// other objects: only a cart says which seats its timer must give back. It fails at once if one is due after the deadline.
func AwaitCalls(ctx context.Context, c *client.Client, key string, deadline time.Time, note func(string)) error {
	for told := ""; ; {
		obstacle, due, err := lastCallOn(ctx, c, key)
		switch {
		case err != nil || obstacle == "":
			return err
		case due.After(deadline) || time.Now().After(deadline):
			return fmt.Errorf("%s, and that is not over within %v", obstacle, LongestWaitForCalls)
		case obstacle != told:
			told = obstacle
			note(obstacle)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(max(time.Until(due), time.Second), 10*time.Second)):
		}
	}
}

// lastCallOn describes the last of the pending calls that would read or write a key, or why there may be one. It returns "" if there is none.
func lastCallOn(ctx context.Context, c *client.Client, key string) (obstacle string, due time.Time, err error) {
	if o, err := c.Get(ctx, key); err != nil || o.Version == 0 { // no call can need a value that is gone already
		return "", due, err
	}
	for after := ""; ; {
		page, err := c.ListFollowUpsOf(ctx, key, client.Pending, after, 100)
		if err != nil {
			return "", due, err
		}
		if len(page.Unanswered) > 0 && obstacle == "" {
			obstacle = fmt.Sprintf("the shelves %v do not say whether they have calls for %s", page.Unanswered, key)
		}
		for _, f := range page.FollowUps {
			if slices.Contains(slices.Concat(f.Write, f.Read), key) && f.Due.After(due) {
				obstacle, due = fmt.Sprintf("a call of %s on %s is due at %s", f.Procedure, key, f.Due.Format(time.RFC3339)), f.Due
			}
		}
		if after = page.Next; after == "" {
			return obstacle, due, nil
		}
	}
}
