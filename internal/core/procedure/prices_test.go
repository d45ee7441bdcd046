//go:build slow || quiet

package procedure

import (
	"fmt"
	"runtime/metrics"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/collide"
)

// hostile values are cheap to make, and each is the worst input of something.
var hostile = []string{
	`None`, `0`, `-1`, `3000000`, `1 << 500`, `5e-324`, `1e308`, `""`, `"a"`, `" "`,
	`"a" * 60000`, `"a" * 20000 + "aaxMfYA"`, `"AYfMxaa" + "a" * 20000`, `b"a" * 60000`, `b"a" * 20000 + b"aaxMfYA"`,
	`"a " * 10000`, `"\n" * 20000`, `"ǅ" * 10000`, `"\x01" * 100000`, `"9" * 1100`,
	`"é"[:1] * 5000`, `"é" + "b" * 1500 + "a"`, `"é" * 750 + "é"[:1]`,
	`"{0!r}" * 100`, `"{a!r}" * 100`, `"%s"`, `"%(a)r" * 100`,
	`[""] * 1000`, `(0,) * 10000`, `[1, "a"] * 1000`, `[many("a" * 200000)] * 2000`,
	`_nest([0] * 2000, 142)`, `_nest([0] * 2000, 143)`, `_nest([[]] * 2000, 190)`,
	`[_nest([0] * 1000 + [i], 8) for i in range(19, 0, -1)]`,
	`[1 << 500, 1e150] * 200`, `[(1 << 500,) * 50] * 20`, `[(float(1 << 500),) * 50] * 20`,
	`TWINS`, `[(s, 0) for s in TWINS]`, `{s: 0 for s in TWINS[:600]}`, `[(i << 16, 0) for i in range(2000)]`,
	`[((0,) * 200 + (i << 32,), 0) for i in range(62)]`, `{"a": "\x01" * 20000}`, `{"\x01" * 100000: 0}`,
	`range(10000)`, `range(1 << 62)`, `range(-(1 << 62), (1 << 62) - 1)`,
	`("a" * 10000).elems()`, `("é" * 10000).codepoints()`, `(b"a" * 10000).elems()`,
	`lambda *a, **k: a`, `_growing_keys()`, `("a" * 20000).join`, `list`,
}

const hostileHelpers = `
def _nest(v, depth):
    for _ in range(depth):
        v = [v]
    return v

def _growing_keys():
    keys = []
    def key(x):
        keys.append([])
        if len(keys) % 19 == 0:
            for k in keys[-19:-17]:
                k.append([[[0] * 100] * 100] * 100)
        return keys[-1]
    return key
`

// form is a statement on the values a and b. If it calls a method, a must have the type.
type form struct{ statement, receiver string }

// everyForm takes the names from the interpreter, so that none can be forgotten.
func everyForm() map[string][]form {
	forms := map[string][]form{}
	for _, name := range append(new(rulebook).declare(new(meter).environment()).Keys(), "json.encode", "json.decode") {
		for _, args := range []string{"a", "*a", "**a", "a, b", "a, key = b", "sep = b, *a", "*a, **b", "a, 'value', b"} {
			if name[0] >= 'a' {
				forms[name] = append(forms[name], form{statement: name + "(" + args + ")"})
			}
		}
	}
	for _, receiver := range []starlark.HasAttrs{starlark.String(""), starlark.Bytes(""), new(starlark.List), new(starlark.Dict)} {
		for _, name := range receiver.AttrNames() {
			for _, args := range []string{"", "b", "*b", "**b", "a = b", "b, 3000000", "b, b", "'a', b", "'', b", "0, b"} {
				forms[name] = append(forms[name], form{"a." + name + "(" + args + ")", receiver.Type()})
			}
		}
	}
	const operators = "+ - * / // % & | ^ << >> += -= *= /= //= %= &= |= ^= <<= >>= == != < <= > >= in"
	for op := range strings.FieldsSeq(operators) {
		forms["operators"] = append(forms["operators"], form{statement: "a " + op + " b"})
	}
	for _, statement := range []string{
		"-a", "~a", "a not in b", "a[b]", "a[b] = 0", "a[b] += 0", "a[b:]", "a[::b]", "a.nothing", "x, y = a",
		"{a: b}", "{x: 0 for x in a}", "{x: y for x, y in a}", "b(a)", "b(*a)", "b(**a)", "[a] == [b]", "a in [b]",
	} {
		forms["statements"] = append(forms["statements"], form{statement: statement})
	}
	return forms
}

