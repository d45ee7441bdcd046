package recovery_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/custody"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const far = "virginia-2"

// loss is a story in which the shelf of osaka-1 has lost three voters, and with them the last write to each of its objects.
type loss struct {
	*story.Stage
	lost   object.ShelfID
	voters []*sim.Machine
	keys   []object.Key
	value  string // the survivors'
}

func newLoss(t *testing.T, objects, bytes int) *loss {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c, err := sim.Start(sim.Options{Seed: 2, Regions: 6, Proxies: 5, Settings: settings, Encode: true})
	if err != nil {
		t.Fatal(err)
	}
	l := &loss{Stage: &story.Stage{Cluster: c, T: t}, value: `"` + strings.Repeat("x", bytes) + `"`}
	l.lost = l.Shelf("osaka-1")
	l.voters = l.votersOf(l.lost)
	for n := range objects {
		l.keys = append(l.keys, object.Key(fmt.Sprintf("k%03d", n)))
		l.MustPut("osaka-1", l.keys[n], l.value)
	}
	l.Advance(time.Second)
	heal := l.Cut(l.voters[:3], l.voters[3:])
	for _, key := range l.keys {
		l.MustPut("osaka-1", key, "2")
	}
	for _, m := range l.voters[:3] {
		m.Crash()
	}
	l.Advance(15 * time.Second)
	heal()
	return l
}

func (l *loss) votersOf(id object.ShelfID) (machines []*sim.Machine) {
	for _, voter := range l.Atlas().Shelf(id).Voters {
		machines = append(machines, l.MachineOf(voter))
	}
	return machines
}

func (l *loss) giveUp(review bool) {
	for _, s := range l.Atlas().Shelves {
		if s.Stranded && !s.Ended() {
			if v := l.Command(far, atlas.Command{Recover: s.ID, Review: review}); v.Status != object.Succeeded {
				l.T.Fatal(v.Detail)
			}
		}
	}
}

func (l *loss) successor() *atlas.Shelf {
	if s := l.Atlas().Shelf(l.Atlas().Shelf(l.lost).Successor); s != nil {
		return s
	}
	return &atlas.Shelf{}
}

func (l *loss) until(what string, holds func() bool) {
	l.T.Helper()
	if !l.Until(10*time.Minute, holds) {
		l.T.Fatalf("%s never comes: the successor is %+v, and waits on %+v", what, l.successor(), l.successor().WaitingOn)
	}
}

func (l *loss) awaitPlan() object.ShelfID {
	l.T.Helper()
	l.until("a plan", func() bool { return l.Atlas().Losses().AwaitsApproval(l.successor()) })
	return l.successor().ID
}

func (l *loss) approve(plan object.ShelfID) object.Status {
	return l.Command(far, atlas.Command{Approve: plan}).Status
}

func (l *loss) mustEndWith(value string) {
	l.T.Helper()
	l.until("the end", func() bool { return !l.Atlas().Shelf(l.lost).Recovering() })
	if r := l.successor().Recovery; !slices.Equal(r.Revived.Keys, l.keys) || r.Lost.Count+r.Absent.Count > 0 {
		l.T.Fatalf("the report is %+v", r)
	}
	l.Advance(time.Second)
	for _, key := range l.keys {
		l.Expect(far, key, value)
	}
}

// slowPages lets the survivors send one page in so much time, and counts those.
func (l *loss) slowPages(every time.Duration) (sent *int) {
	sent = new(int)
	var passedAt time.Duration
	story.Intercept(l.Stage, func(page story.Sent[*wire.Inventory]) bool {
		if page.Message.Shelf != l.lost {
			return false
		}
		if l.Now()-passedAt < every {
			return true
		}
		passedAt = l.Now()
		*sent++
		return false
	})
	return sent
}

func TestNothingOfAPlanIsSeenUntilItIsApproved(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	if l.approve(l.successor().ID) != object.Invalid {
		t.Error("a plan is approved before it is made")
	}
	plan := l.awaitPlan()
	l.Advance(2 * time.Minute)
	for _, at := range []string{far, l.MachineOf(l.successor().Home).Name} {
		if got := l.Get(at, l.keys[0]).Outcome; !got.Status.Refused() {
			t.Fatalf("%s answers %s", at, story.Describe(got))
		}
	}
	if l.approve(plan) != object.Succeeded {
		t.Fatal("the plan cannot be approved")
	}
	l.mustEndWith(l.value)
	if l.successor().ID != plan || l.approve(plan) != object.Succeeded {
		t.Errorf("plan %d was approved, and %d is published", plan, l.successor().ID)
	}
	l.MustSettle()
}

