package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/followup"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// In these stories some machines are frozen with all their clocks while their shelf is recovered, and thaw cut off.

func TestAThawedMajorityServesNoRequestWithoutADate(t *testing.T) {
	m := newLostShelf(t, 6)
	m.Machine("osaka-1").Undated = true
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], (*Machine).FreezeAllClocks)
	m.expectNoService()
}

// The receipt is of a write that the recovery may have lost, or that has run on the old shelf since.
func TestAThawedMajorityReplaysNoReceipt(t *testing.T) {
	m := newLostShelf(t, 6)
	m.put("osaka-1", "b", "0")
	before := m.Write(map[object.Key]string{"b": "1"})
	m.require(m.Do("osaka-1", before).Outcome.Status == object.Succeeded, "the first attempt has failed")
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], (*Machine).FreezeAllClocks)
	answered := 0
	m.Machine("osaka-1").Submit(before, Timeout, func(a node.Answer) {
		answered++
		if a.Outcome.Status != object.TimedOut {
			t.Errorf("the retry is answered with %s", brief(a.Outcome))
		}
	})
	m.require(m.Until(2*Timeout, func() bool { return answered > 0 }), "the retry has no answer")
}

// The API begins a listing, a watch, a backup's request and whatever else is no operation with a proof.
func TestAThawedMajorityProvesNothing(t *testing.T) {
	m := newLostShelf(t, 6)
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], (*Machine).FreezeAllClocks)
	proofs := map[*Machine]atlas.Version{}
	for _, machine := range append(slices.Clone(m.voters[:3]), m.Machine(m.bystander)) {
		machine.Prove(Timeout, func(proved atlas.Version) { proofs[machine] = proved })
	}
	m.require(m.Until(2*Timeout, func() bool { return len(proofs) == 4 }), "only %v have answered", proofs)
	for machine, proved := range proofs {
		if outside := machine.Name == m.bystander; outside != (proved != 0) {
			t.Errorf("%s has proved version %d", machine, proved)
		}
	}
}

// otherQuorum finds a shelf with a quorum, its holder first, that has none of the lost shelf's voters and none of the atlas's.
func (m *lostShelf) otherQuorum() (quorum []*Machine) {
	for _, s := range m.atlas.Shelves {
		quorum = nil
		for _, id := range s.Voters {
			if voter := m.MachineOf(id); !slices.Contains(m.voters, voter) && !slices.Contains(m.atlas.Voters, id) && voter.Region != "virginia" {
				quorum = append(quorum, voter)
			}
		}
		if len(quorum) >= 3 && quorum[0].ID() == s.Home {
			return quorum[:3]
		}
	}
	m.t.Fatal("the story needs a shelf with other voters")
	return nil
}

// The lost shelf's own clocks have run. It gets a permit from a shelf whose whole quorum was frozen, and is lost too.
func TestAPermitFromAThawedQuorumCoversNoLaterRequest(t *testing.T) {
	m := newLostShelf(t, 6)
	grantors := m.otherQuorum()
	granted := false
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		permit, grants := message.(*wire.Permit)
		granted = granted || grants && permit.Request.Shelf == m.shelf && from == grantors[0] && m.atlas.IsLost(m.shelf)
		return true
	})
	m.recoverWhileStopped(slices.Concat(m.voters[:3], grantors), grantors, (*Machine).FreezeAllClocks)
	m.require(m.Until(5*time.Second, func() bool { return granted }), "the story needs a permit")
	m.Advance(300 * time.Millisecond)
	m.expectNoService()
}

// The watcher's proxy is cut off with the majority, but was not frozen.
func TestAThawedMajorityMakesNoWatchLive(t *testing.T) {
	m := newLostShelf(t, 6)
	neighbour := m.Machine(m.bystander)
	stream := neighbour.Watch("a")
	m.recoverWhileStopped(append(slices.Clone(m.voters[:3]), neighbour), m.voters[:3], (*Machine).FreezeAllClocks)
	m.require(stream.Stale("a"), "the story needs a watch that has gone stale")
	told := len(stream.Events)
	m.Advance(15 * time.Second)
	if i := slices.IndexFunc(stream.Events[told:], func(e WatchEvent) bool { return e.Kind != watchcursor.Stale }); i >= 0 {
		t.Errorf("after the thaw the watcher is told %+v", stream.Events[told+i])
	}
}

// The thawed majority hears nothing but requests, from a proxy that knows of the recovery.
func TestAnAnswerOfALostShelfIsNotPassedOn(t *testing.T) {
	m := newLostShelf(t, 6)
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], (*Machine).FreezeAllClocks)
	origin, forged := m.Machine(m.bystander), false
	m.Watch(func(from, _ *Machine, message wire.Message) bool {
		if read, reads := message.(*wire.Read); reads && from == origin && !forged {
			forged = true
			old := object.Outcome{Got: []object.Value{{Version: 1, JSON: []byte("1")}}}
			m.Inject(m.voters[0], origin, &wire.Answer{RequestID: read.ReplyTo.RequestID, Outcome: old, Shelf: m.shelf, Permitted: m.Wall() + 10_000})
		}
		return true
	})
	m.put("virginia-3", "a", "4") // which takes it away from the origin
	m.expect(origin.Name, "a", "4")
	m.require(forged, "the story needs a read that leaves its origin")
}