// Nothing can stop a builtin once it runs, so the limits hold only if every price is right. This tries
// every builtin, method and operator on every pair of hostile values, which takes some minutes.
func tryEveryForm(t *testing.T, newClock func(*testing.T) Clock) {
	var source strings.Builder
	source.WriteString(hostileHelpers + "TWINS = [")
	for member := range strings.SplitSeq(strings.Trim(collide.Dict(2000), "{}"), `":0,`) {
		source.WriteString(strconv.Quote(member[1:9]) + ",")
	}
	source.WriteString("]\n")
	for i, expr := range hostile {
		fmt.Fprintf(&source, "def make%d():\n    return %s\n", i, expr)
	}
	for name, forms := range everyForm() {
		t.Run(name, func(t *testing.T) {
			used := newClock(t)
			for _, f := range forms {
				m := mustCompile(t, source.String()+"def f(a, b):\n    "+f.statement+"\n").idle[0]
				if complaint := firstOverrun(t, m, f, used); complaint != "" {
					t.Errorf("%s with %s", f.statement, complaint)
				}
			}
		})
	}
}

// operand is a hostile value, and the size of the largest dict in it.
type operand struct {
	value  starlark.Value
	widest int
}

func makeOperand(t *testing.T, m *machine, i int) operand {
	m.meter.forget()
	m.meter.reset(0, nil, MaxTime)
	value, err := starlark.Call(&m.meter.thread, m.procedures[fmt.Sprint("make", i)], nil, nil)
	if err != nil {
		t.Fatal(hostile[i], err)
	}
	return operand{value, m.meter.widest}
}

func firstOverrun(t *testing.T, m *machine, f form, used Clock) string {
	const mostTime, mostBytes, tries = 30 * StepTime, 20 * bytesPerStep, 8 // for each step; the collector may disturb a try
	var bs []operand
	for j := range hostile {
		bs = append(bs, makeOperand(t, m, j))
	}
	for i := range hostile {
		a := makeOperand(t, m, i)
		if f.receiver != "" && f.receiver != a.value.Type() {
			continue
		}
		for j, b := range bs {
			for try := 1; ; try++ {
				length := starlark.Len(a.value)
				took, bytes := costOfAStep(m, a, b, used)
				if starlark.Len(a.value) != length {
					a = makeOperand(t, m, i)
				}
				if took <= mostTime && bytes <= mostBytes {
					break
				} else if try == tries {
					return fmt.Sprintf("a = %s and b = %s: %v and %d bytes for each step", hostile[i], hostile[j], took, bytes)
				}
			}
		}
	}
	return ""
}

func costOfAStep(m *machine, a, b operand, used Clock) (took time.Duration, bytes uint64) {
	const overhead = 2000 // steps
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	m.meter.forget()
	m.meter.reset(max(a.widest, b.widest), nil, 4*time.Millisecond)
	metrics.Read(allocated)
	before, began := allocated[0].Value.Uint64(), used()
	if _, err := starlark.Call(&m.meter.thread, m.procedures["f"], starlark.Tuple{a.value, b.value}, nil); err != nil {
		describe(err)
	}
	took = used() - began
	metrics.Read(allocated)
	steps := overhead + min(m.meter.thread.Steps, m.meter.maxSteps)
	return took / time.Duration(steps), (allocated[0].Value.Uint64() - before) / steps
}
