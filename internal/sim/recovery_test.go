package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

var (
	recoverySeeds = flag.Uint64("recovery.seeds", 6, "how many seeds to strand and recover")
	recoveryFirst = flag.Uint64("recovery.first", 1, "the first of those seeds")
	recoveryLow   = flag.Bool("recovery.low", false, "lower the thresholds of load in them")
	recoveryTrace = flag.Bool("recovery.trace", false, "print what happens in them")
)

// TestRecoveryUnderLoad destroys the majorities of shelves in the middle of a
// workload and of other faults. An operator who is far too eager then recovers
// whatever is stranded, even if its voters are only cut off or about to restart.
func TestRecoveryUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	if lost := recoverAll(t, destroyed); lost < *recoverySeeds {
		t.Errorf("a shelf was lost in only %d of %d seeds", lost, *recoverySeeds)
	}
}

// TestRecoveryOfAShelfInFlux aims at shelves that are being created, retired or given
// other voters. Their planned voters may not be their true ones, so a blow can miss.
func TestRecoveryOfAShelfInFlux(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	if recoverAll(t, inFlux) == 0 {
		t.Error("no shelf was lost")
	}
}

// TestRecoveryOfAMajorityThatIsCutOff leaves the majorities alive, with their clients, for the whole storm.
func TestRecoveryOfAMajorityThatIsCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	if recoverAll(t, cutOff) == 0 {
		t.Error("no shelf was lost")
	}
}

// TestRecoveryUnderLoadWithLowThresholds has inventories and revivals come in many pieces.
func TestRecoveryUnderLoadWithLowThresholds(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Parallel()
	w := newRecoveryTrial(6, destroyed, true)
	if err := w.guarded(w.play); err != nil || w.atlas.Losses().Count() == 0 {
		t.Fatalf("%d shelves were lost; error: %v", w.atlas.Losses().Count(), err)
	}
}

// blow is what happens to a majority.
type blow int

const (
	destroyed blow = iota
	inFlux         // destroyed while its shelf changes
	cutOff
)

// recoverAll plays the seeds, and returns in how many of them a shelf was lost.
func recoverAll(t *testing.T, b blow) uint64 {
	var lost atomic.Uint64
	t.Run("seed", func(t *testing.T) {
		for seed := *recoveryFirst; seed < *recoveryFirst+*recoverySeeds; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := newRecoveryTrial(seed, b, *recoveryLow)
				if err := w.guarded(w.play); err != nil {
					t.Fatalf("%v\n%v", err, w.plan)
				}
				if w.atlas.Losses().Count() > 0 {
					lost.Add(1)
					t.Log(w.summary())
				}
			})
		}
	})
	return lost.Load()
}

type recoveryTrial struct {
	*trial
	rng  rng
	blow blow
}

func newRecoveryTrial(seed uint64, b blow, lowThresholds bool) *recoveryTrial {
	plan, d := DrawWith(seed, lowThresholds), newRng(seed, 99)
	plan.Settings.Replicas = pick(d, 3, 5, 5)
	plan.Resize(d.count(5, 6), d.count(3, 4))
	plan.Length, plan.Load.Operations = 25*time.Second, d.count(1000, 3000)
	plan.Load.Keys = pick(d, 12, 60, 200)
	plan.Load.Streak = min(plan.Load.Streak, 700)
	plan.Load.Padding = min(plan.Load.Padding, 2000)
	plan.First = ""
	// Nothing else may destroy a disk, since recovery cannot bring back the atlas.
	plan.Faults = slices.DeleteFunc(plan.Faults, func(f Fault) bool {
		return !slices.Contains([]Fault{"crash", "ambush", "step-aside", "pause", "isolate", "cut", "noise", "slow-link", "slow-disk", "join", "waylay",
			"lose-kind", "delay-kind", "late-copies", "split-group", "stale-atlas", "cut-region", "clock-jump"}, f)
	})
	if b == cutOff {
		plan.Length *= 2 // so that clients see both sides after the recovery
	}
	if *recoveryTrace {
		plan.Trace = os.Stdout
		plan.Detail = Messages
	}
	c := New(plan.Options)
	return &recoveryTrial{newTrial(c, plan), d, b}
}

