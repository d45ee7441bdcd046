package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// lostShelf is a story in which the shelf of osaka-1 is lost. Every write pulls its
// objects to its own proxy, so the story decides where they are.
type lostShelf struct {
	*Cluster
	t      *testing.T
	shelf  object.ShelfID
	voters []*Machine
	// bystander votes neither in that shelf nor in the atlas.
	bystander string
}

func newLostShelf(t *testing.T, seed uint64) *lostShelf {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement = atlas.Pull
	c, err := Start(Options{Seed: seed, Regions: 6, Proxies: 5, Settings: settings, Encode: true})
	if err != nil {
		t.Fatal(err)
	}
	m := &lostShelf{Cluster: c, t: t, shelf: c.atlas.Proxy(c.Machine("osaka-1").ID()).Shelf}
	for _, id := range c.atlas.Shelf(m.shelf).Voters {
		m.voters = append(m.voters, c.MachineOf(id))
	}
	m.bystander = c.where(func(other *Machine) bool {
		return other.Region == "osaka" && !slices.Contains(m.voters, other) && !slices.Contains(c.atlas.Voters, other.ID())
	})[0].Name
	return m
}

func (m *lostShelf) require(holds bool, format string, args ...any) {
	m.t.Helper()
	if !holds {
		m.t.Fatalf(format, args...)
	}
}

func (m *lostShelf) put(at string, key object.Key, value string) object.Version {
	m.t.Helper()
	outcome := m.Put(at, key, value).Outcome
	m.require(outcome.Status == object.Succeeded, "writing %s: %s", key, brief(outcome))
	return outcome.Versions[0]
}

func (m *lostShelf) expect(at string, key object.Key, value string) {
	m.t.Helper()
	outcome := m.Get(at, key).Outcome
	m.require(outcome.Status == object.Succeeded && string(outcome.Got[0].JSON) == value, "%s should be %.20q: %.200s", key, value, brief(outcome))
}

// keyIn makes up a key whose bucket is on the shelf, or is not.
func (m *lostShelf) keyIn(prefix string, onShelf bool) object.Key {
	for view, n := atlas.NewView(m.atlas), 0; ; n++ {
		key := object.Key(fmt.Sprintf("%s%d", prefix, n))
		if at := m.atlas.Shelf(view.BucketShelf(key.Bucket())); at.ID == m.shelf && onShelf || !onShelf && m.MachineOf(at.Home).Region == "virginia" {
			return key
		}
	}
}

func crashAll(machines []*Machine) {
	for _, machine := range machines {
		machine.Crash()
	}
}

// declareLost waits for the shelf to be stranded, and orders the recovery of all that are. It
// assumes that their voters have stopped only where Fletch cannot fence them.
func (m *lostShelf) declareLost() {
	m.t.Helper()
	m.require(m.Until(time.Minute, func() bool { return m.atlas.Shelf(m.shelf).Stranded }), "shelf %d is not stranded; its voters are %v and the atlas's %v", m.shelf, m.atlas.Members(m.shelf), m.atlas.Voters)
	m.Advance(2 * time.Second)
	doomed := func(s atlas.Shelf) bool { // the same crashes may strand another shelf, and the atlas may take longer to say so
		running := slices.DeleteFunc(slices.Clone(s.Voters), func(id object.ProxyID) bool { return !m.MachineOf(id).Running() })
		return s.State == atlas.Open && !s.Stranded && len(running) <= len(s.Voters)/2
	}
	m.Until(5*time.Second, func() bool { return !slices.ContainsFunc(m.atlas.Shelves, doomed) })
	for _, s := range m.atlas.Shelves {
		if s.Stranded {
			result := m.Command(m.bystander, atlas.Command{Recover: s.ID, AssumeStopped: !m.atlas.Losses().CanFence(&s)})
			m.require(result.Status == object.Succeeded, "recovering shelf %d: %s", s.ID, result.Detail)
		}
	}
}

func (m *lostShelf) recoveryReport() *atlas.RecoveryReport {
	m.t.Helper()
	m.require(m.Until(settleLimit, func() bool { return !m.atlas.Shelf(m.shelf).Recovering() }), "the recovery does not end: %v", m.unsettled())
	return m.atlas.Shelf(m.atlas.Shelf(m.shelf).Successor).Recovery
}

