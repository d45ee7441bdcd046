package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// copyFilesOf has restore put copied files on some machines, and leave all others alone.
func (d *doomedShelf) copyFilesOf(machines ...*sim.Machine) {
	d.voters = machines
	for _, m := range machines {
		d.rollBack[m] = m.CopyFiles()
	}
}

// writeWithOneWitness writes 1, and returns the only proxy outside the shelf that knows of it.
func (d doomedShelf) writeWithOneWitness() *sim.Machine {
	story.Intercept(d.Stage, reportsOn(d.id))
	asked := story.Watch(d.Stage, func(story.Sent[*wire.SaveMark]) bool { return true })
	d.MustPut("osaka-2", d.key, "1")
	return asked.Seen[0].To
}

// expectCopiesStopped demands that nobody reads the old value, and that the status offers both ways on.
func (d doomedShelf) expectCopiesStopped() {
	d.T.Helper()
	expectNeverStale(d.Stage, "tokyo-1", d.key, 15*time.Second)
	if outage := outageOf(d.Stage, d.id); outage.Cause != string(diagnosis.OldDisks) || !strings.Contains(outage.Advice, "--data") {
		d.T.Fatalf("the status says %+v", outage)
	}
}

// The first case is the bound in docs/guarantees.md. Each of the others lacks one of its conditions.
func TestAWriteIsLostOnlyWithSnapshotsAndNoWitness(t *testing.T) {
	t.Run("snapshots and no witness look like a power cut", func(t *testing.T) {
		story.Run(t, func(s *story.Stage) {
			d := doom(s)
			d.voters = append(d.voters, d.writeWithOneWitness())
			d.restore()
			for s.Get("tokyo-1", d.key).Outcome.Status != object.Succeeded && s.Now() < 2*time.Minute {
				s.Advance(100 * time.Millisecond)
			}
			s.Expect("tokyo-1", d.key, "0")
		})
	})
	t.Run("the witness is left", func(t *testing.T) {
		story.Run(t, func(s *story.Stage) {
			d := doom(s)
			d.writeWithOneWitness()
			d.restore()
			d.expectStopped()
		})
	})
	t.Run("most voters are on copied files", func(t *testing.T) {
		story.Run(t, func(s *story.Stage) {
			d := doom(s)
			voters := d.voters
			d.copyFilesOf(voters[:3]...)
			d.voters = append(voters, d.writeWithOneWitness())
			d.restore()
			d.expectCopiesStopped()
		})
	})
	t.Run("the version has not been raised", func(t *testing.T) {
		story.RunAt(t, node.RebootsPassSince-1, func(s *story.Stage) {
			d := doom(s)
			d.voters = append(d.voters, d.writeWithOneWitness())
			d.restore()
			d.expectCopiesStopped()
		})
	})
}

func TestAClusterOnCopiedFilesStaysStoppedThroughRestarts(t *testing.T) {
	story.RunAtEachVersion(t, func(s *story.Stage) {
		d := doom(s)
		d.copyFilesOf(s.Machines()...)
		s.MustPut("osaka-2", d.key, "1")
		d.restore()
		expectNeverStale(s, "tokyo-1", d.key, 15*time.Second)
		restartAfter(s, time.Second, d.voters...)
		expectNeverStale(s, "tokyo-1", d.key, 15*time.Second)
	})
}

func TestAClusterOnCopiedFilesIsRecoveredAsTheStatusSays(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.copyFilesOf(s.Machines()...)
		d.restore()
		s.Advance(15 * time.Second)
		// The new leader's first entry commits before those that make the voters sure.
		later := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == 0 && slices.ContainsFunc(l.Message.Entries, func(e replica.Entry) bool { return uint32(e.Index) > 2 })
		})
		if result := s.RecoverAtlas("seoul-1"); result.Status != object.Succeeded {
			t.Fatal(result.Detail)
		}
		s.Await("a leader", func() bool { return len(later.Seen) > 0 })
		s.Advance(time.Second)
		later.End()
		s.Advance(15 * time.Second)
		if outage := outageOf(s, 0); outage.Cause != "" {
			t.Fatalf("the status still says %+v", outage)
		}
		obey(t, s, outageOf(s, d.id))
		s.Await("the recovery", func() bool { return s.Atlas().IsLost(d.id) && !s.Atlas().Shelf(d.id).Recovering() })
		s.MustSettle()
		s.Expect("tokyo-1", d.key, "0")
	})
}

// A leader among the copies could commit nothing, but its term would outrank the logs that come back.
func TestCopiesLoseNothingOfTheNewerDisksThatReturn(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.copyFilesOf(d.voters...)
		witness := d.writeWithOneWitness()
		newer := copyDisks(s)
		voters := d.voters
		d.voters = append(slices.Clone(voters), witness)
		d.restore()
		s.Advance(15 * time.Second)
		d.voters, d.rollBack = voters[:4], newer
		d.restore()
		s.Advance(15 * time.Second)
		s.Expect("tokyo-1", d.key, "1")
	})
}

// The holder and its neighbour are paused while all others elect a successor, write, and forget both.
func TestAPausedHolderDoesNotGoOnWithFollowersOnCopiedFiles(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		paused := slices.DeleteFunc(slices.Clone(d.voters), func(m *sim.Machine) bool { return m.Region != "osaka" })
		d.copyFilesOf(slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return slices.Contains(paused, m) })...)
		heal := s.Isolate(paused...)
		thaw := []func(){paused[0].FreezeAllClocks(), paused[1].FreezeAllClocks()}
		s.Advance(1500 * time.Millisecond)
		s.MustPut("tokyo-1", d.key, "1")
		d.restore()
		heal()
		thaw[0]()
		thaw[1]()
		expectNeverStale(s, "osaka-2", d.key, 15*time.Second)
	})
}

func TestAPowerCutOutlastsAMinorityOfCopiedFiles(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		d.copyFilesOf(d.voters[:2]...)
		s.MustPut("osaka-2", d.key, "1")
		for _, m := range s.Machines() {
			m.Crash()
		}
		d.restore()
		restartAfter(s, time.Second, s.Machines()...)
		s.MustSettle()
		s.Expect("tokyo-1", d.key, "1")
	})
}

// As when a fleet moves to new machines, one proxy at a time.
func TestCopiesThatHaveCaughtUpOutlastAPowerCut(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		for _, m := range d.voters {
			m.CopyFiles()()
			m.Restart()
			s.MustSettle()
			s.Advance(2 * time.Second)
		}
		restartAfter(s, time.Second, s.Machines()...)
		s.MustSettle()
		s.Expect("tokyo-1", d.key, "0")
	})
}

func TestAPowerCutBeforeTheVersionIsRaisedTakesConfirmedDisks(t *testing.T) {
	story.RunAt(t, node.RebootsPassSince-1, func(s *story.Stage) {
		d := doom(s)
		s.MustPut("osaka-2", d.key, "1")
		restartAfter(s, time.Second, s.Machines()...) // of the processes alone, which needs nobody
		s.MustSettle()
		for _, m := range s.Machines() {
			m.Crash()
			m.Restart()
		}
		s.Advance(15 * time.Second)
		d.expectCopiesStopped()
		_, command, _ := strings.Cut(outageOf(s, 0).Advice, "`fletch confirm-disk ")
		names, _, _ := strings.Cut(command, " --data")
		confirmAt(s, "seoul-1", strings.Fields(names)...)
		s.MustSettle()
		s.Expect("tokyo-1", d.key, "1")
	})
}
