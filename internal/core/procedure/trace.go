package procedure

import (
	"errors"
	"strings"

	"go.starlark.net/starlark"

	"github.com/halden-market/fletch/internal/core/object"
)

// Trace is what a call shows to somebody who is debugging it. A proxy never makes one.
type Trace struct {
	Printed []Line
	// Stack is where the call was rejected or went wrong, outermost first. It is empty if none of its code was running.
	Stack []Frame
}

// Frame is a place in a function.
type Frame struct {
	File     string `json:"file"`
	Line     int    `json:"line"`
	Function string `json:"function"`
}

// Line is what one print has written.
type Line struct {
	Frame
	Text string `json:"text"`
}

// RunTraced is RunOn with a trace. The call has the same effects, and takes the same steps.
func (m *Module) RunTraced(shelf Shelf, ctx object.Context, op *object.Operation, values []object.Value) (object.Effects, Trace) {
	var trace Trace
	effects, _ := m.run(shelf, ctx, op, values, nil, MaxTime, &trace)
	return effects, trace
}

// Frames leaves the built-in functions out of a stack.
func Frames(stack starlark.CallStack) (frames []Frame) {
	for _, frame := range stack {
		if frame.Pos.Line > 0 {
			frames = append(frames, Frame{File: frame.Pos.Filename(), Line: int(frame.Pos.Line), Function: frame.Name})
		}
	}
	return frames
}

func (t *Trace) stopped(err error) {
	if t == nil {
		return
	}
	if failure, ok := errors.AsType[*starlark.EvalError](err); ok {
		t.Stack = Frames(failure.CallStack)
	}
}

// printer keeps what a traced call prints. Printing costs a call nothing, as on a proxy, so it has a meter of its own.
type printer struct {
	trace *Trace
	meter *meter
}

func (t *Trace) printer() *printer {
	if t == nil {
		return nil
	}
	return &printer{trace: t, meter: newMeter()}
}

// print never fails, whatever its arguments.
func (m *meter) print(thread *starlark.Thread, _ *starlark.Builtin, args starlark.Tuple, kwargs []starlark.Tuple) (starlark.Value, error) {
	if p := m.printer; p != nil && p.meter.exhausted == nil {
		stack := Frames(thread.CallStack())
		p.trace.Printed = append(p.trace.Printed, Line{stack[len(stack)-1], p.format(args, kwargs)})
	}
	return starlark.None, nil
}

func (p *printer) format(args starlark.Tuple, kwargs []starlark.Tuple) string {
	const stepsPerLine = 100
	separator := " "
	_ = starlark.UnpackArgs("print", nil, kwargs, "sep?", &separator)
	_ = p.meter.pay(stepsPerLine + len(args)*len(separator)/bytesPerStep) // the next payment fails too
	if err := p.meter.deep(args); p.meter.exhausted != nil {
		return "(the call has printed too much, and the rest is left out)"
	} else if err != nil {
		return "(" + err.Error() + ")"
	}
	words := make([]string, len(args))
	for i, arg := range args {
		if text, isText := starlark.AsString(arg); isText {
			words[i] = text
		} else {
			words[i] = arg.String()
		}
	}
	return strings.Join(words, separator)
}
