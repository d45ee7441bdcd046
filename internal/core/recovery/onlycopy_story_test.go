package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// twoLosses is a story in which a whole plan covers a second shelf, whose survivors have since crashed.
type twoLosses struct {
	*loss
	plan      object.ShelfID
	second    object.ShelfID
	key       object.Key // on the second shelf
	survivors []*sim.Machine
}

func newTwoLosses(t *testing.T) *twoLosses {
	l := &twoLosses{loss: newLoss(t, 4, 10), key: "other"}
	l.MustPut("frankfurt-3", l.key, "7")
	l.Advance(time.Second)
	l.second = l.Shelf("frankfurt-3")
	voters := l.votersOf(l.second)
	for _, m := range voters[:3] {
		m.Kill()
	}
	l.Advance(15 * time.Second)
	l.giveUp(true)
	l.plan, l.survivors = l.awaitPlan(), voters[3:]
	if !l.successor().Recovery.Covers(l.second) {
		t.Fatalf("the plan is %+v", l.successor().Recovery)
	}
	for _, m := range l.survivors {
		m.Crash()
	}
	l.Advance(15 * time.Second)
	return l
}

func (l *loss) remove(machines ...*sim.Machine) {
	l.T.Helper()
	for _, m := range machines {
		if v := l.Command(far, atlas.Command{Remove: m.Name, Force: true}); v.Status != object.Succeeded {
			l.T.Fatal(v.Detail)
		}
	}
}

// mustBeHeld approves the plan, which must be neither published nor replaced.
func (l *twoLosses) mustBeHeld(better *sim.Machine) {
	l.T.Helper()
	l.Advance(30 * time.Second)
	l.approve(l.plan)
	l.Advance(30 * time.Second)
	s := l.successor()
	if s.ID != l.plan || s.WaitingOn == nil || !slices.Equal(s.WaitingOn.BetterLogs, []object.ProxyID{better.ID()}) || len(s.WaitingOn.Proxies) == 0 {
		l.T.Fatalf("plan %d is not held: the successor is %+v, and waits on %+v", l.plan, s, s.WaitingOn)
	}
}

func (l *twoLosses) mustEndWithBoth(value string) {
	l.T.Helper()
	l.until("the end", func() bool { return !l.Atlas().Shelf(l.lost).Recovering() })
	l.Advance(time.Second)
	l.Expect(far, l.key, "7")
	for _, key := range l.keys {
		l.Expect(far, key, value)
	}
}

// Bug 415.
func TestAPlanWithTheOnlyCopyOfOneShelfIsHeldWhenAnotherGetsABetterLog(t *testing.T) {
	t.Run("until the survivor returns", func(t *testing.T) {
		l := newTwoLosses(t)
		l.voters[1].Restart()
		l.mustBeHeld(l.voters[1])
		for _, m := range l.survivors {
			m.Restart()
		}
		l.until("another successor", func() bool { return l.successor().ID != l.plan })
		l.approve(l.awaitPlan())
		l.mustEndWithBoth("2")
	})
	t.Run("until the better log is given up", func(t *testing.T) {
		l := newTwoLosses(t)
		l.voters[1].Restart()
		l.mustBeHeld(l.voters[1])
		l.voters[1].Kill()
		l.mustBeHeld(l.voters[1])
		l.remove(l.voters[1])
		l.mustEndWithBoth(l.value)
	})
	t.Run("until the survivor is given up, which loses neither", func(t *testing.T) {
		l := newTwoLosses(t)
		l.voters[1].Restart()
		l.mustBeHeld(l.voters[1])
		l.remove(l.survivors...)
		l.until("another successor", func() bool { return l.successor().ID != l.plan })
		l.approve(l.awaitPlan())
		l.mustEndWithBoth("2")
	})
}

// recoverPlan loses the successor as the better log returns, and gives up the second shelf's survivors.
func (l *twoLosses) recoverPlan() {
	first := l.plan
	story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool { return object.ShelfID(sent.Message.Group) == first })
	l.voters[1].Restart()
	l.Advance(time.Minute)
	l.giveUp(true)
	for _, id := range []object.ShelfID{l.lost, l.second} {
		l.Command(far, atlas.Command{Recover: id, AssumeStopped: true})
	}
	l.until("new inputs", func() bool { return l.successor().ID != first && l.successor().Inputs != nil })
	l.plan = l.successor().ID
}

// Bug 417. The first plan's counts have leapt, and it has the only copy of the second shelf.
func TestAPlanInDoubtHidesNoBetterLog(t *testing.T) {
	l := newTwoLosses(t)
	l.recoverPlan()
	l.approve(l.awaitPlan())
	l.mustEndWithBoth("2")
}

// In an upgrade, a proxy of format 2 may make the plan. That keeps the first plan's values for both shelves, and names their sources.
func TestAPlanIsHeldIfAPlanInDoubtHidesABetterLog(t *testing.T) {
	replan := func(t *testing.T) *twoLosses {
		l := newTwoLosses(t)
		stale := l.successor().Inputs.Source(l.lost)
		story.Watch(l.Stage, func(sent story.Sent[*atlas.Report]) bool {
			for i, s := range sent.Message.Shelves {
				if s.ID == l.plan && s.Recovery.Covers(l.lost) {
					report := *s.Recovery
					report.Sources = append(slices.DeleteFunc(slices.Clone(report.Sources), func(s atlas.Source) bool { return s.Shelf == l.lost }), stale)
					sent.Message.Shelves[i].Recovery = &report
				}
			}
			return false
		})
		l.recoverPlan()
		return l
	}
	t.Run("until the survivor returns", func(t *testing.T) {
		l := replan(t)
		l.mustBeHeld(l.voters[1])
		for _, m := range l.survivors {
			m.Restart()
		}
		l.until("another successor", func() bool { return l.successor().ID != l.plan })
		l.approve(l.awaitPlan())
		l.mustEndWithBoth("2")
	})
	t.Run("even if the controller no longer hears of that log", func(t *testing.T) {
		l := replan(t)
		story.Watch(l.Stage, func(sent story.Sent[*atlas.Report]) bool {
			if sent.From == l.voters[1] {
				sent.Message.Survivors = nil
			}
			return false
		})
		l.mustBeHeld(l.voters[1])
	})
}

// Bug 416.
func TestASilentSuccessorWithTheOnlyCopyIsKept(t *testing.T) {
	silence := func(t *testing.T) (l *loss, plan object.ShelfID, end func()) {
		l = newLoss(t, 4, 10)
		l.giveUp(true)
		plan = l.awaitPlan()
		for _, m := range l.voters[3:] {
			m.Kill()
		}
		cut := story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool { return object.ShelfID(sent.Message.Group) == plan })
		l.Advance(2 * time.Minute)
		if s := l.successor(); s.ID != plan || s.WaitingOn == nil || !slices.Contains(s.WaitingOn.Shelves, plan) {
			t.Fatalf("plan %d is not awaited: the successor is %+v", plan, s)
		}
		return l, plan, cut.End
	}
	t.Run("until it answers", func(t *testing.T) {
		l, _, end := silence(t)
		end()
		l.approve(l.awaitPlan())
		l.mustEndWith(l.value)
	})
	t.Run("and can be recovered in its turn", func(t *testing.T) {
		l, plan, _ := silence(t)
		l.giveUp(true)
		l.Command(far, atlas.Command{Recover: l.lost, AssumeStopped: true})
		l.until("another successor", func() bool { return l.successor().ID != plan })
		l.approve(l.awaitPlan())
		l.mustEndWith(l.value)
	})
}
