package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// confirmAt is `fletch confirm-disk --data` on one proxy's machine.
func confirmAt(s *story.Stage, at string, names ...string) node.CommandResult {
	return confirmReviewed(s, at, nil, names...)
}

func confirmReviewed(s *story.Stage, at string, runs node.Runs, names ...string) node.CommandResult {
	var result *node.CommandResult
	s.Machine(at).ConfirmDisks(names, runs, func(r node.CommandResult) { result = &r })
	s.Await("the confirmation", func() bool { return result != nil })
	return *result
}

// reviewAt is what `fletch confirm-disk --all` does before it asks.
func reviewAt(s *story.Stage, at string) (review diagnosis.Review, runs node.Runs) {
	m := s.Machine(at)
	m.ReviewDisks(func(found node.Runs) { runs = found })
	s.Await("the review", func() bool { return runs != nil })
	return diagnosis.ReviewDisks(m.SavedAtlas(), m.ID(), new(m.Core().Stats()), askRunning(s)), runs
}

// confirmingNoneOf is what an operator runs of some commands, if she knows of some old disks.
func confirmingNoneOf(old map[*sim.Machine]bool, commands []string) (kept []string) {
	for _, command := range commands {
		if strings.HasPrefix(command, "fletch confirm-disk ") {
			for m := range old {
				command = strings.Replace(command, " "+m.Name+" ", " ", 1)
			}
		}
		if !strings.HasPrefix(command, "fletch confirm-disk --") {
			kept = append(kept, command)
		}
	}
	return kept
}

func hasSureReplica(m *sim.Machine) bool {
	return slices.ContainsFunc(m.Core().Stats().Groups, func(r node.ReplicaState) bool { return r.Sure })
}

func powerCutWithoutTokyo(s *story.Stage) {
	loseAtOnce(s, "tokyo")
	restartAfter(s, time.Second, running(s)...)
	s.Advance(10 * time.Second)
}

func TestAConfirmationThatIsPassedOnHoldsOnlyForThoseNamed(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	powerCutWithoutTokyo(s)
	if r := confirmAt(s, "osaka-1", "seoul-2", "nobody"); r.Status != object.Invalid {
		t.Errorf("with an unknown name: %v %s", r.Status, r.Detail)
	}
	if r := confirmAt(s, "osaka-1", "seoul-1", "tokyo-1"); !strings.HasSuffix(r.Detail, ": tokyo-1") {
		t.Errorf("with a dead proxy: %v %s", r.Status, r.Detail)
	}
	for _, m := range running(s) {
		if sure := hasSureReplica(m); sure != (m.Name == "seoul-1") {
			t.Errorf("%s is sure: %v", m, sure)
		}
	}
}

func TestAConfirmationThatIsPassedOnSparesALaterRun(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	powerCutWithoutTokyo(s)
	named := s.Machine("seoul-1")
	late := story.Intercept(s, func(l story.Sent[*wire.ConfirmDisk]) bool { return l.Message.Run != 0 })
	var result *node.CommandResult
	s.Machine("osaka-1").ConfirmDisks([]string{named.Name}, nil, func(r node.CommandResult) { result = &r })
	s.Await("the operator's word", late.Any)
	restartAfter(s, 100*time.Millisecond, named)
	late.End()
	late.Deliver(s)
	s.Await("the command's end", func() bool { return result != nil })
	if result.Status == object.Succeeded || hasSureReplica(named) {
		t.Errorf("a later run is confirmed: %v %s", result.Status, result.Detail)
	}
}

func TestOneCommandEndsTheWaitAfterAPowerCut(t *testing.T) {
	for name, lost := range map[string]func(*story.Stage) []*sim.Machine{
		"one proxy is dead for good": func(s *story.Stage) []*sim.Machine { return s.In("tokyo")[2:3] },
		"a region is erased":         func(s *story.Stage) []*sim.Machine { return s.In("tokyo") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := story.Sized(t, 3, 7)
			keys, _ := objectOnEveryShelf(s)
			for _, m := range lost(s) {
				m.Kill()
			}
			restartAfter(s, time.Second, running(s)...)
			s.Advance(15 * time.Second)
			outage := findOutages(s)[0]
			if len(outage.Commands) != 1 || !strings.HasPrefix(outage.Commands[0], "fletch confirm-disk --all --data ") {
				t.Fatalf("the status says %+v", outage)
			}
			obey(t, s, outage)
			for _, key := range keys {
				s.MustPut("seoul-1", key, "1")
			}
		})
	}
}

