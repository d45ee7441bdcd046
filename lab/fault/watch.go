package fault

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/report"
)

const (
	// pollEvery is the pause between two looks at the cluster's status.
	pollEvery = 250 * time.Millisecond
	// statusAge is how old the news in a status may be. For that long after a fault
	// has ended, a victim's good health may be what it was before the fault.
	statusAge = 2 * time.Second
)

// watch follows the cluster's status, to time repairs.
type watch struct {
	mu      sync.Mutex
	latest  *client.Status
	repairs []*repair
}

// repair is the return of redundancy after one fault. It follows only the shelves
// that the fault touched, because under churn some other one is always short.
type repair struct {
	victims []string
	began   time.Time
	back    time.Time // when the fault was undone
	// shelves have yet to be seen whole. It is nil if there was no status before the
	// fault, and then stands for all.
	shelves map[uint32]bool
	done    time.Time
}

func (w *watch) run(ctx context.Context, f *fleet.Fleet) {
	for ctx.Err() == nil {
		asked := time.Now()
		if status, err := f.Status(ctx); err == nil {
			w.see(status, asked, time.Now())
		}
		fleet.Sleep(ctx, pollEvery)
	}
}

func (w *watch) begin(victims []string, now time.Time) *repair {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &repair{victims: victims, began: now}
	if w.latest != nil {
		r.shelves = map[uint32]bool{}
		for _, shelf := range w.latest.Shelves {
			if r.touches(&shelf) {
				r.shelves[shelf.ID] = true
			}
		}
	}
	w.repairs = append(w.repairs, r)
	return r
}

func (w *watch) undone(r *repair) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r.back = time.Now()
}

func (w *watch) see(status *client.Status, asked, answered time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.latest = status
	for _, r := range w.repairs {
		if r.done.IsZero() && asked.After(r.began) && r.complete(status, asked) {
			r.done = answered
		}
	}
}

func (r *repair) touches(shelf *client.ShelfStatus) bool {
	return slices.ContainsFunc(r.victims, func(name string) bool {
		return slices.Contains(shelf.Voters, name) || slices.Contains(shelf.Healthy, name)
	})
}

// complete does not take the cluster's word for a victim's health: it takes the
// cluster some time to notice a fault, and redundancy is gone meanwhile.
func (r *repair) complete(status *client.Status, asked time.Time) bool {
	out := r.back.IsZero() || asked.Sub(r.back) < statusAge
	wanting := map[uint32]bool{}
	for _, shelf := range status.Shelves {
		if shelf.Short || shelf.Holder == "" || out && r.touches(&shelf) {
			wanting[shelf.ID] = true
		}
	}
	if r.shelves == nil {
		r.shelves = wanting
	}
	maps.DeleteFunc(r.shelves, func(id uint32, _ bool) bool { return !wanting[id] })
	return len(r.shelves) == 0
}

// await returns when all repairs are done, or have had their time.
func (w *watch) await(ctx context.Context, linger time.Duration) {
	for deadline := time.Now().Add(linger); w.repairing() && time.Now().Before(deadline); {
		if !fleet.Sleep(ctx, pollEvery) {
			return
		}
	}
}

func (w *watch) repairing() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.repairs, func(r *repair) bool { return r.done.IsZero() })
}

func (w *watch) took(r *repair) report.Figure {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r.done.IsZero() {
		return report.Never()
	}
	return report.Ms(r.done.Sub(r.began))
}