func (w *recoveryTrial) play() error {
	if err := w.found(); err != nil {
		return err
	}
	w.After(w.rng.between(2*time.Second, 6*time.Second), w.strike)
	if w.rng.chance(0.25) { // now and never later, so that the operator can repair them before a recovery
		w.nemesis.misleadClocks()
	}
	w.operate()
	w.nemesis.caused++
	return inTurn(w.storm, w.finish, w.settle, w.finishFollowUps, w.touchEverything, w.watchers.finish, w.finishTheRest, w.finishRecoveries, w.checkVersions)
}

// finishRecoveries is for a shelf that is struck after the cluster has settled.
func (w *recoveryTrial) finishRecoveries() error {
	recovering := func(s atlas.Shelf) bool { return s.Recovering() }
	if !w.Until(settleLimit, func() bool { return !slices.ContainsFunc(w.atlas.Shelves, recovering) }) {
		return fmt.Errorf("a late recovery does not end: %w", w.unsettled())
	}
	return nil
}

// strike picks a shelf that is in the middle of a move, if any moves soon. It cuts
// off some voters first, so that the survivors lag, and then destroys the others.
func (w *recoveryTrial) strike() {
	var stop func()
	struck := false
	hit := func(id object.ShelfID) {
		if struck || !w.canLose(w.atlas.Shelf(id)) {
			return
		}
		struck = true
		stop()
		voters := w.machinesOf(w.atlas.Shelf(id).Voters)
		w.rng.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		doomed := pick(w.rng, len(voters)/2+1, len(voters)/2+1, w.rng.count(len(voters)/2+1, len(voters)))
		heal, lag := w.Cut(voters[:doomed], voters[doomed:]), pick(w.rng, 0, w.rng.scale(time.Millisecond, 3*time.Second))
		w.After(lag, func() {
			heal()
			if w.blow == cutOff {
				w.nemesis.hold(never, w.Isolate(voters[:doomed]...))
			} else {
				w.destroy(voters[:doomed])
			}
		})
	}
	stop = w.Watch(func(_, _ *Machine, m wire.Message) bool {
		if p, ok := m.(*wire.Parcel); ok {
			hit(pick(w.rng, p.Parcel.Giver, p.Parcel.Taker))
		}
		return true
	})
	var hitAny func()
	hitAny = func() {
		for _, s := range w.atlas.Shelves {
			hit(s.ID)
		}
		if !struck {
			w.After(time.Second, hitAny)
		}
	}
	w.After(3*time.Second, hitAny)
}

// canLose keeps the atlas alive, and aims either at shelves in flux or at those whose planned voters are their true ones.
func (w *recoveryTrial) canLose(s *atlas.Shelf) bool {
	voters := slices.DeleteFunc(w.atlas.Members(0), func(id object.ProxyID) bool { return !slices.Contains(s.Voters, id) })
	steady := s.State == atlas.Open && len(s.Former) == 0
	return len(s.Voters) > 0 && steady != (w.blow == inFlux) && len(voters) <= 1
}

func (w *recoveryTrial) machinesOf(ids []object.ProxyID) (machines []*Machine) {
	for _, id := range ids {
		machines = append(machines, w.MachineOf(id))
	}
	return machines
}

// destroy leaves some machines dead. The others come back, with their disks, after the recovery has begun.
func (w *recoveryTrial) destroy(machines []*Machine) {
	returning := w.rng.chance(0.3)
	w.nemesis.operator.lostMajority = true // the atlas may lose a voter, and then waits if two others restart
	for _, m := range machines {
		m.Crash()
		w.nemesis.dead[m] = true
	}
	var revive func()
	revive = func() {
		if w.atlas.Losses().Count() == 0 {
			w.After(w.rng.between(0, 8*time.Second), revive)
			return
		}
		for _, m := range machines {
			m.Restart()
		}
	}
	if returning {
		revive()
	}
}

