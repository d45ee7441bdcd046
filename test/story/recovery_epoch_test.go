package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// doomed is a shelf that runs one call while all clocks are ahead, and is then lost with all that the call wrote.
// It shares no voter with the atlas.
type doomed struct {
	*story.Stage
	holder, bystander string
	shelf             object.ShelfID
	voters            []*sim.Machine
	counter           object.Key
	call              *object.Operation
}

const clockError = 2 * time.Minute

func playDoomed(t *testing.T, play func(d *doomed)) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	cluster, err := sim.Start(sim.Options{Regions: 6, Proxies: 5, Settings: settings})
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatal(cause)
		}
	}()
	d := &doomed{Stage: &story.Stage{Cluster: cluster, T: t}}
	a := d.Atlas()
	apart := slices.IndexFunc(a.Shelves, func(s atlas.Shelf) bool {
		return !slices.ContainsFunc(s.Voters, func(id object.ProxyID) bool { return slices.Contains(a.Voters, id) })
	})
	d.holder, d.bystander = d.MachineOf(a.Shelves[apart].Home).Name, d.MachineOf(a.Voters[0]).Name
	d.Deploy(d.bystander, "count", addToEach)
	d.counter, d.shelf = d.Create(d.holder), d.Shelf(d.holder)
	d.MustPut(d.holder, d.counter, "0")
	d.voters = votersOf(d.Stage, d.shelf)
	d.Advance(5 * time.Second)
	play(d)
}

func (d *doomed) setClocks(ahead time.Duration) {
	for _, m := range d.Machines() {
		m.SetWallError(ahead)
	}
	d.Advance(5 * time.Second)
}

func (d *doomed) keepFromSurvivors() (end func()) { return d.Cut(d.voters[:3], d.voters[3:]) }

func (d *doomed) submit(more ...object.Key) *story.Pending {
	d.call = d.Call("count", "add", append([]object.Key{d.counter}, more...), nil, nil)
	d.call.ID = object.NewOpID(d.Wall()+object.Millis(clockError.Milliseconds()), 1, 2)
	return d.Submit(d.holder, d.call)
}

func (d *doomed) finish(call *story.Pending) {
	d.Finish(call)
	d.Succeeded(call.Answer)
}

// lose kills some voters for good. The clocks are then repaired, and the proxies that could remember them are restarted.
func (d *doomed) lose(dead []*sim.Machine) {
	for _, m := range dead {
		m.Kill()
	}
	for _, m := range d.Machines() {
		m.SetWallError(0)
	}
	d.Advance(time.Second) // so that no message of the dead is still under way
	for _, shelf := range d.Atlas().Shelves {
		if survivors := slices.DeleteFunc(votersOf(d.Stage, shelf.ID), func(m *sim.Machine) bool { return !m.Running() }); len(survivors) < 3 {
			for _, m := range survivors {
				m.Crash()
				m.Restart()
			}
		}
	}
	d.recoverAfterOutage(d.shelf, len(dead) == len(d.voters))
}

// recoverAfterOutage recovers a shelf, and all that are stranded with it.
func (d *doomed) recoverAfterOutage(id object.ShelfID, assumeStopped bool) {
	d.Await("the outage", func() bool { return d.Atlas().Shelf(id).Stranded })
	d.Advance(5 * time.Second) // the others lost their quorums later, and a leader without one still reports for a while
	for _, shelf := range d.Atlas().Shelves {
		if shelf.Stranded {
			if v := d.Command(d.bystander, atlas.Command{Recover: shelf.ID, AssumeStopped: assumeStopped}); v.Status != object.Succeeded {
				d.T.Fatal(v.Detail)
			}
		}
	}
	if !d.Until(10*time.Minute, func() bool { return !d.Atlas().Shelf(id).Recovering() }) {
		d.T.Fatalf("the recovery does not end: %v", d.Settle(0))
	}
}

func (d *doomed) mustNotRunAgain() {
	d.Until(2*clockError, func() bool { return d.Wall() > d.call.ID.Time() })
	if outcome := d.Do(d.bystander, d.call).Outcome; outcome.Status != object.TooOld {
		d.T.Fatalf("the retry ran again: %s", story.Describe(outcome))
	}
}

