package custody_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim/story"
)

// The giver's next leader is osaka-1 or osaka-3. Either way the two shelves stay apart.
const giver, taker = "osaka-2", "osaka-3"

// partners returns an object on the giver's shelf, which has the taker's as a partner.
func partners(s *story.Stage) object.Key {
	s.MustPut(taker, s.Create(giver), "1")
	return s.Create(giver)
}

func TestExpressSavesACommit(t *testing.T) {
	for name, c := range map[string]struct {
		create  func(*story.Stage) object.Key
		commits time.Duration
	}{
		"to a partner":     {partners, 1},
		"to another shelf": {func(s *story.Stage) object.Key { return s.Create(giver) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const commit = 20 * time.Millisecond // from Osaka to Tokyo and back
				key := c.create(s)
				began := s.Now()
				s.MustPut(taker, key, "1")
				if (s.Now()-began)/commit != c.commits {
					t.Errorf("the write took %v", s.Now()-began)
				}
			}, story.Pull)
		})
	}
}

func TestTheGiverDiesBeforeItsExpressGiveCommits(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		s.Stall(giver)
		s.MustPut(taker, key, "1")
		s.Machine(giver).Crash()
		s.Advance(3 * time.Second)
		for _, at := range []string{"osaka-1", taker, "frankfurt-1"} {
			s.Expect(at, key, "1")
		}
		s.MustPut("osaka-1", key, "2")
		s.Expect(taker, key, "2")
	}, story.Pull)
}

func TestANewLeaderLearnsOfEveryExpressGiveThatWasLost(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := []object.Key{partners(s)}
		for range 19 {
			keys = append(keys, s.Create(giver))
		}
		s.Stall(giver)
		for _, key := range keys {
			s.MustPut(taker, key, "1") // in a parcel of its own
		}
		s.Machine(giver).Crash()
		s.Advance(3 * time.Second)
		for _, key := range keys {
			for _, at := range []string{"osaka-1", taker, "frankfurt-1"} {
				s.Expect(at, key, "1")
			}
			s.MustPut("osaka-1", key, "2")
		}
	}, story.Pull)
}

func TestTheGiverDoesNotReadWhatHasLeftByExpress(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		s.Stall(giver)
		story.Intercept(s, story.All[*wire.ArrowUpdate])
		s.MustPut(taker, key, "1")
		s.Expect(giver, key, "1")
	}, story.Pull)
}

func TestAReadOfANewArrivalSeesNoLaterWrite(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		first := s.Submit(taker, s.WriteOp(key, "1"))
		s.Advance(5 * time.Millisecond)
		read := s.Read(taker, key)
		s.Advance(5 * time.Millisecond)
		second := s.Submit(taker, s.WriteOp(key, "2"))
		s.Finish(first, read, second)
		if !read.Saw("1") {
			t.Errorf("the read waited for the first write, and saw %s", read.Outcome.Got[0].JSON)
		}
	}, story.Pull)
}

func TestAnUncommittedWriteDoesNotGoByExpress(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		s.Stall(giver)
		s.Submit(giver, s.WriteOp(key, "1"))
		s.Advance(10 * time.Millisecond)
		write := s.Submit(taker, s.WriteOp(key, "2"))
		s.Advance(500 * time.Millisecond)
		s.Machine(giver).Crash()
		s.Finish(write)
		if !write.Saw("0") {
			t.Errorf("the taker saw %s, which never committed", write.Outcome.Got[0].JSON)
		}
	}, story.Pull)
}

// If a left now, a client could change it and then see b unchanged. That client would
// be ordered both after the copy and before it.
func TestWhatAnUncommittedOperationReadDoesNotGoByExpress(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		a, b := partners(s), s.Create(giver)
		end := s.Stall(giver)
		copyAToB := s.WriteOp(b, "1")
		copyAToB.Keys = []object.Key{b, a}
		copyAToB.Txn.Get = []uint8{1}
		first := s.Submit(giver, copyAToB)
		s.Advance(10 * time.Millisecond)
		second := s.Submit(taker, s.WriteOp(a, "1"))
		s.Advance(500 * time.Millisecond)
		overtook := second.Answered
		s.Expect(giver, b, "0")
		end()
		s.Finish(first, second)
		if overtook && first.Saw("0") {
			t.Error("the history has a cycle")
		}
	}, story.Pull)
}

func TestExpressGoesOnlyToACommittedPartner(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		first, second := s.Create(giver), s.Create(giver)
		end := s.Stall(giver)
		writes := []*story.Pending{s.Submit(taker, s.WriteOp(first, "1"))}
		s.Advance(100 * time.Millisecond)
		writes = append(writes, s.Submit(taker, s.WriteOp(second, "1")))
		s.Advance(400 * time.Millisecond)
		s.Machine(giver).Crash()
		end()
		s.Finish(writes...)
		s.Advance(3 * time.Second)
		for _, key := range []object.Key{first, second} {
			s.Expect("osaka-1", key, "1")
			s.Expect("frankfurt-1", key, "1")
			s.MustPut("osaka-1", key, "2")
		}
		s.Machine(giver).Restart()
		s.MustSettle()
		s.Expect(giver, second, "2")
	}, story.Pull)
}