func (m *lostShelf) end() {
	m.t.Helper()
	m.require(m.Settle(settleLimit) == nil, "%v", m.unsettled())
	m.require(m.Until(settleLimit, func() bool { return m.checker.audit(m.atlas) == nil }), "%v", m.checker.audit(m.atlas))
}

func TestRecoveryNeedsAStrandedShelfAndTheWord(t *testing.T) {
	m := newLostShelf(t, 1)
	m.put("osaka-1", "a", "1")
	for _, id := range []object.ShelfID{m.shelf, 999} {
		m.require(m.Command(m.bystander, atlas.Command{Recover: id}).Status == object.Invalid, "shelf %d was given up", id)
	}
	crashAll(m.voters[:3])
	m.Advance(2 * m.atlas.Settings.RetireAfter)
	m.require(m.atlas.Losses().Count() == 0 && m.Get(m.bystander, "a").Outcome.Status.Refused(), "the shelf was recovered unasked")
	for _, voter := range m.voters {
		voter.Restart()
	}
	m.end()
	m.expect(m.bystander, "a", "1")
}

func TestRecoveryUsesTheWholeLogOfTheBestSurvivor(t *testing.T) {
	m := newLostShelf(t, 2)
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	m.Cut(m.voters[:1], m.voters[3:4])
	acknowledged, unsent := m.Write(map[object.Key]string{"a": "2"}), m.Write(map[object.Key]string{"a": "3"})
	heal := m.Cut(m.voters[:1], m.voters[2:3]) // so that the last voter must have it, and hears of no commit
	first := m.Do("osaka-1", acknowledged).Outcome
	m.require(first.Status == object.Succeeded, "%s", brief(first))
	crashAll(m.voters[:3])
	heal()
	m.declareLost()

	found := m.recoveryReport()
	m.require(slices.Equal(found.Revived.Keys, []object.Key{"a"}) && found.Lost.Count == 0 && found.Buckets > 0, "%s", brief(found))
	m.require(slices.Contains(found.Sources, atlas.Source{Shelf: m.shelf, Survivor: m.voters[4].ID(), Term: 2, Index: m.checker.log(m.shelf).last}), "%s", brief(found))
	again := m.Do(m.bystander, acknowledged).Outcome
	m.require(slices.Equal(again.Versions, first.Versions), "a repeat got %s", brief(again))
	m.require(m.Do(m.bystander, unsent).Outcome.Status == object.TooOld, "an ID from before the recovery ran")
	m.expect(m.bystander, "a", "2")
	m.end()
}

func TestRecoveryFromAStaleSurvivorOrNone(t *testing.T) {
	for _, survivors := range []int{1, 0} {
		t.Run(fmt.Sprint(survivors), func(t *testing.T) {
			m := newLostShelf(t, 3)
			stayed, left, toured, moved := m.keyIn("stayed", false), m.keyIn("left", false), m.keyIn("toured", false), m.keyIn("moved", true)
			unheard := m.keyIn("unheard", true)
			for _, key := range []object.Key{stayed, left, toured, moved} {
				m.put("osaka-1", key, "1")
			}
			m.Advance(time.Second)
			m.Cut(m.voters[:1], m.voters[4:])
			last := m.put("osaka-1", stayed, "2")
			m.put("osaka-1", unheard, "2")
			for _, key := range []object.Key{toured, left, moved} {
				m.put("frankfurt-1", key, "2")
			}
			m.put("osaka-1", toured, "3")
			m.Advance(300 * time.Millisecond) // parcels are forgotten, and the directory is not yet updated
			crashAll(m.voters[:5-survivors])
			m.declareLost()

			found, revived, lost := m.recoveryReport(), []object.Key{stayed}, []object.Key{toured}
			if survivors == 0 {
				revived = nil
				lost = []object.Key{stayed, toured}
			}
			m.require(slices.Equal(found.Revived.Keys, revived) && slices.Equal(found.Lost.Keys, lost), "%s", brief(found))
			for key, value := range map[object.Key]string{stayed: strings.Repeat("1", survivors), left: "2", moved: "2", toured: "", unheard: ""} {
				m.expect("virginia-2", key, value)
			}
			for _, key := range []object.Key{stayed, toured, unheard} {
				m.require(m.put(m.bystander, key, "4") > last+1000, "a version of %s may have been seen before", key)
			}
			m.end()
		})
	}
}

