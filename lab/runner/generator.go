package runner

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/watchers"
	"github.com/halden-market/fletch/lab/workload"
)

// generator is an agent's generator, as the runner sees it.
type generator struct {
	link                *agent.Link
	share, watcherShare workload.Share
	origin              time.Time // of the runner's clock
	clock               offset
	latest              atomic.Pointer[agent.State]
	// These are held from fetch until they are used. Reading pieces frees them.
	samples []report.Sample
	pieces  net.Buffers
	watched watchers.Part
}

// ask makes a call, all of which are safe to repeat, and outlasts a short partition.
func ask[Reply any](ctx context.Context, g *generator, method string, args any) (Reply, error) {
	return agent.Retry[Reply](ctx, g.link, 2*time.Minute, "Generator."+method, args)
}

func (g *generator) state() *agent.State {
	if state := g.latest.Load(); state != nil {
		return state
	}
	return new(agent.State)
}

func (g *generator) perform(ctx context.Context, stage agent.Stage, start time.Time) error {
	cue := agent.Cue{Stage: stage}
	if stage == agent.Play {
		cue.At = start.Sub(g.origin) + g.clock.middle()
		g.watched.Start = cue.At
	}
	if _, err := ask[agent.None](ctx, g, "Begin", cue); err != nil {
		return err
	}
	for fleet.Sleep(ctx, 100*time.Millisecond) {
		state, err := ask[agent.State](ctx, g, "Poll", agent.None{})
		if err != nil {
			return err
		}
		g.latest.Store(&state)
		if state.Error != "" {
			return errors.New(state.Error)
		}
		if state.Done {
			return nil
		}
	}
	return context.Cause(ctx)
}

// offset bounds how far another monotonic clock was ahead of the runner's, at
// any time between the first comparison and the last. Between two comparisons a
// clock is taken to drift evenly, so the bounds of all of them together cover it.
type offset struct {
	least, most time.Duration
	known       bool
}

func (o offset) middle() time.Duration { return o.least + o.width()/2 }
func (o offset) width() time.Duration  { return o.most - o.least }

// reading is the other clock's time, read between two times of the runner's.
type reading struct{ asked, read, answered time.Duration }

// cover widens the bounds for one comparison, made of readings close together.
// They assume nothing about which way the network is slower.
func (o *offset) cover(readings []reading) {
	least, most := readings[0].read-readings[0].answered, readings[0].read-readings[0].asked
	for _, r := range readings[1:] {
		least = max(least, r.read-r.answered)
		most = min(most, r.read-r.asked)
	}
	least, most = min(least, most), max(least, most) // crossed by drift during the comparison
	if o.known {
		least = min(least, o.least)
		most = max(most, o.most)
	}
	*o = offset{least, most, true}
}

func (g *generator) compareClocks(ctx context.Context) error {
	var readings []reading
	for began := time.Now(); len(readings) < 5 || len(readings) < 100 && time.Since(began) < time.Second; {
		asked := time.Since(g.origin)
		read, err := ask[time.Duration](ctx, g, "Now", agent.None{})
		if err != nil {
			return err
		}
		readings = append(readings, reading{asked, read, time.Since(g.origin)})
	}
	g.clock.cover(readings)
	return nil
}

// fetch copies the generator's measurements and history, which is compressed.
func (g *generator) fetch(ctx context.Context) error {
	var both errgroup.Group
	both.Go(func() error {
		g.samples = make([]report.Sample, 0, g.state().Offered)
		for page := 0; ; page++ {
			samples, err := ask[[]report.Sample](ctx, g, "Samples", page)
			if len(samples) == 0 {
				return err
			}
			g.samples = append(g.samples, samples...)
		}
	})
	both.Go(func() error {
		for offset := int64(0); ; {
			piece, err := ask[[]byte](ctx, g, "History", offset)
			if len(piece) == 0 {
				return err
			}
			g.pieces = append(g.pieces, piece)
			offset += int64(len(piece))
		}
	})
	both.Go(func() error {
		for page := 0; ; page++ {
			notes, err := ask[watchers.Notes](ctx, g, "Watched", page)
			if !g.watched.Add(notes) {
				return err
			}
		}
	})
	return both.Wait()
}

func (g *generator) takeSamples() []report.Sample {
	samples := g.samples
	g.samples = nil
	return samples
}

// history packs the generator's part of the history, dated by the runner's clock.
func (g *generator) history(options history.Options) (*history.Part, error) {
	part := history.NewPart(options)
	err := history.Scan(&g.pieces, func(r history.Record) {
		r.Sent -= g.clock.middle()
		r.Answered -= g.clock.middle()
		part.Add(&r)
	})
	return part, err
}
