package operations

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/targets"
)

// RuleIndex has what the modules of the newest atlas allow users.
type RuleIndex struct {
	backend   Backend
	latest    atomic.Pointer[RuleSet]
	compiling sync.Mutex
}

func NewRuleIndex(backend Backend) *RuleIndex { return &RuleIndex{backend: backend} }

// RuleSet is never changed.
type RuleSet struct {
	Atlas   *atlas.Atlas
	Modules []Declarations // of each of atlas.Modules
	// Priorities has those that the modules declare, by module.function.
	Priorities map[string]object.Priority
	// edition counts the changes of the modules. Most new atlases leave them alone.
	edition uint64
}

// Declarations are what the API keeps of a compiled module.
type Declarations struct {
	allow.Rules
	Procedures []string
	Priorities map[string]object.Priority
	targets    []targets.Target
}

func (i *RuleIndex) Current() *RuleSet {
	if set := i.latest.Load(); set != nil && set.Atlas == i.backend.Atlas() {
		return set
	}
	i.compiling.Lock()
	defer i.compiling.Unlock()
	earlier, next := i.latest.Load(), &RuleSet{Atlas: i.backend.Atlas(), Priorities: map[string]object.Priority{}}
	for at := range next.Atlas.Modules {
		next.Modules = append(next.Modules, earlier.DeclaredBy(&next.Atlas.Modules[at]))
		for function, priority := range next.Modules[at].Priorities {
			next.Priorities[next.Atlas.Modules[at].Name+"."+function] = priority
		}
	}
	if earlier != nil {
		next.edition = earlier.edition
		if !slices.EqualFunc(earlier.Atlas.Modules, next.Atlas.Modules, sameCode) {
			next.edition++
		}
	}
	i.latest.Store(next)
	return next
}

func sameCode(a, b atlas.Module) bool { return a.Name == b.Name && a.Source == b.Source }

// DeclaredBy compiles a module, unless the set has it already. The set may be nil.
func (s *RuleSet) DeclaredBy(module *atlas.Module) Declarations {
	if s != nil {
		same := func(m atlas.Module) bool { return sameCode(m, *module) }
		if at := slices.IndexFunc(s.Atlas.Modules, same); at >= 0 {
			return s.Modules[at]
		}
	}
	compiled, err := procedure.Compile(module.Name, module.Source)
	if err != nil { // the API has refused any that does not compile
		return Declarations{}
	}
	return Declarations{compiled.Rules(), compiled.Procedures(), compiled.Priorities(), targets.Of(module.Name, module.Source, compiled).Targets}
}

// CheckTargets reports a procedure that some module would schedule in vain after a deploy.
func (s *RuleSet) CheckTargets(next targets.Module) error {
	err := next.CheckTargets(s.ProceduresOf)
	had, _ := s.ProceduresOf(next.Name)
	for at := range s.Modules {
		if s.Atlas.Modules[at].Name != next.Name {
			err = cmp.Or(err, next.CheckKeeps(had, s.Modules[at].targets))
		}
	}
	return err
}

// ProceduresOf lists those of a module that is deployed.
func (s *RuleSet) ProceduresOf(module string) (procedures []string, found bool) {
	at := slices.IndexFunc(s.Atlas.Modules, func(m atlas.Module) bool { return m.Name == module && !m.Removed() })
	if at < 0 {
		return nil, false
	}
	return s.Modules[at].Procedures, true
}

// mayRead asks every module, since keys belong to none.
func (s *RuleSet) mayRead(user *object.User, keys ...object.Key) *problem.Problem {
	for _, key := range keys {
		if !slices.ContainsFunc(s.Modules, func(r Declarations) bool { return r.MayRead(user, key) }) {
			return problem.Forbidden.Because("no rule lets this user, whose {sub} is %s, read %q", user.Subject, key)
		}
	}
	return nil
}

// mayCall gives the same answer for a procedure that does not exist as for one that is not for users.
func (s *RuleSet) mayCall(op *object.Operation) *problem.Problem {
	rules := &allow.Rules{}
	if at := slices.IndexFunc(s.Atlas.Modules, func(m atlas.Module) bool { return m.Name == op.Call.Module }); at >= 0 {
		rules = &s.Modules[at].Rules
	}
	return forbidCall(rules, op)
}

func forbidCall(rules *allow.Rules, op *object.Operation) *problem.Problem {
	if _, allowed := rules.MayCall(op); !allowed {
		return problem.Forbidden.Because("%.2000s", rules.Explain(op))
	}
	return nil
}

// mayCall checks a call against the rules for users, or against a service token's procedures and prefixes.
func (x *Request) mayCall(op *object.Operation) *problem.Problem {
	if x.Identity != nil {
		return x.Rules.mayCall(op)
	}
	named := func(name string) bool {
		module, function, _ := strings.Cut(name, ".")
		return module == op.Call.Module && (function == "*" || function == op.Call.Function)
	}
	if allowed := x.Token.Procedures; len(allowed) > 0 && !slices.ContainsFunc(allowed, named) {
		return problem.Forbidden.Because("this token may call only %s", strings.Join(allowed, ", "))
	}
	return x.MayTouch(op.Keys...)
}
