package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// Settle lets time pass until every machine that is switched on is ready and a
// status query finds the cluster settled. Otherwise it says what is missing.
func (c *Cluster) Settle(limit time.Duration) error {
	for end := c.now + limit; ; c.Advance(250 * time.Millisecond) {
		err := c.unsettled()
		if err == nil {
			return nil
		}
		if c.now >= end {
			return fmt.Errorf("not settled after %v: %w", limit, err)
		}
	}
}

func (c *Cluster) unsettled() error {
	for _, m := range c.machines {
		switch {
		case m.joining:
			return fmt.Errorf("%s is still joining", m)
		case c.member(m) && !m.Ready():
			return fmt.Errorf("%s is not ready: %s", m, m.Core().Stats().Reason)
		case c.member(m) && c.atlas.Proxy(m.ID()).State != atlas.Up:
			return fmt.Errorf("%s runs, but is %v", m, c.atlas.Proxy(m.ID()).State)
		case c.member(m) && m.process.atlas.Version != c.atlas.Version:
			return fmt.Errorf("%s has atlas %d, and not %d", m, m.process.atlas.Version, c.atlas.Version)
		}
	}
	status := await(c, func(done func(*atlas.ClusterStatus)) { c.anyRunning().Status(2*time.Second, done) })
	switch {
	case status == nil:
		return errors.New("the atlas's leader does not answer")
	case !status.Settled:
		return c.troubles(status)
	}
	return nil
}

// troubles lists the shelves that are not as the atlas wants them.
func (c *Cluster) troubles(status *atlas.ClusterStatus) error {
	troubles := []error{fmt.Errorf("the status of p%d is unsettled at atlas %d", status.Leader, c.atlas.Version)}
	for _, s := range status.Shelves {
		plan := c.atlas.Shelf(s.ID)
		if plan == nil || plan.State != atlas.Open || s.Holder != plan.Home || s.Short || s.Changing || s.Unsettled || len(plan.Former) > 0 {
			s.Hot = nil
			s.Moves = nil
			troubles = append(troubles, fmt.Errorf("shelf %d is planned as %s and reported as %s", s.ID, brief(plan), brief(s)))
		}
	}
	return errors.Join(troubles...)
}
