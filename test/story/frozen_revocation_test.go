package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The simulator's requests have no tokens. Each counts as let in by the atlas that its proxy has as it arrives.

var (
	addLeaked    = atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}}
	revokeLeaked = atlas.Command{RevokeToken: "leaked"}
)

func mustCommand(t *testing.T, s *story.Stage, c atlas.Command) {
	t.Helper()
	if result := s.Command("seoul-3", c); result.Status != object.Succeeded {
		t.Fatal(result.Detail)
	}
}

// freezeUnaware freezes machines with all their clocks. No atlas and no pong ever reaches them again.
func freezeUnaware(s *story.Stage, frozen ...*sim.Machine) (thaw func()) {
	for _, m := range frozen {
		m.FreezeAllClocks()
	}
	story.Intercept(s, func(l story.Sent[wire.Message]) bool {
		switch m := l.Message.(type) {
		case *atlas.Delta, *atlas.Atlas, *wire.Pong:
			return slices.Contains(frozen, l.To)
		case *replica.Message:
			return m.Group == 0 && slices.Contains(frozen, l.To)
		}
		return false
	})
	s.Advance(5 * time.Second)
	return func() {
		for _, m := range frozen {
			m.Resume()
		}
	}
}

// expectNothingServed asks a machine for all that a token can get. Done has run before the freeze.
func expectNothingServed(t *testing.T, s *story.Stage, at *sim.Machine, key object.Key, done *object.Operation) {
	t.Helper()
	at.Backdated = time.Hour // a thief needs no proof, since she writes any date
	requests := map[string]*story.Pending{"a retry": s.Submit(at.Name, done)}
	s.Advance(time.Millisecond) // or it would wait for the write's commit
	requests["a write"] = s.Submit(at.Name, s.WriteOp(key, "2"))
	requests["a read"] = s.Read(at.Name, key)
	stream := at.Watch(key)
	at.Prove(sim.Timeout, func(proved atlas.Version) {
		if proved != 0 {
			t.Error("the old atlas is proved")
		}
	})
	s.Advance(sim.Timeout + time.Second)
	for what, request := range requests {
		if request.Outcome.Status.Ran() {
			t.Errorf("%s is answered", what)
		}
	}
	if stream.Shows(key, "1") || slices.ContainsFunc(stream.Events, func(e sim.WatchEvent) bool { return e.Exists() }) {
		t.Error("a watch shows the object")
	}
	s.Expect("seoul-3", key, "1")
}

// The requests come at the instant of the thaw.
func TestNothingIsServedByAnAtlasFromBeforeAConfirmedRevocation(t *testing.T) {
	for _, who := range []string{"an origin", "the holder", "a holder that is cut off", "the atlas's leader"} {
		t.Run(who, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key := s.Create("virginia-2")
				frozen := map[string]*sim.Machine{
					"an origin": s.Machine("osaka-3"), "the holder": s.Holder(key), "a holder that is cut off": s.Holder(key),
					"the atlas's leader": s.MachineOf(s.Status("seoul-3").Leader),
				}[who]
				mustCommand(t, s, addLeaked)
				done := s.WriteOp(key, "1")
				s.Finish(s.Submit("virginia-2", done))
				s.Advance(time.Second)
				if who == "a holder that is cut off" { // and so does not hear that it has been deposed
					s.Isolate(frozen)
				}
				thaw := freezeUnaware(s, frozen)
				mustCommand(t, s, revokeLeaked)
				thaw()
				expectNothingServed(t, s, frozen, key, done)
			})
		})
	}
}

func TestWhatIsDoneToAnIssuerIsARevocation(t *testing.T) {
	issuer := func(keys string) *atlas.Issuer {
		return &atlas.Issuer{Name: "shop", ID: "https://shop", Keys: []byte(keys)}
	}
	for what, command := range map[string]func(*atlas.Atlas) atlas.Command{
		"it is removed":  func(*atlas.Atlas) atlas.Command { return atlas.Command{RemoveIssuer: "shop"} },
		"it is replaced": func(*atlas.Atlas) atlas.Command { return atlas.Command{PutIssuer: issuer("new")} },
		"it withdraws a key": func(a *atlas.Atlas) atlas.Command {
			return atlas.Command{SetKeys: &atlas.IssuerKeys{Name: "shop", Keys: []byte("new"), Replaces: a.Issuer("shop").Changed}}
		},
	} {
		t.Run(what, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, frozen := s.Create("virginia-2"), s.Machine("osaka-3")
				mustCommand(t, s, atlas.Command{PutIssuer: issuer("old")})
				done := s.WriteOp(key, "1")
				s.Finish(s.Submit("virginia-2", done))
				thaw := freezeUnaware(s, frozen)
				c := command(s.Atlas())
				mustCommand(t, s, c)
				if !c.Binds() { // it is confirmed to nobody
					s.Advance(2 * time.Second)
				}
				thaw()
				expectNothingServed(t, s, frozen, key, done)
			})
		})
	}
}

