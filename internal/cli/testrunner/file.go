package testrunner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	starlarkjson "go.starlark.net/lib/json"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"github.com/halden-market/fletch/internal/cli/offline"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

// maxSteps ends a test that loops for ever. The calls that it makes have their own limit.
const maxSteps = 100_000_000

// file is a file of tests whose top level has run.
type file struct {
	path    string
	globals starlark.StringDict
	tests   []string        // in the order of the source
	subject *offline.Module // which the file is named after, or nil
	modules *modules
	printed []procedure.Line // by the top level
}

func loadFile(ctx context.Context, path string, modules *modules) (*file, error) {
	f := &file{path: path, modules: modules}
	l := loader{ctx: ctx, loaded: map[string]starlark.StringDict{}, print: func(line procedure.Line) { f.printed = keepLatest(f.printed, line, maxPrinted) }}
	var err error
	if f.globals, err = l.load(path); err != nil {
		return nil, err
	}
	if f.tests, err = testsAmong(f.globals); err != nil {
		return nil, err
	}
	subject := strings.TrimSuffix(path, suffix) + ".star"
	if _, err := os.Stat(subject); errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	f.subject, err = modules.get(origin{path: subject})
	return f, err
}

func testsAmong(globals starlark.StringDict) (names []string, err error) {
	for _, name := range globals.Keys() {
		function, is := globals[name].(*starlark.Function)
		if !is || !strings.HasPrefix(name, "test_") {
			continue
		}
		if function.NumParams() == 0 {
			return nil, fmt.Errorf("%s: a test takes a parameter, like def %s(t)", function.Position(), name)
		}
		names = append(names, name)
	}
	if len(names) == 0 {
		return nil, &failure{message: "the file has no tests", hint: "a test is a function whose name starts with test_, like def test_hold(t)"}
	}
	line := func(name string) int32 { return globals[name].(*starlark.Function).Position().Line }
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(line(a), line(b)) })
	return names, nil
}

// loader runs the top levels of a file of tests, and of those that it loads.
type loader struct {
	ctx    context.Context
	loaded map[string]starlark.StringDict // nil for a file whose top level is running
	print  func(procedure.Line)
}

func (l *loader) load(path string) (starlark.StringDict, error) {
	if globals, seen := l.loaded[path]; globals != nil {
		return globals, nil
	} else if seen {
		return nil, fmt.Errorf("%s loads itself", path)
	}
	l.loaded[path] = nil
	source, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(source) {
		return nil, fmt.Errorf("%s is not UTF-8", path)
	}
	thread, done := newThread(l.ctx, l.print)
	defer done()
	thread.Load = func(_ *starlark.Thread, name string) (starlark.StringDict, error) { return l.load(beside(path, name)) }
	names := procedure.Builtins()
	names["read_json"] = starlark.NewBuiltin("read_json", readJSON)
	globals, err := starlark.ExecFileOptions(procedure.Dialect, thread, path, source, names)
	if err != nil {
		return nil, hintAtAssert(err, string(source))
	}
	l.loaded[path] = globals
	return globals, nil
}

// hintAtAssert helps whoever is used to Python's tests.
func hintAtAssert(err error, source string) error {
	if bad, is := err.(syntax.Error); is && strings.HasPrefix(lineOf(source, int(bad.Pos.Line)), "assert") {
		return &failure{message: err.Error(), hint: "Starlark has no assert; write t.equal(got, want) or t.true(condition)"}
	}
	return err
}

// lineOf is without its indentation, and empty if there is no such line.
func lineOf(source string, number int) string {
	for line := range strings.Lines(source) {
		if number--; number == 0 {
			return strings.TrimSpace(line)
		}
	}
	return ""
}

func newThread(ctx context.Context, print func(procedure.Line)) (thread *starlark.Thread, done func() bool) {
	thread = &starlark.Thread{
		Print: func(thread *starlark.Thread, text string) { print(procedure.Line{Frame: caller(thread), Text: text}) },
		OnMaxSteps: func(thread *starlark.Thread) {
			thread.Cancel(fmt.Sprintf("a test may take %d steps of its own", maxSteps))
		},
	}
	thread.SetMaxExecutionSteps(maxSteps)
	return thread, context.AfterFunc(ctx, func() { thread.Cancel("interrupted") })
}

// caller is the line that has called the built-in function which is running.
func caller(thread *starlark.Thread) procedure.Frame {
	stack := procedure.Frames(thread.CallStack())
	if len(stack) == 0 {
		return procedure.Frame{}
	}
	return stack[len(stack)-1]
}

// beside resolves a path that is written in a file.
func beside(file, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

func readJSON(thread *starlark.Thread, b *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	var name string
	if err := starlark.UnpackPositionalArgs(b.Name(), args, kwargs, 1, &name); err != nil {
		return nil, err
	}
	path := beside(caller(thread).File, name)
	text, err := plaintext.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, new(jsontext.Value)); err != nil { // which is as strict as a proxy
		return nil, fmt.Errorf("%s is not JSON: %w", path, err)
	}
	return decode(thread, text)
}

// decode gives None for an empty text.
func decode(thread *starlark.Thread, text []byte) (starlark.Value, error) {
	return starlark.Call(thread, starlarkjson.Module.Members["decode"], starlark.Tuple{starlark.String(offline.OrNull(text))}, nil)
}
