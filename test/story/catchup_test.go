package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// A region returns from copies that are older than a revocation. Nothing else is wrong, and no message is lost.
// The shell admits a request by its proxy's atlas, so one that is made while that atlas is old has its token honoured.
func TestARestoredRegionTakesNoRequestByItsOldAtlas(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("tokyo-2")
		s.Command("seoul-1", atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}})
		s.Advance(time.Second)
		rollBack := copyDisks(s)
		if v := s.Command("seoul-1", atlas.Command{RevokeToken: "leaked"}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		s.Advance(time.Minute)
		revoked, region := s.Atlas().Version, s.In("frankfurt")
		for _, m := range region {
			rollBack[m]()
		}
		s.Advance(3 * time.Second)
		for _, m := range region {
			m.Restart()
		}
		var writes []*story.Pending
		for range 1000 {
			for _, m := range region {
				if m.RunningAtlas().Version < revoked {
					writes = append(writes, s.Submit(m.Name, s.WriteOp(key, "1")))
				}
			}
			s.Advance(5 * time.Millisecond)
		}
		s.Advance(sim.Timeout)
		if ran := slices.DeleteFunc(writes, func(w *story.Pending) bool { return w.Outcome.Status != object.Succeeded }); len(ran) > 0 {
			t.Errorf("%d writes, one every 5 ms at each of three proxies, were admitted by an atlas from before the revocation, and ran", len(ran))
		}
	})
}

// Proxies of two regions are down while a token is revoked. They return on their own disks, and at first hear only each other.
func TestProxiesThatWereAwayTogetherDoNotVouchForEachOther(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Command("seoul-1", atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}})
		away := []*sim.Machine{s.Machine("frankfurt-1"), s.Machine("frankfurt-2"), s.Machine("virginia-1")}
		for _, m := range away {
			m.Kill()
		}
		s.Advance(5 * time.Second)
		mustBeInForce(t, s.Command("seoul-1", atlas.Command{RevokeToken: "leaked"}))
		heal := s.Isolate(away...)
		for _, m := range away {
			m.Restart()
		}
		s.Advance(2 * time.Second)
		if away[0].Freshness() == node.CaughtUp { // the shelf would turn the write back, but not one that runs old code
			t.Error("requests are admitted by an atlas from before the revocation")
		}
		write := s.Submit("frankfurt-1", s.WriteOp(key, "1"))
		heal()
		s.Advance(sim.Timeout)
		if write.Outcome.Status == object.Succeeded {
			t.Error("a write was admitted by an atlas from before the revocation, and ran")
		}
	})
}

// A proxy is away while a token is revoked. Afterwards it hears the others, but the new atlas is held up.
func TestAProxyThatWasAwayTakesNoRequestByItsOldAtlas(t *testing.T) {
	for _, how := range []string{"paused", "cut off", "frozen with its clock", "frozen with both clocks"} {
		t.Run(how, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key, away := s.Create("osaka-2"), s.Machine("frankfurt-2")
				s.Command("seoul-1", atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}})
				back := away.Resume
				switch how {
				case "paused":
					away.Pause()
				case "cut off":
					back = s.Isolate(away)
				case "frozen with its clock":
					back = away.Freeze()
				default:
					back = away.FreezeAllClocks()
				}
				slow := story.Intercept(s, func(l story.Sent[*atlas.Delta]) bool { return l.To == away })
				s.Advance(5 * time.Second)
				if v := s.Command("seoul-1", atlas.Command{RevokeToken: "leaked"}); v.Status != object.Succeeded {
					t.Fatal(v.Detail)
				}
				back()
				s.Advance(500 * time.Millisecond)
				if !hasToken(away, "leaked") {
					t.Fatal("the story needs a proxy that has not heard of the revocation")
				}
				if away.Freshness() == node.CaughtUp {
					t.Error("requests are admitted by an atlas from before the revocation")
				}
				slow.End()
				s.Await("it to catch up", func() bool { return away.Freshness() == node.CaughtUp })
				s.MustPut(away.Name, key, "2")
			})
		})
	}
}

// Pongs tell of a revocation, and so would hide a lease that lasts too long. Of this change they do not.
func TestTheLeaseAloneStopsAProxyThatWasAway(t *testing.T) {
	for how, stop := range map[string]func(*sim.Machine){"paused": (*sim.Machine).Pause, "frozen": func(m *sim.Machine) { m.Freeze() }} {
		t.Run(how, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				away := s.Machine("frankfurt-2")
				stop(away)
				story.Intercept(s, func(l story.Sent[*atlas.Delta]) bool { return l.To == away })
				s.Advance(5 * time.Second)
				mustCommand(t, s, atlas.Command{SetCORS: &atlas.CORS{Origins: []string{"*"}}})
				away.Resume()
				s.Advance(500 * time.Millisecond)
				if len(away.RunningAtlas().CORS.Origins) > 0 {
					t.Fatal("the story needs a proxy that has not heard of the change")
				}
				if away.Freshness() == node.CaughtUp {
					t.Error("requests are admitted by an atlas from before the change")
				}
			})
		})
	}
}

