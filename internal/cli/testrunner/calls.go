package testrunner

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.starlark.net/starlark"
	"go.starlark.net/starlarkstruct"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/users"
)

// outcome says how a call has ended.
type outcome string

const (
	succeeded outcome = "succeeded"
	rejected  outcome = "rejected"
	refused   outcome = "refused"
	faulty    outcome = "error"
)

// call is one that a test has made, or a follow-up that it has let run.
type call struct {
	at object.Millis
	offline.Request
	offline.Answer
}

func (c *call) outcome() outcome {
	switch {
	case c.Err == nil:
		return succeeded
	case c.Err.Faulty:
		return faulty
	case c.Err.Outcome == client.Rejected:
		return rejected
	}
	return refused
}

func (c *call) ending() string {
	switch c.outcome() {
	case succeeded:
		return "returned " + string(c.Result)
	case faulty:
		return "had an error: " + c.Err.Detail
	}
	return fmt.Sprintf("was %s: %s", c.outcome(), c.Err.Detail)
}

func (c *call) String() string {
	words := []string{sinceStart(c.at), c.Procedure}
	if c.Scheduled {
		words = append(words, "(follow-up)")
	}
	if c.User != nil {
		words = append(words, "user="+c.User.Subject)
	}
	if len(c.Write) > 0 {
		words = append(words, "write="+strings.Join(c.Write, ","))
	}
	if len(c.Read) > 0 {
		words = append(words, "read="+strings.Join(c.Read, ","))
	}
	if args := string(offline.OrNull(c.Args)); args != "null" {
		words = append(words, "args="+args)
	}
	return strings.Join(append(words, c.ending()), " ")
}

func sinceStart(at object.Millis) string {
	const longest = object.Millis(366 * 24 * time.Hour / time.Millisecond)
	if at < start || at > start+longest {
		return time.UnixMilli(int64(at)).UTC().Format(time.RFC3339Nano)
	}
	return "+" + (time.Duration(at-start) * time.Millisecond).String()
}

func (t *test) deploy(a arguments) (starlark.Value, error) {
	var path, name, shipped string
	err := a.unpack("file?", &path, "module?", &name, "library?", &shipped)
	var m *offline.Module
	switch {
	case err != nil:
	case path != "" && shipped == "":
		m, err = t.file.modules.get(origin{beside(caller(t.thread).File, path), name})
	case shipped != "" && path == "" && name == "":
		m, err = t.file.modules.get(origin{name: shipped})
	default:
		err = errors.New(`t.deploy takes a file, like t.deploy("shop.star"), or else a library, like t.deploy(library = "allot")`)
	}
	if err != nil {
		return nil, err
	}
	return starlark.None, t.cluster.Deploy(m)
}

func (t *test) call(a arguments) (starlark.Value, error) {
	c, err := t.request(a)
	if err != nil {
		return nil, err
	}
	if c.outcome() != succeeded {
		return nil, unexpected(c, "")
	}
	return decode(t.thread, c.Result)
}

// tryCall leaves it to the test what a call's end means, unless that is a bug.
func (t *test) tryCall(a arguments) (starlark.Value, error) {
	c, err := t.request(a)
	if err != nil {
		return nil, err
	}
	if c.outcome() == faulty {
		return nil, unexpected(c, "")
	}
	fields := starlark.StringDict{"ok": starlark.Bool(c.Err == nil), "outcome": starlark.String(c.outcome()), "reason": starlark.None}
	if c.Err != nil {
		fields["reason"] = starlark.String(c.Err.Detail)
	}
	fields["result"], err = decode(t.thread, c.Result)
	return starlarkstruct.FromStringDict(starlark.String("answer"), fields), err
}

