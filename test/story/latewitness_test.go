package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The write itself is never confirmed, since the holder's witnesses do not hear it.
func TestAReadAtAVoterHasAWitnessOutsideItsShelf(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		reader := d.follower("osaka")
		s.Expect(reader.Name, d.key, "0")
		d.rollBack = copyDisks(s)
		story.Intercept(s, reportsOn(d.id))
		unheard := story.Intercept(s, func(l story.Sent[*wire.SaveMark]) bool { return l.From.Name == "osaka-2" })
		s.Submit("osaka-2", s.WriteOp(d.key, "1"))
		s.Await("the write commits", func() bool { return len(unheard.Seen) > 0 })
		s.Expect(reader.Name, d.key, "1")
		d.cutPowerAndRestore()
		d.expectStopped()
	})
}

// No inquiry waits for the origin, and it may get its answer at any later time.
func TestAnAnswerOnItsWayToASilentProxyHasAWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d, origin := doomWithSilent(s, "osaka")
		late := story.Intercept(s, func(l story.Sent[*wire.Answer]) bool { return l.To == origin })
		s.Submit(origin.Name, s.WriteOp(d.key, "1"))
		s.Await("the answer is on its way", func() bool { return len(late.Seen) > 0 })
		d.expectNoLossWithout(origin)
	})
}

// A courier has the mark saved in any case, so the last story cannot tell whether the answer has waited for that.
func TestNoAnswerLeavesForASilentProxyBeforeItHasAWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d, origin := doomWithSilent(s, "osaka")
		saves := story.Intercept(s, func(l story.Sent[*wire.SaveMark]) bool { return l.Message.Mark.Shelf == d.id })
		answers := story.Watch(s, func(l story.Sent[*wire.Answer]) bool { return l.To == origin })
		write := s.Submit(origin.Name, s.WriteOp(d.key, "1"))
		if s.Advance(300 * time.Millisecond); answers.Any() {
			t.Fatal("it has left, and nobody has saved its mark")
		}
		saves.End()
		saves.Deliver(s)
		s.Finish(write)
	})
}

func TestAWitnessThatHasRestartedTakesNoParcelThatItHasDenied(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		origin := d.outsider("frankfurt")
		story.Intercept(s, reportsOn(d.id))
		late := story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return l.To == origin })
		s.Submit(origin.Name, s.WriteOp(d.key, "1"))
		s.Await("the parcel is on its way", func() bool { return len(late.Seen) > 0 })
		denied := story.Watch(s, func(l story.Sent[*wire.Marks]) bool { return l.From == origin && slices.Contains(d.voters, l.To) })
		d.restore()
		s.Await("the origin has been asked", func() bool { return len(denied.Seen) > 0 })
		// The voters would now go on, but the checker allows no second history.
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == replica.GroupID(d.id) })
		s.Advance(10 * time.Second)
		restartAfter(s, time.Second, origin)
		s.Advance(time.Minute)
		taken := story.Watch(s, func(l story.Sent[*wire.Taken]) bool { return l.Message.Taker == late.Seen[0].Message.Parcel.Taker })
		s.Inject(late.Seen[0].From, origin, late.Seen[0].Message)
		s.Advance(2 * time.Second)
		if len(taken.Seen) > 0 {
			t.Fatal("it takes an object that its giver still has")
		}
	}, story.Pull)
}