func TestAKeyIsRefusedSoonWhileItsPlanAwaitsApproval(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	l.awaitPlan()
	l.Advance(10 * time.Second)
	asked := l.Now()
	l.Get(far, l.keys[0])
	if took := l.Now() - asked; took > 1500*time.Millisecond {
		t.Errorf("%s refuses only after %v", far, took)
	}
}

func TestABetterSurvivorReplacesAPlanAndItsApproval(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	first := l.awaitPlan()
	l.voters[1].Restart()
	l.until("another successor", func() bool { return l.successor().ID != first })
	second := l.awaitPlan()
	if l.approve(first) != object.Invalid || l.approve(second) != object.Succeeded {
		t.Fatalf("plan %d should be refused, and plan %d taken", first, second)
	}
	l.mustEndWith("2")
}

// Bugs 300 and 327. Nobody has used what the successor had, and no operator is needed.
func TestASuccessorThatIsLostWithItsWholePlanLeavesNoTrace(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	first := l.awaitPlan()
	doomed := l.votersOf(first)
	story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool { return object.ShelfID(sent.Message.Group) == first })
	l.Put(doomed[0].Name, l.keys[0], "3")
	l.until("another successor", func() bool { return l.successor().ID != first })
	l.approve(l.awaitPlan())
	l.mustEndWith(l.value)
	if s := l.Atlas().Shelf(first); s.State != atlas.Retired || s.LostItsReport() {
		t.Errorf("the first successor is %+v", s)
	}
}

func TestAShelfThatIsLostMeanwhileLeavesAWholePlanAlone(t *testing.T) {
	l := newLoss(t, 4, 10)
	key, second := l.Create("frankfurt-3"), l.Shelf("frankfurt-3")
	l.giveUp(true)
	first := l.awaitPlan()
	spare := slices.DeleteFunc(l.votersOf(second), func(m *sim.Machine) bool { return slices.Contains(l.Atlas().Voters, m.ID()) || m.Name == far })
	for _, m := range spare[:3] {
		m.Kill()
	}
	l.Advance(15 * time.Second)
	l.giveUp(false)
	l.Advance(30 * time.Second)
	if l.approve(first) != object.Succeeded {
		t.Fatal("the plan is gone")
	}
	l.mustEndWith(l.value)
	l.until("the next recovery", func() bool { return !l.Atlas().Shelf(second).Recovering() })
	if r := l.Atlas().Shelf(l.Atlas().Shelf(second).Successor).Recovery; !slices.Equal(r.Revived.Keys, []object.Key{key}) {
		t.Errorf("its report is %+v", r)
	}
	l.Advance(time.Second)
	l.MustPut(far, key, "1")
	l.MustPut(far, l.keys[0], "1")
}

// Bug 414. The plan has the only copy that is left of the last writes.
func TestAWorseSurvivorLeavesAWholePlanAlone(t *testing.T) {
	l := newLoss(t, 4, 10)
	best, worse := l.voters[1], l.voters[3]
	worse.Crash()
	l.Advance(15 * time.Second)
	l.giveUp(true)
	best.Restart()
	shelves := len(l.Atlas().Shelves)
	l.until("a plan from the best log", func() bool {
		if len(l.Atlas().Shelves) > shelves+4 {
			t.Fatal("one successor after another is discarded")
		}
		s := l.successor()
		return l.Atlas().Losses().AwaitsApproval(s) && s.Inputs.Source(l.lost).Survivor == best.ID()
	})
	plan := l.successor().ID
	best.Kill()
	worse.Restart()
	l.Advance(30 * time.Second)
	if l.approve(plan) != object.Succeeded {
		t.Fatal("the plan is gone")
	}
	l.mustEndWith("2")
}

// Bug 325. The shelf stays fenced, so the operator is told of the survivor, and can give up just that.
func TestASurvivorThatDiesWhileItSendsIsNamed(t *testing.T) {
	l := newLoss(t, 8, 128<<10)
	sent := l.slowPages(3 * time.Second)
	l.giveUp(false)
	l.until("a page", func() bool { return *sent > 0 })
	survivor := l.MachineOf(l.successor().Inputs.Source(l.lost).Survivor)
	survivor.Kill()
	l.Advance(time.Minute)
	if w := l.successor().WaitingOn; w == nil || !slices.Equal(w.Proxies, []object.ProxyID{survivor.ID()}) || len(w.Unfenced) > 0 {
		t.Fatalf("the successor waits on %+v", w)
	}
	l.Command(far, atlas.Command{Remove: survivor.Name, Force: true})
	l.mustEndWith(l.value)
}

