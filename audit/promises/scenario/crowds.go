package scenario

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// hold sends a request on a connection that stays open until the scenario ends, and reads nothing.
func (r *Run) hold(p *rig.Proxy, request rig.Request) net.Conn {
	conn, err := p.Dial()
	r.must(err)
	r.cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(recovery))
	_, _ = io.WriteString(conn, p.Head(request))
	return conn
}

// crowds has many users open twice the connections that a proxy takes. Then one user calls from afar more often than all others together.
func crowds(r *Run) {
	o := size(3, 1)
	o.Serve = []string{"--max-connections", "200"}
	c, login := r.start(o), r.startIssuer()
	c.deploy("club", usersSource)
	c.admin("PUT", "/v1/issuers/login", login.spec())
	c.admin("PUT", objects+"poll", "0")
	home := c.holder("poll")
	afar := rig.Without(c.Members(), home)[0]
	user := func(name string, n int) string { return login.sign("first", fmt.Sprint(name, n), nil) }
	answered := func(conn net.Conn) bool {
		reply, _ := rig.ReadReply(bufio.NewReader(conn))
		return reply.Status == 200
	}

	modest := map[net.Conn]rig.Request{}
	for _, token := range []string{user("shopper", 0), c.token("service", `"scopes":["read"]`)} {
		request := rig.Request{Path: "/v1/caller", Token: token}
		conn := r.hold(afar, request)
		r.need(answered(conn), "a token does not work")
		modest[conn] = request
	}
	for n := range 400 {
		answered(r.hold(afar, rig.Request{Path: "/v1/caller", Token: user("bot", n%25)}))
	}
	for conn, request := range modest {
		_, _ = io.WriteString(conn, afar.Head(request))
		r.Check("USER-8", answered(conn), "a caller with one connection lost it to users with sixteen each")
	}
	r.expect("USER-8", "an operator at a full proxy", as(afar, "", "GET", "/v1/status", ""), 200)

	vote := func(p *rig.Proxy, token string) { as(p, token, "POST", "/v1/call/club.vote", `{"write":["poll"]}`) }
	const lead, lasts = 5 * time.Second, 15 * time.Second // an object that is not busy yet may follow anybody
	var voters sync.WaitGroup
	r.cleanup(voters.Wait)
	voters.Go(func() { c.arrivals(5, lead+lasts, func(n int) { vote(home, user("fan", n)) }) })
	r.sleep(lead)
	voters.Go(func() { c.arrivals(20, lasts, func(int) { vote(afar, user("pest", 0)) }) })
	for n := range 28 {
		r.sleep(time.Second / 2)
		holder := c.holder("poll")
		r.Check("USER-8", holder == home, "%v after one user at %s began to call, an object that many use at %s is at %s", time.Duration(n+1)*time.Second/2, afar, home, holder)
	}
}

// slowWatchers has many streams of a large, busy key that are never read. Then one token watches more keys than a proxy has room for.
func slowWatchers(r *Run) {
	const key, writes = "poster@osaka", 100
	c := r.start(small(3, 1))
	p, greedy := c.In("seoul")[0], c.token("greedy", `"scopes":["read"]`)
	c.write(key, 0)
	for range 300 {
		r.hold(p, rig.Request{Path: "/v1/watch?key=" + key, Token: greedy})
	}
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	var seen atomic.Int64
	go load.Watch(ctx, p, "", []string{key}, func(e record.Event) {
		if e.Value != nil {
			seen.Store(e.Value.N)
		}
	})
	for n := int64(1); n <= writes; n++ {
		op := load.Put(key, n)
		op.Pad = strings.Repeat("a", 100<<10)
		r.need(c.Insist(op, failover, c.first()).Status == 200, "%s could not be written", key)
		if r.sleep(50 * time.Millisecond); n%20 == 0 {
			r.Check("WATCH-6", r.until(2*time.Second, func() bool { return seen.Load() == n }), "beside slow watchers, a quick one has state %d two seconds after %d", seen.Load(), n)
		}
	}
	r.Check("WATCH-6", p.PeakMemory() <= leastMemory, "with --memory 512MiB and slow watchers, %s took %d MiB", p, p.PeakMemory()>>20)

	watch := func(token string, stream int) (status string) {
		keys := url.Values{}
		for i := range 64 {
			keys.Add("key", fmt.Sprintf("%d/%d", stream, i))
		}
		status, _ = bufio.NewReader(r.hold(p, rig.Request{Path: "/v1/watch?" + keys.Encode(), Token: token})).ReadString('\n')
		return status
	}
	for stream := 1; stream <= 1100 && strings.Contains(watch(greedy, stream), " 200 "); stream++ {
	}
	status := watch("", 0)
	r.Check("WATCH-6", strings.Contains(status, " 200 "), "after one token has watched all that it can, another gets %q", status)
}

