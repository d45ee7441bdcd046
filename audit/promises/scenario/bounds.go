package scenario

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"promisecheck/rig"
)

const boundsSource = `
allow_call("take", write = ["tab/{sub}"], need_write = ["open/*"])

def count(objects, args):
    objects[0].value["inner"]["n"] += 1

def take(objects, args, ctx):
    found = ctx.need(write = [args])[0]
    objects[0].value = found.value
    found.value = "taken"
`

const merchSource = `
confine("merch/")

def put(objects, args):
    objects[0].value = objects[-1].value or 1

def find(objects, args, ctx):
    objects[0].value = ctx.need(read = [args])[0].value

def later(objects, args, ctx):
    objects[0].value = 1
    ctx.later(0, args[0], write = [args[1]])

def send(objects, args, ctx):
    objects[0].value = 1
    ctx.send(args, 1)
`

// bounds tries what a call, a rule and a team's token must not reach.
func bounds(r *Run) {
	c, login := r.start(size(3, 1)), r.startIssuer()
	c.deploy("bounds", boundsSource)
	c.admin("PUT", "/v1/issuers/login", login.spec())
	p := c.first()

	numbers := []string{"0.1000000000000000055511151231257827", "12345678901234567890.123456789", "123456789012345678901234567890", "9007199254740993", "2.5000000000000000001e-7"}
	list := strings.Join(numbers, ",")
	c.admin("PUT", objects+"ledger", fmt.Sprintf(`{"inner":{"n":0,"beside":[%s]},"outer":[%[1]s]}`, list))
	c.admin("POST", "/v1/call/bounds.count", `{"write":["ledger"]}`)
	c.demand("PROC-16", "an object of which a call has changed one field", p.Do("GET", objects+"ledger", "").Answer, 200, `"n":1`, `"beside":[`+list, `"outer":[`+list)

	c.admin("PUT", objects+"closed/a", `"secret"`)
	untouched := func(promise string) {
		c.demand(promise, "a key that is out of bounds", p.Do("GET", objects+"closed/a", "").Answer, 200, `"value":"secret"`)
	}
	for who, token := range map[string]string{"a user": login.sign("first", "ann", nil), "a service": c.token("service", `"scopes":["call"],"prefixes":["open/","tab/"]`)} {
		c.admin("PUT", objects+"open/a", `"free"`)
		take := func(key string) rig.Reply {
			return as(p, token, "POST", "/v1/call/bounds.take", `{"write":["tab/ann"],"args":"`+key+`"}`)
		}
		c.demand("PROC-17", "a call of "+who+" that finds a key within bounds", take("open/a").Answer, 200)
		c.demand("PROC-17", "a call of "+who+" that finds another key", take("closed/a").Answer, 409, `"error":true`)
		c.demand("PROC-17", "the key that it has named", p.Do("GET", objects+"tab/ann", "").Answer, 200, `"value":"free"`)
		untouched("PROC-17")
	}

	var team struct{ Secret string }
	code, said := c.Command(p, "token", "create", "merch-ci", "--scope", "deploy", "--module", "merch", "--prefix", "merch/", "--json")
	r.need(code == 0 && json.NewDecoder(strings.NewReader(said)).Decode(&team) == nil, "token create: %s", said)
	for what, try := range map[string][3]string{
		"another module":                   {"PUT", "/v1/procedures/bounds", merchSource},
		"the removal of another module":    {"DELETE", "/v1/procedures/bounds", ""},
		"a module that is not confined":    {"PUT", "/v1/procedures/merch", strings.Replace(merchSource, `confine("merch/")`, "", 1)},
		"a module with a wider prefix":     {"PUT", "/v1/procedures/merch", strings.Replace(merchSource, `"merch/"`, `"m"`, 1)},
		"a module with a rule for another": {"PUT", "/v1/procedures/merch", merchSource + `allow_read("closed/*")`},
	} {
		reply := as(p, team.Secret, try[0], try[1], try[2])
		r.Check("AUTH-12", reply.Status == 400 || reply.Status == 403, "with a team's token, %s gets %v", what, reply)
	}
	c.demand("AUTH-12", "a team's own module", as(p, team.Secret, "PUT", "/v1/procedures/merch", merchSource).Answer, 200)
	c.demand("AUTH-12", "a call within its prefix", call(p, "merch.put", `{"write":["merch/a"]}`).Answer, 200)
	for _, try := range [][2]string{
		{"put", `{"write":["closed/a","merch/a"]}`},
		{"put", `{"write":["merch/b"],"read":["closed/a"]}`},
		{"find", `{"write":["merch/b"],"args":"closed/a"}`},
		{"later", `{"write":["merch/b"],"args":["merch.put","closed/a"]}`},
		{"later", `{"write":["merch/b"],"args":["pc.toggle","merch/a"]}`},
		{"send", `{"write":["merch/b"],"args":"sink"}`},
	} {
		c.demand("AUTH-12", "merch."+try[0]+" with "+try[1], call(p, "merch."+try[0], try[1]).Answer, 409, `"error":true`)
	}
	c.demand("AUTH-12", "the key that those calls have named", p.Do("GET", objects+"merch/b", "").Answer, 404)
	untouched("AUTH-12")
}

