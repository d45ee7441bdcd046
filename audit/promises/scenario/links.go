package scenario

import (
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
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
