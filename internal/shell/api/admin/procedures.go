package admin

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	clocks "github.com/halden-market/fletch/internal/shell/clock"
	"github.com/halden-market/fletch/internal/shell/plaintext"
	"github.com/halden-market/fletch/internal/shell/targets"
)

func (s *Handlers) Deploy(x *Request) *problem.Problem {
	name := x.Name()
	if p := x.checkManages(); p != nil {
		return p
	}
	body, p := x.Envelope.Body(procedure.MaxSourceBytes)
	if p != nil {
		return p
	}
	x.spec = body
	source := plaintext.Decode(string(body))
	compiled, err := CheckModule(name, source)
	if err != nil {
		return problem.Invalid.Because("%v", err)
	}
	if p := cmp.Or(x.checkConfined(compiled), s.checkVersion("a builtin that the module names", compiled.Since())); p != nil {
		return p
	}
	// The other modules may have changed since a first attempt took effect.
	if set := s.rules.Current(); !x.repeatsSuccess(set.Atlas) {
		if err := cmp.Or(compiled.CheckRules(), set.CheckTargets(targets.Of(name, source, compiled))); err != nil {
			return problem.Invalid.Because("%v", err)
		}
	}
	return s.setSource(x, &atlas.Module{Name: name, Source: source}, "deploy")
}

func (x *Request) checkManages() *problem.Problem {
	if !x.Manages(x.Name()) {
		return problem.Forbidden.Because("the token may deploy only the modules of %q", x.Token.Procedures)
	}
	return nil
}

// checkConfined lets a token that has prefixes install only code that can reach no other keys.
func (x *Request) checkConfined(module *procedure.Module) *problem.Problem {
	beyond := func(prefix string) bool { return !x.Covers(prefix) }
	if bounds := module.Bounds(); len(x.Token.Prefixes) > 0 && (len(bounds) == 0 || slices.ContainsFunc(bounds, beyond)) {
		return problem.Forbidden.Because("the token may install only a source that says confine(...), with prefixes within %q", x.Token.Prefixes)
	}
	return nil
}

// RollBack needs the version to be named. If it meant "the one before", a retry would undo it.
// Only the atlas's leader can judge "from", since this proxy may lack a deploy.
func (s *Handlers) RollBack(x *Request) *problem.Problem {
	a := s.backend.Atlas()
	module, p := x.findModule(a)
	if p != nil {
		return p
	}
	old, p := findVersion(module, x.Query("to"))
	if p != nil && x.repeatsCommand(a) {
		// Its first attempt may itself have pushed that version out. The atlas's leader has
		// the answer to that, and otherwise refuses this, since no module is at such a version.
		return s.setSource(x, &atlas.Module{Name: module.Name, Version: math.MaxUint64, Source: module.Source}, "repeat a rollback of")
	} else if p != nil {
		return p
	}
	from, err := strconv.ParseUint(x.Query("from"), 10, 64)
	if x.HasQuery("from") && (err != nil || from == 0) {
		return problem.Invalid.Because("from is the version that is to be replaced, and not %.40q", x.Query("from"))
	}
	// Its targets are not checked, so that nothing which has run before can stand in the way of a rollback.
	compiled, err := CheckModule(module.Name, old.Source)
	if err != nil {
		return problem.Invalid.Because("%v", err)
	}
	if p := x.checkConfined(compiled); p != nil {
		return p
	}
	return s.setSource(x, &atlas.Module{Name: module.Name, Version: from, Source: old.Source}, "roll back to version "+strconv.FormatUint(old.Version, 10))
}

// CheckModule compiles a source, unless no cluster would take it.
func CheckModule(name, source string) (*procedure.Module, error) {
	if !operations.IsName(name) {
		return nil, fmt.Errorf("a module's name has up to 64 of A-Z a-z 0-9 _ -, unlike %.80q", name)
	}
	if !utf8.ValidString(source) { // JSON could not carry it, in an answer or in a backup
		return nil, fmt.Errorf("%s.star is not UTF-8", name)
	}
	var cpu clocks.Stopwatch
	defer cpu.Stop()
	return procedure.Check(name, source, cpu.Read)
}

func (s *Handlers) RemoveModule(x *Request) *problem.Problem {
	module, p := x.findModule(s.backend.Atlas())
	if p != nil {
		return p
	}
	return s.setSource(x, &atlas.Module{Name: module.Name}, "remove module")
}