// The known time has followed the clocks. A proxy counts on from it, but what it has counted is lost with it.
func TestAnIDDoesNotRunAgainThoughTheAtlasHadComeToBelieveTheClocks(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		d.setClocks(clockError)
		d.Advance(330 * time.Second)
		d.keepFromSurvivors()
		d.finish(d.submit())
		d.lose(d.voters[:3])
		d.mustNotRunAgain()
	})
}

func TestAnObjectThatLeftDoesNotChangeTwiceThoughAllVotersAreLost(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		second := d.Create(d.bystander)
		d.MustPut(d.holder, second, "0")
		d.setClocks(clockError)
		d.finish(d.submit(second))
		d.Succeeded(d.Do(d.bystander, d.Call("count", "add", []object.Key{second}, nil, nil)))
		for _, m := range d.voters {
			m.Kill()
		}
		d.lose(d.voters)
		d.mustNotRunAgain()
		d.Expect(d.bystander, second, "2")
	})
}

// Without the atlas its known time stands still, so every ID is soon ahead of it.
func TestWritesDoNotWaitForTheirDatesWhileTheAtlasAndAVoterAreMissing(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		d.voters[4].Kill()
		for _, id := range d.Atlas().Voters[:3] {
			d.MachineOf(id).Kill()
		}
		d.Advance(5 * time.Second)
		past := d.Atlas().Past
		for d.Wall() < past+object.MaxLead*3/2 {
			began := d.Wall()
			d.MustPut(d.holder, d.counter, "1")
			if took := d.Wall() - began; took > 200 {
				t.Fatalf("%d ms after the known time, a write takes %d ms", began-past, took)
			}
			d.Advance(500 * time.Millisecond)
		}
		if d.Atlas().Past != past {
			t.Fatal("the atlas has gone on")
		}
		d.Advance(20 * time.Second)
		d.MustPut(d.holder, d.counter, "2")
	})
}

func TestAnIDDoesNotRunAgainThoughAllVotersAreLost(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		d.setClocks(clockError)
		d.finish(d.submit())
		d.lose(d.voters)
		d.mustNotRunAgain()
	})
}

// However far the clocks were ahead, the retry is shut out, and a new ID runs as soon as the objects are back.
func TestARecoveryWaitsForNoClock(t *testing.T) {
	for _, ahead := range []time.Duration{0, 2 * time.Minute, 5 * time.Minute} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			playDoomed(t, func(d *doomed) {
				d.keepFromSurvivors()
				d.setClocks(ahead)
				d.call = d.Call("count", "add", []object.Key{d.counter}, nil, nil)
				d.call.ID = object.NewOpID(d.Wall()+object.Millis(ahead.Milliseconds())+object.MaxLead/2, 1, 2)
				d.finish(d.Submit(d.holder, d.call))
				began := d.Now()
				d.lose(d.voters[:3])
				d.MustPut(d.bystander, d.counter, "7")
				if took := d.Now() - began; took > 40*time.Second {
					t.Errorf("the first write comes %v after the loss", took)
				}
				d.Until(ahead, func() bool { return d.Wall() > d.call.ID.Time() })
				d.mustNotRunAgain()
			})
		})
	}
}

// loseAnother destroys and recovers some shelf that shares few voters with the doomed one.
func (d *doomed) loseAnother() {
	a := d.Atlas()
	for _, s := range a.Shelves {
		spare := slices.DeleteFunc(votersOf(d.Stage, s.ID), func(m *sim.Machine) bool {
			return slices.Contains(d.voters, m) || slices.Contains(a.Voters, m.ID())
		})
		if len(spare) >= 3 {
			for _, m := range spare[:3] {
				m.Kill()
			}
			d.recoverAfterOutage(s.ID, false)
			return
		}
	}
	d.T.Fatal("every shelf shares voters with the doomed one")
}

func (d *doomed) recoverAtlas() {
	stall := story.Intercept(d.Stage, func(sent story.Sent[*replica.Message]) bool { return sent.Message.Group == 0 })
	d.Advance(5 * time.Second)
	if v := d.RecoverAtlas(d.bystander); v.Status != object.Succeeded {
		d.T.Fatal(v.Detail)
	}
	stall.End()
	d.MustSettle()
}

