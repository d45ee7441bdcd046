package api

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/halden-market/fletch/internal/core/allow"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/shell/api/problem"
)

// ruleIndex has what the modules of the newest atlas allow users.
type ruleIndex struct {
	backend   coreBackend
	latest    atomic.Pointer[ruleSet]
	compiling sync.Mutex
}

func newRuleIndex(backend coreBackend) *ruleIndex { return &ruleIndex{backend: backend} }

// ruleSet is never changed.
type ruleSet struct {
	atlas   *atlas.Atlas
	modules []declarations // of each of atlas.Modules
	// priorities has those that the modules declare, by module.function.
	priorities map[string]object.Priority
}

// declarations are what the API keeps of a compiled module.
type declarations struct {
	allow.Rules
	procedures []string
	priorities map[string]object.Priority
}

func (i *ruleIndex) current() *ruleSet {
	if set := i.latest.Load(); set != nil && set.atlas == i.backend.Atlas() {
		return set
	}
	i.compiling.Lock()
	defer i.compiling.Unlock()
	earlier, next := i.latest.Load(), &ruleSet{atlas: i.backend.Atlas(), priorities: map[string]object.Priority{}}
	for at := range next.atlas.Modules {
		next.modules = append(next.modules, earlier.declaredBy(&next.atlas.Modules[at]))
		for function, priority := range next.modules[at].priorities {
			next.priorities[next.atlas.Modules[at].Name+"."+function] = priority
		}
	}
	i.latest.Store(next)
	return next
}

// declaredBy compiles a module, unless the set has it already. The set may be nil.
func (s *ruleSet) declaredBy(module *atlas.Module) declarations {
	if s != nil {
		same := func(m atlas.Module) bool { return m.Name == module.Name && m.Source == module.Source }
		if at := slices.IndexFunc(s.atlas.Modules, same); at >= 0 {
			return s.modules[at]
		}
	}
	compiled, err := procedure.Compile(module.Name, module.Source)
	if err != nil { // the API has refused any that does not compile
		return declarations{}
	}
	return declarations{compiled.Rules(), compiled.Procedures(), compiled.Priorities()}
}

// proceduresOf lists those of a module that is deployed.
func (s *ruleSet) proceduresOf(module string) (procedures []string, found bool) {
	at := slices.IndexFunc(s.atlas.Modules, func(m atlas.Module) bool { return m.Name == module && !m.Removed() })
	if at < 0 {
		return nil, false
	}
	return s.modules[at].procedures, true
}

// mayRead asks every module, since keys belong to none.
func (s *ruleSet) mayRead(user *object.User, keys ...object.Key) *problem.Problem {
	for _, key := range keys {
		if !slices.ContainsFunc(s.modules, func(r declarations) bool { return r.MayRead(user, key) }) {
			return problem.Forbidden.Because("no rule lets this user, whose {sub} is %s, read %q", user.Subject, key)
		}
	}
	return nil
}

// mayCall gives the same answer for a procedure that does not exist as for one that is not for users.
func (s *ruleSet) mayCall(op *object.Operation) *problem.Problem {
	rules := &allow.Rules{}
	if at := slices.IndexFunc(s.atlas.Modules, func(m atlas.Module) bool { return m.Name == op.Call.Module }); at >= 0 {
		rules = &s.modules[at].Rules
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
func (x *operationRequest) mayCall(op *object.Operation) *problem.Problem {
	if x.identity != nil {
		return x.rules.mayCall(op)
	}
	named := func(name string) bool {
		module, function, _ := strings.Cut(name, ".")
		return module == op.Call.Module && (function == "*" || function == op.Call.Function)
	}
	if allowed := x.token.Procedures; len(allowed) > 0 && !slices.ContainsFunc(allowed, named) {
		return problem.Forbidden.Because("this token may call only %s", strings.Join(allowed, ", "))
	}
	return x.mayTouch(op.Keys...)
}