// Bug 329. The survivor sends a page a second, and no leader of the successor lasts for more than a few.
func TestARecoveryGetsOnThoughItsTermsAreShort(t *testing.T) {
	const objects, pages = 60, 30
	l := newLoss(t, objects, 128<<10)
	sent, terms := l.slowPages(time.Second), 0
	l.giveUp(false)
	l.until("the inputs", func() bool { return l.successor().Inputs != nil })
	first := l.successor().ID
	for ; l.Atlas().Shelf(l.lost).Recovering() && terms < 20; terms++ {
		l.Advance(6 * time.Second)
		for _, m := range l.votersOf(first) {
			if leads(m, first) {
				l.After(2*time.Second, l.cutRaft(m, first))
			}
		}
	}
	if l.Atlas().Shelf(l.lost).Recovering() || l.successor().ID != first || terms < 4 || *sent > pages+2*terms {
		t.Fatalf("after %d terms and %d pages, the successor is %+v", terms, *sent, l.successor())
	}
	l.mustEndWith(l.value)
}

func leads(m *sim.Machine, id object.ShelfID) bool {
	for _, group := range m.Core().Stats().Groups {
		if group.ID == id {
			return group.Leader == m.ID()
		}
	}
	return false
}

func (l *loss) cutRaft(m *sim.Machine, id object.ShelfID) (end func()) {
	return story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool {
		return object.ShelfID(sent.Message.Group) == id && (sent.From == m || sent.To == m)
	}).End
}

// Bug 325.
func TestAShelfWhoseVoterIsSendingIsNotCalledUnfenced(t *testing.T) {
	l := newLoss(t, 8, 128<<10)
	l.slowPages(15 * time.Second)
	l.giveUp(false)
	named := false
	l.until("the end", func() bool {
		if w := l.successor().WaitingOn; w != nil {
			named = named || slices.ContainsFunc(l.voters[3:], func(m *sim.Machine) bool { return slices.Contains(w.Proxies, m.ID()) })
			if len(w.Unfenced) > 0 {
				t.Fatalf("the successor waits on %+v", w)
			}
		}
		return !l.Atlas().Shelf(l.lost).Recovering()
	})
	if !named {
		t.Error("the slow survivor is never named")
	}
}

func TestARecoveryWaitsForEveryLiveShelfAndThenForItsPermits(t *testing.T) {
	l := newLoss(t, 1, 10)
	slow := l.Shelf("frankfurt-3")
	end := l.Stall("frankfurt-3")
	l.giveUp(false)
	l.Advance(time.Minute)
	if s := l.successor(); s.Inputs != nil || s.WaitingOn == nil || !slices.Equal(s.WaitingOn.Shelves, []object.ShelfID{slow}) {
		t.Fatalf("the successor is %+v, and waits on %+v", s, s.WaitingOn)
	}
	end()
	if l.Advance(custody.PermitTime); l.successor().Inputs != nil {
		t.Fatal("the inputs are fixed while the lost shelf may still be serving")
	}
	l.mustEndWith(l.value)
}

func TestAnInventoryThatIsGoneCostsANewCut(t *testing.T) {
	l := newLoss(t, 1, 10)
	forgetful := l.Shelf("frankfurt-3")
	var first object.ShelfID
	story.Watch(l.Stage, func(page story.Sent[*wire.Inventory]) bool {
		if m := page.Message; m.Shelf == forgetful && (first == 0 || m.Successor == first) {
			first = m.Successor
			*m = wire.Inventory{Successor: m.Successor, Shelf: m.Shelf, After: m.After, Gone: true}
		}
		return false
	})
	l.giveUp(false)
	l.mustEndWith(l.value)
	if first == 0 || l.successor().ID == first {
		t.Errorf("successor %d has done without an inventory", first)
	}
}

// Those that stop may have seen it published, and have served it.
func TestASuccessorIsInDoubtIfTheAtlasIsRecoveredWithoutOneOfItsVoters(t *testing.T) {
	for name, stops := range map[string]bool{"all its voters answer": false, "one has stopped": true} {
		t.Run(name, func(t *testing.T) {
			l := newLoss(t, 4, 10)
			l.giveUp(true)
			first, stopped := l.awaitPlan(), l.Names(l.Atlas().Shelf(l.lost).Former)
			if m := l.votersOf(first)[0]; stops {
				m.Kill()
				stopped = append(stopped, m.Name)
			}
			stall := story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool { return sent.Message.Group == 0 })
			l.Advance(5 * time.Second)
			if v := l.RecoverAtlas(far, stopped...); v.Status != object.Succeeded {
				t.Fatal(v.Detail)
			}
			stall.End()
			l.Advance(5 * time.Second)
			if doubted := l.Atlas().Shelf(first).LostItsReport(); doubted != stops || l.Atlas().IsLost(first) != stops {
				t.Errorf("the successor is %+v", l.Atlas().Shelf(first))
			}
			l.approve(l.awaitPlan())
			l.mustEndWith(l.value)
		})
	}
}