func TestAnIDOfALaterEpochDoesNotRunAgainAfterTheNextRecovery(t *testing.T) {
	for name, raise := range map[string]func(*doomed){"another shelf was lost": (*doomed).loseAnother, "the atlas was recovered": (*doomed).recoverAtlas} {
		t.Run(name, func(t *testing.T) {
			playDoomed(t, func(d *doomed) {
				raise(d)
				d.keepFromSurvivors()
				d.setClocks(clockError)
				d.finish(d.submit())
				if d.call.Epoch == 0 {
					t.Fatal("the epoch has not risen")
				}
				for _, m := range d.voters[:3] {
					m.Kill()
				}
				d.setClocks(0)
				d.Advance(10 * time.Second)
				d.recoverAfterOutage(d.shelf, false)
				d.mustNotRunAgain()
			})
		})
	}
}

// The next epoch may be that of the holder's own loss, so what it revives would run the ID again.
func TestNoShelfRunsAnIDOfAnEpochThatItHasNotReached(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-1")
		early := s.WriteOp(key, "1")
		early.Epoch++
		if got := s.Do("osaka-2", early).Outcome; got.Status != object.Unavailable {
			t.Errorf("its origin answers %s", story.Describe(got))
		}
		// As from an origin whose atlas is newer than the holder's.
		story.Watch(s, func(sent story.Sent[*wire.OpRequest]) bool {
			sent.Message.Op.Epoch = early.Epoch
			return false
		})
		s.Submit("osaka-2", s.WriteOp(key, "1"))
		s.Advance(time.Second)
		s.Expect("osaka-2", key, "0")
	})
}

func TestAnIDWithoutAnEpochIsRefusedOnlyOnRecoveredKeys(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		bare := func(keys ...object.Key) object.Outcome {
			op := d.Call("count", "add", keys, nil, nil)
			op.Epoch = 0
			return d.Do(d.bystander, op).Outcome
		}
		untouched, unborn, deleted := d.Create(d.bystander), d.UnusedKey(d.holder), d.Create(d.bystander)
		d.MustPut(d.holder, deleted, "1")
		d.Advance(time.Second)
		d.lose(d.voters[:3])
		for _, key := range []object.Key{d.counter, unborn} {
			if got := bare(key); got.Status != object.TooOld || got.Detail != object.BeforeRecovery {
				t.Errorf("on %s it is answered with %s", key, story.Describe(got))
			}
		}
		if got := bare(untouched, d.counter); got.Status != object.Succeeded {
			t.Errorf("with its receipt on an untouched key, it is answered with %s", story.Describe(got))
		}

		// The stub of a recovered key goes back to a bucket that was never lost.
		d.MustPut(d.bystander, deleted, "")
		d.Advance(2 * d.Atlas().Settings.Receipts)
		neighbour := object.Key("")
		for n := 0; neighbour == "" || neighbour.Bucket() != deleted.Bucket(); n++ {
			neighbour = object.Key(fmt.Sprintf("n%d@%s", n, deleted.Region()))
			neighbour = object.Key(strings.TrimSuffix(string(neighbour), "@"))
		}
		if got := bare(neighbour); got.Status != object.Succeeded {
			t.Errorf("on a new key in that bucket it is answered with %s", story.Describe(got))
		}
		if got := bare(deleted); got.Status != object.TooOld {
			t.Errorf("on the deleted key it is answered with %s", story.Describe(got))
		}
	})
}

// The backup has the second counter's increase, and no trace of its ID.
func TestAnIDWhoseReceiptARecoveryLostDoesNotRunAgainAfterARestore(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		second := d.Create(d.bystander)
		d.MustPut(d.holder, second, "0")
		d.keepFromSurvivors()
		d.setClocks(clockError)
		d.finish(d.submit(second))
		d.MustPut(d.bystander, second, "10")
		d.lose(d.voters[:3])
		backup := d.StartBackup(atlas.CutNotice)
		d.Await("the backup", func() bool { return backup.Done })

		s := story.Sized(t, 3, 3)
		restore := s.StartRestore(backup)
		s.Await("the restore", func() bool { return restore.Done })
		s.Deploy("osaka-1", "count", addToEach)
		s.Until(time.Hour, func() bool { return s.Wall() > d.call.ID.Time() })
		if got := s.Do("osaka-1", d.call).Outcome; got.Status != object.TooOld {
			t.Errorf("the retry is answered with %s", story.Describe(got))
		}
		s.Expect("osaka-1", second, "10")
		s.MustPut("osaka-1", second, "11")
		if s.Atlas().Epoch() <= d.Atlas().Epoch() {
			t.Errorf("the epoch has fallen from %d to %d", d.Atlas().Epoch(), s.Atlas().Epoch())
		}
	})
}

