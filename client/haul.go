package client

import (
	"context"
	"io"
	"sync"
	"time"
)

// The steps of a backup or a restore may be large, and their link narrow. So their times count from
// when their bytes last moved, and not from their start. A deadline of the caller's context holds all the same.

const (
	// longestHaul bounds a step whose bytes never stop moving.
	longestHaul = time.Hour
	// leastSilence is how long an attempt is waited for, however short the patience.
	leastSilence = 3 * time.Second
)

type patienceKey struct{}

// WithPatience returns a context in which a step of a backup or a restore has no timeout,
// and fails once none of its bytes have moved for some time.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

func patienceOf(ctx context.Context) time.Duration {
	patience, _ := ctx.Value(patienceKey{}).(time.Duration)
	return patience
}

// haul is do for such a step. An attempt makes progress only once it has got further than those before it.
func (c *Client) haul(ctx context.Context, r *request, out any) error {
	if patienceOf(ctx) <= 0 {
		return c.do(ctx, r, out)
	}
	ctx, cancel := context.WithTimeout(ctx, longestHaul)
	defer cancel()
	ctx, r.moved = whileMoving(ctx, patienceOf(ctx))
	return c.do(ctx, r, out)
}

// haulAnswer is do, but that an answer which keeps arriving is waited for beyond the client's timeout.
func (c *Client) haulAnswer(ctx context.Context, r *request, out any) error {
	r.timeout = c.timeout
	if deadline, has := ctx.Deadline(); has {
		r.timeout = max(time.Until(deadline), 0)
	}
	return c.haul(WithPatience(ctx, r.timeout), r, out)
}

// haulAttempt bounds one attempt of a haul, and returns how long its proxy is asked to try once it has the body.
func (c *Client) haulAttempt(ctx context.Context, proxy int, r *request) (context.Context, *request, time.Duration) {
	silence := min(max(patienceOf(ctx)/3, leastSilence), maxAttempt+grace)
	wait := silence - silence/6
	if r.timeout > 0 {
		wait = min(attemptTime(ctx), attemptWithin(r.timeout))
		silence = wait + grace
	}
	ctx, moved := whileMoving(ctx, silence)
	own := *r
	own.moved = func(bytes int64) {
		moved(bytes)
		r.moved(bytes)
		r.transfer.move()
	}
	if len(r.body) > largeBody {
		go func() {
			for known := int64(0); sleep(ctx, c.hedgeAfter/2); {
				if received, _ := c.probe(ctx, proxy, r.commandID); received > known {
					known = received
					own.moved(received)
				}
			}
		}()
	}
	return ctx, &own, wait
}

// whileMoving returns a context that ends once moved has been told no higher count of bytes for some time.
func whileMoving(parent context.Context, silence time.Duration) (ctx context.Context, moved func(bytes int64)) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(silence, func() { cancel(context.DeadlineExceeded) })
	context.AfterFunc(ctx, func() { timer.Stop() })
	var mu sync.Mutex
	var most int64
	return ctx, func(bytes int64) {
		mu.Lock()
		defer mu.Unlock()
		if bytes > most {
			most = bytes
			timer.Reset(silence)
		}
	}
}

// counted tells how many bytes have been read so far.
type counted struct {
	io.Reader
	bytes int64
	moved func(bytes int64)
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.bytes += int64(n)
	if err == nil && c.bytes > largeBody {
		c.moved(c.bytes)
	}
	return n, err
}
