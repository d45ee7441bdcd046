package scenario

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

const editionSource = `
EDITION = %d

def tell(objects, args):
    objects[0].value = EDITION
    return EDITION

def plan(objects, args, ctx):
    objects[0].value = EDITION
    ctx.later(0, "edition.note", write = [args["at"]], args = EDITION)
    ctx.send("moving", args["endpoint"])
    return EDITION

def note(objects, args):
    seen = objects[0].value or {"runs": 0, "older": 0}
    objects[0].value = {"runs": seen["runs"] + 1, "older": seen["older"] + (1 if EDITION < args else 0)}
`

// office has admins who keep changing the setup, and clients who hold every proxy to the changes that were confirmed.
// Its goroutines tally their checks directly, since only a scenario's own goroutine may end it.
type office struct {
	*cluster
	open      context.Context
	staff     sync.WaitGroup
	confirmed atomic.Int64
	endpoint  atomic.Int64 // the number in its URL
}

// command repeats an admin's command under one ID, at any proxies, until it is answered or the office closes.
func (o *office) command(method, path, body string) (reply rig.Reply, ok bool) {
	id := withID(load.NewID())
	for o.open.Err() == nil {
		reply = rig.Any(o.Members()).Ask(rig.Request{Method: method, Path: path, Body: body, Headers: []string{id, "Fletch-Timeout: 4s"}, Patience: 5 * time.Second})
		if reply.Status == 200 {
			o.confirmed.Add(1)
		}
		if reply.Status != 0 && reply.Status != 429 && reply.Status < 500 {
			return reply, reply.Status == 200
		}
		o.Sleep(100 * time.Millisecond)
	}
	return reply, false
}

// everywhere has one client at each proxy repeat something, until the context ends.
func (o *office) everywhere(ctx context.Context, pause time.Duration, f func(*rig.Proxy)) {
	for _, p := range o.Members() {
		o.staff.Go(func() {
			for o.Sleep(rand.N(2*pause)) && ctx.Err() == nil {
				f(p)
			}
		})
	}
}

func hurried(token, method, path, body string) rig.Request {
	return rig.Request{Method: method, Path: path, Body: body, Token: token, Alone: token != "", Headers: []string{"Fletch-Timeout: 2s"}, Patience: 10 * time.Second}
}

// deploys keeps replacing a module. A call must run an edition that was deployed at some moment of its wait.
func (o *office) deploys(module, procedure string, rollbacks bool) {
	var mu sync.Mutex
	editions, settled := []int{0}, 0
	o.deploy(module, fmt.Sprintf(editionSource, 0))
	o.staff.Go(func() {
		versions := map[int]int{}
		for n := 1; o.Sleep(rand.N(time.Second)); n++ {
			edition, method, path, body := n, "PUT", "/v1/procedures/"+module, fmt.Sprintf(editionSource, n)
			if version, known := versions[n-2]; known && rollbacks && rand.IntN(2) == 0 {
				edition, method, path, body = editions[n-2], "POST", fmt.Sprint(path, "/rollback?to=", version), ""
			}
			mu.Lock()
			editions = append(editions, edition)
			mu.Unlock()
			var made struct{ Version int }
			if reply, ok := o.command(method, path, body); ok && reply.Into(&made) {
				mu.Lock()
				settled, versions[n] = n, made.Version
				mu.Unlock()
			} else if o.open.Err() != nil {
				return
			} else {
				o.run.Logf("%s %s: %v", method, path, reply)
			}
		}
	})
	o.everywhere(o.open, 150*time.Millisecond, func(p *rig.Proxy) {
		mu.Lock()
		since := settled
		mu.Unlock()
		body := fmt.Sprintf(`{"write":["%s/%d@%s"],"args":{"at":"notes@%s","endpoint":%d}}`,
			module, rand.IntN(3), rig.Any(o.Members()).Region, rig.Any(o.Members()).Region, o.endpoint.Load())
		var answer struct{ Result int }
		if reply := p.Ask(hurried("", "POST", "/v1/call/"+module+"."+procedure, body)); reply.Status == 200 && reply.Into(&answer) {
			mu.Lock()
			defer mu.Unlock()
			o.run.Tally.Check("PROC-1", slices.Contains(editions[since:], answer.Result),
				"at %v a call at %s ran edition %d of %s, and only %v were deployed during its wait", o.Record.Now(), p, answer.Result, module, editions[since:])
		}
	})
}

// endpoints keeps moving one. A message says where it had been confirmed to be before that message was made.
func (o *office) endpoints() {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var least int
		if here, err := strconv.Atoi(request.URL.Path[1:]); err == nil && json.NewDecoder(request.Body).Decode(&least) == nil {
			o.run.Tally.Check("LATER-11", here >= least, "at %v URL %d got a message that was made after URL %d had been confirmed", o.Record.Now(), here, least)
		}
	}))
	o.run.cleanup(server.Close)
	secret := load.NewSecret()
	spec := func(n int64) string { return fmt.Sprintf(`{"url":"%s/%d","secret":%q}`, server.URL, n, secret) }
	o.admin("PUT", "/v1/endpoints/moving", spec(0))
	o.staff.Go(func() {
		for n := int64(1); o.Sleep(rand.N(2*time.Second)) && o.open.Err() == nil; n++ {
			if _, ok := o.command("PUT", "/v1/endpoints/moving", spec(n)); ok {
				o.endpoint.Store(n)
			}
		}
	})
}

