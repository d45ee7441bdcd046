package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/knownbug"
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

// keepFromAtlas loses the reports that tell of dates.
func (d *doomed) keepFromAtlas() (end func()) {
	return story.Intercept(d.Stage, func(sent story.Sent[*atlas.Report]) bool {
		return slices.ContainsFunc(sent.Message.Shelves, func(r atlas.ShelfReport) bool { return r.Ahead != nil })
	}).End
}

// keepFromGrantors loses the requests for permits that tell of dates.
func (d *doomed) keepFromGrantors() (end func()) {
	return story.Intercept(d.Stage, func(sent story.Sent[*wire.PermitRequest]) bool { return sent.Message.Ahead != nil }).End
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
	d.Advance(2 * time.Second)
	for _, shelf := range d.Atlas().Shelves {
		if shelf.Stranded {
			if v := d.Command(d.bystander, atlas.Command{Recover: shelf.ID, AssumeStopped: assumeStopped}); v.Status != object.Succeeded {
				d.T.Fatal(v.Detail)
			}
		}
	}
	if !d.Until(10*time.Minute, func() bool { return !d.Atlas().Shelf(id).Recovering() }) {
		d.T.Fatal("the recovery does not end")
	}
}

func (d *doomed) mustNotRunAgain() {
	d.Until(2*clockError, func() bool { return d.Wall() > d.call.ID.Time() })
	if outcome := d.Do(d.bystander, d.call).Outcome; outcome.Status != object.TooOld {
		d.T.Fatalf("the retry ran again: %s", story.Describe(outcome))
	}
}

// The clocks jump after two voters are cut off, so these know nothing of it.
func TestAnIDFromClocksThatAreAheadWaitsUntilItsDateIsSaved(t *testing.T) {
	for _, by := range []string{"the atlas", "a grantor", "all voters"} {
		t.Run(by, func(t *testing.T) {
			playDoomed(t, func(d *doomed) {
				ends := map[string]func(){"the atlas": d.keepFromAtlas(), "a grantor": d.keepFromGrantors(), "all voters": d.keepFromSurvivors()}
				d.setClocks(clockError)
				call := d.submit()
				if d.Advance(time.Second); call.Answered {
					t.Fatalf("it does not wait: %s", story.Describe(call.Outcome))
				}
				ends[by]()
				d.finish(call)
				if by == "all voters" {
					return // they have the receipt too
				}
				ends["the atlas"]()
				d.lose(d.voters[:3])
				d.mustNotRunAgain()
			})
		})
	}
}

// Only a grantor saves the date. It is lost and recovered first, and the shelf that ran the ID never reports the date.
func TestAnIDDoesNotRunAgainThoughTheGrantorThatSavedItsDateWasRecovered(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		const ahead = 10 * time.Minute // more than two recoveries take
		a := d.Atlas()
		var grantor atlas.Shelf
		var dead []*sim.Machine
		for _, s := range a.Shelves {
			spare := slices.DeleteFunc(votersOf(d.Stage, s.ID), func(m *sim.Machine) bool {
				return slices.Contains(d.voters, m) || slices.ContainsFunc(a.Voters, func(id object.ProxyID) bool { return d.MachineOf(id) == m })
			})
			if len(spare) >= 3 {
				grantor, dead = s, spare[:3]
			}
		}
		story.Intercept(d.Stage, func(sent story.Sent[*wire.PermitRequest]) bool {
			return sent.Message.Ahead != nil && (sent.Message.Shelf != d.shelf || sent.To != d.MachineOf(grantor.Home))
		})
		// The reports arrive, or the atlas would replace these shelves. Only a successor's keep their dates.
		story.Watch(d.Stage, func(sent story.Sent[*atlas.Report]) bool {
			for i, r := range sent.Message.Shelves {
				if int(r.ID) <= len(a.Shelves) {
					sent.Message.Shelves[i].Ahead = nil
				}
			}
			return false
		})
		d.keepFromSurvivors()
		d.setClocks(ahead)
		d.call = d.Call("count", "add", []object.Key{d.counter}, nil, nil)
		d.call.ID = object.NewOpID(d.Wall()+object.Millis(ahead.Milliseconds()), 1, 2)
		d.finish(d.Submit(d.holder, d.call))

		for _, m := range dead {
			m.Kill()
		}
		d.setClocks(0)
		d.recoverAfterOutage(grantor.ID, false)
		d.lose(d.voters[:3])
		d.Until(ahead, func() bool { return d.Wall() > d.call.ID.Time() })
		d.mustNotRunAgain()
	})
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

func TestAnIDDoesNotRunAgainThoughAllVotersAreLost(t *testing.T) {
	for name, heard := range map[string]bool{"the atlas has heard of the date": true, "nobody else has heard of the date": false} {
		t.Run(name, func(t *testing.T) {
			if !heard && !testing.Short() && knownbug.Fails(t, 69, "recovered without a trace of operation") {
				return
			}
			playDoomed(t, func(d *doomed) {
				d.keepFromGrantors()
				if !heard {
					d.keepFromAtlas()
				}
				d.setClocks(clockError)
				d.finish(d.submit())
				d.Advance(2 * time.Second)
				d.lose(d.voters)
				d.mustNotRunAgain()
			})
		})
	}
}

func TestAnObjectThatLeftDoesNotChangeTwiceThoughAllVotersAreLost(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		second := d.Create(d.bystander)
		d.MustPut(d.holder, second, "0")
		d.keepFromGrantors()
		end := d.keepFromAtlas()
		d.setClocks(clockError)
		d.finish(d.submit(second))
		d.Succeeded(d.Do(d.bystander, d.Call("count", "add", []object.Key{second}, nil, nil)))
		for _, m := range d.voters {
			m.Kill()
		}
		end()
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
		d.MustPut(d.holder, d.counter, "2") // after a pause it does wait
	})
}

// No voters and no grantor can save the date, so the write waits for the atlas, but not for the holder's next routine report.
func TestANewDateIsReportedAtOnce(t *testing.T) {
	playDoomed(t, func(d *doomed) {
		d.keepFromGrantors()
		d.keepFromSurvivors()
		d.setClocks(clockError)
		reports := story.Watch(d.Stage, func(sent story.Sent[*atlas.Report]) bool { return sent.From.Name == d.holder })
		d.Await("a routine report", reports.Any)
		reports.Seen = nil
		call := d.submit()
		d.Advance(2 * replica.TickEvery)
		if !reports.Any() {
			t.Error("the date waits for the next routine report")
		}
		d.finish(call)
		if len(reports.Seen) > 3 {
			t.Errorf("one date took %d reports", len(reports.Seen))
		}
	})
}
