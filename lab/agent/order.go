package agent

import (
	"context"
	"fmt"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/lab/workload"
)

// Verb is something that a host can do to a proxy.
type Verb string

// The verbs.
const (
	Start    Verb = "start"
	Await    Verb = "await" // until it is ready, or fail after some seconds
	Kill     Verb = "kill"
	Wipe     Verb = "wipe"
	Copy     Verb = "copy" // its disk, for RollBack and Restore
	RollBack Verb = "roll back"
	Restore  Verb = "restore"
	Pause    Verb = "pause"
	Resume   Verb = "resume"
	Isolate  Verb = "isolate"
	Heal     Verb = "heal"
	Slow     Verb = "slow"
	Stutter  Verb = "stutter"
	Leave    Verb = "leave"
)

// Order is a Verb with its details.
type Order struct {
	Verb  Verb
	Proxy dev.Spec
	Group []string      // for Isolate
	Delay time.Duration // for Slow and Stutter, which 0 ends
}

// Do carries out an order.
func (h *Host) Do(order Order, _ *None) error {
	p, _, err := h.proxy(order.Proxy)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(h.agent.ctx, answerWithin*3/4)
	defer cancel()
	if order.Verb == Await {
		return p.WaitReady(ctx)
	}
	p.orders.Lock()
	defer p.orders.Unlock()
	switch order.Verb {
	case Kill, Wipe, RollBack, Restore:
		h.nextLife(p)
		fallthrough
	case Pause, Leave:
		p.meter.scrape(ctx, h.admin, p.Process, 100*time.Millisecond)
	}
	return h.do(ctx, p, order)
}

func (h *Host) do(ctx context.Context, p *proxy, order Order) error {
	switch order.Verb {
	case Start:
		return h.start(p)
	case Kill:
		p.Kill()
	case Wipe:
		return p.Wipe()
	case Copy:
		return p.CopyData()
	case RollBack:
		return p.RollBack()
	case Restore:
		return p.RestoreFiles()
	case Pause:
		p.Pause()
	case Resume:
		p.Resume()
	case Isolate:
		return p.Isolate(ctx, order.Group)
	case Heal:
		return p.Heal(ctx)
	case Slow:
		return p.Slow(ctx, order.Delay)
	case Stutter:
		p.stutter(h.agent.ctx, order.Delay)
	case Leave:
		p.leaving.Store(true)
		return p.Leave(ctx)
	default:
		return fmt.Errorf("no verb %q", order.Verb)
	}
	return nil
}

// stutter replaces the proxy's stutter, if it has one. The host keeps the time, so
// the network between it and the runner does not matter.
func (p *proxy) stutter(ctx context.Context, stopped time.Duration) {
	if p.endStutter != nil {
		p.endStutter()
		p.stuttering.Wait()
	}
	if stopped > 0 {
		ctx, p.endStutter = context.WithCancel(ctx)
		p.stuttering.Go(func() { p.Stutter(ctx, stopped, workload.StutterPeriod) })
	}
}
