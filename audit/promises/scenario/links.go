package scenario

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// behindABalancer sends the load through one that resends, while one proxy after another is cut off. Then a server cleans the command line's paths.
func behindABalancer(r *Run) {
	c := r.start(size(4, 2))
	c.Balancer = &load.Balancer{}
	c.blameFromNow("CLIENT-5")
	c.startLoad(150)
	for _, p := range shuffled(c.Members())[:3] {
		mend := c.Sever(p)
		r.sleep(5 * time.Second)
		mend()
		r.sleep(time.Second)
	}
	c.weather(8 * time.Second)
	c.becomesWhole("the weather")
	c.mustFinish()
	r.need(c.Balancer.Hidden.Load() > 0, "no write was refused after its first copy had run")

	cleaner := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		u := request.Out.URL
		cleaned := path.Clean(u.Path)
		if strings.HasSuffix(u.Path, "/") {
			cleaned += "/"
		}
		u.Scheme, u.Host, u.Path, u.RawPath = "http", c.first().Addr(), cleaned, ""
	}})
	defer cleaner.Close()
	for _, key := range []string{"link//a", "/link/a", "link/b/../a"} {
		c.demand("CLIENT-6", "a put of "+key, exit(c.Command(c.first(), "put", key, "7", "--url", cleaner.URL)), 0)
		c.demand("CLIENT-6", "a read of "+key, c.repeat(rig.Request{Path: objects + "?key=" + url.QueryEscape(key)}).Answer, 200, `"value":7`)
	}
	c.demand("CLIENT-6", "a read of the clean key", c.repeat(rig.Request{Path: objects + "link/a"}).Answer, 404)
}

// detour breaks the link between a holder and a far proxy under load, both ways and then one way.
func detour(r *Run) {
	c := r.start(size(4, 2))
	c.write(seat, 0, c.first())
	c.startLoad(80)
	c.blameFromNow("NET-2")
	for i, part := range []func(some, others []*rig.Proxy) func(){c.partBothWays, c.Part} {
		holder, far := c.holder(seat), c.In("frankfurt")[i]
		c.Insist(load.Get(seat), failover, far)
		mend := part([]*rig.Proxy{holder}, []*rig.Proxy{far})
		stop := c.meanwhile(100*time.Millisecond, func() { c.Try(load.Get(seat), far, load.Timeout) })
		var warned record.Answer
		r.until(patience, func() bool {
			var status struct{ Warnings []any }
			c.first().Send(rig.Request{Path: "/v1/status"}).Into(&status)
			warned.Body = load.JSON(status)
			return strings.Contains(warned.Body, far.Name)
		})
		stop()
		c.demand("NET-2", "the status's warnings", warned, 0, "broken_link", holder.Name, far.Name)
		for _, op := range []*record.Op{load.Get(seat), addOne(seat)} {
			c.demand("NET-2", "a "+op.Kind+" across a broken link", c.Insist(op, failover, far).Answer, 200)
		}
		mend()
		c.becomesWhole("a broken link")
	}
	c.mustFinish()
}

// narrowLinks gives each proxy 16 Mbit/s to other regions. Shelves of 12 MiB are then repaired abroad, and a region is drained.
// Meanwhile every second a small object is written on each shelf whose holder stays.
func narrowLinks(r *Run) {
	const stopped = 3 * time.Second
	c := r.start(size(5, 1, "--replicas", "3"))
	keys := c.spread(1)
	for _, p := range c.Members()[:2] {
		load.Each(rand.Perm(120), 4, func(n int) {
			noise := make([]byte, 75<<10) // which nothing can compress
			_, _ = cryptorand.Read(noise)
			c.repeat(rig.Request{Method: "PUT", Path: fmt.Sprintf("%sweight/%d@%s", objects, n, p.Region), Body: load.JSON(noise)})
		})
	}
	c.steadyStatus()
	c.Narrow(2 << 20)
	c.blameFromNow("NET-1")
	dead, drained := c.In("seoul")[0], c.In("frankfurt")[0]
	var stops []func()
	for _, key := range keys {
		if holder := c.holder(key); holder != dead && holder != drained {
			stops = append(stops, c.meanwhile(time.Second, func() {
				began := time.Now()
				served := c.Insist(addOne(key), patience, holder).Final()
				if took := time.Since(began); c.Ctx.Err() == nil && (took < stopped || !r.machineWasSlow()) {
					r.Tally.Check("NET-1", served && took < stopped, "at %v, over narrow links, a write of %s took %v", c.Record.Now(), key, took)
				}
			}))
		}
	}
	rig.Kill(dead)
	dead.Forget()
	whole := func(without *rig.Proxy) bool {
		s, _ := c.first().Status()
		return s.Complete && !slices.ContainsFunc(s.Shelves, func(s rig.Shelf) bool { return slices.Contains(s.Voters, without.Name) || len(s.Healthy) < 3 })
	}
	r.Check("NET-1", r.until(2*recovery, func() bool { return whole(dead) }), "over narrow links, the replicas of %s are not rebuilt", dead)
	r.Logf("repaired at %v", c.Record.Now())
	drained.MayExit()
	code, said := c.Command(c.first(), "drain", drained.Region)
	r.need(code == 0, "fletch drain exits with %d: %s", code, said)
	r.Check("NET-1", drained.AwaitExit(2*recovery), "over narrow links, %s does not leave", drained)
	drained.Forget()
	load.Each(stops, len(stops), func(stop func()) { stop() })
	c.mustFinish()
}