// A bucket that has heard of a move whose parcel never arrived shows no sign of the lost shelf.
func TestRecoveryFindsAnObjectThatWasLostInTheOutbox(t *testing.T) {
	m := newLostShelf(t, 4)
	key := m.keyIn("a", false)
	m.put("osaka-1", key, "1")
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		_, parcel := message.(*wire.Parcel)
		return !parcel || from != m.voters[0]
	})
	m.require(!m.Put("frankfurt-1", key, "2").Outcome.Status.Ran(), "the parcel got through")
	crashAll(m.voters)
	m.declareLost()
	m.require(slices.Equal(m.recoveryReport().Lost.Keys, []object.Key{key}), "%s", brief(m.recoveryReport()))
	m.expect(m.bystander, key, "")
	m.end()
}

// A rebuilt bucket points to the giver of a parcel that is on its way, so the giver must still have its forward.
func TestABucketHearsOfAMoveOnlyOnceItHasEnded(t *testing.T) {
	m := newLostShelf(t, 4)
	key := m.keyIn("a", false)
	m.put("osaka-1", key, "1")
	m.Advance(10 * time.Second)
	held, told := true, false
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		if update, ok := message.(*wire.UpdateDirectory); ok && update.From == m.shelf {
			told = told || slices.ContainsFunc(update.Arrows, func(a object.Arrow) bool { return a.Key == key })
		}
		_, parcel := message.(*wire.Parcel)
		return !held || !parcel || from != m.voters[0]
	})
	m.require(!m.Put("frankfurt-1", key, "2").Outcome.Status.Ran(), "the parcel got through")
	m.Advance(10 * time.Second)
	m.require(!told, "the bucket hears of a parcel that has not been taken")
	held = false
	m.require(m.Until(time.Minute, func() bool { return told }), "the bucket never hears of the move")
	m.end()
}

// The giver's log still has the object, and only the lost shelf knew that it went on.
func TestRecoveryLeavesNoCopyWithAnExpressGiver(t *testing.T) {
	m := newLostShelf(t, 5)
	giver := m.Machine(m.bystander)
	neighbour := m.atlas.Proxy(giver.ID()).Shelf
	m.bystander = "virginia-2"
	for range 2 { // the first round makes them partners
		m.put(giver.Name, "a", "1")
		m.put("osaka-1", "a", "1")
	}
	m.put(giver.Name, "a", "1")
	m.put(giver.Name, "b", "1")
	m.Advance(time.Second)
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		return from != giver || Kind(message) != "replica.Message"
	})
	m.put("osaka-1", "a", "2")
	m.put("tokyo-1", "a", "3")
	m.require(m.checker.log(neighbour).state.Objects.Has("a"), "the give has committed")
	// Neighbours share voters. Those die last, or the giver would simply be stranded too.
	var own, shared []*Machine
	for _, voter := range m.voters {
		if slices.Contains(m.atlas.Members(neighbour), voter.ID()) {
			shared = append(shared, voter)
		} else {
			own = append(own, voter)
		}
	}
	crashAll(append(slices.Concat(own, shared)[:3], giver))
	m.Until(time.Minute, func() bool { return m.atlas.Shelf(m.shelf).Stranded })
	m.Advance(5 * time.Second)
	m.require(!m.atlas.Shelf(neighbour).Stranded, "the giver has lost its own majority")
	m.declareLost()

	found := m.recoveryReport()
	m.require(found.Covers(neighbour) && slices.Equal(found.Revived.Keys, []object.Key{"b"}), "%s", brief(found))
	for _, machine := range m.where((*Machine).Running) {
		m.expect(machine.Name, "a", "3")
	}
	m.expect(m.bystander, "b", "1")
	m.end()
}

