package scenario

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"

	"promisecheck/rig"
)

const tillSource = `
load("fees.star", "FEE")

def pay(objects, amount):
    till = objects[0].value or []
    till.append(round(amount * 1.075) + FEE)
    objects[0].value = till
    if sum(till) < 0:
        reject("short by " + zfill(-sum(till), 5))
    return {"fee": FEE, "sum": sum(till), "seal": hmac_sha256("k", json.encode(till))}
`

// modules has fletch test replay what a cluster has answered. It then rolls back a module of two files, and deploys some that must be refused.
func modules(r *Run) {
	c := r.start(size(3, 1))
	write := func(name, text string) string {
		r.must(os.WriteFile(r.scratch(name), []byte(text), 0o600))
		return r.scratch(name)
	}
	deployWith := func(fees string) (int, string) {
		write("fees.star", fees)
		return c.Command(c.first(), "deploy", write("till.star", tillSource))
	}
	pay := func(amount int) rig.Reply {
		return c.insist("osaka", "till.pay", fmt.Sprintf(`{"write":["till"],"args":%d}`, amount))
	}

	c.demand("PROC-12", "a deploy of two files", exit(deployWith("FEE = 3")), 0)
	test := []string{"def test_as_the_cluster(t):"}
	for range 40 {
		var answer struct {
			Result json.RawMessage
			Detail string
		}
		amount := rand.IntN(200) - 120
		r.need(pay(amount).Into(&answer), "a call got no answer")
		args := fmt.Sprintf(`"till.pay", write = ["till"], args = %d`, amount)
		if answer.Result != nil {
			test = append(test, fmt.Sprintf("t.equal(t.call(%s), %s)", args, answer.Result))
		} else {
			test = append(test, fmt.Sprintf("t.equal(t.try_call(%s).reason, %q)", args, answer.Detail))
		}
	}
	c.demand("PROC-13", "fletch test", exit(c.Command(nil, "test", write("till_test.star", strings.Join(test, "\n    ")))), 0, "1 passed")

	c.demand("PROC-12", "a deploy of a new loaded file", exit(deployWith("FEE = 4")), 0)
	c.demand("PROC-12", "a call after it", pay(1000).Answer, 200, `"fee":4`)
	c.demand("PROC-12", "a rollback", exit(c.Command(c.first(), "procedures", "rollback", "till")), 0)
	c.demand("PROC-12", "a rule in a loaded file", exit(deployWith("FEE = 5\nallow_read(\"till\")")), 1, "allow_read")
	missing := "def f(objects, args, ctx):\n    ctx.later(0, \"till.refund\", write = [\"till\"])\n"
	c.demand("PROC-12", "a deploy that names a missing procedure", c.first().Do("PUT", "/v1/procedures/late", missing).Answer, 400, "refund")
	c.demand("PROC-12", "a call after all that", pay(1000).Answer, 200, `"fee":3`)
}

// ignoredParts sends writes with a part that their routes would ignore, or that was changed on the way.
func ignoredParts(r *Run) {
	c := r.start(size(3, 1))
	c.admin("PUT", objects+"k", "1")
	for what, request := range map[string]rig.Request{
		"an unknown parameter":  {Method: "PUT", Path: objects + "k?if_version=9", Body: "2"},
		"a repeated parameter":  {Method: "PUT", Path: objects + "?key=k&key=l", Body: "2"},
		"a delete with a body":  {Method: "DELETE", Path: objects + "k", Body: `{"if":9}`},
		"a txn with If-Match":   {Method: "POST", Path: "/v1/txn", Body: `{"put":{"k":2}}`, Headers: []string{`If-Match: "9"`}},
		"a put of a range":      {Method: "PUT", Path: objects + "k", Body: "2", Headers: []string{"Content-Range: bytes 0-0/2"}},
		"a path that was moved": {Method: "PUT", Path: objects + "k", Body: "2", Headers: []string{"Fletch-Target: " + objects + "a/../k"}},
		"a blank ID":            {Method: "PUT", Path: objects + "k", Body: "2", Headers: []string{withID("")}},
	} {
		request.Alone = true
		c.demand("API-8", what, c.first().Ask(request).Answer, 400)
	}
	c.demand("API-8", "the object afterwards", c.first().Do("GET", objects+"k", "").Answer, 200, `"value":1}`)
}