// settings starts a proxy on its own folder with one bad setting after another: as a flag, in the environment, and in a file.
func settings(r *Run) {
	c := r.start(size(3, 1, "--receipts", "10m"))
	p, file := c.In("seoul")[0], r.scratch("fletch.toml")
	p.Terminate()
	serve := append([]string{"serve"}, p.Flags()...)
	for _, try := range []struct{ promise, name, value string }{
		{"ERASE-3", "erase-within", "11m"}, {"OPS-21", "erase-within", "0s"}, {"OPS-21", "memory", "1PiB"}, {"OPS-21", "memory", "100MiB"}, {"OPS-21", "max-connections", "2000000000"},
	} {
		r.must(os.WriteFile(file, fmt.Appendf(nil, "%s = %q\n", try.name, try.value), 0o600))
		variable := "FLETCH_" + strings.ToUpper(strings.ReplaceAll(try.name, "-", "_")) + "=" + try.value
		for _, by := range []struct{ env, flags []string }{{nil, []string{"--" + try.name, try.value}}, {[]string{variable}, nil}, {nil, []string{"--config", file}}} {
			c.demand(try.promise, fmt.Sprint("fletch serve with ", try.name, " ", try.value, " by ", by), exit(c.CommandWithFor(failover, by.env, nil, slices.Concat(serve, by.flags)...)), 1, try.name)
		}
	}
	c.startAll(p)
	c.mustSettle()

	spare := c.Add("seoul")
	spare.Forget()
	for _, bad := range [][]string{{"--receipts", "1s"}, {"--replace-after", "500ms"}, {"--replicas", "2"}} {
		c.demand("OPS-21", fmt.Sprint("fletch init with ", bad), exit(c.Command(nil, slices.Concat([]string{"init"}, spare.Flags(), bad)...)), 1, bad[0][2:])
	}
}

// warnings has a follow-up fail and a message wait for an endpoint that does not exist, and then fills the memory.
func warnings(r *Run) {
	c := r.start(small(3, 1))
	warns := func(cause string) bool {
		return strings.Contains(c.first().Send(rig.Request{Path: "/v1/status"}).Body, `"cause":"`+cause+`"`)
	}
	causes := []string{"follow_ups_failed", "follow_ups_late", "memory"}
	r.Check("OPS-20", !slices.ContainsFunc(causes, warns), "a new cluster has warnings")
	c.deploy("astray", "def begin(objects, args, ctx):\n    objects[0].value = 1\n    ctx.send(\"nobody\", 1)\n    ctx.later(0, \"astray.end\", write = [\"k\"])\n\ndef end(objects, args):\n    fail(\"a typo\")\n")
	c.admin("POST", "/v1/call/astray.begin", `{"write":["k"]}`)
	var serial, refused atomic.Int64
	for _, p := range c.Members() { // they go on, since logs count as memory too, and shrink
		defer c.meanwhile(time.Millisecond, func() {
			if noRoom(p.Send(rig.Request{Method: "PUT", Path: fmt.Sprintf("%sfill/%d@%s", objects, serial.Add(1), p.Region), Body: filler(200 << 10)})) {
				refused.Add(1)
				c.Sleep(100 * time.Millisecond)
			}
		})()
	}
	r.need(r.until(2*recovery, func() bool { return refused.Load() > 0 }), "the memory did not fill")
	for _, cause := range causes {
		r.Check("OPS-20", r.until(patience, func() bool { return warns(cause) }), "the status has no warning of %s", cause)
	}
}
