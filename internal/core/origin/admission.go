package origin

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// window bounds the operations under way from one proxy that write one object.
	window = 512
	// creditLife is how long a holder's credit binds without being renewed.
	creditLife = 2 * time.Second
	// successorFactor is how much more a new leader is sent, until it gives its own credit.
	successorFactor = 4
	// creditBurst is how much unused credit can be saved up.
	creditBurst = 50 * time.Millisecond
	// An operation may draw its credit early by its age over seniorityFactor, up to maxSeniority.
	// Those that were refused before thus go ahead of new ones, and none is unlucky for long.
	seniorityFactor = 20
	maxSeniority    = 200 * time.Millisecond
	// longestLine is the furthest ahead that a refused client is told to come back.
	longestLine = 20 * time.Second
)

// admission refuses operations on an overloaded object before they leave, which
// costs its holder nothing and is the only refusal that needs no commit.
type admission struct {
	scale    env.Scale
	underWay map[object.Key]int
	credits  map[object.Key]*credit
	// refusedAt has the objects for which some refused client may yet come back.
	refusedAt map[object.Key]time.Duration
	newest    object.Millis // the date of the newest operation, from which ages are reckoned
}

func newAdmission(scale env.Scale) admission {
	return admission{scale: scale, underWay: map[object.Key]int{}, credits: map[object.Key]*credit{}, refusedAt: map[object.Key]time.Duration{}}
}

// credit is a holder's limit on the rate of operations that write an object.
type credit struct {
	from           object.ShelfID
	gap            time.Duration // between operations
	nextAt         time.Duration
	since, renewed time.Duration

	// line counts the refused clients whose turn had not come at lineAt.
	line    float64
	lineAt  time.Duration
	refused int
}

// admit lets a prompt follow-up overdraw a credit or the window, which the clients after it then have to wait for.
// Its schedule bounds how many are under way, and a refusal would put it off for seconds.
func (a *admission) admit(op *object.Operation, now time.Duration) (overloaded object.Key, admitted bool) {
	writes := op.Keys[:op.Writes]
	a.newest = max(a.newest, op.ID.Time())
	age := time.Duration(min(a.newest-op.ID.Time(), object.Millis(longestLine.Milliseconds()))) * time.Millisecond
	early := creditBurst + min(age/seniorityFactor, maxSeniority)
	for _, key := range writes {
		if c := a.credits[key]; !op.Prompt() && (a.underWay[key] >= a.scale.Of(window) || c != nil && now < c.nextAt-early) {
			return key, false
		}
	}
	for _, key := range writes {
		a.underWay[key]++
		if c := a.credits[key]; c != nil {
			c.nextAt = max(c.nextAt, now) + c.gap
		}
	}
	return "", true
}

// turnAway tells a refused client when to come back: after those refused before
// it, at the pace of the credit. Were all told "in a second", a backlog would ask
// again every second, and refusing it would take the time that serving it needs.
//
// The line is never much longer than the credit is old. The first credit after a
// failover is the lowest, and a rush that is over in a second must not send clients away for twenty.
func (a *admission) turnAway(key object.Key, now time.Duration) (retryAfter time.Duration) {
	a.refusedAt[key] = now
	c := a.credits[key]
	if c == nil {
		return 0
	}
	gap := float64(max(c.gap, 1))
	c.line = max(c.line-float64(now-c.lineAt)/gap, 0)
	c.lineAt = now
	longest := min(time.Second+now-c.since, longestLine)
	if wait := time.Duration(c.line * gap); wait < longest {
		c.line++
		return wait
	}
	// The line is full. The rest are spread over its second half, so that they do not return together.
	c.refused++
	return longest - longest/20*time.Duration(c.refused%10)
}

// limits reports whether an object's holder has set a rate, or half of its window is in use.
func (a *admission) limits(key object.Key) bool {
	return a.credits[key] != nil || a.underWay[key] >= a.scale.Of(window)/2
}

// latelyRefused reports whether an operation may be back after a refusal.
func (a *admission) latelyRefused(op *object.Operation) bool {
	return len(a.refusedAt) > 0 && slices.ContainsFunc(op.Keys, func(key object.Key) bool { return a.refusedAt[key] != 0 })
}

func (a *admission) release(op *object.Operation, answer *wire.Answer, now time.Duration) {
	for i, key := range op.Keys[:op.Writes] {
		a.underWay[key]--
		if a.underWay[key] == 0 {
			delete(a.underWay, key)
		}
		if answer.Credit > 0 && i == int(answer.CreditKey) {
			if a.credits[key] == nil {
				a.credits[key] = &credit{since: now}
			}
			a.credits[key].gap = time.Duration(float32(time.Second) / answer.Credit)
			a.credits[key].from = answer.Shelf
			a.credits[key].renewed = now
		}
	}
}

// newLeader raises the limits of a shelf's last leader, which may have lost the shelf for being slow.
// They are not lifted, since the load may be what made it slow.
func (a *admission) newLeader(shelf object.ShelfID) {
	for _, c := range a.credits {
		if c.from == shelf {
			c.from = 0
			c.gap /= successorFactor
		}
	}
}

func (a *admission) tick(now time.Duration) {
	maps.DeleteFunc(a.credits, func(_ object.Key, c *credit) bool { return now-c.renewed > creditLife })
	maps.DeleteFunc(a.refusedAt, func(_ object.Key, at time.Duration) bool { return now-at > 2*longestLine })
}
