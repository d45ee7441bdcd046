package procedure

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.starlark.net/starlark"
)

// The reasons for which Fletch itself rejects a call. Each is followed by ": " and more.
const (
	BadArguments = "bad arguments"
	NoSuchObject = "no such object"
)

// Signature is what a module declares of a procedure. Every call is held to it, so the types that
// are written from it are true. The zero value allows everything.
type Signature struct {
	Args, Result Shape
	// Rejects are the reasons that the procedure may give, each alone or followed by ": " and more. Nil allows any.
	Rejects []string
}

// Signature returns that of a procedure, or the zero value if it has none.
func (m *Module) Signature(function string) Signature {
	if declared := m.signatures[function]; declared != nil {
		return *declared
	}
	return Signature{}
}

func (b *rulebook) signature(args starlark.Tuple, kwargs []starlark.Tuple) error {
	var (
		function          string
		arguments, result starlark.Value = starlark.String("any"), starlark.String("any")
		rejects           *starlark.List
	)
	if err := starlark.UnpackArgs("signature", args, kwargs, "procedure", &function, "args?", &arguments, "result?", &result, "rejects?", &rejects); err != nil {
		return err
	}
	if b.signatures[function] != nil {
		return fmt.Errorf("%.80s has a signature already", function)
	}
	declared, err := parseSignature(arguments, result, rejects)
	if err != nil {
		return fmt.Errorf("the signature of %.80s: %w", function, err)
	}
	if b.signatures == nil {
		b.signatures = map[string]*Signature{}
	}
	b.signatures[function] = declared
	return nil
}

func parseSignature(args, result starlark.Value, rejects *starlark.List) (s *Signature, err error) {
	s, parser := new(Signature), new(shapeParser)
	if s.Args, err = parser.parse(args); err != nil {
		return nil, fmt.Errorf("args: %w", err)
	}
	if s.Result, err = parser.parse(result); err != nil {
		return nil, fmt.Errorf("result: %w", err)
	}
	if rejects != nil {
		s.Rejects, err = parser.parseNames(rejects)
	}
	if i := slices.IndexFunc(s.Rejects, func(reason string) bool { return strings.Contains(reason, ": ") }); i >= 0 {
		return nil, fmt.Errorf("rejects: declare %q only up to its colon", s.Rejects[i])
	}
	return s, err
}

// The three checks do nothing for a procedure without a signature.

// checkArgs rejects a client's mistake, so that no client can make a procedure seem to be failing.
// A follow-up's arguments came from a procedure. Wrong ones are an error, which keeps it for an operator.
func (s *Signature) checkArgs(m *meter, args starlark.Value, scheduled bool) error {
	if s == nil {
		return nil
	}
	err := within(s.Args.check(m, args), "args")
	if _, wrong := errors.AsType[*misfit](err); wrong && !scheduled {
		return rejection(BadArguments + ": " + err.Error())
	}
	return err
}

func (s *Signature) checkResult(m *meter, result starlark.Value) error {
	if s == nil {
		return nil
	}
	return within(s.Result.check(m, result), "by its signature, result")
}

// checkRejection takes whatever has stopped a procedure.
func (s *Signature) checkRejection(err error) error {
	given, deliberate := errors.AsType[rejection](err)
	reason, _, _ := strings.Cut(string(given), ": ")
	if s == nil || s.Rejects == nil || !deliberate || reason == NoSuchObject || reason == BadArguments || slices.Contains(s.Rejects, reason) {
		return err
	}
	undeclared := &starlark.EvalError{Msg: fmt.Sprintf("reject: the procedure's signature does not list %.80q", reason)}
	if failure, located := errors.AsType[*starlark.EvalError](err); located {
		undeclared.CallStack = failure.CallStack
	}
	return undeclared
}