func TestAReviewDoesNotHoldForAProxyThatRestartsAfterIt(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	powerCutWithoutTokyo(s)
	review, runs := reviewAt(s, "osaka-1")
	if !slices.Equal(review.Unsure, []string{"osaka-1", "osaka-2", "seoul-1", "seoul-2"}) || !slices.Equal(review.Silent, []string{"tokyo-1", "tokyo-2"}) {
		t.Fatalf("the review is %+v", review)
	}
	later := s.Machine("seoul-1")
	restartAfter(s, time.Second, later)
	if r := confirmReviewed(s, "osaka-1", runs, later.Name); r.Status == object.Succeeded || hasSureReplica(later) {
		t.Errorf("a later run is confirmed: %v %s", r.Status, r.Detail)
	}
}

func TestAReviewLeavesOutCopies(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	copied := s.Machine("seoul-2")
	restore := copied.CopyFiles()
	powerCutWithoutTokyo(s)
	restore()
	copied.Restart()
	s.Advance(5 * time.Second)
	if review, _ := reviewAt(s, "osaka-1"); !slices.Equal(review.Copies, []string{copied.Name}) || slices.Contains(review.Unsure, copied.Name) || len(review.Unsure) != 3 {
		t.Errorf("the review is %+v", review)
	}
}

// Bug 2502. Three voters are too few for a ballot, so they have asked no witness by themselves.
func TestAWrongConfirmationLosesNoWriteThatARunningWitnessKnows(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		story.Intercept(s, reportsOn(d.id))
		origin := d.outsider("osaka")
		d.MustPut(origin.Name, d.key, "1")
		var names []string
		for i, m := range d.voters {
			if d.rollBack[m](); i < 3 {
				names = append(names, m.Name)
				m.Restart()
			}
		}
		s.Advance(10 * time.Second)
		confirmAt(s, origin.Name, names...)
		expectNeverStale(s, "frankfurt-1", d.key, 15*time.Second)
		if review, _ := reviewAt(s, origin.Name); review.Objection(names[0]) == "" || slices.Contains(review.Unsure, names[0]) {
			t.Errorf("the review has no objection: %+v", review)
		}
	})
}

// Bug 2592. The review advises to start the silent proxies, and the operator may do so before she answers.
func TestAWitnessThatReturnsAfterTheReviewIsHeardBeforeItsConfirmation(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		d := doom(s)
		story.Intercept(s, reportsOn(d.id))
		origin := d.outsider("osaka")
		d.MustPut(origin.Name, d.key, "1")
		var witnesses []*sim.Machine
		for _, m := range s.Machines() {
			if !slices.Contains(d.voters, m) {
				witnesses = append(witnesses, m)
			}
		}
		var names []string
		for i, m := range d.voters {
			if d.rollBack[m](); i < 3 {
				names = append(names, m.Name)
				m.Restart()
			}
		}
		away := story.Intercept(s, func(l story.Sent[*wire.MarksRequest]) bool { return slices.Contains(witnesses, l.To) })
		s.Advance(10 * time.Second)
		_, runs := reviewAt(s, names[0])
		away.End()
		s.Advance(time.Second)
		confirmReviewed(s, names[0], runs, names...)
		expectNeverStale(s, "frankfurt-1", d.key, 15*time.Second)
	})
}

// Bug 2503.
func TestTheAtlasTakesARecoveryAsSoonAsTheStatusAdvisesIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		id := s.Shelf("frankfurt-2")
		for _, m := range votersOf(s, id)[:3] {
			m.Kill()
		}
		s.Await("the advice", func() bool {
			return slices.ContainsFunc(findOutages(s), func(o client.Outage) bool { return slices.Contains(o.Groups, uint32(id)) && len(o.Commands) > 0 })
		})
		if r := s.Command("osaka-1", atlas.Command{Recover: id}); r.Status != object.Succeeded {
			t.Errorf("the recovery gets %v: %s", r.Status, r.Detail)
		}
	})
}
