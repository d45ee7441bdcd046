package recovery

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

func cart(n int) object.Key { return object.Key(fmt.Sprintf("cart/%d@west", n)) }

// largeScene is a scene whose lost shelf had many objects, and their buckets. The first few have since gone to the bystander.
func largeScene(count, gone int) *scene {
	state, moved := shelf.New(lost), &shelf.Revival{}
	state.Apply(&shelf.Change{CreateBuckets: new("west")})
	for n := range count {
		state.Apply(&shelf.Change{Allocate: cart(n)})
		state.Apply(&shelf.Change{Write: &shelf.Write{Key: cart(n), Value: []byte("1"), Version: 1}})
		if n < gone {
			moved.Objects = append(moved.Objects, &object.Object{Key: cart(n), Value: []byte("2"), Version: 2, Moves: 2})
		}
	}
	s := newScene()
	s.frozen[0].answer = encode(&inventory{Remains: contents(state), Term: 1, Index: 1})
	holder := s.shelf(bystander).leader
	holder.Do(shelf.Change{Revive: moved})
	for range 1000 {
		holder.Draft.Objects.Pack()
	}
	return s
}

// recover runs until the recovery is over, and checks its outcome. It returns the most allocations of a round that came before the plan.
func (s *scene) recover(t *testing.T, count, gone int) (most int) {
	t.Helper()
	state := s.shelf(successor).leader.Committed
	s.run(time.Second)
	for began := s.env.Now; !state.Recovery.Covers(lost); {
		if s.env.Now-began > 20*time.Minute {
			t.Fatal("the recovery does not end")
		}
		if s.shelf(successor).plan == nil {
			most = max(most, allocations(func() { s.run(tickEvery) }))
		} else {
			s.run(tickEvery)
		}
	}
	if revived := state.Recovery.Revived.Count; revived != count-gone {
		t.Errorf("%d objects are revived, of %d", revived, count-gone)
	}
	for n := range count {
		if state.Objects.Has(cart(n)) != (n >= gone) {
			t.Fatalf("object %d is wrongly revived or left out", n)
		}
	}
	return most
}

func allocations(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.Mallocs - before.Mallocs)
}

// A leader sends no heartbeat during a round. Allocations stand in for the time, which a busy machine would blur:
// to decode, list, record or revive a name takes at least one.
func TestNoRoundOfARecoveryGoesOverAllNames(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers a large shelf")
	}
	const count, gone = 200_000, 120_000
	s, keys := largeScene(count, gone), 0
	s.drops = func(m wire.Message) bool {
		if request, ok := m.(*wire.InventoryRequest); ok {
			keys = max(keys, len(request.Keys))
		}
		return false
	}
	if most := s.recover(t, count, gone); most >= gone {
		t.Errorf("one round makes %d allocations, for %d names", most, count)
	}
	if keys > count/10 {
		t.Errorf("one request has %d of %d names", keys, count)
	}
}

// The bystander's rounds outlast watchTime, and it forgets the keys half way, as a new leader would.
func TestARecoveryEndsThoughItsKeysComeSlowlyAndAreForgotten(t *testing.T) {
	const count, gone = 2000, 1000
	s := largeScene(count, gone)
	s.env.Scale = func(threshold int) int { return min(threshold, 2) }
	var forgotIn uint64
	var passedAt time.Duration
	s.drops = func(m wire.Message) bool {
		request, ok := m.(*wire.InventoryRequest)
		if !ok || request.To != bystander || request.KeysAfter == 0 || s.shelf(bystander).question == nil {
			return false
		}
		if n := request.Round.Number; n > forgotIn && n <= leastRounds && request.KeysBefore > count/2 {
			forgotIn = n
			s.shelf(bystander).question = nil
		}
		if s.env.Now-passedAt < time.Second {
			return true
		}
		passedAt = s.env.Now
		return false
	}
	s.recover(t, count, gone)
}

func TestAShelfTakesNoInventoryUntilItHasEveryKey(t *testing.T) {
	s := newScene()
	s.drops = func(wire.Message) bool { return true }
	s.run(time.Second)
	asked := s.shelf(bystander)
	first := wire.InventoryRequest{Keys: []object.Key{cart(0)}, KeysAfter: 2}
	second := wire.InventoryRequest{Keys: []object.Key{cart(1)}, KeysBefore: 1, KeysAfter: 1}
	third := wire.InventoryRequest{Keys: []object.Key{cart(2)}, KeysBefore: 2}
	requests := []wire.InventoryRequest{{KeepWatching: true}, third, first, first, third, second, third}
	for i, m := range requests {
		m.Successor, m.To, m.Round = successor, bystander, wire.Round{Epoch: s.env.View.RecoveryEpoch(), Term: 1, Number: 1}
		asked.Receive(&m)
		if taken := asked.watch != nil; taken != (i == len(requests)-1) {
			t.Fatalf("after request %d, the inventory is taken: %v", i, taken)
		}
	}
}