// lend has a token shown at every proxy as soon as it is confirmed, and a thief use it as soon as its end is.
func (o *office) lend(token, revocation string, steal func(*rig.Proxy)) {
	valid, revoke := context.WithCancel(o.open)
	o.everywhere(valid, 100*time.Millisecond, func(p *rig.Proxy) {
		if reply := p.Ask(hurried(token, "GET", "/v1/caller", "")); reply.Status != 0 && valid.Err() == nil {
			o.run.Tally.Check("AUTH-9", reply.Status != 401, "at %v %s turns down a token that had been confirmed: %v", o.Record.Now(), p, reply)
		}
	})
	o.Sleep(rand.N(2 * time.Second))
	revoke()
	reply, ok := o.command("DELETE", revocation, "")
	if !ok {
		o.run.Tally.Check("AUTH-9", o.open.Err() != nil, "at %v DELETE %s, of what had been confirmed, gets %v", o.Record.Now(), revocation, reply)
		return
	}
	stolen, cancel := context.WithCancel(o.open)
	time.AfterFunc(8*time.Second, cancel)
	o.everywhere(stolen, 150*time.Millisecond, steal)
}

func (o *office) tokens() {
	for n := 0; o.open.Err() == nil; n++ {
		name := fmt.Sprint("lent-", n)
		var made struct{ Secret string }
		if reply, ok := o.command("POST", "/v1/tokens", fmt.Sprintf(`{"name":%q,"scopes":["admin"]}`, name)); !ok || !reply.Into(&made) {
			continue
		}
		o.lend(made.Secret, "/v1/tokens/"+name, func(p *rig.Proxy) {
			promise, theft := "AUTH-2", hurried(made.Secret, "PUT", objects+"stolen@osaka", "1")
			switch rand.IntN(8) {
			case 0, 1:
				promise, theft = "AUTH-3", hurried(made.Secret, "PUT", "/v1/procedures/stolen", fmt.Sprintf(editionSource, n))
			case 2: // bug 202
				promise, theft = "AUTH-3", hurried(made.Secret, "POST", "/v1/proxies/"+p.Name+"/confirm-disk", "")
			}
			reply := p.Ask(theft)
			o.run.Tally.Check(promise, reply.Status != 200, "at %v %s carried out %s %s with %s, whose revocation had been confirmed", o.Record.Now(), p, theft.Method, theft.Path, name)
		})
	}
}

func (o *office) issuers(login *issuer) {
	for n := 0; o.open.Err() == nil; n++ {
		id := fmt.Sprint(login.URL, "/", n)
		if _, ok := o.command("PUT", "/v1/issuers/login", fmt.Sprintf(`{"issuer":%q,"audiences":["tickets"],"jwks_url":%[1]q}`, id)); !ok {
			o.Sleep(time.Second)
			continue
		}
		token := login.sign("first", fmt.Sprint("user-", n), map[string]any{"iss": id})
		o.lend(token, "/v1/issuers/login", func(p *rig.Proxy) {
			reply := p.Ask(hurried(token, "GET", "/v1/caller", ""))
			o.run.Tally.Check("USER-3", reply.Status != 200, "at %v %s admits a user of %s, whose removal had been confirmed", o.Record.Now(), p, id)
		})
	}
}

// setupChurn has the kinds of request and fault behind bugs 100, 102, 150, 190, 195, 196 and 200: deploys, rollbacks, tokens,
// issuers and endpoints keep changing in bad weather.
func setupChurn(options rig.Options, oldDisks int) func(*Run) {
	return func(r *Run) {
		c, login := r.start(options), r.startIssuer()
		open, closeOffice := context.WithCancel(c.Ctx)
		o := &office{cluster: c, open: open}
		r.cleanup(o.staff.Wait)
		defer closeOffice()
		c.startLoad(20)
		if c.blameFromNow("BRIEF-2"); options.Clocks {
			c.blameFromNow("BRIEF-2 BRIEF-7")
		}
		forgetful := shuffled(c.Members())[:oldDisks]
		c.each(forgetful, (*rig.Proxy).CopyDisk)
		go c.confirmInOutages(forgetful)
		c.freezes = options.Clocks
		o.endpoints()
		o.deploys("edition", "plan", false)
		o.deploys("tariff", "tell", true)
		o.staff.Go(o.tokens)
		o.staff.Go(func() { o.issuers(login) })
		c.weather(time.Duration(r.Rounds)*60*time.Second, forgetful...)
		closeOffice()
		o.staff.Wait()
		r.Logf("%d commands were confirmed", o.confirmed.Load())

		why := c.settle(recovery)
		r.Check("DISK-3", why == "" && c.finish(), "%v after the last fault, the cluster is not whole, or the load did not end: %s", recovery, why)
		r.expect("AUTH-2", "what only a thief has tried to write", c.first().Do("GET", objects+"stolen@osaka", ""), 404)
		r.expect("AUTH-3", "what only a thief has tried to deploy", c.first().Do("GET", "/v1/procedures/stolen", ""), 404)
		for _, region := range rig.Regions[:c.Regions] {
			var notes struct{ Value struct{ Runs, Older int } }
			c.admin("GET", objects+"notes@"+region, "").Into(&notes)
			r.Passed("LATER-10", notes.Value.Runs)
			r.Check("LATER-10", notes.Value.Older == 0, "%d follow-ups in %s ran older code than made them", notes.Value.Older, region)
		}
	}
}

