package watchers

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

// Visit is a watch that ended as soon as it had a state of each key. To begin one costs a cluster far more than to keep it.
type Visit struct {
	Came, Wait time.Duration
}

// Visited takes a visit that has ended now.
func (r *Recorder) Visited(came, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notes.Visits = append(r.notes.Visits, Visit{came, now - came})
}

// ShownFirst takes a visitor's state. One of each visit is enough, and all would swamp the history.
func (r *Recorder) ShownFirst(key object.Key, state object.Value, came, now time.Duration) {
	r.Shown(&Trail{Key: key, began: came}, state, now)
}

// sendVisitors sends those that come beside a watcher, one at a time, during her phases of a play that starts at some time.
func (c *Crowd) sendVisitors(w *workload.Watcher, token string, start time.Duration) {
	for at := start + c.Layout.Start(w.First); ; {
		at += time.Duration(rand.ExpFloat64() * float64(w.VisitEvery))
		if max(at, c.Now()) >= start+c.Layout.Start(w.Last+1) {
			return
		}
		select {
		case <-time.After(at - c.Now()):
			c.visit(w, token)
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *Crowd) visit(w *workload.Watcher, token string) {
	own := &exit{token: token}
	ctx, giveUp := context.WithTimeout(own.attach(c.ctx), Patience)
	defer giveUp()
	defer own.leave(nil)
	came, checked, stated := c.Now(), w.Keys[rand.N(len(w.Keys))], map[string]bool{}
	for e, err := range c.events(ctx, w) {
		if err != nil {
			c.Recorder.Violate("a visitor's watch was refused: %v", err)
		} else if e.Kind == client.Changed {
			stated[e.Key] = true
			if e.Key == string(checked) {
				c.Recorder.ShownFirst(checked, object.Value{Version: object.Version(e.Version), JSON: e.Value}, came, c.Now())
			}
		}
		if len(stated) == len(w.Keys) {
			break
		}
	}
	c.Recorder.Visited(came, c.Now())
}