func TestANewLeaderServesNothingUntilItsPartnersAnswer(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		end := s.Stall(giver)
		s.MustPut(taker, key, "1")
		answers := story.Intercept(s, story.All[*wire.Fenced])
		fences := story.Intercept(s, story.All[*wire.Fence])
		s.Machine(giver).Crash()
		end()
		s.Machine(giver).Restart()
		s.Advance(8 * time.Second)
		read := s.Read(giver, key)
		s.Advance(time.Second)
		answers.End()
		fences.End()
		s.Finish(read)
		if !read.Saw("1") {
			t.Errorf("the read saw %s", read.Outcome.Got[0].JSON)
		}
	}, story.Pull)
}

func TestAFenceShutsOutALateExpressParcel(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		s.Stall(giver)
		late := strand(s, key, taker)
		s.Machine(giver).Crash()
		story.Intercept(s, func(l story.Sent[*wire.Want]) bool { return l.Message.Taker == s.Shelf(taker) }) // no other parcel gets its number
		s.Advance(5 * time.Second)
		s.MustPut("tokyo-1", key, "2")
		late.Deliver(s)
		s.Advance(time.Second)
		s.Expect(taker, key, "2")
	}, story.Pull)
}

// The taker has only drafted the take when it is asked, and then loses it.
func TestAFenceIsAnsweredOnceItHasCommitted(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		s.Stall(giver)
		s.Stall(taker)
		parcels, fences := story.Watch(s, story.Carries(key)), story.Watch(s, story.All[*wire.Fence])
		s.Submit(taker, s.WriteOp(key, "1"))
		s.Await("the parcel", parcels.Any)
		s.Machine(giver).Crash()
		s.Advance(4 * time.Second)
		if !fences.Any() && s.Machine(taker).Core().Stats().Shelves < 2 {
			t.Fatal("nobody has fenced the taker")
		}
		s.Machine(taker).Crash()
		s.Advance(4 * time.Second)
		s.Expect("tokyo-1", key, "0")
	}, story.Pull)
}

// bounce restarts a proxy, and waits until it leads its shelf again.
func bounce(s *story.Stage, name string) {
	s.Machine(name).Crash()
	s.Machine(name).Restart()
	s.Advance(5 * time.Second) // until the status has noticed
	s.MustSettle()
}

func TestAnAnswerToAnEarlierFenceDoesNotCount(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := partners(s)
		old := story.Watch(s, func(l story.Sent[*wire.Fenced]) bool { return l.To.Name == giver })
		bounce(s, giver)
		old.End()

		end := s.Stall(giver)
		s.MustPut(taker, key, "1")
		s.Machine(giver).Crash()
		end()
		// Whoever leads next hears the old answer before the new one.
		id := s.Shelf(giver)
		fences := story.Intercept(s, func(l story.Sent[*wire.Fence]) bool { return l.Message.Giver == id })
		s.Await("a fence", fences.Any)
		leader := fences.Seen[0].From
		s.Inject(s.Machine(taker), leader, old.Seen[0].Message)
		read := s.Read(leader.Name, key)
		s.Advance(200 * time.Millisecond)
		fences.End()
		s.Finish(read)
		if !read.Saw("1") {
			t.Errorf("the read saw %s", read.Outcome.Got[0].JSON)
		}
	}, story.Pull)
}

// The atlas keeps a retired shelf's numbers, but not the keys that a new leader would need.
func TestATakerDoesNotRetireBeforeTheGiveCommits(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		// Their buckets are in Seoul, so that the taker's forwards do not wait for the giver.
		key, earlier := s.Create("seoul-2"), s.Create("seoul-2")
		s.MustPut(giver, key, "0")
		s.MustPut(giver, earlier, "0")
		s.MustPut(taker, earlier, "1")
		s.Advance(time.Second)
		end := s.Stall(giver)
		s.MustPut(taker, key, "1")
		id, silent := s.Shelf(taker), replica.GroupID(s.Shelf(giver))
		leaderless := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == silent })
		s.Leave(giver) // or some of the taker's buckets would wait for it
		s.Leave(taker)
		if s.Until(20*time.Second, retired(s, id)) {
			t.Error("the taker retired, and took the only record of the move with it")
		}
		end()
		leaderless.End()
		s.Await("the retirement", retired(s, id))
		s.Expect("osaka-1", key, "1")
	}, story.Pull)
}

func TestPartnersFailOverTogether(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		there, back := partners(s), s.Create(taker)
		s.MustPut(giver, s.Create(taker), "1")
		s.Advance(time.Second)
		s.Stall(giver)
		s.MustPut(taker, there, "1")
		s.Machine(giver).Crash()
		s.Machine(taker).Crash()
		s.Expect("tokyo-1", there, "1")
		s.Expect("tokyo-1", back, "0")
	}, story.Pull)
}

