package story

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// The giver's next leader is osaka-1 or osaka-3. Either way the two shelves stay apart.
const giver, taker = "osaka-2", "osaka-3"

// partners returns an object on the giver's shelf, which has the taker's as a partner.
func (s *stage) partners() object.Key {
	s.put(taker, s.create(giver), "1")
	return s.create(giver)
}

func TestExpressSavesACommit(t *testing.T) {
	for name, c := range map[string]struct {
		create  func(*stage) object.Key
		commits time.Duration
	}{
		"to a partner":     {(*stage).partners, 1},
		"to another shelf": {func(s *stage) object.Key { return s.create(giver) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *stage) {
				const commit = 20 * time.Millisecond // from Osaka to Tokyo and back
				key := c.create(s)
				began := s.Now()
				if s.put(taker, key, "1"); (s.Now()-began)/commit != c.commits {
					t.Errorf("the write took %v", s.Now()-began)
				}
			}, pull)
		})
	}
}

func TestTheGiverDiesBeforeItsExpressGiveCommits(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		s.stall(giver)
		s.put(taker, key, "1")
		s.Machine(giver).Crash()
		s.Advance(3 * time.Second)
		for _, at := range []string{"osaka-1", taker, "frankfurt-1"} {
			s.expect(at, key, "1")
		}
		s.put("osaka-1", key, "2")
		s.expect(taker, key, "2")
	}, pull)
}

func TestANewLeaderLearnsOfEveryExpressGiveThatWasLost(t *testing.T) {
	tell(t, func(s *stage) {
		keys := []object.Key{s.partners()}
		for range 19 {
			keys = append(keys, s.create(giver))
		}
		s.stall(giver)
		for _, key := range keys {
			s.put(taker, key, "1") // in a parcel of its own
		}
		s.Machine(giver).Crash()
		s.Advance(3 * time.Second)
		for _, key := range keys {
			for _, at := range []string{"osaka-1", taker, "frankfurt-1"} {
				s.expect(at, key, "1")
			}
			s.put("osaka-1", key, "2")
		}
	}, pull)
}

func TestTheGiverDoesNotReadWhatHasLeftByExpress(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		s.stall(giver)
		intercept(s, all[*wire.ArrowUpdate])
		s.put(taker, key, "1")
		s.expect(giver, key, "1")
	}, pull)
}

func TestAReadOfANewArrivalSeesNoLaterWrite(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		first := s.submit(taker, s.write(key, "1"))
		s.Advance(5 * time.Millisecond)
		read := s.read(taker, key)
		s.Advance(5 * time.Millisecond)
		second := s.submit(taker, s.write(key, "2"))
		if s.finish(first, read, second); !read.saw("1") {
			t.Errorf("the read waited for the first write, and saw %s", read.Outcome.Got[0].JSON)
		}
	}, pull)
}

func TestAnUncommittedWriteDoesNotGoByExpress(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		s.stall(giver)
		s.submit(giver, s.write(key, "1"))
		s.Advance(10 * time.Millisecond)
		write := s.submit(taker, s.write(key, "2"))
		s.Advance(500 * time.Millisecond)
		s.Machine(giver).Crash()
		if s.finish(write); !write.saw("0") {
			t.Errorf("the taker saw %s, which never committed", write.Outcome.Got[0].JSON)
		}
	}, pull)
}

// Were a to leave, a client could change it and then see b unchanged: it would
// come both after the copy and before it.
func TestWhatAnUncommittedOperationReadDoesNotGoByExpress(t *testing.T) {
	tell(t, func(s *stage) {
		a, b := s.partners(), s.create(giver)
		end := s.stall(giver)
		copyAToB := s.write(b, "1")
		copyAToB.Keys, copyAToB.Txn.Get = []object.Key{b, a}, []uint8{1}
		first := s.submit(giver, copyAToB)
		s.Advance(10 * time.Millisecond)
		second := s.submit(taker, s.write(a, "1"))
		s.Advance(500 * time.Millisecond)
		overtook := second.answered
		s.expect(giver, b, "0")
		end()
		if s.finish(first, second); overtook && first.saw("0") {
			t.Error("the history has a cycle")
		}
	}, pull)
}

