//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
)

// operation reads one counter, or adds 1 to some.
type operation struct {
	kind       string
	via        *proxy
	keys       []string
	start, end time.Duration
	values     []int // nil if no answer came
}

func (o *operation) wait() time.Duration { return o.end - o.start }

func (o *operation) String() string {
	return fmt.Sprintf("%s %v at %s, from %v to %v, giving %v", o.kind, o.keys, o.via.name, o.start.Round(time.Millisecond), o.end.Round(time.Millisecond), o.values)
}

func (o *operation) do(ctx context.Context, began time.Time) {
	if o.kind == "read" {
		if got, err := o.via.usual.Get(ctx, o.keys[0]); err == nil {
			o.values = []int{-1} // which is wrong, unless the value replaces it
			_ = json.Unmarshal(got.Value, &o.values[0])
		}
	} else if got, err := o.via.usual.Call(ctx, "count.add", client.Call{Write: o.keys}); err == nil {
		_ = json.Unmarshal(got.Result, &o.values)
	}
	o.end = time.Since(began)
}

func draw(c *cluster) *operation {
	kinds, counters := strings.Split(c.options.mix, ","), c.options.counters
	o := &operation{kind: kinds[rand.IntN(len(kinds))], via: c.anyLive()}
	r, i := slices.Index(c.regions, o.via.region), rand.IntN(counters)
	if rand.Float64() < c.options.far {
		r = rand.IntN(len(c.regions))
	}
	another := func(than, of int) int { return (than + 1 + rand.IntN(of-1)) % of }
	o.keys = []string{key("counter", i, c.regions[r])}
	switch o.kind {
	case "pair":
		o.keys = append(o.keys, key("counter", another(i, counters), c.regions[r]))
	case "visit":
		o.keys = append(o.keys, key("busy", 0, c.regions[another(r, len(c.regions))]))
	}
	return o
}

// record is what came of a play.
type record struct {
	played, lastReads []*operation // each in the order of their starts
	samples           []sample
	status            client.Status // at the end of the fault
}

// sample is of one step of time.
type sample struct {
	total, busiest  float64 // Mbit/s
	short, retiring int     // see unrepaired
}

func play(ctx context.Context, c *cluster) (*record, error) {
	o, r, began := c.options, &record{}, time.Now()
	length := o.before + o.during
	c.wan.weather.Store(&weather{mbit: o.mbit, loss: o.loss, buffer: o.buffer})
	playing, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	finishing, cancel := context.WithTimeout(ctx, length+longestWait)
	defer cancel()

	var operations sync.WaitGroup
	var all errgroup.Group
	all.Go(func() error { r.samples = watch(ctx, c, began); return nil })
	all.Go(func() error { sleepUntil(ctx, began.Add(o.before)); return parseFault(o.fault).cause(playing, c) })
	for due := time.Duration(0); due < length && sleepUntil(ctx, began.Add(due)); due += time.Duration(1e9 / o.rate) {
		op := draw(c)
		op.start = time.Since(began)
		r.played = append(r.played, op)
		operations.Go(func() { op.do(finishing, began) })
	}
	r.status = c.completeStatus(ctx)
	if o.limit == 0 {
		r.status = awaitWarning(finishing, c, r.status)
		operations.Wait()
	}
	c.wan.weather.Store(&weather{})
	operations.Wait()
	if err := cmp.Or(all.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	r.lastReads = readAll(ctx, c, began)
	return r, nil
}

// awaitWarning returns the first status that names the fault, or else the last.
func awaitWarning(ctx context.Context, c *cluster, s client.Status) client.Status {
	for !parseFault(c.options.fault).namedIn(s) && sleepUntil(ctx, time.Now().Add(300*time.Millisecond)) {
		s = c.completeStatus(ctx)
	}
	return s
}

func readAll(ctx context.Context, c *cluster, began time.Time) (reads []*operation) {
	ctx, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(200)
	read := func(key string) {
		op := &operation{kind: "read", via: c.anyLive(), keys: []string{key}, start: time.Since(began)}
		reads = append(reads, op)
		all.Go(func() error { op.do(ctx, began); return nil })
	}
	for _, region := range c.regions {
		read(key("busy", 0, region))
		for i := range c.options.counters {
			read(key("counter", i, region))
		}
	}
	_ = all.Wait()
	return reads
}

func watch(ctx context.Context, c *cluster, began time.Time) []sample {
	step := c.options.step
	samples := make([]sample, (c.options.before+c.options.during)/step)
	var statuses sync.WaitGroup
	defer statuses.Wait()
	c.wan.traffic(step)
	for i := range samples {
		s := &samples[i]
		sleepUntil(ctx, began.Add(time.Duration(i+1)*step))
		s.total, s.busiest = c.wan.traffic(step)
		statuses.Go(func() {
			status, _ := c.status(ctx)
			s.short, s.retiring = unrepaired(status)
		})
	}
	return samples
}

// sleepUntil reports false if the context ended first.
func sleepUntil(ctx context.Context, at time.Time) bool {
	select {
	case <-time.After(time.Until(at)):
		return true
	case <-ctx.Done():
		return false
	}
}
