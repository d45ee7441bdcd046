package e2e

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/client"
)

const tallySource = `
def add(objects, args):
    for o in objects:
        o.value = (o.value or 0) + 1
    return [o.value for o in objects]
`

const total = "total@osaka"

// load has a worker at each proxy, which adds one to a count of its own and to
// the total in one operation. Every answer can be checked: its own count must be
// the number of its operations, and the total a number that nobody else got.
type load struct {
	*cluster
	workers []*worker
	stop    atomic.Bool
	running sync.WaitGroup
	highest atomic.Int64 // the highest total that has been answered
	totals  sync.Map
}

type worker struct {
	key    string
	client *client.Client
	done   atomic.Int64
}

func (c *cluster) load() *load {
	l := &load{cluster: c}
	processes := c.Processes()
	var names []string
	for _, p := range processes {
		names = append(names, p.Name)
	}
	for i, p := range processes {
		w := &worker{key: "count/" + p.Name + "@" + p.Region, client: c.at(slices.Concat(names[i:], names[:i])...)}
		l.workers = append(l.workers, w)
		l.running.Go(func() {
			for ; !l.stop.Load(); time.Sleep(20 * time.Millisecond) {
				if err := l.add(w); err != nil {
					c.t.Errorf("%s: %v", w.key, err)
					return
				}
			}
		})
	}
	c.t.Cleanup(l.halt)
	l.progress()
	return l
}

func (l *load) add(w *worker) error {
	ctx, earlier := context.Background(), l.highest.Load()
	result, err := w.client.Call(ctx, "tally.add", client.Call{Write: []string{w.key, total}})
	if err != nil {
		return err
	}
	var own, sum int64
	if _, err := fmt.Sscanf(string(result.Result), "[%d,%d]", &own, &sum); err != nil {
		return err
	}
	if _, twice := l.totals.LoadOrStore(sum, true); twice || sum <= earlier || own != w.done.Add(1) {
		return fmt.Errorf("operation %d got %s, after a total of %d; that total was given before: %t", w.done.Load(), result.Result, earlier, twice)
	}
	for seen := l.highest.Load(); seen < sum && !l.highest.CompareAndSwap(seen, sum); seen = l.highest.Load() {
	}
	earlier = l.highest.Load()
	read, err := w.client.Get(ctx, total)
	if err != nil {
		return err
	}
	if got, _ := strconv.ParseInt(string(read.Value), 10, 64); got < earlier {
		return fmt.Errorf("read a total of %s after %d had been answered", read.Value, earlier)
	}
	return nil
}

// progress waits until every worker has finished an operation that it began since.
func (l *load) progress() {
	l.t.Helper()
	var before []int64
	for _, w := range l.workers {
		before = append(before, w.done.Load())
	}
	for i, w := range l.workers {
		eventually(l.t, func() error {
			if l.t.Failed() {
				l.t.FailNow()
			}
			if w.done.Load() < before[i]+2 {
				return fmt.Errorf("%s is stuck", w.key)
			}
			return nil
		})
	}
}

func (l *load) halt() {
	l.stop.Store(true)
	l.running.Wait()
}

// finish ends the load, and reads from every proxy that nothing was lost or done twice.
func (l *load) finish() {
	l.t.Helper()
	l.progress()
	l.halt()
	var sum int64
	for _, w := range l.workers {
		sum += w.done.Load()
		expect(l.t, w.client, w.key, strconv.FormatInt(w.done.Load(), 10))
	}
	for _, p := range l.Awake() {
		expect(l.t, l.at(p.Name), total, strconv.FormatInt(sum, 10))
	}
}
