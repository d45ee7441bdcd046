package clock

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestThreadsThatShareACoreAreQueuedForIt(t *testing.T) {
	if _, err := os.Stat("/proc/self/schedstat"); err != nil {
		t.Skip("this kernel keeps no count")
	}
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	const threads, enough = 3, 100 * time.Millisecond
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threads + 1))
	var queue RunQueue
	defer queue.Close()
	before := queue.Read()

	var done atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer done.Store(true)
	for range threads {
		spinners.Go(func() {
			runtime.LockOSThread() // for good, so that the thread ends with the goroutine
			if err := unix.SchedSetaffinity(0, &one); err != nil {
				t.Error(err)
			}
			for !done.Load() {
				continue
			}
		})
	}
	for deadline := time.Now().Add(time.Minute); queue.Read()-before < enough; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("they were queued for %v", queue.Read()-before)
		}
	}
}

func BenchmarkRunQueue(b *testing.B) {
	var queue RunQueue
	defer queue.Close()
	for b.Loop() {
		queue.Read()
	}
	b.ReportMetric(float64(len(queue.threads)), "threads")
}
