package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

const comparedModule = `
allow_call("store", write = ["own/{sub}"])
allow_call("store", write = ["shared/*"], claims = {"staff": "true"})
allow_call("who", read = ["own/{sub}"])
allow_read("own/{sub}")

def store(objects, args):
    before = [o.value for o in objects]
    objects[0].value = args
    return before

def touch(objects, args):
    return len(objects[0].value)

def who(objects, args, ctx):
    return [ctx.caller and dict(ctx.caller), ctx.region, ctx.scheduled]

def say_no(objects, args, ctx):
    objects[0].value = "lost"
    ctx.later(0, "both.store", write = ["log"], args = "lost")
    reject(args)

def grow(objects, count):
    objects[0].value = len([n for n in range(count)])

def inflate(objects, count):
    objects[0].value = "x" * count

def split(objects, depth, ctx):
    objects[0].value = (objects[0].value or 0) + 1
    for _ in range(2 if depth else 0):
        ctx.later(0.05, "both.split", write = [objects[0].key], args = depth - 1)

def ask_later(objects, args, ctx):
    ctx.later(0, "both.note_who", write = ["log"])

def note_who(objects, args, ctx):
    objects[0].value = who(objects, args, ctx)
`

// comparingTest makes the calls that the cluster was given, and demands what it answered.
const comparingTest = `
def test_all_is_as_on_the_cluster(t):
    played = read_json("played.json")
    for n, step in enumerate(played["steps"]):
        call = {"write": step["write"] or [], "read": step["read"] or [], "args": step["args"], "user": step["user"], "region": "tokyo"}
        versions = {key: t.version(key) for key in step["writes"]}
        if step["outcome"] == "error":
            got = ["error", None, t.fails("", step["procedure"], **call)]
        else:
            answer = t.try_call(step["procedure"], **call)
            got = [answer.outcome, answer.result, answer.reason or ""]
        t.equal(repr(got), repr([step["outcome"], step["result"], step["reason"]]), n)
        t.equal({key: t.version(key) - version for key, version in versions.items()}, step["writes"], n)
    t.advance(minutes = 1)
    t.equal(repr(t.objects()), repr(played["objects"]))
    t.equal({key: t.may_read(key, "auth0|7") for key in played["readable"]}, played["readable"])
`

type comparedStep struct {
	Procedure string          `json:"procedure"`
	Write     []string        `json:"write"`
	Read      []string        `json:"read"`
	Args      json.RawMessage `json:"args"`
	User      map[string]any  `json:"user"`

	Outcome string          `json:"outcome"`
	Result  json.RawMessage `json:"result"`
	Reason  string          `json:"reason"`
	// Writes has how much the version has risen, of the first key if it existed before and after.
	Writes map[string]uint64 `json:"writes"`
}

func comparedSteps() (steps []*comparedStep) {
	var service map[string]any
	now := time.Now().Unix()
	ann := map[string]any{"sub": "auth0|7", "iss": issuer.ID, "aud": issuer.Audience, "iat": now, "exp": now + 3600, "age": 30, "tags": []string{"a"}}
	staff := map[string]any{"sub": "bob", "iss": issuer.ID, "staff": true}
	add := func(user map[string]any, function, write, read, args string) {
		steps = append(steps, &comparedStep{Procedure: "both." + function, Write: strings.Fields(write), Read: strings.Fields(read), Args: json.RawMessage(args), User: user})
	}
	add(service, "store", "a b", "", `{"z":1,"a":[9007199254740993,1.5,"Zoë\n<"]}`)
	add(service, "store", "a", "", `{"z":1,"a":[9007199254740993,1.5,"Zoë\n<"]}`)
	add(service, "touch", "a", "", "null")
	add(service, "store", "b", "a", "false")
	add(service, "store", "b", "", "null")
	add(service, "store", "", "a", "1")
	add(service, "say_no", "a", "", `"sold out"`)
	add(service, "say_no", "a", "", `{"retry":true}`)
	add(service, "say_no", "", "a", `"read only"`)
	add(service, "touch", "b", "", "null")
	add(service, "store", "a", "a", "1")
	add(service, "store", "é", "", "1")
	add(service, "store", "", "", "1")
	add(service, "store", "1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17", "", "1")
	add(service, "grow", "n", "", "1000")
	add(service, "inflate", "n", "", "300000")
	add(service, "inflate", "n", "", "100000000")
	add(service, "who", "", "a", "null")
	add(service, "split", "count", "", "4")
	add(service, "ask_later", "a", "", "null")
	add(ann, "who", "", "own/auth0:7C7", "null")
	add(ann, "store", "own/auth0:7C7", "", "1")
	add(ann, "store", "own/bob", "", "1")
	add(ann, "store", "shared/1", "", "1")
	add(ann, "split", "own/auth0:7C7", "", "1")
	add(ann, "store", "own/auth0:7C7", "", `"`+strings.Repeat("x", 9000)+`"`)
	add(staff, "store", "shared/1", "", "1")
	add(service, "store", "shared/1", "", "1")
	add(staff, "store", "shared/1", "", "2")
	return steps
}

