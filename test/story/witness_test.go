package story_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// doomedShelf is a shelf in Osaka whose disks have all been copied while its object was 0.
type doomedShelf struct {
	*story.Stage
	id       object.ShelfID
	key      object.Key
	voters   []*sim.Machine
	rollBack map[*sim.Machine]func()
}

func doom(s *story.Stage) doomedShelf {
	key, id := s.Create("osaka-2"), s.Shelf("osaka-2")
	s.Advance(2 * time.Second)
	return doomedShelf{s, id, key, votersOf(s, id), copyDisks(s)}
}

// outsider finds a proxy of a region that votes neither in the shelf nor in the atlas.
func (d doomedShelf) outsider(region string) *sim.Machine {
	machines := d.In(region)
	return machines[slices.IndexFunc(machines, func(m *sim.Machine) bool {
		return !slices.Contains(d.voters, m) && !slices.Contains(d.Atlas().Voters, m.ID())
	})]
}

func (d doomedShelf) restore() {
	for _, m := range d.voters {
		d.rollBack[m]()
	}
	for _, m := range d.voters {
		m.Restart()
	}
}

func atlasVoters(s *story.Stage) (voters []*sim.Machine) {
	for _, id := range s.Atlas().Voters {
		voters = append(voters, s.MachineOf(id))
	}
	return voters
}

// outageOf finds the outage that stops a group, or returns an empty one.
func outageOf(s *story.Stage, id object.ShelfID) client.Outage {
	at := s.Machine("seoul-1")
	for _, outage := range diagnosis.Take(at.SavedAtlas(), at.ID(), new(at.Core().Stats()), askRunning(s)).Outages() {
		if slices.Contains(outage.Groups, uint32(id)) {
			return outage
		}
	}
	return client.Outage{}
}

// expectStopped demands that nobody reads the old value, and that the status says why.
func (d doomedShelf) expectStopped() {
	d.T.Helper()
	expectNeverStale(d.Stage, "osaka-1", d.key, 15*time.Second)
	outage := outageOf(d.Stage, d.id)
	if outage.Cause != string(diagnosis.OldDisks) || !strings.HasPrefix(strings.Join(outage.Commands, ""), "fletch recover ") {
		d.T.Fatalf("the status says %+v", outage)
	}
}

// reportsOn picks the reports by which the atlas's leader would become a witness of the doomed shelf.
func reportsOn(id object.ShelfID) func(story.Sent[*atlas.Report]) bool {
	return func(l story.Sent[*atlas.Report]) bool {
		return l.From.Name == "osaka-2" && slices.ContainsFunc(l.Message.Shelves, func(r atlas.ShelfReport) bool { return r.ID == id })
	}
}

func TestAShelfWhoseDisksAllWentBackStopsIfAnyProxyKnewOfTheWrite(t *testing.T) {
	for name, write := range map[string]func(d doomedShelf){
		"its origin, next door": func(d doomedShelf) { d.MustPut(d.outsider("osaka").Name, d.key, "1") },
		"its origin, far away":  func(d doomedShelf) { d.MustPut(d.outsider("frankfurt").Name, d.key, "1") },
		"a reader": func(d doomedShelf) {
			d.MustPut("osaka-2", d.key, "1")
			d.Expect(d.outsider("osaka").Name, d.key, "1")
		},
		"its origin, which has restarted since": func(d doomedShelf) {
			origin := d.outsider("osaka")
			story.Intercept(d.Stage, reportsOn(d.id))
			d.MustPut(origin.Name, d.key, "1")
			d.Advance(1100 * time.Millisecond)
			origin.Crash()
			origin.Restart()
		},
		"its origin, which crashed as it answered": func(d doomedShelf) {
			origin := d.outsider("osaka")
			story.Intercept(d.Stage, reportsOn(d.id))
			d.MustPut(origin.Name, d.key, "1")
			origin.Crash()
			origin.Restart()
		},
		"its origin, which had just saved its whole table": func(d doomedShelf) {
			origin := d.outsider("osaka")
			story.Intercept(d.Stage, reportsOn(d.id))
			d.MustPut(origin.Name, d.key, "0")
			d.Advance(200 * time.Millisecond)
			maps.Copy(d.rollBack, copyDisks(d.Stage))
			d.MustPut(origin.Name, d.key, "1")
			origin.Crash()
			origin.Restart()
		},
		"only by gossip, and the atlas's leader went back too": func(d doomedShelf) {
			d.MustPut("osaka-2", d.key, "1")
			d.Advance(5 * time.Second)
			leader := d.Machines()[slices.IndexFunc(d.Machines(), func(m *sim.Machine) bool {
				return slices.ContainsFunc(m.Core().Stats().Groups, func(r node.ReplicaState) bool { return r.ID == 0 && r.Leader == m.ID() })
			})]
			for _, m := range []*sim.Machine{leader, d.outsider("osaka")} { // the latter is the write's second witness
				d.rollBack[m]()
				m.Restart()
			}
		},
	} {
		play := func(s *story.Stage) {
			d := doom(s)
			write(d)
			d.restore()
			d.expectStopped()
		}
		t.Run(name, func(t *testing.T) { story.Run(t, play) })
		t.Run(name+", at version 3", func(t *testing.T) { story.RunAt(t, format.Oldest, play) })
	}
}