func hasToken(m *sim.Machine, name string) bool {
	return slices.ContainsFunc(m.RunningAtlas().Tokens, func(token atlas.Token) bool { return token.Name == name })
}

// Two proxies of two regions hear only each other. The revocation comes at once, or as the leader gives up on them.
func TestNoProxyGoesByAnAtlasFromBeforeAConfirmedRevocation(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, c := range map[string]struct {
		unheard time.Duration
		// deposed has the island's shelves fail over beforehand. The wait for that can outlast its lease.
		deposed bool
	}{"cut off": {}, "unheard, and then cut off": {unheard: 5 * time.Second}, "unheard, deposed, and then cut off": {5 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				island := []*sim.Machine{s.Machine("frankfurt-2"), s.Machine("virginia-2")}
				s.Command("seoul-1", atlas.Command{AddToken: &atlas.Token{Name: "leaked", Hash: []byte("hash")}})
				reports := story.Intercept(s, func(l story.Sent[*atlas.Report]) bool { return slices.Contains(island, l.From) })
				raft := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return c.deposed && slices.Contains(island, l.From) })
				s.Advance(c.unheard)
				heal := s.Isolate(island...)
				if v := s.Command("seoul-1", atlas.Command{RevokeToken: "leaked"}); v.Status != object.Succeeded {
					t.Fatal(v.Detail)
				}
				trusts := func(m *sim.Machine) bool { return m.Freshness() == node.CaughtUp && hasToken(m, "leaked") }
				watch := func() {
					for range 1000 {
						if slices.ContainsFunc(island, trusts) {
							t.Fatal("requests are admitted by an atlas from before the revocation")
						}
						s.Advance(5 * time.Millisecond)
					}
				}
				watch()
				reports.End()
				raft.End()
				heal()
				watch()
				for _, m := range island {
					s.Await("it to catch up", func() bool { return m.Freshness() == node.CaughtUp })
				}
			})
		})
	}
}

func TestAProxyWhoseReportsAreLostDoesNotGoByAnAtlasFromBeforeAConfirmedChange(t *testing.T) {
	for name, change := range map[string]atlas.Command{
		"a deploy":    {Deploy: &atlas.Module{Name: "m", Source: loopSource}},
		"a new token": {AddToken: &atlas.Token{Name: "new", Hash: []byte("hash")}},
		"new origins": {SetCORS: &atlas.CORS{Origins: []string{"https://shop.example"}}},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) { expectInForceAtAnUnheardProxy(t, s, change) })
		})
	}
}

// The end of a restore adds the backup's tokens, issuers and modules.
func TestAProxyWhoseReportsAreLostDoesNotGoByAnAtlasFromBeforeTheEndOfARestore(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		if v := s.Command("seoul-1", atlas.Command{BeginRestore: &atlas.Restore{ID: "r"}}); v.Status != object.Succeeded {
			t.Fatal(v.Detail)
		}
		s.Await("the loading", func() bool { return s.Atlas().Restore.Stage == atlas.Loading })
		setup := atlas.Setup{Tokens: []atlas.Token{{Name: "restored", Hash: []byte("hash")}}}
		expectInForceAtAnUnheardProxy(t, s, atlas.Command{EndRestore: &atlas.RestoreEnd{ID: "r", Setup: setup}})
	})
}

func expectInForceAtAnUnheardProxy(t *testing.T, s *story.Stage, change atlas.Command) {
	unheard := s.Machine("frankfurt-2")
	story.Intercept(s, func(l story.Sent[*atlas.Report]) bool { return l.From == unheard })
	s.Advance(5 * time.Second)
	s.Isolate(unheard)
	if v := s.Command("seoul-1", change); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	if unheard.Freshness() == node.CaughtUp {
		t.Error("requests are admitted by an atlas from before the change")
	}
}

func TestAProxyTellsOneOutageOfTheAtlasFromTheNext(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		ledAt := func() time.Duration {
			s.Advance(5 * time.Second)
			return running(s)[0].Core().Stats().AtlasLedAt
		}
		if first := ledAt(); ledAt() == first {
			t.Error("a leader goes unnoticed")
		}
		loseAtlas(s)
		if first := ledAt(); ledAt() != first {
			t.Error("one outage passes for two")
		}
	})
}

func TestProxiesStayCaughtUpWhileTheAtlasLosesItsLeader(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		loseAtlas(s)
		for end := s.Now() + 20*time.Second; s.Now() < end; s.Advance(10 * time.Millisecond) {
			for _, m := range running(s) {
				if m.Freshness() != node.CaughtUp {
					t.Fatalf("%s refuses requests, though most proxies are up", m)
				}
			}
		}
	})
}