func TestExpressGoesOnlyToACommittedPartner(t *testing.T) {
	tell(t, func(s *stage) {
		first, second := s.create(giver), s.create(giver)
		end := s.stall(giver)
		writes := []*call{s.submit(taker, s.write(first, "1"))}
		s.Advance(100 * time.Millisecond)
		writes = append(writes, s.submit(taker, s.write(second, "1")))
		s.Advance(400 * time.Millisecond)
		s.Machine(giver).Crash()
		end()
		s.finish(writes...)
		s.Advance(3 * time.Second)
		for _, key := range []object.Key{first, second} {
			s.expect("osaka-1", key, "1")
			s.expect("frankfurt-1", key, "1")
			s.put("osaka-1", key, "2")
		}
		s.Machine(giver).Restart()
		s.settle()
		s.expect(giver, second, "2")
	}, pull)
}

func TestANewLeaderServesNothingUntilItsPartnersAnswer(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		end := s.stall(giver)
		s.put(taker, key, "1")
		answers := intercept(s, all[*wire.Fenced])
		fences := intercept(s, all[*wire.Fence])
		s.Machine(giver).Crash()
		end()
		s.Machine(giver).Restart()
		s.Advance(8 * time.Second)
		read := s.read(giver, key)
		s.Advance(time.Second)
		answers.end()
		fences.end()
		if s.finish(read); !read.saw("1") {
			t.Errorf("the read saw %s", read.Outcome.Got[0].JSON)
		}
	}, pull)
}

func TestAFenceShutsOutALateExpressParcel(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		s.stall(giver)
		late := s.strand(key, taker)
		s.Machine(giver).Crash()
		intercept(s, func(l letter[*wire.Want]) bool { return l.m.Taker == s.shelf(taker) }) // no other parcel gets its number
		s.Advance(5 * time.Second)
		s.put("tokyo-1", key, "2")
		late.deliver(s)
		s.Advance(time.Second)
		s.expect(taker, key, "2")
	}, pull)
}

// The taker has only drafted the take when it is asked, and then loses it.
func TestAFenceIsAnsweredOnceItHasCommitted(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		s.stall(giver)
		s.stall(taker)
		parcels, fences := watch(s, carries(key)), watch(s, all[*wire.Fence])
		s.submit(taker, s.write(key, "1"))
		s.await("the parcel", parcels.any)
		s.Machine(giver).Crash()
		s.Advance(4 * time.Second)
		if !fences.any() && s.Machine(taker).Core().Stats().Shelves < 2 {
			t.Fatal("nobody has fenced the taker")
		}
		s.Machine(taker).Crash()
		s.Advance(4 * time.Second)
		s.expect("tokyo-1", key, "0")
	}, pull)
}

// bounce restarts a proxy, and waits until it leads its shelf again.
func (s *stage) bounce(name string) {
	s.Machine(name).Crash()
	s.Machine(name).Restart()
	s.Advance(5 * time.Second) // until the survey has noticed
	s.settle()
}

func TestAnAnswerToAnEarlierFenceDoesNotCount(t *testing.T) {
	tell(t, func(s *stage) {
		key := s.partners()
		old := watch(s, func(l letter[*wire.Fenced]) bool { return l.to.Name == giver })
		s.bounce(giver)
		old.end()

		end := s.stall(giver)
		s.put(taker, key, "1")
		s.Machine(giver).Crash()
		end()
		// Whoever leads next hears the old answer before the new one.
		id := s.shelf(giver)
		fences := intercept(s, func(l letter[*wire.Fence]) bool { return l.m.Giver == id })
		s.await("a fence", fences.any)
		leader := fences.seen[0].from
		s.Inject(s.Machine(taker), leader, old.seen[0].m)
		read := s.read(leader.Name, key)
		s.Advance(200 * time.Millisecond)
		fences.end()
		if s.finish(read); !read.saw("1") {
			t.Errorf("the read saw %s", read.Outcome.Got[0].JSON)
		}
	}, pull)
}

// The atlas keeps a retired shelf's numbers, but not the keys that a new leader would need.
func TestATakerDoesNotRetireBeforeTheGiveCommits(t *testing.T) {
	tell(t, func(s *stage) {
		// Their buckets are in Seoul, so that the taker's notes do not wait for the giver.
		key, earlier := s.create("seoul-2"), s.create("seoul-2")
		s.put(giver, key, "0")
		s.put(giver, earlier, "0")
		s.put(taker, earlier, "1")
		s.Advance(time.Second)
		end := s.stall(giver)
		s.put(taker, key, "1")
		id, silent := s.shelf(taker), replica.GroupID(s.shelf(giver))
		leaderless := intercept(s, func(l letter[*replica.Message]) bool { return l.m.Group == silent })
		s.leave(giver) // or some of the taker's buckets would wait for it
		s.leave(taker)
		if s.Until(20*time.Second, s.retired(id)) {
			t.Error("the taker retired, and took the only record of the move with it")
		}
		end()
		leaderless.end()
		s.await("the retirement", s.retired(id))
		s.expect("osaka-1", key, "1")
	}, pull)
}