// A shelf that has passed an object on by express expects its parcel, and cannot retire before.
func TestRecoveryStopsExpectingAParcelThatWillNeverCome(t *testing.T) {
	m := newLostShelf(t, 7)
	stop := m.Machine("frankfurt-2")
	via := m.atlas.Proxy(stop.ID()).Shelf
	m.put(stop.Name, "b", "1")
	m.put("frankfurt-3", "b", "1") // which makes them partners
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		return from != stop || Kind(message) != "replica.Message"
	})
	m.send(stop.process, m.voters[0].ID(), &wire.Want{Route: wire.Route{Key: "a"}, Taker: via, Age: wire.Age{ID: m.NewID(), Origin: 1}})
	m.Advance(300 * time.Millisecond)
	m.put("frankfurt-3", "a", "2")
	crashAll(append(m.voters[:3:3], stop))
	m.Advance(5 * time.Second)
	m.require(len(m.checker.log(via).state.Passed) == 1, "nothing has passed")
	m.declareLost()
	m.require(m.recoveryReport().Revived.Count == 0, "%s", brief(m.recoveryReport()))
	m.require(m.Until(time.Second, func() bool { return len(m.checker.log(via).state.Passed) == 0 }), "it is still expected")
	m.expect(m.bystander, "a", "2")
	m.end()
}

// The best survivor has a copy of each object, and the live ones are never at rest.
func TestRecoverySeesObjectsThatKeepMoving(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Run("with parcels that pass now and then", func(t *testing.T) {
		keepMoving(t, func(now, _ time.Duration) bool { return now%(8*time.Second) >= time.Second })
	})
	t.Run("with parcels held up over the last rounds", func(t *testing.T) {
		keepMoving(t, func(now, lostAt time.Duration) bool {
			return 10*time.Second < now-lostAt && now-lostAt < 20*time.Second
		})
	})
}

func keepMoving(t *testing.T, dawdles func(now, lostAt time.Duration) bool) {
	m := newLostShelf(t, 8)
	var keys []object.Key
	for n := range 12 {
		keys = append(keys, m.keyIn(fmt.Sprintf("k%d-", n), false))
		m.put("osaka-1", keys[n], "0")
	}
	m.Advance(time.Second)
	m.Cut(m.voters[:1], m.voters[4:])
	for _, key := range keys {
		m.put("frankfurt-1", key, "1")
	}
	m.Advance(3 * time.Second)
	crashAll(m.voters[:4])
	moving := true
	var move func(key object.Key)
	move = func(key object.Key) {
		if moving {
			at := pick(m.rng, m.In(pick(m.rng, "frankfurt", "virginia"))...)
			at.Submit(m.Write(map[object.Key]string{key: "2"}), time.Second, func(node.Answer) { move(key) })
		}
	}
	for _, key := range slices.Concat(keys, keys) {
		move(key)
	}
	// One shelf's parcels dawdle for longer than the rounds would take.
	var lostAt time.Duration
	m.Watch(func(_, _ *Machine, message wire.Message) bool {
		if m.atlas.Losses().Count() == 0 {
			lostAt = m.now
			return true
		}
		parcel, ok := message.(*wire.Parcel)
		return !ok || parcel.Parcel.Giver != m.atlas.Proxy(m.Machine("virginia-1").ID()).Shelf || !dawdles(m.now, lostAt)
	})
	m.declareLost()
	found := m.recoveryReport()
	moving = false
	m.require(found.Revived.Count+found.Lost.Count == 0, "%s", brief(found))
	m.end()
}

