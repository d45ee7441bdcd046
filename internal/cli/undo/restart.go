package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
)

// RestartPatience is how long a rolling restart may make no progress.
const RestartPatience = 10 * time.Minute

var errEarlierRelease = errors.New("a proxy of an earlier release cannot restart itself")

// RestartAll returns once every proxy has begun a new run since the call, for whatever reason. It asks one at a time to do so.
func RestartAll(ctx context.Context, c *client.Client, progress func(done, total int, obstacle string)) error {
	roll, advanced := rollingRestart{first: map[string]string{}}, time.Now()
	for {
		done := roll.done
		obstacle, err := roll.step(ctx, c)
		refusal, answered := errors.AsType[*client.Error](err)
		switch {
		case err == nil && roll.done == roll.total:
			return nil
		case errors.Is(err, errEarlierRelease) || answered && refusal.Status/100 == 4 && refusal.Status != http.StatusTooManyRequests:
			return err
		case err != nil: // the proxy that takes the requests restarts too
			obstacle = "no proxy answers this command"
		}
		if roll.done > done {
			advanced = time.Now()
		} else if time.Since(advanced) > RestartPatience {
			return fmt.Errorf("no proxy has restarted in %v: %s", RestartPatience, obstacle)
		}
		progress(roll.done, roll.total, obstacle)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second/2 + rand.N(time.Second)): // so that two commands do not keep foiling each other
		}
	}
}

type rollingRestart struct {
	// first has the run in which each proxy was first heard.
	first       map[string]string
	done, total int
}

// step asks the next proxy to restart, and says what has held that up so far.
func (r *rollingRestart) step(ctx context.Context, c *client.Client) (obstacle string, _ error) {
	runs, err := c.Runs(ctx)
	if hasStatus(err, http.StatusNotFound) {
		return "", errEarlierRelease
	} else if err != nil {
		return "", err
	}
	var next client.Run
	r.done, r.total = 0, len(runs)
	for _, run := range runs {
		r.first[run.Proxy] = cmp.Or(r.first[run.Proxy], run.ID)
		switch {
		case run.Silent:
			obstacle = run.Proxy + " does not answer"
		case run.ID == "":
			return "", fmt.Errorf("%s: %w", run.Proxy, errEarlierRelease)
		case run.ID != r.first[run.Proxy]:
			r.done++
		default:
			next = cmp.Or(next, run)
		}
	}
	if obstacle != "" || next.ID == "" {
		return obstacle, nil
	}
	if next.Obstacle != "" {
		obstacle = next.Proxy + " waits, since " + next.Obstacle
	}
	return obstacle, c.Restart(ctx, next)
}
