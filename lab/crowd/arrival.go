package crowd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/lab/report"
)

// Arrival is how the crowd got in. Its spell ends when the last shopper is in, or has given up.
type Arrival struct {
	Spell
	Shoppers int   `json:"shoppers"`
	Admitted int   `json:"admitted"`
	Waits    Waits `json:"waits"` // from a shopper's first try until her first answer
	// Retries counts the tries that failed, by their causes. With none, no handshake was made in vain.
	Retries map[string]int `json:"retries"`
	// ResidentBytes is an idle connection's share of the proxy's growth, without the kernel's part of a socket.
	ResidentBytes int64 `json:"resident_bytes_per_connection"`
	// Failover is nil unless the crowd came from a proxy that was killed.
	Failover *Failover `json:"failover,omitempty"`
}

// Failover tells what a proxy's death has cost the buyers from what its crowd has.
type Failover struct {
	// StallMs runs from the death until every call that was due in the next stallProbe had its answer.
	StallMs report.Figure `json:"stall_ms"`
	// Checkouts are those that were due after that, while the crowd still arrived.
	Checkouts Waits `json:"later_checkouts"`
}

// stallProbe is long enough for each buyer to make a call.
const stallProbe = 250 * time.Millisecond

func failoverOf(calls []call, died time.Time) *Failover {
	over := died
	for _, c := range calls {
		if c.Due.Sub(died) < stallProbe && c.Answered.After(over) {
			over = c.Answered
		}
	}
	var later []time.Duration
	for _, c := range calls {
		if c.Procedure == shop.Checkout && c.Due.After(over) {
			later = append(later, c.Answered.Sub(c.Due))
		}
	}
	return &Failover{report.Ms(over.Sub(died)), sumUp(later)}
}

// parkTime is enough for a proxy to take back the buffers of idle connections.
const parkTime = 2 * time.Second

func (s *scene) arrive(ctx context.Context, r *Report) (err error) {
	if s.Failover {
		first := addressOf(s.cluster.Process(neighbour))
		if err := each(len(s.crowd), 256, func(i int) error { return s.crowd[i].enter(ctx, first, func(error) {}) }); err != nil {
			return err
		}
	}
	a := &r.Arrival
	resident, profiled := s.proxy.Usage().RSS, s.profile(ctx, "arrival", 4*time.Second)
	began := time.Now()
	a.Spell, err = s.buying(r, func() error { return s.rush(ctx, a) })
	if err := errors.Join(err, profiled(), sleep(ctx, parkTime)); err != nil {
		return err
	}
	if s.Failover {
		a.Failover = failoverOf(a.calls, began)
	}
	a.ResidentBytes = (s.proxy.Usage().RSS - resident) / int64(max(a.Admitted, 1))
	if a.Admitted < a.Shoppers {
		r.violate("%d shoppers gave up after %v", a.Shoppers-a.Admitted, patience)
	}
	return nil
}

// rush sends the crowd to the measured proxy.
func (s *scene) rush(ctx context.Context, a *Arrival) error {
	if s.Failover {
		go s.cluster.Process(neighbour).Kill()
	}
	var mu sync.Mutex
	var waits []time.Duration
	a.Retries = map[string]int{}
	retry := func(err error) {
		if withAddresses, is := errors.AsType[*net.OpError](err); is {
			err = withAddresses.Err
		}
		mu.Lock()
		defer mu.Unlock()
		a.Retries[err.Error()]++
	}
	err := each(len(s.crowd), cmp.Or(s.AtOnce, len(s.crowd)), func(i int) error {
		if s.Failover {
			s.crowd[i].rest(ctx, patience)
			s.crowd[i].hangUp()
		}
		came := time.Now()
		if s.crowd[i].enter(ctx, addressOf(s.proxy), retry) == nil {
			mu.Lock()
			defer mu.Unlock()
			waits = append(waits, time.Since(came))
		}
		return ctx.Err()
	})
	a.Shoppers, a.Admitted, a.Waits = len(s.crowd), len(waits), sumUp(waits)
	return err
}

func (a Arrival) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "arrival:   %d of %d in %.1f s, %.0f a second; waits %v\n", a.Admitted, a.Shoppers, a.Seconds, float64(a.Admitted)/a.Seconds, a.Waits)
	fmt.Fprintf(&text, "           %v\n", a.Spell)
	if f := a.Failover; f != nil {
		fmt.Fprintf(&text, "           the death stalled calls for %v ms; checkouts after that %v\n", f.StallMs, f.Checkouts)
	}
	for _, cause := range slices.Sorted(maps.Keys(a.Retries)) {
		fmt.Fprintf(&text, "           %d retries after: %s\n", a.Retries[cause], cause)
	}
	fmt.Fprintf(&text, "memory:    %.1f KiB resident for each idle connection\n", float64(a.ResidentBytes)/1024)
	return text.String()
}
