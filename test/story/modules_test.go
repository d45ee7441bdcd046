package story

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

const adder = `
def add(objects, args, ctx):
    if args == "later":
        ctx.later(3, "m.add", write = [objects[0].key])
    elif args == "no":
        reject("sold out")
    elif args == "oops":
        return objects[0].valu
    objects[0].value += 1
`

func add(s *story.Stage, key object.Key, args string) *object.Operation {
	return s.Call("m", "add", []object.Key{key}, nil, []byte(`"`+args+`"`))
}

func expectStatus(s *story.Stage, op *object.Operation, want object.Status) {
	s.T.Helper()
	if a := s.Do("frankfurt-1", op); a.Outcome.Status != want {
		s.T.Errorf("the answer is %q: %s", story.Describe(a.Outcome), a.Outcome.Detail)
	}
}

func TestARemovedModuleLeavesItsReceiptsAndFollowUps(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		deploy(s, adder)
		first := add(s, key, "later")
		expectStatus(s, first, object.Succeeded)
		deploy(s, "")
		expectStatus(s, add(s, key, ""), object.NoProcedure)
		expectStatus(s, first, object.Succeeded)
		s.Advance(25 * time.Second)
		failed := s.FollowUps("seoul-3", node.FollowUpQuery{State: wire.Failed, Limit: 10}).Found
		if len(failed) != 1 {
			t.Fatalf("%d follow-ups have failed", len(failed))
		}
		deploy(s, adder)
		s.Step(s.Machine("seoul-3"), failed[0], object.RetryFollowUp, func(node.Answer) {})
		s.Advance(3 * time.Second)
		s.Expect("tokyo-1", key, "2")
	})
}

// The holder has compiled the first module, and is not asked for it again until there is another.
func TestAModuleThatReturnsNeverRunsItsOldCode(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		deploy(s, adder)
		expectStatus(s, add(s, key, ""), object.Succeeded)
		deploy(s, "")
		deploy(s, strings.Replace(adder, "+= 1", "+= 100", 1))
		expectStatus(s, add(s, key, ""), object.Succeeded)
		s.Expect("tokyo-1", key, "101")
	})
}

func TestACallOnItsWayToARemovedModuleIsAnswered(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		deploy(s, adder)
		delayed := story.Intercept(s, story.All[*wire.OpRequest])
		call := s.Submit("virginia-1", add(s, key, ""))
		s.Await("the call to leave", delayed.Any)
		deploy(s, "")
		delayed.End()
		delayed.Deliver(s)
		s.Await("an answer", func() bool { return call.Answered })
		if !call.Outcome.Error {
			t.Errorf("the call is %s", story.Describe(call.Outcome))
		}
		s.Expect("tokyo-1", key, "0")
	})
}

func TestErrorsAreCountedApartFromRejectionsUntilTheyAreOld(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		near, far := s.Create("osaka-2"), s.Create("virginia-2")
		deploy(s, adder)
		expectFailing := func(want ...atlas.FailingProcedure) {
			t.Helper()
			s.Advance(2 * time.Second)
			if have := s.Status("seoul-2").Failing; !slices.Equal(have, want) {
				t.Errorf("failing are %v, want %v", have, want)
			}
		}
		s.Succeeded(s.Do("osaka-2", add(s, near, "")))
		s.Do("osaka-2", add(s, near, "no"))
		expectFailing()
		retried := add(s, near, "oops")
		s.Do("osaka-2", retried)
		s.Do("osaka-1", retried)
		s.Do("virginia-2", add(s, far, "oops"))
		expectFailing(atlas.FailingProcedure{Name: "m.add", Calls: 4, Errors: 2})
		want := []node.ProcedureStats{{Name: "m.add", Succeeded: 1, Rejected: 1, Errors: 1}}
		if have := s.Holder(near).Core().Stats().Procedures; !slices.Equal(have, want) {
			t.Errorf("the holder has counted %v", have)
		}
		deploy(s, adder+"\n")
		expectFailing()
		s.Do("osaka-2", add(s, near, "oops"))
		s.Advance(27 * time.Second)
		expectFailing(atlas.FailingProcedure{Name: "m.add", Calls: 1, Errors: 1})
		s.Advance(time.Minute)
		expectFailing()
	})
}