// The old shelf commits the call, and its caller is told nothing. The warehouse must not be told either.
func TestAThawedMajoritySendsNoNewMessage(t *testing.T) {
	m := newLostShelf(t, 6)
	endpoint := &atlas.EndpointChange{Name: "warehouse", URL: "https://warehouse.example.net", Secret: []byte("secret")}
	m.require(m.Command("osaka-1", atlas.Command{PutEndpoint: endpoint}).Status == object.Succeeded, "there is no endpoint")
	const source = "def ship(objects, args, ctx):\n    ctx.send(\"warehouse\", 1)\n"
	m.require(m.Deploy("osaka-1", "orders", source).Status == object.Succeeded, "there is no module")
	sent := 0
	m.Endpoint = func(*Machine, followup.Delivery) (bool, followup.Result, time.Duration) {
		sent++
		return true, followup.Result{}, time.Millisecond
	}
	ship := func() *object.Operation {
		op := m.Write(map[object.Key]string{"a": "0"})
		op.Txn, op.Call = nil, &object.Call{Module: "orders", Function: "ship"}
		return op
	}
	m.require(m.Do("osaka-1", ship()).Outcome.Status == object.Succeeded, "the first order has failed")
	m.Advance(time.Second)
	m.require(sent == 1, "before the freeze, %d messages are sent", sent)

	late := ship() // its ID must suit the old shelf's clocks
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], (*Machine).FreezeAllClocks)
	holder := m.Machine("osaka-1")
	runs := holder.Core().Stats().Runs
	m.Do(holder.Name, late)
	m.require(holder.Core().Stats().Runs > runs, "the story needs a call that runs on the old shelf")
	m.Advance(15 * time.Second)
	if sent > 1 {
		t.Error("the old shelf has sent a new message")
	}
}

// Their clocks are still ahead of the client's after the thaw, so by their own time its request comes well before the permit's end.
func TestAThawedMajorityWhoseClocksWereAheadDoesNotServe(t *testing.T) {
	m := newLostShelf(t, 6)
	for _, voter := range m.voters[:3] {
		voter.SetWallError(10 * time.Minute)
	}
	m.Advance(10 * time.Second)
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], (*Machine).FreezeAllClocks)
	m.expectNoService()
}

// All clocks are ahead but the client's, so every group of the holder dates the permit's end too late.
func TestAThawedMajorityDoesNotServeThoughAllClocksWereAhead(t *testing.T) {
	m := newLostShelf(t, 6)
	frozen := m.voters[:3]
	m.recoverWhileStopped(frozen, frozen, func(voter *Machine) (thaw func()) {
		if voter == frozen[0] {
			for _, machine := range m.Machines() {
				machine.SetWallError(10 * time.Minute)
			}
			m.Advance(5 * time.Second)
			for _, machine := range m.Machines() {
				if !slices.Contains(frozen, machine) {
					machine.SetWallError(0)
				}
			}
		}
		return voter.FreezeAllClocks()
	})
	m.expectNoService()
}

// thawWithClient freezes a majority through its recovery. Its client has missed all of that time but the last part.
func thawWithClient(t *testing.T, clientRan time.Duration) *lostShelf {
	m := newLostShelf(t, 6)
	m.recoverWhileStopped(m.voters[:3], m.voters[:3], func(voter *Machine) func() {
		frozenAt, thaw := m.Wall(), voter.FreezeAllClocks()
		return func() {
			voter.Backdated = time.Duration(m.Wall()-frozenAt)*time.Millisecond - clientRan
			thaw()
		}
	})
	return m
}

// The first case is the bound in docs/guarantees.md. Each of the others lacks one of its conditions.
func TestAThawedMajorityAnswersOnlyARequestWhoseDateHidesTheFreeze(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	t.Run("a client that was frozen with it looks like slow links", func(t *testing.T) {
		m := thawWithClient(t, 0)
		m.expect("osaka-1", "a", "1")
	})
	t.Run("its date is 10 s later", func(t *testing.T) { thawWithClient(t, 10*time.Second).expectNoService() })
	t.Run("it sends no date", func(t *testing.T) {
		m := thawWithClient(t, 0)
		m.Machine("osaka-1").Undated = true
		m.expectNoService()
	})
	t.Run("the voters have run for 10 s since", func(t *testing.T) {
		m := thawWithClient(t, 0)
		m.Advance(10 * time.Second)
		m.expectNoService()
	})
	t.Run("the voters were stopped", func(t *testing.T) {
		m := thawWithClient(t, 0)
		for _, voter := range m.voters[:3] {
			voter.Kill()
			voter.Restart()
		}
		m.Advance(2 * time.Second)
		m.expectNoService()
	})
}