func TestAnOpenWatchShowsNothingAfterARevocationThatItsProxyHasMissed(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, frozen := s.Create("virginia-2"), s.Machine("osaka-3")
		mustCommand(t, s, addLeaked)
		streams := []*sim.Stream{frozen.Watch(key), s.Machine("osaka-1").Watch(key), s.Machine("osaka-2").Watch(key)}
		s.Await("the watches", func() bool { return streams[0].Shows(key, "0") })
		thaw := freezeUnaware(s, frozen)
		mustCommand(t, s, revokeLeaked)
		thaw()
		for i := range 20 {
			s.MustPut("virginia-2", key, fmt.Sprint(i+1))
			s.Advance(200 * time.Millisecond)
		}
		if i := slices.IndexFunc(streams[0].Events, func(e sim.WatchEvent) bool { return e.Exists() && string(e.Value) != "0" }); i >= 0 {
			t.Errorf("the watcher is shown %s", streams[0].Events[i].Value)
		}
		s.Await("the other watches", func() bool { return streams[1].Shows(key, "20") && streams[2].Shows(key, "20") })
	})
}

// A shelf's quorum is frozen. It would serve the token after its thaw, so there must be no confirmation.
func TestARevocationNamesTheShelvesThatItHasNotReached(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		shelf := s.Shelf("virginia-2")
		quorum := votersOf(s, shelf)[:3]
		mustCommand(t, s, addLeaked)
		for _, m := range quorum {
			m.FreezeAllClocks()
		}
		for _, when := range []string{"at once", "again"} {
			result := s.Command("seoul-3", revokeLeaked)
			if result.Status != object.TimedOut || !slices.Contains(result.Unreached, shelf) || !strings.Contains(result.Detail, fmt.Sprint("shelf ", shelf)) {
				t.Fatalf("%s: status %d for shelves %v: %s", when, result.Status, result.Unreached, result.Detail)
			}
			for _, id := range result.Unreached {
				if alive := slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return slices.Contains(quorum, m) }); len(alive) > 2 {
					t.Errorf("%s: shelf %d is named, though it has a quorum", when, id)
				}
			}
			for _, m := range s.Machines() {
				if !slices.Contains(quorum, m) && hasToken(m, "leaked") {
					t.Errorf("%s: %s still has the token", when, m)
				}
			}
		}
		var hasty *node.CommandResult
		s.Machine("seoul-3").Command(revokeLeaked, 100*time.Millisecond, func(result node.CommandResult) { hasty = &result })
		s.Await("an attempt with little time", func() bool { return hasty != nil })
		if !strings.Contains(hasty.Detail, fmt.Sprint("shelf ", shelf)) {
			t.Errorf("with little time: %s", hasty.Detail)
		}
		mustCommand(t, s, atlas.Command{PutIssuer: &atlas.Issuer{Name: "new"}}) // which revokes nothing
		for _, m := range quorum {
			m.Resume()
		}
		s.MustSettle()
		mustCommand(t, s, revokeLeaked)
	})
}

// A lost shelf logs nothing more, and its majority may serve until the recovery has waited out its permit.
func TestARevocationIsConfirmedOnlyAfterARecovery(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		mustCommand(t, s, addLeaked)
		s.Isolate(votersOf(s, s.Shelf("virginia-2"))[:3]...)
		s.Advance(10 * time.Second)
		lost := recoverStranded(s, "seoul-3")
		if len(lost) == 0 {
			t.Fatal("the story needs a stranded shelf")
		}
		if result := s.Command("seoul-3", revokeLeaked); !slices.Contains(result.Unreached, lost[0]) {
			t.Fatalf("during the recovery: status %d for shelves %v", result.Status, result.Unreached)
		}
		s.Await("the recovery", func() bool { return !s.Atlas().Shelf(lost[0]).Recovering() })
		mustCommand(t, s, revokeLeaked)
	})
}

// The requests of all tokens are turned back alike, so the shelves must not be hasty.
func TestARevocationTurnsBackNoRequestOfAProxyThatKeepsUp(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := []object.Key{s.Create("osaka-2"), s.Create("virginia-2"), s.Create("frankfurt-2")}
		mustCommand(t, s, addLeaked)
		confirmed := false
		s.Machine("seoul-3").Command(revokeLeaked, sim.Timeout, func(result node.CommandResult) { confirmed = result.Status == object.Succeeded })
		var requests []*story.Pending
		for i := range 200 {
			at, key := s.Machines()[i%len(s.Machines())].Name, keys[i/15%len(keys)]
			requests = append(requests, s.Submit(at, s.WriteOp(key, "1")), s.Read(at, key))
			s.Advance(10 * time.Millisecond)
		}
		s.Advance(sim.Timeout)
		if !confirmed {
			t.Error("the revocation is not confirmed")
		}
		for _, request := range requests {
			if request.Outcome.Status != object.Succeeded {
				t.Fatal(story.Describe(request.Outcome))
			}
		}
	})
}

// It may have been deposed, and so have missed a revocation.
func TestAHolderThatHearsNoFollowerReplaysNoReceipt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		done := s.WriteOp(s.Create("osaka-2"), "1")
		s.Succeeded(s.Do("osaka-2", done))
		s.Advance(time.Second)
		end := s.Depose("osaka-2")
		retry := s.Submit("osaka-2", done)
		if s.Advance(200 * time.Millisecond); retry.Answered {
			t.Error("the retry is answered")
		}
		end()
		s.Finish(retry)
	})
}
