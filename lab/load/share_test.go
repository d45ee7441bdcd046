package load

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// stranded answers in 10 ms, except that it keeps attempts on the key "stuck" for 10 s.
type stranded struct{ open, most atomic.Int64 }

func (s *stranded) Attempt(address string, op *workload.Op) Reply {
	return s.AttemptUntil(context.Background(), address, op, false, func(time.Duration) {})
}

func (s *stranded) AttemptUntil(ctx context.Context, _ string, op *workload.Op, _ bool, sending func(time.Duration)) Reply {
	sending(0)
	open := s.open.Add(1)
	defer s.open.Add(-1)
	for most := s.most.Load(); open > most && !s.most.CompareAndSwap(most, open); {
		most = s.most.Load()
	}
	if op.Keys[0] != "stuck" {
		return after(10*ms, object.Succeeded)
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	<-ctx.Done()
	return after(0, object.TimedOut)
}

// strand plays 100 operations a second for 40 s, a quarter of them stuck. It returns
// the longest wait of the others, and how many of the stuck were counted as held back.
func strand(t *testing.T, slots int) (s *stage, longest time.Duration, heldBack int) {
	// The race detector can crash when fake timers fire on two threads at once.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s = newStage(t, slots, nil)
	system := new(stranded)
	s.config.System = system
	s.config.Delays = false
	var mu sync.Mutex
	for i := range 4000 {
		op := write()
		if i%4 == 0 {
			op.Keys[0] = "stuck"
		}
		go s.fly(t.Context(), op, s.Now(), s.config.Rules, func(f *flight, end ending) {
			mu.Lock()
			defer mu.Unlock()
			if op.Keys[0] != "stuck" {
				longest = max(longest, end.at-f.due)
			} else if f.heldBack {
				heldBack++
			}
		})
		time.Sleep(10 * ms)
	}
	for _, r := range s.records(t) {
		if r.Op.Keys[0] == "stuck" && r.Outcome.Status != object.TimedOut {
			t.Fatalf("an operation that was sent and never answered was recorded as %v", r.Outcome.Status)
		}
	}
	if most := system.most.Load(); most > int64(slots) {
		t.Errorf("%d attempts were open at once", most)
	}
	return s, longest, heldBack
}

// A real generator has about as many slots as it plays operations in a second.
func TestStuckOperationsDelayNoOthersAndCountAsHeldBack(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s, longest, heldBack := strand(t, 90)
		if longest > 20*ms || heldBack != 1000 || s.interrupted.Load() == 0 {
			t.Errorf("others waited up to %v, with %d stuck ones held back and %d attempts interrupted", longest, heldBack, s.interrupted.Load())
		}
	})
}

func TestWithEnoughSlotsNothingIsHeldBackOrInterrupted(t *testing.T) {
	inFakeTime(t, func(t *testing.T) {
		s, longest, heldBack := strand(t, 6000)
		if longest != 10*ms || heldBack != 0 || s.interrupted.Load() != 0 {
			t.Errorf("others waited up to %v, with %d stuck ones held back and %d attempts interrupted", longest, heldBack, s.interrupted.Load())
		}
	})
}

// shortOfConnections answers in 10 ms, but an attempt on the key "late" first stands in line for 3 s.
type shortOfConnections struct {
	System
	late atomic.Int64
}

func (s *shortOfConnections) AttemptUntil(_ context.Context, _ string, op *workload.Op, _ bool, sending func(time.Duration)) Reply {
	var queued time.Duration
	if op.Keys[0] == "late" {
		s.late.Add(1)
		queued = 3 * time.Second
	}
	time.Sleep(queued)
	sending(queued)
	return after(10*ms, object.Succeeded)
}

func TestAWaitForAConnectionBringsCopiesOnlyIfTheProxyIsSilent(t *testing.T) {
	for _, silent := range []bool{false, true} {
		inFakeTime(t, func(t *testing.T) {
			s, system, op := newStage(t, 0, nil), new(shortOfConnections), write()
			s.config.System = system
			go func() {
				for !silent && s.Now() < 4*time.Second {
					s.do(write())
				}
			}()
			op.Keys[0] = "late"
			if end := s.do(op); end.at != 3010*ms || (system.late.Load() > 1) != silent {
				t.Errorf("silent %v: it ended at %v, after %d attempts", silent, end.at, system.late.Load())
			}
			time.Sleep(2 * time.Second)
			s.records(t)
		})
	}
}