// Bug 411. The plan's counts have leapt, and would outrank those of any survivor.
func TestAPlanThatHasNeverServedDoesNotOutrankABetterSurvivor(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	first := l.awaitPlan()
	dead := l.votersOf(first)[0]
	dead.Kill()
	stall := story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool { return sent.Message.Group == 0 })
	l.Advance(5 * time.Second)
	l.voters[1].Restart()
	l.Advance(5 * time.Second)
	stopped := slices.DeleteFunc(l.Names(l.Atlas().Shelf(l.lost).Former), func(name string) bool { return name == l.voters[1].Name })
	if v := l.RecoverAtlas(far, append(stopped, dead.Name)...); v.Status != object.Succeeded || !v.Atlas.IsLost(first) {
		t.Fatalf("the successor is not in doubt: %s", v.Detail)
	}
	stall.End()
	l.approve(l.awaitPlan())
	l.mustEndWith("2")
}

// Bug 412. One that is leaving never counts as up.
func TestABetterSurvivorThatIsLeavingReplacesAPlan(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	first := l.awaitPlan()
	l.Command(far, atlas.Command{Leave: []string{l.voters[1].Name}})
	l.voters[1].Restart()
	l.until("another successor", func() bool { return l.successor().ID != first })
	l.approve(l.awaitPlan())
	l.mustEndWith("2")
}

// Bug 348, once there is a plan. The voter is seen to be up, and fails again before its freeze is on disk.
func TestAVoterThatReturnsHoldsAPlanUpUntilItHasToldItsLog(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	first, late := l.awaitPlan(), l.voters[1]
	hush := story.Watch(l.Stage, func(sent story.Sent[*atlas.Report]) bool {
		if sent.From == late {
			sent.Message.Survivors = nil
		}
		return false
	})
	late.Restart()
	l.until("its return", func() bool { return l.Atlas().Proxy(late.ID()).State == atlas.Up })
	late.Crash()
	hush.End()
	l.Advance(30 * time.Second)
	l.approve(first)
	l.Advance(10 * time.Second)
	if w := l.successor().WaitingOn; !l.Atlas().Shelf(l.lost).Recovering() || w == nil || !slices.Contains(w.Proxies, late.ID()) {
		t.Fatalf("the plan does not wait for it: %+v", l.successor())
	}
	late.Restart()
	l.approve(l.awaitPlan())
	l.mustEndWith("2")
}

func TestASuccessorUnderReviewReplacesADeadVoter(t *testing.T) {
	l := newLoss(t, 1, 10)
	l.giveUp(true)
	plan := l.awaitPlan()
	dead := l.votersOf(plan)[2]
	dead.Kill()
	l.Advance(30 * time.Second)
	if slices.Contains(l.votersOf(plan), dead) {
		t.Error("the successor keeps its dead voter")
	}
}

func TestAPlanWithTheOnlyCopyOutlivesMostOfItsFirstVoters(t *testing.T) {
	l := newLoss(t, 1, 10)
	l.giveUp(true)
	plan := l.awaitPlan()
	for _, m := range slices.Concat(l.voters[3:], l.votersOf(plan)[:3]) {
		l.Add(m.Region)
		l.Advance(10 * time.Second)
		m.Kill()
		l.Advance(30 * time.Second)
	}
	l.approve(plan)
	l.mustEndWith(l.value)
}

func TestObjectsUnderReviewAreRefusedAtOnce(t *testing.T) {
	l := newLoss(t, 4, 10)
	l.giveUp(true)
	plan := l.awaitPlan()
	for i, key := range l.keys {
		began, ask := l.Now(), func() object.Outcome { return l.Get(far, key).Outcome }
		if i%2 == 1 {
			ask = func() object.Outcome { return l.Put(far, key, "3").Outcome }
		}
		if outcome := ask(); outcome.Status != object.Unavailable || l.Now()-began > 1500*time.Millisecond {
			t.Errorf("%s got %s after %v", key, story.Describe(outcome), l.Now()-began)
		}
	}
	l.approve(plan)
	l.mustEndWith(l.value)
}
