package story

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const openToAll = `
allow_call("take", write = ["*"])

def take(objects, args, ctx):
    objects[0].value += 1
    return [ctx.caller["sub"], objects[0].value]
`

func callAs(sub string, id object.OpID, key object.Key) *object.Operation {
	user := &object.User{Subject: sub}
	return &object.Operation{ID: user.OwnID(id), Keys: []object.Key{key}, Writes: 1, User: user, Call: &object.Call{Module: "m", Function: "take"}}
}

func deploy(s *story.Stage, source string) {
	if result := s.Deploy("seoul-1", "m", source); result.Status != object.Succeeded {
		s.T.Fatal(result.Detail)
	}
}

// The call is on its way when a deploy makes its procedure generous, and closes it to users.
func TestNewCodeNeverRunsUnderOldRules(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		deploy(s, openToAll)
		delayed := story.Intercept(s, story.All[*wire.OpRequest])
		call := s.Submit("virginia-1", callAs("ann", s.WriteOp(key, "0").ID, key))
		s.Await("the call to leave", delayed.Any)
		deploy(s, "def take(objects, args):\n    objects[0].value += 1000\n")
		delayed.End()
		delayed.Deliver(s)
		s.Await("an answer", func() bool { return call.Answered })
		if call.Outcome.Status != object.Rejected || !strings.Contains(call.Outcome.Detail, "no rule") {
			t.Errorf("the call is %s: %s", story.Describe(call.Outcome), call.Outcome.Detail)
		}
		s.Expect("tokyo-1", key, "0")
	})
}

func TestUsersWithOneIDGetTheirOwnReceiptsAcrossAFailover(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		deploy(s, openToAll)
		id := s.WriteOp(key, "0").ID
		expect := func(at string, op *object.Operation, want string) {
			t.Helper()
			call := s.Submit(at, op)
			s.Finish(call)
			if got := string(call.Outcome.Result); got != want {
				t.Errorf("%s got %s, want %s", op.User.Subject, got, want)
			}
		}
		expect("osaka-1", callAs("ann", id, key), `["ann",1]`)
		expect("osaka-1", callAs("bob", id, key), `["bob",2]`)
		s.Holder(key).Crash()
		s.Advance(3 * time.Second)
		renewed := callAs("ann", id, key)
		renewed.User.Claims = []object.Claim{{Name: "email", Value: "new"}}
		expect("tokyo-1", renewed, `["ann",1]`)

		// Were anyone to find an ID that becomes hers, it would still not be her request.
		lucky := callAs("bob", id, key)
		lucky.ID = renewed.ID
		call := s.Submit("tokyo-1", lucky)
		s.Await("an answer", func() bool { return call.Answered })
		if call.Outcome.Status != object.IDReused {
			t.Errorf("under her ID he got %s", call.Outcome.Result)
		}
	})
}

func addIssuer(s *story.Stage) *sim.Issuer {
	issuer := s.AddIssuer(s.Machine("seoul-1"))
	s.Await("the first fetch", func() bool { return issuer.Fetches > 0 })
	s.Advance(3 * time.Second)
	return issuer
}

func TestForgedKeysAtEveryProxyMakeOneFetchInTwoSeconds(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		issuer := addIssuer(s)
		issuer.Fetches = 0
		for range 100 {
			for _, p := range s.Atlas().Proxies {
				s.Machine(p.Name).AskForKeys()
			}
			s.Advance(100 * time.Millisecond)
		}
		if issuer.Fetches < 4 || issuer.Fetches > 5 {
			t.Errorf("in ten seconds the keys were fetched %d times", issuer.Fetches)
		}
	})
}

func TestANewKeyArrivesSoonWhenAskedForAndInAMinuteOtherwise(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		issuer, far := addIssuer(s), s.Machine("virginia-3")
		issuer.Keys++
		far.AskForKeys()
		if !s.Until(time.Second, func() bool { return far.Keys() == 1 }) {
			t.Error("a key that was asked for has not arrived")
		}
		issuer.Keys++
		if !s.Until(62*time.Second, func() bool { return far.Keys() == 2 }) || issuer.Fetches != 3 {
			t.Errorf("after %d fetches a proxy has the keys %d", issuer.Fetches, far.Keys())
		}
	})
}

func TestAFetchThatWasOvertakenBringsNoKeyBack(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		issuer, at := addIssuer(s), s.Machine("tokyo-1")
		for _, delay := range []time.Duration{6 * time.Second, time.Millisecond} {
			issuer.Keys++
			issuer.Delay = func() time.Duration { return delay }
			at.AskForKeys()
			s.Advance(3 * time.Second)
		}
		s.Advance(5 * time.Second)
		if at.Keys() != 2 {
			t.Errorf("the keys are %d", at.Keys())
		}
		stale := &atlas.IssuerKeys{Name: "login", Replaces: s.Atlas().Issuer("login").Changed}
		s.Command("seoul-1", atlas.Command{PutIssuer: &atlas.Issuer{Name: "login", Keys: []byte("7")}})
		if s.Command("seoul-1", atlas.Command{SetKeys: stale}).Status == object.Succeeded {
			t.Error("a fetch has replaced the keys that an admin gave after it")
		}
	})
}

// Both calls wait on one shelf for an object that is held up on its way there. The older runs first.
func TestAUserCannotGoFirstByBackdatingHerID(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		deploy(s, openToAll)
		s.Advance(time.Second)
		delayed := story.Intercept(s, story.Carries(key))
		first := callAs("ann", s.NewID(), key)
		honest := s.Submit("virginia-1", first)
		s.Await("the object to leave", delayed.Any)
		bot := s.Submit("virginia-1", callAs("eve", object.NewOpID(s.NewID().Time()-5000, 0, 0), key))
		s.Advance(10 * time.Millisecond)
		delayed.End()
		delayed.Deliver(s)
		s.Finish(honest, bot)
		if got := string(honest.Outcome.Result); got != `["ann",1]` {
			t.Errorf("the honest call came first, and got %s", got)
		}
		s.Succeeded(s.Do("tokyo-1", first)) // a retry arrives later, and is the same request
	}, story.Pull)
}
