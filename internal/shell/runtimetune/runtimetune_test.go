package runtimetune

import (
	"runtime"
	"testing"
	"time"
)

func TestBorrowedProcessorsAreBoundedAndReturned(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer adjust(func() { processors.most = 0 })
	adjust(func() { processors.most, processors.profile = 3, 1 })
	for i, step := range []struct {
		do   func()
		want int
	}{{BorrowProc, 2}, {BorrowProc, 3}, {BorrowProc, 3}, {ReturnProc, 3}, {ReturnProc, 2}, {ReturnProc, 1}} {
		step.do()
		if runtime.GOMAXPROCS(0) != step.want {
			t.Errorf("step %d leaves %d processors, want %d", i, runtime.GOMAXPROCS(0), step.want)
		}
	}
}

func TestFrequentCollectionsGetMoreRoomWithinTheLimit(t *testing.T) {
	const live = 4 * leastHeap
	c, now := &collector{limit: 2 << 30, supply: new(supply)}, time.Now()
	for i, step := range []struct {
		after time.Duration
		want  profile
	}{
		{0, usualProfile}, {frequent, usualProfile}, {frequent / 2, busyProfile}, {frequent, usualProfile}, {frequent / 2, busyProfile},
		{frequent / 2, rushedProfile}, {2 * frequent, rushedProfile}, {rushedRoom * frequent, usualProfile},
		{frequent / 2, busyProfile}, {frequent / 2, rushedProfile},
	} {
		now = now.Add(step.after)
		c.begin(now)
		if got, want := c.room(usualProfile, live), min(step.want.ample, busyProfile.ample); got != want {
			t.Errorf("collection %d leaves a small heap room for %d bytes, want %d", i, got, want)
		}
		if got := c.room(usualProfile, rushedProfile.ample/rushedGrowth+1); (got == rushedProfile.ample) != (step.want == rushedProfile) {
			t.Errorf("collection %d leaves a large heap room for %d bytes", i, got)
		}
	}
	c.limit = 2 * live
	if got := c.room(usualProfile, live); live+got >= c.limit {
		t.Errorf("near the limit there is room for %d bytes", got)
	}
	c.limit, c.grown = 2<<30, int64(rushedProfile.ample/4)
	if c.begin(now); !c.rushed.Load() {
		t.Error("a backlog takes a rushed heap's room away")
	}
	c.rushed.Store(false)
	if c.begin(now); c.room(usualProfile, rushedProfile.ample/rushedGrowth) != busyProfile.ample {
		t.Error("a heap that grows fast is rushed")
	}
}

func TestMoreRoomWaitsForItsMemory(t *testing.T) {
	const live = 4 * leastHeap
	c, usual, busy := &collector{supply: new(supply)}, usualProfile.ample, busyProfile.ample
	for fetched, want := range map[uint64]uint64{0: usual, live + usual + 1: usual + 1, live + 2*busy: busy} {
		c.supply.fetched.Store(fetched)
		if got := c.order(busy, live); got != want || c.supply.wanted.Load() != live+busy {
			t.Errorf("with %d bytes fetched there is room for %d, want %d; %d are ordered", fetched, got, want, c.supply.wanted.Load())
		}
	}
}