func TestNothingElseShowsACommitBeforeItHasAWitness(t *testing.T) {
	ends := func(call *story.Pending, status object.Status) func() bool {
		return func() bool { return call.Answered && call.Outcome.Status == status }
	}
	for name, begin := range map[string]func(d doomedShelf, voter *sim.Machine) (shown func() bool){
		"a listing": func(d doomedShelf, voter *sim.Machine) func() bool {
			names := story.Watch(d.Stage, func(l story.Sent[*wire.NamesResponse]) bool { return l.Message.From == d.id })
			d.outsider(voter.Region).List(node.Query{Limit: 10}, 5*time.Second, func(node.Page) {})
			return func() bool { return len(names.Seen) > 0 }
		},
		"a watch": func(d doomedShelf, voter *sim.Machine) func() bool {
			stream := voter.Watch(d.key)
			return func() bool { return len(stream.Events) > 0 }
		},
		"a rejection": func(d doomedShelf, voter *sim.Machine) func() bool {
			op := d.WriteOp(d.key, "2")
			op.Txn, op.Call = nil, &object.Call{Module: "orders", Function: "refuse"}
			return ends(d.Submit(voter.Name, op), object.Rejected)
		},
		"a failed condition": func(d doomedShelf, voter *sim.Machine) func() bool {
			op := d.WriteOp(d.key, "2")
			op.Txn.If = []object.Condition{{Version: 99}}
			return ends(d.Submit(voter.Name, op), object.ConditionFailed)
		},
		"a message": func(d doomedShelf, voter *sim.Machine) func() bool {
			sent := false
			d.Endpoint = func(*sim.Machine, followup.Delivery) (bool, followup.Result, time.Duration) {
				sent = true
				return true, followup.Result{}, time.Millisecond
			}
			op := d.WriteOp(d.key, "1")
			op.Txn, op.Call = nil, &object.Call{Module: "orders", Function: "ship"}
			d.Submit(voter.Name, op)
			return func() bool { return sent }
		},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Command("osaka-2", atlas.Command{PutEndpoint: &atlas.EndpointChange{Name: "warehouse", URL: "https://warehouse.example.net", Secret: []byte("secret")}})
				s.Deploy("osaka-2", "orders", "def ship(objects, args, ctx):\n    ctx.send(\"warehouse\", 1)\n"+
					"def refuse(objects, args, ctx):\n    reject(\"sold out\")\n")
				d := doom(s)
				unheard := d.withholdWitnesses()
				s.Submit("osaka-2", s.WriteOp(d.key, "1"))
				s.Await("the write commits", func() bool { return len(unheard.Seen) > 0 })
				shown := begin(d, s.Machine("osaka-2"))
				s.Advance(400 * time.Millisecond)
				if shown() {
					t.Fatal("only voters know of what it shows")
				}
				unheard.End()
				s.Await("it is shown", shown)
			})
		})
	}
}

func TestAFeedShowsNoChangeBeforeItHasAWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		s.CheckFeeds()
		feed := s.CreateFeed(atlas.Feed{Name: "all", Keep: time.Hour, MaxBytes: 1 << 30})
		var consumers []*sim.Consumer
		for range 10 {
			consumers = append(consumers, s.Consume(feed, sim.ConsumerOptions{Since: changefeed.Oldest}))
		}
		shown := func() bool {
			return slices.ContainsFunc(consumers, func(k *sim.Consumer) bool { return k.Changes > 0 })
		}
		s.Advance(3 * time.Second)
		unheard := d.withholdWitnesses()
		s.Submit("osaka-2", s.WriteOp(d.key, "1"))
		if s.Advance(480 * time.Millisecond); shown() {
			t.Fatal("only voters know of what it shows")
		}
		unheard.End()
		s.Await("it is shown", shown)
	})
}

// A feed's snapshot is read from the same parts.
func TestABackupGetsNoPartBeforeItHasAWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		unheard, backup := d.withholdWitnesses(), s.StartBackup(time.Second)
		s.Await("the cut is announced", func() bool { return len(s.Atlas().Cuts) > 0 })
		holder, cut := s.Machine("osaka-2").Core(), s.Atlas().Cuts[0].Number
		s.Await("the holder has a part", func() bool { return holder.Stats().Parts > 0 })
		if s.Advance(400 * time.Millisecond); holder.Part(cut, d.id) != nil {
			t.Fatal("only voters know of what it shows")
		}
		unheard.End()
		s.Await("the backup", func() bool { return backup.Done })
	})
}

// Only the holder's atlas is sure to be as new as the one by which an inquiry excuses the origin.
func TestACourierWithAnOldAtlasAnswersNoSilentProxyWithoutAWitness(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		couriers := slices.DeleteFunc(votersOf(s, s.Shelf("osaka-2")), func(m *sim.Machine) bool { return m.Region == "osaka" })
		lags := story.Intercept(s, func(l story.Sent[wire.Message]) bool {
			switch l.Message.(type) {
			case *atlas.Atlas, *atlas.Delta:
				return slices.Contains(couriers, l.To)
			}
			return false
		})
		d, origin := doomWithSilent(s, "frankfurt")
		if !lags.Any() || s.Atlas().Proxy(origin.ID()).SilentIn == 0 {
			t.Fatal("the couriers have missed no news of a silent origin")
		}
		late := story.Intercept(s, func(l story.Sent[*wire.Answer]) bool { return l.To == origin })
		unheard := d.withholdWitnesses()
		s.Submit(origin.Name, s.WriteOp(d.key, "1"))
		if s.Advance(450 * time.Millisecond); late.Any() {
			t.Fatal("only voters know of the answer that is on its way")
		}
		unheard.End()
		s.Await("the answer", late.Any)
	})
}