func TestRecoveryShutsOutAMajorityThatWasOnlyCutOff(t *testing.T) {
	m := newLostShelf(t, 6)
	m.put("osaka-1", "a", "1")
	m.put("osaka-1", "b", "1")
	m.Advance(time.Second)
	var offers []*wire.Parcel
	m.Watch(func(_, _ *Machine, message wire.Message) bool {
		if offer, ok := message.(*wire.Parcel); ok && offer.Parcel.Giver == m.shelf {
			offers = append(offers, offer)
		}
		return true
	})
	heal := m.Isolate(m.voters[:3]...)
	taker := m.Machine("frankfurt-1")
	want := func(key object.Key) {
		m.Inject(taker, m.voters[0], &wire.Want{Route: wire.Route{Key: key}, Taker: m.atlas.Proxy(taker.ID()).Shelf, Age: wire.Age{ID: m.NewID(), Origin: 1}})
	}
	want("a")
	m.declareLost()
	m.recoveryReport()
	m.put(m.bystander, "a", "2")
	m.put(m.bystander, "b", "2")

	// The cut ends, but at first the old shelf gets no news of the atlas. The parcel with its copy
	// of one object arrives, and it is asked for the other.
	hear := m.Watch(func(_, to *Machine, message wire.Message) bool {
		_, news := message.(atlas.Update)
		return !news || !slices.Contains(m.voters[:3], to)
	})
	heal()
	m.Advance(2 * time.Second)
	m.require(len(offers) > 0, "the old shelf offered nothing")
	m.Inject(m.voters[0], taker, offers[0])
	want("b")
	m.Advance(3 * time.Second)
	m.require(!slices.ContainsFunc(offers, func(o *wire.Parcel) bool { return slices.Contains(o.Parcel.Keys(), "b") }), "the old shelf still gives")
	m.expect("frankfurt-1", "a", "2")
	m.expect("frankfurt-1", "b", "2")

	hear()
	m.end()
	for _, machine := range m.machines {
		m.expect(machine.Name, "a", "2")
		m.expect(machine.Name, "b", "2")
		m.require(!slices.ContainsFunc(machine.life.disk.load(), func(s replica.Saved) bool { return object.ShelfID(s.Group) == m.shelf }), "%s still has a replica", machine)
	}
}

// TestRecoveryOutlivesItsLeaders strikes when the recovery plan, which takes several
// entries, is half made, or at some message before that.
func TestRecoveryOutlivesItsLeaders(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	value := `"` + strings.Repeat("x", 60_000) + `"`
	for i, victim := range []string{"successor", "successor", "controller", "controller", "all of the successor", "all of the successor"} {
		t.Run(fmt.Sprint(victim, " ", i%2), func(t *testing.T) {
			m := newLostShelf(t, uint64(10+i))
			var keys []object.Key
			for n := range 16 {
				keys = append(keys, m.keyIn(fmt.Sprintf("k%02d-", n), n%2 == 0))
				m.put("osaka-1", keys[n], value)
			}
			m.Advance(time.Second)
			crashAll(m.voters[:3])
			m.declareLost()
			pages, controller := 0, m.MachineOf(m.Status(m.bystander).Leader)
			m.Watch(func(_, _ *Machine, message wire.Message) bool {
				if _, ok := message.(*wire.Inventory); ok {
					pages++
				}
				return true
			})
			m.require(m.Until(settleLimit, func() bool {
				loaded := m.checker.log(m.atlas.Shelf(m.shelf).Successor).state.Recovery
				return i%2 == 0 && pages > 5 || loaded != nil && loaded.Revived.Count > 0
			}), "nothing happens")
			m.require(!m.checker.void[m.shelf], "it is over already")

			switch successor := m.atlas.Shelf(m.atlas.Shelf(m.shelf).Successor); victim {
			case "successor":
				m.MachineOf(successor.Home).Pause()
				m.After(5*time.Second, m.MachineOf(successor.Home).Resume)
			case "controller":
				controller.Pause()
				m.After(5*time.Second, controller.Resume)
			default:
				for _, id := range successor.Voters[:3] {
					m.MachineOf(id).Crash()
				}
				m.bystander = "virginia-2"
				m.Advance(10 * time.Second)
				m.declareLost()
			}
			found := m.recoveryReport()
			m.require(slices.Equal(slices.Sorted(slices.Values(found.Revived.Keys)), keys) && found.Lost.Count == 0, "%s", brief(found))
			m.end()
			for _, key := range keys {
				m.expect(m.bystander, key, value)
			}
		})
	}
}