// relay brings an object to the giver, which cannot commit, and has the taker ask
// for it there. It returns the taker's write.
func relay(s *story.Stage, key object.Key) *story.Pending {
	s.Stall(giver)
	older := s.WriteOp(key, "1")
	s.Advance(time.Millisecond)
	// The giver's own operation never runs, for want of its other object.
	story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return l.From.Region == "virginia" })
	arriving := story.Watch(s, story.Carries(key))
	s.Machine(giver).Submit(s.Write(map[object.Key]string{key: "9", s.UnusedKey("virginia-2"): "9"}), 100*time.Millisecond, story.Ignore)
	s.Await("the parcel", arriving.Any)
	s.Advance(100 * time.Millisecond)
	write := s.Submit(taker, older)
	s.Advance(time.Millisecond)
	s.Inject(s.Machine(taker), s.Machine(giver), &wire.Want{Route: wire.Route{Key: key}, Taker: s.Shelf(taker), Age: wire.Age{ID: older.ID}})
	s.Advance(100 * time.Millisecond)
	return write
}

// relayed returns a visitor from Frankfurt that has passed straight on.
func relayed(s *story.Stage) object.Key {
	partners(s)
	visitor := s.Create("frankfurt-2")
	if !relay(s, visitor).Answered {
		s.T.Fatal("the visitor did not pass straight on")
	}
	return visitor
}

func TestAnObjectThatWasUsedDoesNotPassStraightOn(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		partners(s)
		key := s.Create("tokyo-2")
		s.Stall(giver)
		s.Submit(giver, s.WriteOp(key, "1"))
		s.Advance(200 * time.Millisecond)
		write := s.Submit(taker, s.WriteOp(key, "2"))
		s.Advance(500 * time.Millisecond)
		s.Machine(giver).Crash()
		s.Finish(write)
		if !write.Saw("0") {
			t.Errorf("the taker saw %s, which never committed", write.Outcome.Got[0].JSON)
		}
	}, story.Pull)
}

// If the shelf in the middle lost its take, nobody would tell the first of the move.
func TestExpressParcelsDoNotFormChains(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const first = "osaka-1"
		partners(s)
		s.MustPut(giver, s.Create(first), "1")
		key := s.Create(first)
		s.Stall(first)
		write := relay(s, key)
		s.Machine(first).Crash()
		s.Machine(giver).Crash()
		s.Finish(write)
		s.Advance(5 * time.Second)
		s.Expect("frankfurt-1", key, "1")
	}, story.Pull)
}

func TestAnObjectThatPassedOnIsNotTakenAgain(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		visitor := relayed(s)
		s.Machine(giver).Crash()
		s.Await("the sender to hear of its parcel", func() bool { return s.Machine("frankfurt-2").Core().Stats().Outbox == 0 })
		s.Expect("osaka-1", visitor, "1")
		s.MustPut("osaka-1", visitor, "2")
	}, story.Pull)
}

// The shelf in the middle has committed nothing of the move, so only the last can show that the first has given the object.
func TestAnObjectThatPassedOnIsAWitnessOfItsFirstGiver(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		parcels := story.Watch(s, story.All[*wire.Parcel])
		visitor := relayed(s)
		given := parcels.Seen[slices.IndexFunc(parcels.Seen, story.Carries(visitor))].Message.Mark
		s.AllowLoss()
		s.MustPut(taker, visitor, "2")
		if seen := s.Applied(s.Shelf(taker)).Seen; given.Shelf != s.Shelf("frankfurt-2") || !seen.Covers(given) {
			t.Errorf("the log has the marks %v, and lacks %v", seen, given)
		}
	}, story.Pull)
}

func TestAShelfThatRetiresHandsOnTheMarksInItsLog(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("frankfurt-2")
		parcels := story.Watch(s, story.Carries(key))
		s.MustPut(giver, key, "1")
		s.AllowLoss()
		id := s.Leave(giver)
		s.Await("the retirement", retired(s, id))
		if seen, given := s.Applied(s.Atlas().Shelf(id).Successor).Seen, parcels.Seen[0].Message.Mark; given.Index == 0 || !seen.Covers(given) {
			t.Errorf("the successor has the marks %v, and lacks %v", seen, given)
		}
	}, story.Pull)
}

func TestAShelfDoesNotDeclineAnObjectThatPassedOn(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		visitor := relayed(s)
		late := story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool {
			return story.Carries(visitor)(l) && l.From.Region == "frankfurt"
		})
		s.Machine(giver).Crash()
		id := s.Leave(giver)
		s.Advance(20 * time.Second)
		late.End()
		s.Await("the retirement", retired(s, id))
		s.Advance(2 * time.Second)
		s.Expect("frankfurt-2", visitor, "1")
	}, story.Pull)
}