func TestFletchTestAnswersAsAClusterDoes(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin, key := c.at("tokyo-1"), newKey(t)
	_, err := admin.Deploy(within(t), "both", comparedModule)
	check(t, err)
	_, err = admin.PutIssuer(within(t), "login", client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(key), Rate: 1000})
	check(t, err)
	as := func(claims map[string]any) *client.Client {
		if claims == nil {
			return admin
		}
		token, err := key.Token("", time.Hour, claims)
		check(t, err)
		return connect(t, client.Config{URLs: []string{c.Process("tokyo-1").URL}, Token: token, Timeout: longestWait})
	}

	steps, outcomes := comparedSteps(), map[string]bool{}
	for _, step := range steps {
		step.play(t, admin, as(step.User))
		outcomes[step.Outcome] = true
	}
	if len(outcomes) != 4 {
		t.Fatalf("the calls have only the outcomes %v", outcomes)
	}
	eventually(t, func() error {
		count, _ := admin.Get(within(t), "count")
		if _, err := admin.Get(within(t), "log"); err != nil || string(count.Value) != "31" {
			return fmt.Errorf("follow-ups have yet to run: %s of 31, and %v", count.Value, err)
		}
		return nil
	})
	objects, readable, ann := map[string]json.RawMessage{}, map[string]bool{}, as(map[string]any{"sub": "auth0|7"})
	for o, err := range admin.Objects(within(t), "") {
		check(t, err)
		_, err = ann.Get(within(t), o.Key)
		objects[o.Key], readable[o.Key] = o.Value, err == nil
	}

	played, err := json.Marshal(map[string]any{"steps": steps, "objects": objects, "readable": readable})
	check(t, err)
	dir := t.TempDir()
	for name, text := range map[string]string{"both.star": comparedModule, "both_test.star": comparingTest, "played.json": string(played)} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	terminal{t: t}.types("test "+dir, 0, "1 passed, 0 failed")
}

func (s *comparedStep) play(t *testing.T, admin, caller *client.Client) {
	version := func() uint64 {
		if len(s.Write) == 0 {
			return 0
		}
		o, _ := admin.Get(within(t), s.Write[0])
		return o.Version
	}
	before := version()
	answer, err := caller.Call(within(t), s.Procedure, client.Call{Write: s.Write, Read: s.Read, Args: s.Args})
	s.Outcome, s.Result, s.Writes = "succeeded", answer.Result, map[string]uint64{}
	if failure, failed := errors.AsType[*client.Error](err); failed {
		s.Outcome, s.Reason = string(failure.Outcome), failure.Detail
		if failure.Faulty {
			s.Outcome = "error"
		}
	}
	if after := version(); before > 0 && after > 0 {
		s.Writes[s.Write[0]] = after - before
	}
}
