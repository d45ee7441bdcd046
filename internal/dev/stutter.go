package dev

import (
	"context"
	"syscall"
	"time"
)

// Stutter stops the proxy for the first part of every period, as on a machine that
// is short of CPU, until the context ends. It never wakes a proxy that is paused,
// and goes on across restarts.
func (p *Process) Stutter(ctx context.Context, stopped, period time.Duration) {
	// Each period is timed from the first, so that late wakings do not add up.
	for start := time.Now(); ctx.Err() == nil; start = start.Add(period) {
		p.signalUnlessPaused(syscall.SIGSTOP)
		sleepUntil(ctx, start.Add(stopped))
		p.signalUnlessPaused(syscall.SIGCONT)
		sleepUntil(ctx, start.Add(period))
	}
}

func (p *Process) signalUnlessPaused(s syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.running() && !p.paused {
		_ = p.life.cmd.Process.Signal(s) // fails only if it has just exited
	}
}

func sleepUntil(ctx context.Context, when time.Time) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(when)):
	}
}
