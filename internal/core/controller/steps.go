package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
)

const (
	// keptSteps lets so many steps in a row be undone. Only the last counts for a consumer.
	keptSteps = 4
	// stepSeenWithin is how far apart proxies may notice one step.
	stepSeenWithin = 3 * time.Second
)

// noteSteps keeps Atlas.Steps.
//
// If the cluster's time steps forward, the clocks may have been slow until then, and nothing tells since when. A start from an earlier
// time could then miss changes, so it gets a gap. A step that is undone was a jump ahead, and leaves earlier dates as good as they were.
func noteSteps(p *plan) {
	if p.next.Format.InUse < atlas.StepsSince || len(p.next.Feeds) == 0 || p.news.incomplete(p.next) {
		return
	}
	steps, last := p.next.Steps, object.Millis(0)
	if len(steps) > 0 {
		last = steps[len(steps)-1]
	}
	switch to := p.news.stepBetween(p.next, last, p.wall+env.StepTolerance); {
	case p.wall < last-env.StepTolerance && p.wall <= p.past+env.StepTolerance && p.past < last:
		steps = steps[:len(steps)-1]
	case p.wall < last-env.StepTolerance && p.past < last: // it is undone only in part
		steps = append(slices.Clone(steps[:len(steps)-1]), p.wall)
	case to != 0:
		steps = append(slices.Clone(steps[max(len(steps)+1-keptSteps, 0):]), to)
	default:
		return
	}
	p.next.Steps, p.amended = steps, true
}

// stepBetween returns the date of a step that proxies have seen, or 0. A proxy that was frozen sees one that the others do not.
// So it counts only if no more proxies have known the time throughout it than have seen it.
func (n *news) stepBetween(a *atlas.Atlas, after, until object.Millis) object.Millis {
	for i := range a.Proxies {
		claim := n.proxy(a.Proxies[i].ID).steady
		if claim.SteppedTo <= after+env.StepTolerance/2 || claim.SteppedTo > until || !n.answers(&a.Proxies[i]) {
			continue
		}
		votes := 0
		for j := range a.Proxies {
			switch other := n.proxy(a.Proxies[j].ID); {
			case other.atlas == 0 || !n.answers(&a.Proxies[j]):
			case other.steady.Since < claim.Since-stepSeenWithin:
				votes--
			case other.steady.SteppedTo != 0:
				votes++
			}
		}
		if votes >= 0 {
			return claim.SteppedTo
		}
	}
	return 0
}
