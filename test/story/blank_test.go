package story_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/sim/story"
)

func TestAReceiptOfTheFutureLosesItsValueInTimeAndStillStopsARepeat(t *testing.T) {
	const kept = 20 * time.Second
	story.Run(t, func(s *story.Stage) {
		const home = "osaka-2"
		setClocks := func(ahead time.Duration) {
			for _, p := range s.Atlas().Proxies {
				s.MachineOf(p.ID).SetWallError(ahead)
			}
			s.Advance(5 * time.Second)
		}
		key := s.Create(home)
		s.Deploy(home, "ledger", ledgerSource)
		setClocks(24 * time.Hour)
		var ops []*object.Operation
		for i, bytes := range []string{"135000", "135000", "10"} { // the last sends the others to the archive
			op := s.Call("ledger", "report", []object.Key{key}, nil, []byte(bytes))
			op.ID = object.NewOpID(op.ID.Time()+86_400_000, 1, uint64(i))
			s.Succeeded(s.Do(home, op))
			ops = append(ops, op)
		}
		ran := s.Now()
		telling := func() (count int) {
			for _, p := range s.Atlas().Proxies {
				for _, r := range s.MachineOf(p.ID).Core().Remnants() {
					count += len(shelf.Search([]*shelf.Remnants{r.Remnants}, nil, s.Wall()).Seconds)
				}
			}
			return count
		}
		setClocks(0)
		s.Advance(2 * kept)
		if telling() == 0 {
			t.Error("the outcomes have not been kept for a retry")
		}
		s.Advance(time.Minute)
		if count := telling(); count > 0 {
			t.Errorf("the replicas still have outcomes of %d seconds", count)
		}

		setClocks(24*time.Hour - (s.Now() - ran))
		for i, op := range ops {
			if got := s.Do(home, op).Outcome; got.Status != object.TooOld {
				t.Errorf("when its date has come, a repeat of call %d gets %.80s", i, story.Describe(got))
			}
		}
		fresh := s.WriteOp(key, "1")
		fresh.ID = object.NewOpID(ops[0].ID.Time(), 2, 0)
		s.Succeeded(s.Do(home, fresh))
	}, story.ReceiptsFor(kept))
}

func TestAProxyRemembersAReceiptOfTheFutureThatHasLeftIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		op := s.WriteOp(key, "1")
		op.ID = object.NewOpID(op.ID.Time()+object.MaxLead/2, 1, 0)
		s.Succeeded(s.Do("osaka-2", op))
		s.MustPut("seoul-2", key, "2")
		for _, name := range []string{"osaka-2", "seoul-2"} { // it has left the first, and reached the second
			var all []*shelf.Remnants
			for _, r := range s.Machine(name).Core().Remnants() {
				all = append(all, r.Remnants)
			}
			if moved := shelf.Search(all, nil, 0).Moved; len(moved) != 1 || !moved[int64(op.ID.Time())/1000] {
				t.Errorf("%s remembers the seconds %v", name, moved)
			}
		}
	}, story.Pull)
}