// The object has left for another shelf, and been written there. Its old shelf would have a second copy.
func TestAShelfThatForgetsAGiveStops(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.MustPut(d.outsider("frankfurt").Name, d.key, "1")
		d.restore()
		d.expectStopped()
	}, story.Pull)
}

func TestRestoredVotersWaitForASilentProxyThatMayKnowBetter(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		origin := d.outsider("osaka")
		d.MustPut(origin.Name, d.key, "1")
		heal := s.Isolate(origin)
		d.restore()
		expectNeverStale(s, "tokyo-1", d.key, 30*time.Second)
		if outage := outageOf(s, d.id); outage.Cause != string(diagnosis.UnsureDisk) || !strings.Contains(outage.Advice, origin.Name) {
			t.Fatalf("the status says %+v", outage)
		}
		heal()
		d.expectStopped()
	})
}

func TestRestartedVotersWaitForNoProxyThatWasSilentBefore(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.outsider("frankfurt").Kill()
		s.Advance(6 * time.Second)
		s.MustPut("osaka-2", d.key, "1")
		restartAfter(s, time.Second, d.voters...)
		s.Advance(5 * time.Second)
		s.Expect("osaka-2", d.key, "1")
	})
}

func TestAnOrdinaryFailoverAsksNoWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		asked := story.Watch(s, func(story.Sent[*wire.MarksRequest]) bool { return true })
		restartAfter(s, 2*time.Second, s.In("osaka")...)
		s.MustSettle()
		s.Expect("osaka-2", d.key, "0")
		if len(asked.Seen) > 0 {
			t.Errorf("%s has asked", asked.Seen[0].From)
		}
	})
}

func TestTheStatusLeadsOutOfRestoredDisksThoughTheyWereWronglyConfirmed(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.MustPut(d.outsider("osaka").Name, d.key, "1")
		d.restore()
		d.expectStopped()
		confirmDisks(d.voters)
		d.expectStopped()
		obey(t, s, outageOf(s, d.id))
		if !s.Until(3*time.Minute, func() bool { return s.Atlas().IsLost(d.id) && !s.Atlas().Shelf(d.id).Recovering() }) {
			t.Fatal("the recovery does not end")
		}
		s.MustPut("osaka-1", d.key, "2")
	})
}

func TestAShelfThatWasStoppedByOldDisksGoesOnWithOneNewerDisk(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.MustPut(d.outsider("osaka").Name, d.key, "1")
		newer := copyDisks(s)[s.Machine("osaka-2")]
		d.restore()
		d.expectStopped()
		newer()
		s.Machine("osaka-2").Restart()
		s.Advance(10 * time.Second)
		s.Expect("osaka-1", d.key, "1")
	})
}

func TestAnAtlasWhoseDisksAllWentBackStopsUntilItIsRecovered(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		voters, rollBack := atlasVoters(s), copyDisks(s)
		token := atlas.Token{Name: "new", Hash: []byte("hash")}
		if result := s.Command("osaka-1", atlas.Command{AddToken: &token}); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
		for _, m := range voters {
			rollBack[m]()
			m.Restart()
		}
		s.Advance(15 * time.Second)
		outage := outageOf(s, 0)
		if outage.Cause != string(diagnosis.OldDisks) || !slices.Equal(outage.Commands, []string{"fletch recover-atlas"}) {
			t.Fatalf("the status says %+v", outage)
		}
		if result := s.RecoverAtlas("osaka-1"); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
		s.MustSettle()
		if !slices.ContainsFunc(s.Atlas().Tokens, func(kept atlas.Token) bool { return kept.Name == token.Name }) {
			t.Error("the token is lost")
		}
	})
}

func TestTheStatusTellsThatTheAtlasWaitsForAWitnessAndOffersNoRemoval(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		voters := atlasVoters(s)
		dead := doomedShelf{Stage: s}.outsider("frankfurt")
		dead.Kill()
		restartAfter(s, 0, voters...)
		s.Advance(15 * time.Second)
		outage := outageOf(s, 0)
		if !strings.Contains(outage.Problem, "All voters of the atlas") || !strings.Contains(outage.Advice, dead.Name) || strings.Contains(outage.Advice, "fletch remove") {
			t.Fatalf("the status says %+v", outage)
		}
		obey(t, s, outage)
		s.Await("the atlas has a leader", func() bool { return outageOf(s, 0).Cause == "" })
	})
}