// commandLineWatch pauses the proxy of two watches. One knows no other, and must say stale. The other must go on, and never back.
func commandLineWatch(r *Run) {
	const before, after = 2 * time.Second, 4 * time.Second
	c := r.start(size(4, 2))
	p, other := c.In("frankfurt")[0], c.first()
	c.write(seat, 0)
	var alone, onward string
	var all sync.WaitGroup
	r.cleanup(all.Wait)
	all.Go(func() { _, alone = c.CommandFor(before+after, p, "watch", seat, "--json") })
	all.Go(func() {
		_, onward = c.CommandFor(before+3*after, p, "watch", seat, "--json", "--url", p.URL()+","+other.URL())
	})
	var last int64
	for _, d := range []time.Duration{before, after} {
		for end := time.Now().Add(d); time.Now().Before(end); r.sleep(100 * time.Millisecond) {
			last++
			c.write(seat, last, other)
		}
		p.Pause()
	}
	all.Wait()
	p.Resume()
	r.need(strings.Contains(alone, `"value"`), "the watch did not begin: %s", alone)
	r.Check("CLIENT-4", strings.Contains(alone, `"stale"`), "%v after its proxy was paused, a watch has not said stale", after)
	shown := int64(-1)
	for line := range strings.Lines(onward) {
		var state record.State
		if json.Unmarshal([]byte(line), &state) == nil && state.Value != nil {
			r.Check("CLIENT-4", state.Value.N >= shown, "a watch showed state %d after %d", state.Value.N, shown)
			shown = state.Value.N
		}
	}
	r.Check("CLIENT-4", shown == last, "a watch whose first proxy was paused ends at state %d of %d", shown, last)
}

// metrics holds the counts of outcomes to what a client got.
func metrics(r *Run) {
	c := r.start(size(3, 1))
	c.deploy("jobs", fmt.Sprintf(jobsSource, `fail("a typo")`))
	p := c.first()
	count := func(outcome string) (sum int) {
		lines := regexp.MustCompile(`(?m)^fletch_operations_total\{.*outcome="` + outcome + `".*\} (\d+)$`)
		for _, match := range lines.FindAllStringSubmatch(p.Do("GET", "/metrics", "").Body, -1) {
			n, _ := strconv.Atoi(match[1])
			sum += n
		}
		return sum
	}
	for outcome, request := range map[string]rig.Request{
		"succeeded": {Path: objects + "absent"},
		"rejected":  {Method: "PUT", Path: objects + "absent", Body: "1", Headers: []string{`If-Match: "1"`}},
		"error":     {Method: "POST", Path: "/v1/call/jobs.work", Body: `{"write":["absent"]}`},
		"invalid":   {Method: "POST", Path: "/v1/call/jobs.none", Body: `{"write":["absent"]}`},
	} {
		want := count(outcome) + 1 + rand.IntN(20)
		for range want - count(outcome) {
			p.Ask(request)
		}
		r.Check("OPS-10", r.until(5*time.Second, func() bool { return count(outcome) == want }), "the metrics count %d operations as %s, and there were %d", count(outcome), outcome, want)
	}
}

// rushShares has two tokens want far more of one object than it can serve. One has five times the clients of the other.
func rushShares(r *Run) {
	const hot, clients = "hot@osaka", 9000
	c := r.start(size(3, 1))
	c.write(hot, 0)
	proxies := c.Members()
	tokens := []string{c.token("few", `"scopes":["call"]`), c.token("many", `"scopes":["call"]`)}
	var callers [2]waits
	began := time.Now()
	c.crowd(clients, 10*time.Second, func(client int) {
		who, warm := min(1, client/len(proxies)%6), time.Since(began) > 3*time.Second
		request := load.Request(load.Call("browse_slowly", slowTurns, []string{hot}))
		request.Token = tokens[who]
		reply := proxies[client%len(proxies)].Send(request)
		if warm {
			callers[who].add(reply.Final(), reply.Took)
		}
		if !reply.Final() {
			c.Sleep(500*time.Millisecond + rand.N(time.Second))
		}
	})
	few, many := &callers[0], &callers[1]
	r.Logf("few: %v; many: %v", few, many)
	r.need(many.failing() > 0.2, "there was room for all")
	r.Check("LOAD-4", 2*len(few.served) > len(many.served) || few.failed == 0 && few.aheadOf(many), "in a rush, the caller with a sixth of the clients: %v. The other: %v", few, many)
}
