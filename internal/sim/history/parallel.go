package history

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// inParallel calls do(0) to do(n-1), handing the cores batch calls at a time.
func inParallel(n, batch int, do func(i int)) {
	var next atomic.Int64
	work := func() {
		for {
			end := int(next.Add(int64(batch)))
			for i := end - batch; i < min(end, n); i++ {
				do(i)
			}
			if end >= n {
				return
			}
		}
	}
	var helpers sync.WaitGroup
	if n >= 4*batch {
		for range min(runtime.GOMAXPROCS(0), n/(2*batch)) - 1 {
			helpers.Go(work)
		}
	}
	work()
	helpers.Wait()
}

// sortInParallel sorts in place. No two items may compare as equal.
func sortInParallel[T any](items []T, compare func(a, b T) int) {
	const samples = 31
	if len(items) < 1<<16 {
		slices.SortFunc(items, compare)
		return
	}
	sample := make([]T, samples)
	for i := range sample {
		sample[i] = items[i*(len(items)/samples)]
	}
	slices.SortFunc(sample, compare)
	less := 0
	for i := range items {
		if compare(items[i], sample[samples/2]) < 0 {
			items[i], items[less] = items[less], items[i]
			less++
		}
	}
	var half sync.WaitGroup
	half.Go(func() { sortInParallel(items[:less], compare) })
	sortInParallel(items[less:], compare)
	half.Wait()
}