func TestPartnersFailOverTogether(t *testing.T) {
	tell(t, func(s *stage) {
		there, back := s.partners(), s.create(taker)
		s.put(giver, s.create(taker), "1")
		s.Advance(time.Second)
		s.stall(giver)
		s.put(taker, there, "1")
		s.Machine(giver).Crash()
		s.Machine(taker).Crash()
		s.expect("tokyo-1", there, "1")
		s.expect("tokyo-1", back, "0")
	}, pull)
}

// relay brings an object to the giver, which cannot commit, and has the taker ask
// for it there. It returns the taker's write.
func (s *stage) relay(key object.Key) *call {
	s.stall(giver)
	older := s.write(key, "1")
	s.Advance(time.Millisecond)
	// The giver's own operation never runs, for want of its other object.
	intercept(s, func(l letter[*wire.Parcel]) bool { return l.from.Region == "virginia" })
	arriving := watch(s, carries(key))
	s.Machine(giver).Submit(s.Write(map[object.Key]string{key: "9", s.name("virginia-2"): "9"}), 100*time.Millisecond, ignore)
	s.await("the parcel", arriving.any)
	s.Advance(100 * time.Millisecond)
	write := s.submit(taker, older)
	s.Advance(time.Millisecond)
	s.Inject(s.Machine(taker), s.Machine(giver), &wire.Want{Route: wire.Route{Key: key}, Taker: s.shelf(taker), Age: wire.Age{ID: older.ID}})
	s.Advance(100 * time.Millisecond)
	return write
}

// relayed returns a visitor from Frankfurt that has passed straight on.
func (s *stage) relayed() object.Key {
	s.partners()
	visitor := s.create("frankfurt-2")
	if !s.relay(visitor).answered {
		s.t.Fatal("the visitor did not pass straight on")
	}
	return visitor
}

func TestAnObjectThatWasUsedDoesNotPassStraightOn(t *testing.T) {
	tell(t, func(s *stage) {
		s.partners()
		key := s.create("tokyo-2")
		s.stall(giver)
		s.submit(giver, s.write(key, "1"))
		s.Advance(200 * time.Millisecond)
		write := s.submit(taker, s.write(key, "2"))
		s.Advance(500 * time.Millisecond)
		s.Machine(giver).Crash()
		if s.finish(write); !write.saw("0") {
			t.Errorf("the taker saw %s, which never committed", write.Outcome.Got[0].JSON)
		}
	}, pull)
}

// If the shelf in the middle lost its take, nobody would tell the first of the move.
func TestExpressParcelsDoNotFormChains(t *testing.T) {
	tell(t, func(s *stage) {
		const first = "osaka-1"
		s.partners()
		s.put(giver, s.create(first), "1")
		key := s.create(first)
		s.stall(first)
		write := s.relay(key)
		s.Machine(first).Crash()
		s.Machine(giver).Crash()
		s.finish(write)
		s.Advance(5 * time.Second)
		s.expect("frankfurt-1", key, "1")
	}, pull)
}

func TestAnObjectThatPassedOnIsNotTakenAgain(t *testing.T) {
	tell(t, func(s *stage) {
		visitor := s.relayed()
		s.Machine(giver).Crash()
		s.await("the sender to hear of its parcel", func() bool { return s.Machine("frankfurt-2").Core().Stats().Outbox == 0 })
		s.expect("osaka-1", visitor, "1")
		s.put("osaka-1", visitor, "2")
	}, pull)
}

func TestAShelfDoesNotDeclineAnObjectThatPassedOn(t *testing.T) {
	tell(t, func(s *stage) {
		visitor := s.relayed()
		late := intercept(s, func(l letter[*wire.Parcel]) bool { return carries(visitor)(l) && l.from.Region == "frankfurt" })
		s.Machine(giver).Crash()
		id := s.leave(giver)
		s.Advance(20 * time.Second)
		late.end()
		s.await("the retirement", s.retired(id))
		s.Advance(2 * time.Second)
		s.expect("frankfurt-2", visitor, "1")
	}, pull)
}
