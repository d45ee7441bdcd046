package scenario

import (
	"context"
	"net/url"
	"strings"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// repeat sends a request to any proxies, well or not, until it has run or time is up. A write keeps one ID.
func (c *cluster) repeat(request rig.Request) rig.Reply {
	request.Headers, request.Patience = append(request.Headers, "Fletch-Timeout: 2s"), load.Timeout
	if request.Method != "" {
		request.Headers = append(request.Headers, withID(load.NewID()))
	}
	for deadline := time.Now().Add(recovery); ; {
		reply := rig.Any(c.Members()).Ask(request)
		if reply.Final() || time.Now().After(deadline) || !c.Sleep(200*time.Millisecond) {
			return reply
		}
	}
}

// demand notes an answer that a promise fixes, for the checker.
func (c *cluster) demand(promise, what string, got record.Answer, status int, texts ...string) {
	c.run.need(got.Error == "" && c.Ctx.Err() == nil, "%s got no answer: %s", what, got.Error)
	d := record.Demand{Promise: promise, What: what, Got: c.Record.Now(), Answer: got, Status: status, Texts: texts}
	c.Record.Change(func() { c.Record.Demands = append(c.Record.Demands, d) })
}

func (c *cluster) noteWaits(w record.Waits) {
	w.To = c.Record.Now()
	c.Record.Change(func() { c.Record.Waits = append(c.Record.Waits, w) })
	c.run.Logf("%s: %v", w.What, w.Each)
}

// exit makes an answer of how a command has ended.
func exit(code int, output string) record.Answer { return record.Answer{Status: code, Body: output} }

// urls lists all members for the command line, in a random order.
func (c *cluster) urls() string {
	var urls []string
	for _, p := range shuffled(c.Members()) {
		urls = append(urls, p.URL())
	}
	return strings.Join(urls, ",")
}

// listed reads all objects under a prefix.
func listed[T any](c *cluster, prefix string) map[string]T {
	all := map[string]T{}
	for after, more := "", true; more; more = after != "" {
		var page struct {
			Keys    []string
			Objects []T
			Next    string
		}
		query := url.Values{"prefix": {prefix}, "after": {after}, "values": {"true"}}
		c.run.need(c.admin("GET", "/v1/objects?"+query.Encode(), "").Into(&page), "a listing of %q cannot be parsed", prefix)
		for i, key := range page.Keys {
			all[key] = page.Objects[i]
		}
		after = page.Next
	}
	return all
}

// meanwhile repeats a function until it is stopped, which waits for its last turn.
func (c *cluster) meanwhile(pause time.Duration, f func()) (stop func()) {
	ctx, cancel := context.WithCancel(c.Ctx)
	var running sync.WaitGroup
	running.Go(func() {
		for c.Sleep(pause) && ctx.Err() == nil {
			f()
		}
	})
	c.run.cleanup(running.Wait)
	return func() {
		cancel()
		running.Wait()
	}
}
