package origin

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A holder has to commit a refusal, and that takes memory too. So an origin that
// has lately seen a write refused first reads what others like it would replace, and
// refuses them itself if they plainly do not fit. Those reads renew its news of the
// pressure. Other writes do not pay for the look.

// pressureLife is how long news of a shelf's pressure is believed.
const pressureLife = 10 * time.Second

// pressures is what an origin has lately heard of memory that is short.
type pressures struct {
	shelves   map[object.ShelfID]pressureNews // only those under pressure
	refusedAt map[likeness]time.Duration
}

func newPressures() pressures {
	return pressures{map[object.ShelfID]pressureNews{}, map[likeness]time.Duration{}}
}

// likeness is equal for one caller's writes of about the same size.
type likeness struct {
	caller    object.Caller
	magnitude int
}

func like(op *object.Operation) likeness { return likeness{op.Caller, bits.Len(uint(op.Size()))} }

func (p *pressures) note(op *object.Operation, answer *wire.Answer, now time.Duration) {
	if answer.Outcome.Status == object.Overloaded && answer.Outcome.Detail == budget.Refusal {
		p.refusedAt[like(op)] = now
	}
}

func (p *pressures) tick(now time.Duration) {
	maps.DeleteFunc(p.shelves, func(_ object.ShelfID, news pressureNews) bool { return now-news.at > pressureLife })
	maps.DeleteFunc(p.refusedAt, func(_ likeness, at time.Duration) bool { return now-at > pressureLife })
}

type pressureNews struct {
	pressure budget.Pressure
	at       time.Duration
}

// NotePressure takes news of a shelf's pressure.
func (o *Origin) NotePressure(shelf object.ShelfID, pressure budget.Pressure) {
	if pressure == budget.None {
		delete(o.pressures.shelves, shelf)
	} else {
		o.pressures.shelves[shelf] = pressureNews{pressure, o.router.Now}
	}
}

// pressureOn guesses the pressure that a write would meet. A new object, and under
// pull any object, comes to this proxy's own shelf.
func (o *Origin) pressureOn(op *object.Operation, comesHere bool) (highest budget.Pressure) {
	if comesHere {
		highest = o.pressures.shelves[o.router.ShelfOf(o.router.Self)].pressure
	}
	for _, key := range op.Keys[:op.Writes] {
		highest = max(highest, o.pressures.shelves[o.router.Aim(&wire.Route{Key: key})].pressure)
	}
	return highest
}

// mayNotFit reports whether a write is worth a look first. A key without an arrow may be unused.
func (o *Origin) mayNotFit(op *object.Operation) bool {
	if len(o.pressures.shelves) == 0 || op.Writes == 0 || o.pressures.refusedAt[like(op)] == 0 {
		return false
	}
	worst := budget.Growth{
		Bytes:   op.Size(),
		Creates: slices.ContainsFunc(op.Keys[:op.Writes], func(key object.Key) bool { return o.router.Arrows.Place(key).Shelf == 0 }),
	}
	return !o.pressureOn(op, worst.Creates || o.placement.GathersAtOrigin()).Admits(worst)
}

// cannotFit judges a write by a read of each of its keys. What a procedure will
// write is unknown, so only its absent objects count, as new ones.
func (o *Origin) cannotFit(op *object.Operation, reads []*wire.Answer) bool {
	var growth budget.Growth
	if op.Txn != nil {
		for _, put := range op.Txn.Put {
			growth.Replace(len(reads[put.Key].Outcome.Got[0].JSON), len(put.Value))
		}
	} else {
		growth.Creates = slices.ContainsFunc(reads[:op.Writes], func(a *wire.Answer) bool { return a.Outcome.Got[0].Version == 0 })
	}
	return !o.pressureOn(op, growth.Creates || o.placement.GathersAtOrigin()).Admits(growth)
}

// turnDown refuses a write that cannot fit, given a read of its first key. If that
// name is in use, the write may be a retry, whose first outcome takes no more room.
func (o *Origin) turnDown(op *object.Operation, first *wire.Answer, timeout time.Duration, done func(*wire.Answer)) {
	refusal := Failure(object.Overloaded, budget.Refusal)
	o.pressures.note(op, refusal, o.router.Now)
	if len(first.Places) > 0 {
		o.Recall(op, refusal.Outcome, timeout, done)
	} else {
		done(refusal)
	}
}
