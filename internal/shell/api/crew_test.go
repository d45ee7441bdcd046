package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Go puts a goroutine that it interrupts at the back of the line, as Gosched does. The core is then such a bystander.
func TestACrewsBacklogKeepsNoOtherGoroutineWaiting(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const jobs, few = 200, 20
	var (
		c     crew
		begun atomic.Int64
		done  sync.WaitGroup
	)
	defer c.dismiss()
	for range jobs {
		done.Add(1)
		c.Do(func() { begun.Add(1); runtime.Gosched(); done.Done() })
	}
	before := begun.Load()
	runtime.Gosched()
	if passed := begun.Load() - before; passed > few {
		t.Errorf("%d jobs began before a bystander had its turn", passed)
	}
	done.Wait()
}
