package origin

import (
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// windows has a window for each shelf, and another for its hot objects, so that their neighbours do
// not wait behind a sale. Every operation, and every read of a client, leaves through one.
//
// Invariants:
//   - A request that waits in a line has not left. It is let through or refused, once, within admission.Patience.
//   - Requests wait only for a window that has no room.
type windows struct {
	// Refused counts the requests that waited in vain for a holder that answers, by priority.
	Refused [len(object.Priorities)]uint64

	env     *env.Env
	router  *locate.Router
	byShelf [][2]*window // the second is for hot objects
	all     []*window
	waiting int
}

type window struct {
	admission.Window
	shelf object.ShelfID
	hot   bool
	line  *admission.Line[applicant] // nil until somebody has had to wait
}

// applicant is a request that has yet to leave. It gets its place, or else a refusal.
type applicant func(p place, refusal *wire.Answer)

// place is a request's in a window. The zero value is none.
type place struct {
	*window
	claim  admission.Claim
	leftAt time.Duration
	lost   bool // it no longer counts there
}

func (ws *windows) of(shelf object.ShelfID, hot bool) *window {
	for int(shelf) >= len(ws.byShelf) {
		ws.byShelf = append(ws.byShelf, [2]*window{})
	}
	w := &ws.byShelf[shelf][0]
	if hot {
		w = &ws.byShelf[shelf][1]
	}
	if *w == nil {
		*w = &window{Window: admission.NewWindow(ws.env.Scale.Of(admission.FirstSize)), shelf: shelf, hot: hot}
		ws.all = append(ws.all, *w)
	}
	return *w
}

// choose guesses where a request will queue: with its hottest object, or else on the shelf whose
// window is fullest. So those for a silent shelf soon wait for that, and leave the others' windows free.
func (ws *windows) choose(keys []object.Key) (chosen *window) {
	var hottest float32
	for _, key := range keys {
		rate := ws.router.HotRate(key)
		if rate < hottest {
			continue
		}
		w := ws.of(ws.router.Aim(&wire.Route{Key: key}), rate > 0)
		if chosen == nil || rate > hottest || w.Use() >= chosen.Use() {
			chosen, hottest = w, rate
		}
	}
	return chosen
}

// apply lets a request through a window, now or in its turn.
func (ws *windows) apply(w *window, claim admission.Claim, during span, a applicant) {
	if w.HasRoom(claim.Priority) && (w.line == nil || w.line.Len() == 0) {
		ws.admit(w, claim, a)
		return
	}
	if w.line == nil {
		w.line = new(admission.Line[applicant])
	}
	if retryAfter, refused := w.line.TurnsAway(claim, admission.Patience, w.Gap(), ws.env.Now); refused {
		a(place{}, ws.refusal(w, claim.Priority, retryAfter))
		return
	}
	w.line.Add(admission.Waiter[applicant]{Claim: claim, Since: during.began, Deadline: during.deadline, Request: a})
	ws.waiting++
	ws.moveUp(w)
}

func (ws *windows) admit(w *window, claim admission.Claim, a applicant) {
	w.Enter()
	a(place{window: w, claim: claim, leftAt: ws.env.Now}, nil)
}

func (ws *windows) moveUp(w *window) {
	for w.line != nil && w.line.Len() > 0 && w.HasRoom(w.line.Highest()) {
		next := w.line.Next()
		ws.waiting--
		ws.admit(w, next.Claim, next.Request)
	}
}

// answered ends a request's stay in its window. Its caller pays for a large answer, and twice for a rejection.
func (ws *windows) answered(p *place, answer *wire.Answer) {
	if p.window == nil {
		return
	}
	if now := ws.env.Now; p.lost {
		p.Heard(now-p.leftAt, answer.Waited, now)
	} else {
		p.Answered(now-p.leftAt, answer.Waited, now)
	}
	if p.line != nil {
		extra := p.claim
		extra.Cost = admission.Bytes(answer.Outcome.Size())
		if answer.Outcome.Status != object.Succeeded {
			extra.Cost += p.claim.Cost
		}
		p.line.Charge(extra)
	}
	ws.moveUp(p.window)
}

// lose frees the place of a request that is overdue, or has ended without an answer.
func (ws *windows) lose(p *place) {
	if p.window != nil && !p.lost {
		p.lost = true
		p.Lost()
	}
}

// tick refuses those who have waited too long, and fills the places that were lost.
func (ws *windows) tick() {
	for _, w := range ws.all {
		w.Tick(ws.env.Now)
		if w.line == nil {
			continue
		}
		for _, late := range w.line.Expire(admission.Patience, w.Gap(), ws.env.Now) {
			ws.waiting--
			late.Request(place{}, ws.refusal(w, late.Priority, late.RetryAfter))
		}
		ws.moveUp(w)
	}
}

// refusal has the client stay if the holder is full. If that is silent, another proxy may yet reach it.
func (ws *windows) refusal(w *window, priority object.Priority, retryAfter time.Duration) (refusal *wire.Answer) {
	switch {
	case ws.router.Outages.Stranded(w.shelf):
		refusal = strandedRefusal()
	case w.Silent(ws.env.Now):
		refusal = Failure(object.Unavailable, "the holder of an object does not answer")
	default:
		ws.Refused[priority]++
		refusal = Failure(object.Overloaded, "the holder of an object has more operations than it can take")
	}
	refusal.RetryAfter = max(refusal.RetryAfter, retryAfter)
	return refusal
}
