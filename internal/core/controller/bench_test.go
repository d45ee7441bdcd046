package controller

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
)

// fleet is the controller of a settled cluster of 40 regions.
type fleet struct{ *Controller }

func newFleet(each int) fleet {
	a := cluster(5, slices.Repeat([]int{each}, 40)...)
	a.Version, a.Settings, a.Format = atlas.FirstReplicated+1, atlas.DefaultSettings(), format.Cluster{InUse: 2, Required: 2}
	for i := range a.Proxies {
		a.Proxies[i].Name = fmt.Sprint("proxy-", i)
	}
	e := env.New(1, atlas.NewView(a), time.Minute, slog.New(slog.DiscardHandler), nil)
	f := fleet{&Controller{env: e, machine: &Machine{Atlas: a}, news: newNews(e)}}
	f.commands = commands{env: e, news: f.news}
	for range 40 {
		f.pass(time.Second, 0)
		f.machine.Atlas = f.plan().next
	}
	return f
}

// pass lets time go by, after which all report but some tenths of the proxies.
func (f fleet) pass(wait time.Duration, silentTenths int) {
	f.env.Now += wait
	a := f.machine.Atlas
	for _, p := range a.Proxies {
		if int(p.ID)%10 >= silentTenths {
			f.news.hear(&atlas.Report{Proxy: p.ID, Atlas: a.Version, Saved: a.Version, Share: 6 << 30})
		}
	}
	all := &atlas.Report{Proxy: 9, Atlas: a.Version, Saved: a.Version, Share: 6 << 30}
	for _, s := range a.Shelves {
		all.Shelves = append(all.Shelves, atlas.ShelfReport{ID: s.ID, Plan: s.Planned, Members: s.Voters, Voters: s.Voters, Healthy: s.Voters, Objects: 50_000, Bytes: 25 << 20})
	}
	f.news.hear(all)
}

func (f fleet) plan() *plan {
	p := &plan{next: f.machine.Atlas.Edit(), news: f.news, now: f.env.Now}
	f.arrange(p, replica.Health{})
	return p
}

// BenchmarkPlan times what the atlas's leader does four times a second, on the thread that also serves its operations.
func BenchmarkPlan(b *testing.B) {
	for _, each := range []int{10, 25, 100} {
		f := newFleet(each)
		measure := func(name string) {
			b.Run(fmt.Sprint(40*each, "/", name), func(b *testing.B) {
				for b.Loop() {
					f.plan()
				}
			})
			f.machine.Atlas = f.plan().next
		}
		measure("calm")
		f.pass(10*time.Second, 1)
		measure("a tenth die")
		f.pass(time.Minute, 1)
		measure("a tenth retire")
	}
}