// A new shelf whose first voters do not all turn up is discarded, as one that holds nothing.
func TestRecoveryPutsNothingOnASuccessorThatMayBeDiscarded(t *testing.T) {
	m := newLostShelf(t, 9)
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	crashAll(m.voters[:3])
	var successor object.ShelfID
	deaf := 1 // of the first successor's voters
	m.Watch(func(_, to *Machine, message wire.Message) bool {
		if successor == 0 {
			successor = m.atlas.Shelf(m.shelf).Successor
		}
		raft, ok := message.(*replica.Message)
		return !ok || successor == 0 || object.ShelfID(raft.Group) != successor || slices.Index(m.atlas.Shelf(successor).Voters, to.ID()) < len(m.voters)-deaf
	})
	m.declareLost()
	m.Advance(10 * time.Second)
	deaf = 2
	m.require(m.Until(time.Minute, func() bool { return m.atlas.Shelf(successor).Ended() }), "the first successor was not discarded")
	m.Advance(5 * time.Second)
	m.recoveryReport()
	m.expect(m.bystander, "a", "1")
	m.end()
}

// Two shelves have their majorities on one island, so each could ask the other for time.
func TestAMajorityThatIsCutOffStopsBeforeItIsRecovered(t *testing.T) {
	m := newLostShelf(t, 6)
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	island := slices.Clone(m.voters[:3])
	for _, id := range m.atlas.Shelf(m.atlas.Proxy(m.voters[1].ID()).Shelf).Voters[:3] {
		island = append(island, m.MachineOf(id))
	}
	m.bystander = "virginia-2"
	// Until the shelf is given up, only its Raft traffic and its reports are cut, so it has a fresh permit then.
	inside, given := setOf(island), false
	m.Watch(func(from, to *Machine, message wire.Message) bool {
		permits := strings.HasPrefix(Kind(message), "wire.Permit")
		return inside.has(from) == inside.has(to) || permits && !given
	})
	m.require(m.Until(time.Minute, func() bool { return m.atlas.Shelf(m.shelf).Stranded }), "the shelf is not stranded")
	m.Advance(10 * time.Second)
	m.expect("osaka-1", "a", "1")
	m.declareLost()
	given = true
	m.require(m.Until(settleLimit, func() bool { return m.checker.unproved["a"] }), "nothing is revived")
	m.expectNoAnswer()
	for range 3 {
		outcome := m.Get("osaka-1", "a").Outcome
		m.require(outcome.Status.Refused(), "the old shelf answers %s", brief(outcome))
	}
	m.recoveryReport()
	m.put(m.bystander, "a", "2")
	m.require(!m.Put("osaka-1", "a", "3").Outcome.Status.Ran(), "the old shelf takes writes")
}

func TestRecoveryWaitsForAVoterThatItCanFreeze(t *testing.T) {
	m := newLostShelf(t, 2)
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	crashAll(m.voters[:4])
	m.require(m.Until(time.Minute, func() bool { return m.atlas.Shelf(m.shelf).Stranded }), "the shelf is not stranded")
	m.Advance(2 * time.Second)
	// The last voter is cut off just as the shelf is given up. All five might be together now.
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		return from != m.voters[4] || m.atlas.Losses().Count() == 0
	})
	m.declareLost()
	m.Advance(time.Minute)
	successor := m.atlas.Shelf(m.atlas.Shelf(m.shelf).Successor)
	m.require(len(m.checker.unproved) == 0 && slices.Contains(successor.WaitingOn.Unfenced, m.shelf), "%s", brief(successor))
	for _, s := range m.atlas.Shelves {
		if s.Stranded {
			m.Command(m.bystander, atlas.Command{Recover: s.ID, AssumeStopped: true})
		}
	}
	m.require(slices.Contains(m.recoveryReport().Lost.Keys, "a"), "%s", brief(m.recoveryReport()))
}

func TestAShelfWithoutASurvivorNeedsTheOperatorsWord(t *testing.T) {
	m := newLostShelf(t, 3)
	m.Isolate(m.voters...)
	m.require(m.Until(time.Minute, func() bool { return m.atlas.Shelf(m.shelf).Stranded }), "the shelf is not stranded")
	result := m.Command(m.bystander, atlas.Command{Recover: m.shelf})
	m.require(result.Status == object.Invalid && m.atlas.Losses().Count() == 0, "a shelf that has all its voters was given up: %s", result.Detail)
}

