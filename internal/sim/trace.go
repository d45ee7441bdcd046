package sim

import (
	"fmt"
	"log/slog"
	"reflect"
	"strings"

	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Violation is a broken promise. The simulator panics with one the moment that
// it sees it, so that the stack shows what the core was doing.
type Violation string

func (v Violation) Error() string { return string(v) }

func violate(format string, args ...any) { panic(Violation(fmt.Sprintf(format, args...))) }

// digest sums up all that happened, so that two runs can be told apart.
type digest uint64

func (d *digest) add(words ...uint64) {
	for _, w := range words {
		*d = (*d<<5 | *d>>59 ^ digest(w)) * 0x9e3779b97f4a7c15
	}
}

func (c *Cluster) tracef(format string, args ...any) {
	if c.options.Trace != nil {
		_, _ = fmt.Fprintf(c.options.Trace, "%11.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (c *Cluster) traces(detail Detail) bool {
	return c.options.Trace != nil && c.options.Detail >= detail && c.now >= c.options.Since
}

func (c *Cluster) traceMessage(fate string, from, to *life, m wire.Message) {
	_, raft := m.(*replica.Message)
	if !c.traces(Messages) || raft && !c.traces(Everything) {
		return
	}
	c.tracef("p%d>p%d %s%s %s", from.id, to.id, Kind(m), brief(m), fate)
}

func brief(v any) string {
	var text strings.Builder
	describe(&text, reflect.ValueOf(v))
	return text.String()
}

// describe writes a value briefly: pointers followed, zero fields left out, and
// long lists cut short.
func describe(w *strings.Builder, v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			describe(w, v.Elem())
		}
	case reflect.Struct:
		describeStruct(w, v)
	case reflect.Slice:
		describeSlice(w, v)
	case reflect.String:
		line, _, _ := strings.Cut(v.String(), "\n")
		w.WriteString(line)
	case reflect.Func:
		w.WriteString("func")
	default:
		fmt.Fprint(w, v)
	}
}

func describeStruct(w *strings.Builder, v reflect.Value) {
	w.WriteByte('{')
	gap := ""
	for i := range v.NumField() {
		if field := v.Field(i); !field.IsZero() {
			w.WriteString(gap + v.Type().Field(i).Name + ":")
			describe(w, field)
			gap = " "
		}
	}
	w.WriteByte('}')
}

func describeSlice(w *strings.Builder, v reflect.Value) {
	const most = 16
	if v.Type() == reflect.TypeFor[[]byte]() {
		fmt.Fprintf(w, "%dB", v.Len())
		return
	}
	w.WriteByte('[')
	for i := range min(v.Len(), most) {
		if i > 0 {
			w.WriteByte(' ')
		}
		describe(w, v.Index(i))
	}
	if v.Len() > most {
		fmt.Fprintf(w, " and %d more", v.Len()-most)
	}
	w.WriteByte(']')
}

// logger sends a core's log to the trace, under the simulated time.
func (c *Cluster) logger(m *Machine) *slog.Logger {
	if c.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	terse := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
			return slog.Attr{}
		}
		return a
	}
	return slog.New(slog.NewTextHandler(logWriter{m}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: terse}))
}

type logWriter struct{ machine *Machine }

func (w logWriter) Write(line []byte) (int, error) {
	w.machine.cluster.tracef("p%d %s %s", w.machine.ID(), w.machine, strings.TrimSpace(string(line)))
	return len(line), nil
}