const clockSource = `
def tick(objects, args, ctx):
    objects[0].value = (objects[0].value or []) + [[%d, ctx.now]]
    ctx.send("moving", ctx.now)
    ctx.later(0.5, "clock.tick", write = [objects[0].key])
`

// island cuts off three regions whose shelves have all their voters there, and a recurring job. The others, which are most and have the
// atlas's quorum, replace the job's code and its endpoint. The control cuts nothing.
func island(r *Run) {
	c := r.startEmpty(size(6, 2))
	isEast := func(p *rig.Proxy) bool { return slices.Contains(rig.Regions[:3], p.Region) }
	atlasIsEast := len(rig.Where(c.Named(c.status().AtlasVoters...), isEast)) >= 3
	few := rig.Where(c.Members(), func(p *rig.Proxy) bool { return isEast(p) != atlasIsEast })
	most := rig.Without(c.Members(), few...)
	c.startAll(c.Add(most[0].Region), c.Add(most[2].Region))
	r.sleep(5 * time.Second)
	c.mustSettle()

	var newest atomic.Int64 // when the last message was made that the first URL got
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var made int64
		if request.URL.Path == "/first" && json.NewDecoder(request.Body).Decode(&made) == nil {
			newest.Store(made)
		}
	}))
	r.cleanup(server.Close)
	change := func(edition int, path string) {
		for _, command := range [][2]string{
			{"/v1/endpoints/moving", fmt.Sprintf(`{"url":%q}`, server.URL+path)}, {"/v1/procedures/clock", fmt.Sprintf(clockSource, edition)},
		} {
			r.need(r.until(patience, func() bool { return most[0].Do("PUT", command[0], command[1]).Status == 200 }), "PUT %s was not confirmed", command[0])
		}
	}
	change(1, "/first")
	key := "clock@" + few[0].Region
	r.need(call(few[0], "clock.tick", fmt.Sprintf(`{"write":[%q]}`, key)).Status == 200, "the job did not start")
	r.need(r.until(failover, func() bool { return newest.Load() != 0 }), "no message came")
	mend := func() {}
	if !r.Control {
		mend = c.Sever(few...)
	}
	r.sleep(4 * time.Second)
	change(2, "/second")
	confirmed := time.Now().Add(2 * time.Second).UnixMilli() // a shelf's time may be off by so much
	r.sleep(6 * time.Second)
	mend()
	c.mustSettle()

	r.Check("LATER-11", newest.Load() < confirmed, "the old URL got a message that was made over %d ms after the new one had been confirmed", newest.Load()-confirmed+2000)
	var runs struct{ Value [][2]int64 }
	r.need(c.admin("GET", objects+key, "").Into(&runs), "the job's runs cannot be read")
	old := slices.DeleteFunc(runs.Value, func(run [2]int64) bool { return run[0] == 2 || run[1] < confirmed })
	r.Check("PROC-11", len(old) == 0, "%d follow-ups ran the old code over 2 s after the new one had been confirmed", len(old))
}

// openRequest is bug 189. A thief sends the head of a write, and its body once his token has been revoked. In the control he sends both then.
func openRequest(r *Run) {
	c := r.start(size(3, 1))
	p := c.In("seoul")[0]
	for name, body := range map[string]string{"small": "1", "large": filler(64 << 10), "chunked": "1\r\n1\r\n0\r\n\r\n"} {
		request := rig.Request{Method: "PUT", Path: objects + name, Body: body, Token: c.token(name, `"scopes":["write"]`)}
		if name == "chunked" {
			request.Headers = []string{rig.Chunked}
		}
		text := p.Head(request) + body
		early := len(text) - len(body)
		if r.Control {
			early = 0
		}
		conn, err := p.Dial()
		r.must(err)
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(patience))
		_, _ = io.WriteString(conn, text[:early])
		r.sleep(200 * time.Millisecond)
		c.admin("DELETE", "/v1/tokens/"+name, "")
		_, _ = io.WriteString(conn, text[early:])
		rig.ReadReply(bufio.NewReader(conn))
		r.expect("AUTH-2", "the object of a "+name+" write whose body came after its token's revocation", p.Do("GET", request.Path, ""), 404)
	}
}