func (s *Handlers) setSource(x *Request, module *atlas.Module, verb string) *problem.Problem {
	module.By = x.Token.Name
	module.At = s.clock.Now()
	result, p := s.command(x, atlas.Command{Deploy: module}, verb, module.Name)
	if p != nil {
		return p
	}
	return x.AnswerWith(client.Module{Name: module.Name, Version: result.ModuleVersion})
}

func (s *Handlers) ListModules(x *Request) *problem.Problem {
	set, withRemoved := s.rules.Current(), x.Query("removed") == "true"
	modules := []client.ModuleInfo{}
	for i := range set.Atlas.Modules {
		if m := &set.Atlas.Modules[i]; x.Manages(m.Name) && (withRemoved || !m.Removed()) {
			modules = append(modules, describeModule(m, set.Modules[i]))
		}
	}
	slices.SortFunc(modules, func(a, b client.ModuleInfo) int { return strings.Compare(a.Name, b.Name) })
	return x.AnswerWith(map[string]any{"modules": modules})
}

func (s *Handlers) ShowModule(x *Request) *problem.Problem {
	set := s.rules.Current()
	module, p := x.findModule(set.Atlas)
	if p != nil {
		return p
	}
	if version := x.Query("version"); version != "" {
		module, p = findVersion(module, version)
	} else if module.Removed() {
		p = problem.NotFound.Because("the module %s has been removed, and can be rolled back to version %s", module.Name, keptVersions(module))
	}
	if p != nil {
		return p
	}
	described := describeModule(module, set.DeclaredBy(module))
	described.Source = module.Source
	return x.AnswerWith(described)
}

// findModule finds the one that a request names, if its token manages that.
func (x *Request) findModule(a *atlas.Atlas) (*atlas.Module, *problem.Problem) {
	if p := x.checkManages(); p != nil {
		return nil, p
	}
	if module := a.Module(x.Name()); module != nil {
		return module, nil
	}
	return nil, problem.NotFound.Because("there is no module named %.80q", x.Name())
}

// findVersion finds a version that has a source.
func findVersion(module *atlas.Module, text string) (*atlas.Module, *problem.Problem) {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, problem.Invalid.Because("name a version of %s, one of %s, and not %.40q", module.Name, keptVersions(module), text)
	}
	if found := module.Find(version); found != nil && !found.Removed() {
		return found, nil
	}
	return nil, problem.NotFound.Because("version %d of %s is not kept, only %s", version, module.Name, keptVersions(module))
}

func keptVersions(module *atlas.Module) string {
	var versions []string
	for _, m := range append([]atlas.Module{*module}, module.Earlier...) {
		if !m.Removed() {
			versions = append(versions, strconv.FormatUint(m.Version, 10))
		}
	}
	return strings.Join(versions, ", ")
}

func describeModule(m *atlas.Module, declared operations.Declarations) client.ModuleInfo {
	info := client.ModuleInfo{
		Name: m.Name, ModuleVersion: describeVersion(m), Removed: m.Removed(),
		Procedures: append([]string{}, declared.Procedures...), Earlier: []client.ModuleVersion{},
		Priorities: map[string]client.Priority{},
	}
	for function, priority := range declared.Priorities {
		info.Priorities[function] = client.Priority(priority.String())
	}
	for i := range m.Earlier {
		info.Earlier = append(info.Earlier, describeVersion(&m.Earlier[i]))
	}
	return info
}

func describeVersion(m *atlas.Module) client.ModuleVersion {
	version := client.ModuleVersion{Version: m.Version, Bytes: len(m.Source), By: m.By}
	if m.At != 0 {
		version.At = time.UnixMilli(int64(m.At)).UTC()
	}
	return version
}

// Any caller can cause an error with bad arguments, so a procedure counts as failing only
// from this many errors, in this share of its recent calls.
const failingErrors, failingShare = 5, 0.05

func describeFailing(procedures []atlas.FailingProcedure) (failing []client.FailingProcedure) {
	for _, p := range procedures {
		if p.Errors >= failingErrors && float64(p.Errors) >= failingShare*float64(p.Calls) {
			failing = append(failing, client.FailingProcedure{Procedure: p.Name, Calls: p.Calls, Errors: p.Errors})
		}
	}
	return failing
}

func describeBusy(procedures []atlas.FailingProcedure) (busy []client.BusyProcedure) {
	for _, p := range procedures {
		if p.Runs > 0 {
			busy = append(busy, client.BusyProcedure{Procedure: p.Name, Runs: p.Runs, Costly: p.Costly, Microseconds: p.Time.Microseconds()})
		}
	}
	slices.SortFunc(busy, func(a, b client.BusyProcedure) int { return cmp.Compare(b.Microseconds, a.Microseconds) })
	return busy
}
