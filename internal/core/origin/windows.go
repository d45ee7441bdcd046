package origin

import (
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/xp"
)

// windows has a window for each lane to each shelf. Every operation, and every read of a client, leaves through one.
//
// Invariants:
//   - A request that waits in a line has not left. It is let through or refused, once; a client's within admission.Patience.
//   - Requests wait only for a window that has no room.
type windows struct {
	env     *env.Env
	router  *locate.Router
	byShelf [][lanes][len(object.Priorities)]*window
	all     []*window
	waiting int
	turns   admission.Turns
}

var xpHot, xpTrip, xpWait, xpRef, xpPlain = xp.Names("hot"), xp.Names("trip"), xp.Names("wait"), xp.Names("ref"), xp.Names("plain")

// lane keeps requests that are likely to be slow from holding up the others of their shelf.
type lane uint8

const (
	plainLane  lane = iota
	hotLane         // for its hot objects, so that their neighbours do not wait behind a sale
	sharedLane      // for operations that need several shelves, of which this one may be dead
	lanes
)

type window struct {
	admission.Window
	shelf    object.ShelfID
	lane     lane
	priority object.Priority
	line     *admission.Line[applicant] // nil until somebody has had to wait
}

var xpSize = xp.Names("size")
var xpPat = xp.Num("PAT", 1)

var xpShort = xp.Ms("SHORT", 100)

func (w *window) short() time.Duration {
	if w.priority == object.High {
		return w.patience()
	}
	return xpShort
}

func (w *window) patience() time.Duration {
	return max(admission.Patience-time.Duration(xpPat*float64(w.Trip())), admission.Patience/4)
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

func (ws *windows) of(shelf object.ShelfID, l lane, priority object.Priority) *window {
	for int(shelf) >= len(ws.byShelf) {
		ws.byShelf = append(ws.byShelf, [lanes][len(object.Priorities)]*window{})
	}
	set := &ws.byShelf[shelf][l]
	if set[priority] == nil {
		contact := new(admission.Contact)
		for p := range set {
			set[p] = &window{Window: admission.NewWindow(ws.env.Scale.Of(admission.FirstSize), object.Priority(p), contact), shelf: shelf, lane: l, priority: object.Priority(p)}
			ws.all = append(ws.all, set[p])
		}
	}
	return set[priority]
}

// choose guesses where a request will be held up: with its hottest object, or else on the shelf whose
// window is fullest, and on its proxy's own last of all. If it needs several, and one has not answered
// lately, it is kept apart. Should that one be dead, it would otherwise fill the window of another.
func (ws *windows) choose(keys []object.Key, priority object.Priority) *window {
	var fullest, quietest, hot *window
	var hottest float32
	own, several := ws.of(ws.router.ShelfOf(ws.env.Self), plainLane, priority), false
	for i, key := range keys {
		w := ws.of(ws.router.Aim(&wire.Route{Key: key}), plainLane, priority)
		if rate := ws.router.HotRate(key); rate > hottest {
			hot, hottest = w, rate
		}
		if i == 0 || fullest == own {
			fullest, quietest = w, w
		} else if w != own && w != fullest {
			several = true
			if w.Use() >= fullest.Use() {
				fullest = w
			}
			if w.HeardAt() <= quietest.HeardAt() {
				quietest = w
			}
		}
	}
	switch {
	case hot != nil:
		return ws.of(hot.shelf, hotLane, priority)
	case several && quietest.Silent(ws.env.Now):
		return ws.of(quietest.shelf, sharedLane, priority)
	}
	return fullest
}

// apply lets a request through a window, now or in its turn.
func (ws *windows) apply(w *window, claim admission.Claim, during span, a applicant) {
	if w.HasRoom() && (w.line == nil || w.line.Len() == 0) {
		a(ws.enter(w, claim), nil)
		return
	}
	if w.line == nil {
		w.line = new(admission.Line[applicant])
	}
	if w.line.TurnsAway(claim, w.short(), w.Gap(ws.env.Now), ws.env.Now) {
		xp.Add(xpRef[claim.Priority], 1)
		a(place{}, ws.refusal(w, claim))
		return
	}
	// It keeps half of its time. If all left at the last moment, none would be answered in time.
	halfway := during.began + (during.deadline-during.began)/2
	w.line.Add(admission.Waiter[applicant]{Claim: claim, Since: during.began, Deadline: halfway, Request: a})
	ws.waiting++
	ws.moveUp(w)
}

func (ws *windows) enter(w *window, claim admission.Claim) place {
	w.Enter()
	ws.turns.Count(ws.env.Now)
	return place{window: w, claim: claim, leftAt: ws.env.Now}
}

func (ws *windows) moveUp(w *window) {
	for w.line != nil && w.line.Len() > 0 && w.HasRoom() {
		next := w.line.Next()
		ws.waiting--
		next.Request(ws.enter(w, next.Claim), nil)
	}
}

// answered ends a request's stay in its window. Its caller pays for a large answer, and twice for a rejection.
func (ws *windows) answered(p *place, answer *wire.Answer) {
	if p.window == nil {
		return
	}
	if p.lane == hotLane {
		xp.Mean(xpSize[p.claim.Priority], p.Size())
		xp.Add(xpHot[p.claim.Priority], 1)
		xp.Mean(xpTrip[p.claim.Priority], float64((ws.env.Now - p.leftAt).Milliseconds()))
		xp.Mean(xpWait[p.claim.Priority], float64(answer.Waited.Milliseconds()))
	} else {
		xp.Mean(xpPlain[p.claim.Priority], float64((ws.env.Now - p.leftAt).Milliseconds()))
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

// leave frees the place of a request that says nothing of its holder's queue. It must not shrink
// the window, or a client could close that for all with short timeouts.
func (ws *windows) leave(p *place) {
	if p.window != nil && !p.lost {
		p.lost = true
		p.Leave()
		ws.moveUp(p.window)
	}
}

// lose frees the place of a request that is overdue.
func (ws *windows) lose(p *place) {
	if p.window != nil && !p.lost {
		p.lost = true
		xp.Add("lost", 1)
		p.Lost(ws.env.Now)
	}
}

// tick refuses those who have waited too long, and fills the places that were lost.
func (ws *windows) tick() {
	for _, w := range ws.all {
		w.Tick(ws.env.Now)
		if w.line == nil {
			continue
		}
		for _, late := range w.line.Expire(w.patience(), w.Silent(ws.env.Now), ws.env.Now) {
			ws.waiting--
			xp.Add(xpRef[late.Priority], 1)
			late.Request(place{}, ws.refusal(w, late.Claim))
		}
		ws.moveUp(w)
	}
}

// refusal has the client stay if the holder is full. If that is silent, another proxy may yet reach it.
func (ws *windows) refusal(w *window, claim admission.Claim) (refusal *wire.Answer) {
	switch {
	case ws.router.Outages.Stranded(w.shelf):
		refusal = strandedRefusal()
	case w.Silent(ws.env.Now) && !ws.env.Full:
		refusal = silentRefusal()
	default:
		refusal = Failure(object.Overloaded, HolderFull)
		if !claim.Patient {
			refusal.RetryAfter = ws.turns.Give(claim.Priority, ws.env.Now)
		}
	}
	return refusal
}

func silentRefusal() *wire.Answer {
	refusal := Failure(object.Unavailable, "the holder of an object does not answer")
	refusal.RetryAtOnce = true
	return refusal
}
