package undo

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/halden-market/fletch/client"
)

// clocksAgree is how far this machine's clock may be from the cluster's without either being wrong.
const clocksAgree = 3 * time.Second

// ErrClocksDiffer refuses a time that may be by either of two clocks.
var ErrClocksDiffer = errors.New("nothing shows by which clock that time is meant")

// Moment is a time as an operator names it. The zero value is none.
type Moment struct {
	At time.Time
	// Ago counts back from the cluster's present, in place of At.
	Ago *time.Duration
}

// Clock is a reading of the clock that dates the cluster's changes.
type Clock struct {
	now time.Time
	// ahead is how far that is ahead of this machine's, at most.
	ahead time.Duration
	// lead is how far this machine's clock is surely ahead of that, or behind if it is negative.
	lead time.Duration
}

// ReadClock asks the cluster for its time.
func ReadClock(ctx context.Context, c *client.Client) (Clock, error) {
	asked := time.Now()
	now, err := c.FeedTime(ctx)
	if hasStatus(err, http.StatusNotFound) {
		return Clock{now: asked}, nil // a proxy of an earlier release does not tell it
	}
	return Clock{now: now, ahead: now.Sub(asked), lead: max(asked.Sub(now), min(time.Since(now), 0))}, err
}

// Now counts on from the reading.
func (c Clock) Now() time.Time { return time.Now().Add(c.ahead) }

// Date returns a moment as the cluster would have dated it. If the clocks differ, a time has two readings. It then returns the earlier, and ErrClocksDiffer.
func (c Clock) Date(m Moment) (time.Time, error) {
	switch {
	case m.Ago != nil:
		return c.now.Add(-*m.Ago), nil
	case m.At.IsZero() || c.lead.Abs() <= clocksAgree:
		return m.At, nil
	}
	return m.At.Add(-max(c.lead, 0)), fmt.Errorf("this machine's clock is %v from the cluster's, which shows %s: %w",
		c.lead.Abs().Round(time.Second), c.now.Format(time.RFC3339), ErrClocksDiffer)
}
