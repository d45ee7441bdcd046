//go:build linux

package main

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/halden-market/fletch/client"
)

// fault is the flag of that name: a kind, and up to two arguments.
type fault struct{ kind, a, b string }

func parseFault(text string) fault {
	words := append(strings.Split(text, ":"), "", "")
	return fault{words[0], words[1], words[2]}
}

func (f fault) along(from, to *host, _ []byte) bool { return from.is(f.a) && to.is(f.b) }

func (f fault) between(from, to *host, _ []byte) bool {
	return f.along(from, to, nil) || f.along(to, from, nil)
}

// cause begins the fault. Uploads last as long as the context.
func (f fault) cause(ctx context.Context, c *cluster) (err error) {
	w := *c.wan.weather.Load()
	targets := slices.DeleteFunc(slices.Clone(c.proxies), func(p *proxy) bool { return !p.is(f.a) })
	switch f.kind {
	case "none":
	case "loss":
		w.loss, err = strconv.ParseFloat(f.a, 64)
	case "kill":
		for _, p := range targets {
			p.dead.Store(true)
			_ = p.process.Process.Kill()
		}
	case "drain":
		_, err = c.proxies[0].usual.Drain(ctx, f.a)
	case "upload":
		for _, p := range targets {
			upload(ctx, p)
		}
	case "cut":
		w.drop = f.between
	case "oneway":
		w.drop = f.along
	case "mtu":
		w.drop = func(from, to *host, packet []byte) bool { return len(packet) > 1400 && f.between(from, to, nil) }
	case "flows":
		seed := maphash.MakeSeed()
		w.drop = func(from, to *host, packet []byte) bool {
			addressesAndPorts := packet[12:24]
			return f.along(from, to, nil) && from.region != to.region && maphash.Bytes(seed, addressesAndPorts)%4 == 0
		}
	default:
		err = fmt.Errorf("no such fault: %s", f.kind)
	}
	c.wan.weather.Store(&w)
	if f.kind == "mtu" {
		f.sendLargePackets(ctx, c)
	}
	return err
}

// sendLargePackets has one write cross each way that loses them. The load's own messages fill a packet only by chance.
func (f fault) sendLargePackets(ctx context.Context, c *cluster) {
	for _, from := range c.proxies {
		for i, to := range c.proxies {
			if from.is(f.a) && to.is(f.b) && from.region != to.region {
				go func() { _, _ = from.usual.Put(ctx, key("large/"+from.name, i, to.region), strings.Repeat("x", 2000)) }()
			}
		}
	}
}

func upload(ctx context.Context, p *proxy) {
	for i := range 8 {
		go func() {
			for ctx.Err() == nil {
				_, _ = p.usual.Put(ctx, key("large/"+p.name, i, p.region), strings.Repeat(fmt.Sprintf("%08x", rand.Uint32()), 25_000))
			}
		}()
	}
}

// namedIn reports whether a status says what it should of the fault. A proxy that is cut from all has no detour, and so is in no broken pair.
func (f fault) namedIn(s client.Status) bool {
	breaksAPair := f.kind == "mtu" || (f.kind == "cut" || f.kind == "oneway") && f.a != "all" && f.b != "all"
	return !breaksAPair || slices.ContainsFunc(s.Warnings, func(w client.Warning) bool {
		names := func(end string) bool { return end == "all" || strings.Contains(w.Problem, end) }
		return w.Cause == "broken_link" && names(f.a) && names(f.b)
	})
}