func TestAnIDDatedAheadDoesNotRunAgainAfterARecovery(t *testing.T) {
	m := newLostShelf(t, 2)
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	m.Cut(m.voters[:3], m.voters[3:])
	early := m.Write(map[object.Key]string{"a": "2"})
	early.ID = object.NewOpID(m.Wall()+object.MaxLead-1000, 1, 2)
	m.require(m.Do("osaka-1", early).Outcome.Status == object.Succeeded, "it did not run")
	crashAll(m.voters[:3])
	m.declareLost()
	m.recoveryReport()
	m.require(m.Do(m.bystander, early).Outcome.Status == object.TooOld, "its retry is not too old")
	m.put(m.bystander, "a", "3")
}

// The fence must not put the atlas on the way of every operation.
func TestAShelfThatLacksAVoterServesOnWithoutTheAtlas(t *testing.T) {
	m := newLostShelf(t, 1)
	key := m.keyIn("a", true)
	m.put("osaka-1", key, "1")
	m.Watch(func(_, _ *Machine, message wire.Message) bool {
		raft, ok := message.(*replica.Message)
		return !ok || raft.Group != 0
	})
	m.voters[0].Crash()
	m.Advance(time.Minute)
	m.require(m.Status(m.bystander) == nil, "the atlas has a leader")
	m.expect(m.bystander, key, "1")
	m.put(m.bystander, key, "2")
}

func TestRecoveredCallsWaitForTheOperatorAndMessagesAreSent(t *testing.T) {
	m := newLostShelf(t, 1)
	m.Deploy("osaka-1", jobsModule, jobsSource)
	key, sent := m.keyIn("cart", true), 0
	m.Endpoint = func(*Machine, followup.Delivery) (bool, followup.Result, time.Duration) {
		sent++
		return true, followup.Result{}, time.Hour
	}
	later := job{In: 5, Call: "jobs.run", Keys: []object.Key{key}, Writes: 1}
	args, _ := json.Marshal(job{Writes: 1, Send: true, Then: []job{later}})
	made := m.Do("osaka-1", m.Call(jobsModule, "run", later.Keys, nil, args)).Outcome
	m.Advance(time.Second)
	crashAll(m.voters[:3])
	sent = 0
	m.declareLost()
	m.recoveryReport()
	m.Advance(5 * time.Second)

	failed := m.FollowUps(m.bystander, node.FollowUpQuery{State: wire.Failed, Limit: 10}).Found
	m.require(len(failed) == 1 && failed[0].FollowUp.ID == made.FollowUps[0].ID && sent > 0, "%d tries at the message, and failed are %s", sent, brief(failed))
	m.Advance(time.Minute) // until IDs can run again
	m.Step(m.Machine(m.bystander), failed[0], object.RetryFollowUp, func(node.Answer) {})
	m.require(m.Until(Timeout, func() bool { return m.followUps.byID[made.FollowUps[0].ID].ended }), "the call does not run when it is retried")
}

// Watchers have seen writes that the recovery loses, and must not go on showing them.
func TestWatchersAreShownWhatARecoveryLeaves(t *testing.T) {
	for _, survivors := range []int{1, 0} {
		t.Run(fmt.Sprint(survivors), func(t *testing.T) {
			m := newLostShelf(t, 3)
			stayed, deleted, unheard := m.keyIn("stayed", false), m.keyIn("deleted", false), m.keyIn("unheard", true)
			m.put("osaka-1", stayed, "1")
			m.put("osaka-1", deleted, "1")
			stream := m.Machine(m.bystander).Watch(stayed, deleted, unheard)
			shows := func(values map[object.Key]string) {
				t.Helper()
				for key, value := range values {
					m.require(m.Until(5*time.Second, func() bool { return stream.Shows(key, value) }), "%s should be %q: %+v", key, value, stream.Events)
				}
			}
			m.Advance(time.Second)
			m.Cut(m.voters[:1], m.voters[4:])
			lost := map[object.Key]string{stayed: "2", deleted: "", unheard: "2"}
			for _, key := range []object.Key{stayed, deleted, unheard} {
				m.put("osaka-1", key, lost[key])
			}
			shows(lost)
			crashAll(m.voters[:5-survivors])
			m.declareLost()
			m.recoveryReport()
			revived := strings.Repeat("1", survivors)
			shows(map[object.Key]string{stayed: revived, deleted: revived, unheard: ""})
			m.put(m.bystander, unheard, "3")
			shows(map[object.Key]string{unheard: "3"})
		})
	}
}

