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

// CallWait says how long to wait for follow-ups, and whom to tell why.
type CallWait struct {
	Deadline time.Time
	Note     func(obstacle string)
}

// Await returns once no pending follow-up would read or write a key. Such a call needs the value for what it owes to
// other objects: only a cart says which seats its timer must give back. It fails at once if one is due after the deadline,
// or has failed, since an operator may still retry that.
func (w CallWait) Await(ctx context.Context, c *client.Client, key string) error {
	for told := ""; ; {
		seen, err := lookForCalls(ctx, c, key)
		switch obstacle := seen.obstacle; {
		case err != nil || obstacle == "":
			return err
		case seen.due.After(w.Deadline) || time.Now().After(w.Deadline):
			return fmt.Errorf("%s, and that is not over within %v", obstacle, LongestWaitForCalls)
		case obstacle != told:
			told = obstacle
			w.Note(obstacle)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(max(time.Until(seen.due), time.Second), 10*time.Second)):
		}
	}
}

// look is a key's version, and what lastCallOn has said after that was read.
type look struct {
	version  uint64
	obstacle string
	due      time.Time
}

// lookForCalls lists twice, since a listing misses a call that completes a move between its questions to two shelves.
func lookForCalls(ctx context.Context, c *client.Client, key string) (look, error) {
	o, err := c.Get(ctx, key) // and not by a transaction, whose receipt would have the value
	seen := look{version: o.Version}
	for _, state := range []client.FollowUpState{client.Pending, client.Failed, client.Pending, client.Failed} {
		if err == nil && o.Exists() && seen.obstacle == "" { // no call can need a value that is gone already
			seen.obstacle, seen.due, err = lastCallOn(ctx, c, key, state)
		}
	}
	return seen, err
}

// lastCallOn describes the last of the calls in some state that would read or write a key, or why there may be one. It returns "" if there is none.
// One that has failed is an error, since no wait ends that.
func lastCallOn(ctx context.Context, c *client.Client, key string, state client.FollowUpState) (obstacle string, due time.Time, err error) {
	for after := ""; ; {
		page, err := c.ListFollowUpsOf(ctx, key, state, after, 100)
		if err != nil {
			return "", due, err
		}
		if len(page.Unanswered) > 0 && obstacle == "" {
			obstacle = fmt.Sprintf("the shelves %v do not say whether they have calls for %s", page.Unanswered, key)
		}
		for _, f := range page.FollowUps {
			switch {
			case !slices.Contains(slices.Concat(f.Write, f.Read), key):
			case f.Failed:
				return "", due, fmt.Errorf("a call of %s on %s has failed, and may need the value when it is retried. "+
					"Retry it or drop it first: `fletch follow-ups list --state failed --key %s` shows it", f.Procedure, key, key)
			case f.Due.After(due):
				obstacle, due = fmt.Sprintf("a call of %s on %s is due at %s", f.Procedure, key, f.Due.Format(time.RFC3339)), f.Due
			}
		}
		if after = page.Next; after == "" {
			return obstacle, due, nil
		}
	}
}
