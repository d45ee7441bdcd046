// Package fence keeps a proxy from acting on what may be out of date: its atlas, a caller's token, or a shelf's permit.
//
// It promises that no answer reaches a client if its shelf had been recovered, or its token revoked, before the request was sent.
// That holds even if machines are frozen together with all their clocks. There are two lines of defence:
//
//   - CatchUp holds a lease on the atlas, which ends by the clock. Without it the proxy takes no requests.
//     Backing is the same lease as its giver, the atlas's leader, sees it.
//   - Gate judges each answer by the request's own date. Where that is not enough it waits for a proof, which rests on no clock.
package fence

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// Freshness is how far a proxy can trust the atlas that it has. Each level allows more than the one before.
type Freshness uint8

// The levels of freshness.
const (
	Starting    Freshness = iota // it has just started, and should catch up in a moment
	Isolated                     // it has no atlas of another region since it started, or was away
	Outnumbered                  // it has that, but too few proxies answer
	CaughtUp
)

const catchingUp = "this proxy has just started, and is catching up"

// CutOff is the detail of a refusal by a proxy that has heard no other region for CutOffAfter.
const CutOff = "this proxy cannot reach any other region"

// Refusal is the detail for a proxy that has not caught up, and has some atlas.
func (f Freshness) Refusal(a *atlas.Atlas) string {
	switch {
	case f == Outnumbered && a.Version < atlas.FirstReplicated:
		return "this proxy is catching up. Either it hears too few others, or " + UnconfirmedFounder
	case len(a.Regions) < atlas.MinRegions: // waiting may not be enough, so the operator should hear of both at once
		return fmt.Sprintf("%s; it knows of %d regions so far, and the cluster needs %d", catchingUp, len(a.Regions), atlas.MinRegions)
	case f == Isolated:
		return CutOff + ", or has been away and is catching up, so it may be behind"
	case f == Outnumbered:
		return "this proxy is catching up, and hears too few others, so it may be behind. If that lasts, `fletch status` says what to do"
	}
	return catchingUp
}

// UnconfirmedFounder says why the first proxy of a cluster may wait.
const UnconfirmedFounder = "the first proxy waits to found its cluster. " +
	"It cannot tell a new disk from an old copy, which would found a second cluster. " +
	"If no other copy of it has ever run, send that proxy `fletch confirm-disk`"
