package scenario

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

const mailSource = `
def flood(objects, args, ctx):
    objects[0].value = 1
    ctx.send("down", "x" * 16000)

def note(objects, args, ctx):
    objects[0].value = 1
    ctx.send("sink", {})
`

// endpointQuota fills the quota of an endpoint that is down, beside a load that sends to another. Its holder then restarts, and all are dropped.
func endpointQuota(r *Run) {
	const key = "mail@osaka"
	const allMemory = 10_000 // so many messages are as large as a proxy's share for data
	o := size(3, 2)
	o.Memory = "512MiB"
	c := r.start(o)
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "3600")
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	r.cleanup(down.Close)
	c.admin("PUT", "/v1/endpoints/down", fmt.Sprintf(`{"url":%q}`, down.URL))
	c.deploy("mail", mailSource)
	c.startLoad(40)
	c.blameFromNow("LATER-12 LATER-13")
	mail := func(procedure string) rig.Request {
		return rig.Request{Method: "POST", Path: "/v1/call/mail." + procedure, Body: `{"write":["` + key + `"]}`}
	}
	var refusal atomic.Pointer[record.Answer]
	var sent atomic.Int64
	r.need(r.until(2*recovery, func() bool {
		c.crowd(16, time.Second, func(int) {
			reply := c.first().Send(mail("flood"))
			if reply.Status == 200 {
				sent.Add(1)
			} else if strings.Contains(reply.Body, "endpoint") {
				refusal.Store(&reply.Answer)
			}
		})
		return refusal.Load() != nil || sent.Load() > allMemory
	}), "only %d messages could be sent", sent.Load())
	r.Logf("the quota is %d messages", sent.Load())
	c.demand("LATER-12", "a call beyond the quota", *cmp.Or(refusal.Load(), &record.Answer{Status: 200}), 429, "endpoint")
	othersGoOn := func() {
		c.demand("LATER-12", "a call that sends to another endpoint", c.repeat(mail("note")).Answer, 200)
		c.demand("LATER-12", "a new object", c.Insist(load.Put("new/"+load.NewID()+"@osaka", 1), failover).Answer, 200)
	}
	othersGoOn()
	holder := c.holder(key)
	rig.Kill(holder)
	othersGoOn()
	c.startAll(holder)
	c.becomesWhole("a restart")

	dropped := exit(c.Command(c.first(), "follow-ups", "drop", "--all", "--state", "pending", "--for", "down"))
	c.demand("LATER-13", "fletch follow-ups drop --all", dropped, 0)
	r.sleep(time.Second)
	c.mustFinish()
	c.demand("LATER-13", "the counts afterwards", c.repeat(rig.Request{Path: "/v1/follow-ups?limit=0"}).Answer, 200, `"pending":0`)
	c.demand("LATER-13", "a call afterwards", c.repeat(mail("flood")).Answer, 200)
}