// The doomed shelf is only cut off, and one neighbour has not heard that it is lost. A call that has run on a live shelf
// since then takes its receipt there, by way of that neighbour. Its second counter stays behind.
func TestAnIDThatRanWhileTheFenceWasClosingDoesNotRunAgain(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		island := d.voters[:3]
		apart := slices.IndexFunc(d.Machines(), func(m *sim.Machine) bool {
			voters := votersOf(d.Stage, d.Shelf(m.Name))
			return !slices.Contains(d.Atlas().Voters, m.ID()) && !slices.ContainsFunc(voters, func(v *sim.Machine) bool { return slices.Contains(d.voters, v) })
		})
		unaware := d.Machines()[apart]
		via := d.Shelf(unaware.Name)
		first, second := d.Create(d.bystander), d.Create(d.bystander)
		mend := d.Watch(func(from, to *sim.Machine, m wire.Message) bool {
			switch m.(type) {
			case atlas.Update, *wire.Outage:
				return to != unaware && !slices.Contains(island, to)
			}
			return slices.Contains(island, from) == slices.Contains(island, to) || from == unaware || to == unaware
		})
		d.Await("the outage", func() bool { return d.Atlas().Shelf(d.shelf).Stranded })
		d.Advance(2 * time.Second)
		recoverStranded(d.Stage, d.bystander)
		d.Advance(time.Second)

		d.call = d.Call("count", "add", []object.Key{first, second}, nil, nil)
		d.call.ID = object.NewOpID(d.Wall()+object.MaxLead-1000, 1, 2)
		d.Succeeded(d.Do(d.bystander, d.call))
		arrivals := story.Watch(d.Stage, func(sent story.Sent[*wire.Taken]) bool {
			return sent.Message.Taker == d.shelf && sent.Message.Giver == via
		})
		pass := func(from, to *sim.Machine, taker object.ShelfID) {
			d.Inject(to, from, &wire.Want{Route: wire.Route{Key: first}, Taker: taker, Age: wire.Age{ID: d.NewID(), Origin: to.ID()}})
			d.Advance(2 * time.Second)
		}
		pass(d.Machine(d.bystander), unaware, via)
		pass(unaware, island[0], d.shelf)
		if !arrivals.Any() {
			t.Fatal("the story needs the receipt on the lost shelf")
		}
		for _, m := range island {
			m.Kill()
		}
		mend()
		d.Await("the recovery", func() bool { return !d.Atlas().Shelf(d.shelf).Recovering() })
		d.mustNotRunAgain()
		d.Expect(d.bystander, second, "1")
	})
}

// The archive has the dates of a minute to come, and is lost.
func TestANewIDRunsAtOnceOnAnObjectWhoseArchiveWasLost(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 6, 3)
	key, id, at := s.Create("osaka-1"), s.Shelf("osaka-1"), "frankfurt-1"
	for n := range 300 {
		op := s.WriteOp(key, "1")
		op.ID = object.NewOpID(s.Wall()+object.Millis(n%59*1000), uint64(n), 2)
		s.Succeeded(s.Do("osaka-1", op))
	}
	s.Advance(time.Second)
	for _, m := range slices.DeleteFunc(votersOf(s, id), func(m *sim.Machine) bool { return slices.Contains(s.Atlas().Voters, m.ID()) })[:3] {
		m.Kill()
	}
	s.Advance(15 * time.Second)
	recoverStranded(s, at)
	s.Await("the recovery", func() bool { return !s.Atlas().Shelf(id).Recovering() })
	s.Advance(time.Second)
	s.MustPut(at, key, "2")
}