// An operator can repair clocks, but cannot know which messages are still under way with their readings.
func TestLateMessagesWithWrongClocksDoNotMisdateARecovery(t *testing.T) {
	m := newLostShelf(t, 1)
	m.put("osaka-1", "a", "1")
	for _, machine := range m.machines {
		machine.SetWallError(100 * time.Hour)
	}
	m.clocks.outvoted = never
	late := map[[3]int]event{}
	stop := m.Watch(func(from, to *Machine, message wire.Message) bool {
		if raft, ok := message.(*replica.Message); ok {
			late[[3]int{from.index, to.index, int(raft.Group)}] = copyOf(from, to, message)
		}
		return true
	})
	m.Advance(time.Second)
	stop()
	crashAll(m.voters[:3])
	for _, machine := range m.machines {
		machine.SetWallError(0)
	}
	m.clocks.outvoted = m.now + clockMemory
	m.Advance(clockMemory)
	links := slices.SortedFunc(maps.Keys(late), func(a, b [3]int) int { return slices.Compare(a[:], b[:]) })
	for delay := time.Duration(0); delay < 30*time.Second; delay += 100 * time.Millisecond {
		for _, link := range links {
			m.eventQueue.add(m.now+delay, late[link])
		}
	}
	(&recoveryTrial{trial: newTrial(m.Cluster, DrawWith(1, false)), rng: m.rng}).operate()
	m.require(m.Until(15*time.Second, func() bool { return m.atlas.Losses().Count() > 0 }), "the operator waits for the late messages")
	began := m.Wall()
	horizon := m.recoveryReport().Horizon
	m.require(horizon < began+object.MaxLead+millis(20*time.Second), "IDs are shut out for %d ms", horizon-began)
	m.put(m.bystander, "a", "2")
	m.end()
}

// The object has left the shelf, and its older receipts have stayed in the shelf's archive.
func TestAnOperationWhoseReceiptWasLostWithAnArchiveDoesNotRunAgain(t *testing.T) {
	m := newLostShelf(t, 30)
	key := m.keyIn("spilled", false)
	first := m.Write(map[object.Key]string{key: "1"})
	m.require(m.Do("osaka-1", first).Outcome.Status == object.Succeeded, "the first write failed")
	for range 300 {
		m.put("osaka-1", key, "2")
	}
	m.put(m.bystander, key, "3")
	m.Advance(3 * time.Second)
	crashAll(m.voters[:3])
	m.declareLost()
	m.recoveryReport()
	retry := m.Do(m.bystander, first).Outcome
	m.require(retry.Status == object.TooOld, "the retry is answered %s", brief(retry))
	m.expect(m.bystander, key, "3")
}

// A survivor's answer promises that its replica stays frozen, even if it restarts.
func TestASurvivorAnswersOnlyOnceItsFreezeIsOnDisk(t *testing.T) {
	m := newLostShelf(t, 31)
	m.put("osaka-1", "a", "1")
	m.Advance(time.Second)
	crashAll(m.voters[:3])
	survivor := m.voters[4]
	m.require(m.Until(time.Minute, func() bool { return m.atlas.Shelf(m.shelf).Stranded }), "the shelf is not stranded")
	const sync = 4 * time.Second
	survivor.SetDiskDelay(sync)
	var answeredAt time.Duration
	ofShelf := func(s atlas.Source) bool { return s.Shelf == m.shelf }
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		if report, is := message.(*atlas.Report); is && from == survivor && slices.ContainsFunc(report.Survivors, ofShelf) && answeredAt == 0 {
			answeredAt = m.now
		}
		return true
	})
	declaredAt := m.now + 2*time.Second
	m.declareLost()
	m.Advance(sync / 2)
	m.require(answeredAt == 0, "it answered after %v, and a sync takes %v", answeredAt-declaredAt, sync)
	survivor.SetDiskDelay(0)
	m.recoveryReport()
	m.require(answeredAt != 0, "it never answered")
	m.expect(m.bystander, "a", "1")
}