// expecting makes a method like call, whose call must end in some other way, with some words in its reason.
func expecting(want outcome) func(*test, arguments) (starlark.Value, error) {
	return func(t *test, a arguments) (starlark.Value, error) {
		words, isText := "", false
		if len(a.positional) > 1 || len(a.positional) == 1 && slices.ContainsFunc(a.named, namesProcedure) {
			words, isText = starlark.AsString(a.positional[0])
		}
		if !isText {
			return nil, fmt.Errorf(`t.%s takes some words of the reason, and then what t.call takes, like t.%[1]s("sold out", "shop.hold", write = [CART])`, a.method)
		}
		a.positional = a.positional[1:]
		c, err := t.request(a)
		if err != nil {
			return nil, err
		}
		if c.outcome() != want || !strings.Contains(c.Err.Detail, words) {
			return nil, unexpected(c, fmt.Sprintf("\nwant: %s, with %q", want, words))
		}
		return starlark.String(c.Err.Detail), nil
	}
}

func namesProcedure(named starlark.Tuple) bool { return named[0] == starlark.String("procedure") }

// request makes the call that some arguments describe.
func (t *test) request(a arguments) (*call, error) {
	r := offline.Request{Region: offline.DefaultRegion}
	var args, user starlark.Value = starlark.None, starlark.None
	err := a.unpack("procedure", &r.Procedure, "write?", (*keyList)(&r.Write), "read?", (*keyList)(&r.Read), "args?", &args, "user?", &user, "region?", &r.Region)
	if err != nil {
		return nil, err
	}
	if err := t.checkDeployed(r.Procedure); err != nil {
		return nil, err
	}
	if r.Args, err = procedure.Encode(args); err != nil {
		return nil, fmt.Errorf("t.%s: args: %w", a.method, err)
	}
	if user != starlark.None {
		if r.User, err = userOf(user); err != nil {
			return nil, fmt.Errorf("t.%s: user: %w", a.method, err)
		}
	}
	return t.record(r, t.cluster.Call(r)), nil
}

// record keeps a call, and what it has printed, for the report.
func (t *test) record(r offline.Request, answer offline.Answer) *call {
	for _, line := range answer.Printed {
		t.print(line)
	}
	c := call{t.cluster.Now, r, answer}
	t.calls = keepLatest(t.calls, c, maxCalls)
	return &c
}

// checkDeployed keeps a misspelt name from passing for a call that the rules have refused.
func (t *test) checkDeployed(name string) error {
	f := &failure{message: "there is no procedure " + name}
	module, function, named := strings.Cut(name, ".")
	switch m := t.cluster.Module(module); {
	case !named:
		f.hint = "a procedure is named like module.function"
	case m == nil:
		f.hint = fmt.Sprintf(`no module %s is deployed; add t.deploy("%[1]s.star") to the test, or to def setup(t)`, module)
	case !m.Has(function):
		f.hint = module + " has " + strings.Join(m.Procedures(), ", ")
	default:
		return nil
	}
	return f
}

func unexpected(c *call, wanted string) error {
	f := &failure{message: c.Procedure + " " + c.ending() + wanted, within: c.Stack}
	switch {
	case wanted == "" && c.outcome() == rejected:
		f.hint = "if it should be, use t.rejects in place of t.call"
	case wanted != "" && c.outcome() == refused:
		f.hint = "a call that is refused never runs; t.refuses expects that"
	}
	if c.Scheduled {
		f.message = "the follow-up " + f.message
	}
	return f
}

// userOf takes a token's claims, or its "sub" alone.
func userOf(claims starlark.Value) (*object.User, error) {
	payload, err := procedure.Encode(claims)
	if err != nil {
		return nil, err
	}
	if _, isSubject := claims.(starlark.String); isSubject {
		payload = fmt.Appendf(nil, `{"sub":%s}`, payload)
	}
	return users.Assume(payload)
}

// keyList unpacks a list of strings. Whether they are keys is for the cluster to say.
type keyList []string

func (l *keyList) Unpack(v starlark.Value) error {
	list, isList := v.(starlark.Iterable)
	if !isList {
		return fmt.Errorf("got %s, want a list of keys", v.Type())
	}
	for element := range starlark.Elements(list) {
		key, isText := starlark.AsString(element)
		if !isText {
			return fmt.Errorf("a key is a string, not of type %s", element.Type())
		}
		*l = append(*l, key)
	}
	return nil
}
