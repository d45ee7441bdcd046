package testrunner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/shellword"
)

const (
	// start is the time at which every test begins: 2030-01-01T00:00:00Z.
	start = object.Millis(1_893_456_000_000)
	// A result has the latest calls and printed lines, up to these numbers, each cut to maxLine bytes.
	maxCalls   = 20
	maxPrinted = 200
	maxLine    = 4096
)

// test is one run of a test, and the t that it is given.
type test struct {
	ctx     context.Context
	file    *file
	thread  *starlark.Thread
	cluster *offline.Cluster

	seed   uint64
	random *rand.Rand
	drawn  bool // whether the seed has decided anything

	calls   []call
	printed []procedure.Line
}

func newTest(ctx context.Context, f *file, seed uint64) *test {
	return &test{
		ctx: ctx, file: f, cluster: offline.New(start),
		seed: seed, random: rand.New(rand.NewPCG(seed, 0)), printed: slices.Clone(f.printed),
	}
}

func (t *test) run(name string) Result {
	result := Result{File: t.file.path, Test: name, Status: Passed, Seed: t.seed}
	if err := t.play(name); err != nil {
		result.explain(err)
	}
	result.Printed = t.printed
	if result.Status == Failed {
		for _, c := range t.calls {
			result.Calls = append(result.Calls, cut(c.String()))
		}
		result.Replay = fmt.Sprintf("fletch test %s --run %s --seed %d", shellword.Quote(t.file.path), shellword.Quote("^"+name+"$"), t.seed)
	}
	return result
}

func (t *test) play(name string) error {
	thread, done := newThread(t.ctx, t.print)
	defer done()
	t.thread = thread
	if t.file.subject != nil {
		if err := t.cluster.Deploy(t.file.subject); err != nil {
			return err
		}
	}
	if setup := t.file.globals["setup"]; setup != nil {
		if _, err := starlark.Call(thread, setup, starlark.Tuple{t}, nil); err != nil {
			return err
		}
	}
	returned, err := starlark.Call(thread, t.file.globals[name], starlark.Tuple{t}, nil)
	if err == nil && returned != starlark.None {
		return &failure{message: "the test has returned " + cut(returned.String()) + ", which nothing checks", hint: "check it with t.equal or t.true"}
	}
	return err
}

func (t *test) print(line procedure.Line) {
	line.Text = cut(line.Text)
	t.printed = keepLatest(t.printed, line, maxPrinted)
}

// draw returns a number below n.
func (t *test) draw(n int) int {
	t.drawn = t.drawn || n > 1
	return t.random.IntN(n)
}

// arguments are those of a call of one of t's methods.
type arguments struct {
	method     string
	positional starlark.Tuple
	named      []starlark.Tuple
}

func (a arguments) unpack(pairs ...any) error {
	return starlark.UnpackArgs("t."+a.method, a.positional, a.named, pairs...)
}

// methods are those of t. A test holds docs/testing.md to this list.
var methods = map[string]func(*test, arguments) (starlark.Value, error){
	"deploy": (*test).deploy, "call": (*test).call, "try_call": (*test).tryCall,
	"rejects": expecting(rejected), "refuses": expecting(refused), "fails": expecting(faulty),
	"get": (*test).get, "put": (*test).put, "delete": (*test).delete, "version": (*test).version,
	"objects": (*test).objects, "may_read": (*test).mayRead,
	"advance": (*test).advance, "set_time": (*test).setTime, "step": (*test).step, "pending": (*test).pending, "sent": (*test).sent,
	"equal": (*test).equal, "true": (*test).isTrue, "skip": (*test).skip, "choice": (*test).choice,
}

func (t *test) String() string        { return "<t>" }
func (t *test) Type() string          { return "test" }
func (t *test) Freeze()               {} // never reachable from a global
func (t *test) Truth() starlark.Bool  { return true }
func (t *test) Hash() (uint32, error) { return 0, errors.New("unhashable type: test") }

func (t *test) AttrNames() []string {
	return slices.Sorted(slices.Values(slices.AppendSeq([]string{"now"}, maps.Keys(methods))))
}

func (t *test) Attr(name string) (starlark.Value, error) {
	if name == "now" {
		return starlark.MakeInt64(int64(t.cluster.Now)), nil
	}
	method := methods[name]
	if method == nil {
		return nil, &failure{message: "t has no ." + name, hint: "it has " + strings.Join(t.AttrNames(), ", ")}
	}
	return starlark.NewBuiltin(name, func(_ *starlark.Thread, _ *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
		return method(t, arguments{name, args, kwargs})
	}), nil
}

func (t *test) choice(a arguments) (starlark.Value, error) {
	var among starlark.Indexable
	if err := a.unpack("among", &among); err != nil {
		return nil, err
	}
	if among.Len() < 1 {
		return nil, errors.New("t.choice: there is nothing to choose from")
	}
	return among.Index(t.draw(among.Len())), nil
}

// failure ends a test with more to say than a plain error has.
type failure struct {
	message, hint string
	within        []procedure.Frame // of the procedure that the test was calling
}

func (f *failure) Error() string { return f.message }

// skip ends a test that is not to run, and says why.
type skip string

func (s skip) Error() string { return string(s) }

func (t *test) skip(a arguments) (starlark.Value, error) {
	var reason string
	if err := a.unpack("reason", &reason); err != nil {
		return nil, err
	}
	return nil, skip(reason)
}

// explain fills in what has ended a test.
func (r *Result) explain(err error) {
	r.Status = Failed
	r.Message = cut(strings.TrimPrefix(err.Error(), "Starlark computation cancelled: "))
	if _, skipped := errors.AsType[skip](err); skipped {
		r.Status = Skipped
		return
	}
	for cause := err; cause != nil; cause = errors.Unwrap(cause) {
		switch cause := cause.(type) {
		case *starlark.EvalError: // there is one for each file that was loading another
			if len(r.Stack) == 0 || cause.CallStack[0].Pos.Filename() != r.Stack[0].File {
				r.Stack = append(r.Stack, procedure.Frames(cause.CallStack)...)
			}
		case *failure:
			r.Stack = append(r.Stack, cause.within...)
			r.Hint = cause.hint
		}
	}
}

func keepLatest[T any](list []T, item T, most int) []T {
	return append(list[max(len(list)+1-most, 0):], item)
}

func cut(text string) string {
	if len(text) <= maxLine {
		return text
	}
	return strings.ToValidUTF8(text[:maxLine], "") + "…"
}