func (w *recoveryTrial) operate() {
	w.After(w.rng.between(200*time.Millisecond, 3*time.Second), w.operate)
	if w.now <= w.clocks.misset {
		return // docs/recovery.md has wrong clocks repaired first
	}
	for _, s := range w.atlas.Shelves {
		if assume := w.mustAssumeStopped(&s); s.Stranded && (!s.Ended() || assume && !s.AssumedStopped) {
			w.anyRunning().Command(atlas.Command{Recover: s.ID, AssumeStopped: assume}, time.Second, func(node.CommandResult) {})
		}
		w.giveUpDeadSurvivors(&s)
	}
}

// giveUpDeadSurvivors removes the proxies that were destroyed after a recovery had begun to count on them.
func (w *recoveryTrial) giveUpDeadSurvivors(s *atlas.Shelf) {
	for _, id := range s.Voters {
		if m := w.MachineOf(id); s.Recovering() && w.atlas.Proxy(id).State == atlas.Absent && w.nemesis.dead[m] && !m.Running() {
			w.anyRunning().Command(atlas.Command{Remove: m.Name, Force: true}, time.Second, func(node.CommandResult) {})
		}
	}
}

// mustAssumeStopped reports whether all voters that could fence a shelf are dead, or have no replica of it.
func (w *recoveryTrial) mustAssumeStopped(s *atlas.Shelf) bool {
	return !slices.ContainsFunc(w.machinesOf(s.Constant), func(m *Machine) bool {
		return !w.nemesis.dead[m] && m.life.disk.groups[replica.GroupID(s.ID)].Snapshot != nil
	})
}

// checkVersions holds the clients' view to what even a recovery promises: no version
// is older than one that was seen before, and none has two values.
func (w *recoveryTrial) checkVersions() error {
	type sight struct {
		sent, answered time.Duration
		object.Value
	}
	if w.forked() {
		return nil // the operator was wrong to say that the voters had stopped
	}
	sights := map[object.Key][]sight{}
	for _, e := range w.clients.clientOps {
		if e.IsRead() && e.Outcome.Status == object.Succeeded {
			sights[e.Op.Keys[0]] = append(sights[e.Op.Keys[0]], sight{e.Sent, e.Answered, e.Outcome.Got[0]})
		}
		for i, version := range e.Outcome.Versions {
			key := e.Keys()[i]
			sights[key] = append(sights[key], sight{e.Sent, e.Answered, object.Value{Version: version}})
		}
	}
	for key, all := range sights {
		all = slices.DeleteFunc(all, func(s sight) bool { return s.Version == 0 })
		for _, a := range all {
			for _, b := range all {
				if a.answered < b.sent && a.Version > b.Version || a.Version == b.Version && a.JSON != nil && b.JSON != nil && string(a.JSON) != string(b.JSON) {
					return fmt.Errorf("%s was seen as %v and as %v", key, a, b)
				}
			}
		}
	}
	return nil
}

func (w *recoveryTrial) summary() string {
	var successors, unsurvived int
	var all *atlas.RecoveryReport
	for _, s := range w.atlas.Shelves {
		if s.Recovery != nil {
			successors, all = successors+1, all.Join(s.Recovery)
		}
	}
	for _, source := range all.Sources {
		if source.Survivor == 0 {
			unsurvived++
		}
	}
	return fmt.Sprintf("shelves=%d successors=%d unsurvived=%d revived=%d absent=%d lost=%d buckets=%d zombies=%v",
		w.atlas.Losses().Count(), successors, unsurvived, all.Revived.Count, all.Absent.Count, all.Lost.Count, all.Buckets, w.checker.zombies)
}
