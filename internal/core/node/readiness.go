package node

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fence"
	"github.com/halden-market/fletch/internal/core/object"
)

// Stopping is the detail of a refusal that says nothing of the rest of the cluster.
const Stopping = "this proxy is stopping; use another"

// Diverting is the detail of a refusal by a proxy that is slow, or needs all its time for the operations that others send it.
const Diverting = "this proxy has a slow disk, is starved or full, or holds objects that take all its time; use another"

func refusal(status object.Status, format string, args ...any) *object.Outcome {
	return &object.Outcome{Status: status, Detail: fmt.Sprintf(format, args...)}
}

// readiness is all that decides whether this proxy takes requests, at one instant.
type readiness struct {
	view     *atlas.View
	stopping bool
	caughtUp bool // see fence.CatchUp
	cutOff   bool // from all other regions
}

// obstacle says why this proxy can take no requests now, or returns "".
func (r readiness) obstacle() string {
	view := r.view
	switch {
	case r.stopping:
		return Stopping
	case !r.caughtUp:
		return Starting.Refusal(view.Atlas)
	case len(view.Regions) < atlas.MinRegions:
		return fmt.Sprintf("the cluster has proxies in %d regions, and it takes %d to keep data safe from the loss of one", len(view.Regions), atlas.MinRegions)
	case view.BucketCreator == 0:
		return "the cluster is still starting"
	case r.cutOff:
		return fence.CutOff
	}
	return ""
}

// elsewhere reports whether what is in the way is this proxy's own trouble, so that another may accept at once.
func (r readiness) elsewhere() bool { return r.stopping || r.caughtUp && r.cutOff }

// vet refuses a request that cannot be served, or returns nil.
func (r readiness) vet(keys ...object.Key) *object.Outcome {
	if why := r.obstacle(); why != "" {
		return refusal(object.Unavailable, "%s", why)
	}
	if r.view.Restore.UnderWay() {
		return refusal(object.Unavailable, "a restore is under way; if it was interrupted, run the same `fletch restore` again")
	}
	for _, key := range keys {
		if refused := r.vetRegion(key); refused != nil {
			return refused
		}
	}
	return nil
}

func (r readiness) vetRegion(key object.Key) *object.Outcome {
	if known, created := r.view.RegionReady(key); !known {
		return refusal(object.Invalid, "the cluster has no region %q. An @ in a key is always followed by the region where it is born; "+
			"in a name, such as an e-mail address, write :40 for it", key.Region())
	} else if !created {
		return refusal(object.Unavailable, "region %q is still starting", key.Region())
	}
	return nil
}

// vetEpoch refuses an ID from an epoch that this proxy has not reached, or returns nil. One that a recovery
// is about to begin may have begun elsewhere, so its ID waits at the holder instead.
func (r readiness) vetEpoch(epoch object.Epoch) *object.Outcome {
	if epoch <= r.view.Epoch() || epoch <= r.view.NextEpoch() {
		return nil
	}
	return refusal(object.Unavailable, "this proxy has not heard of epoch %d. If no proxy has, the operation ID was made for another cluster", epoch)
}

// vetDate refuses an operation whose ID is dated in the future, or returns nil.
//
// Clients do not retry Invalid, so that is said only if the client's clock is surely at fault.
// Late messages make other clocks seem slow, which only a leader can rule out, for its followers.
// So aheadOfVoters must also find the time to be ahead of a group that is led here.
func vetDate(id object.OpID, latest object.Millis, aheadOfVoters func(object.Millis) bool) *object.Outcome {
	switch {
	case id.Time() <= latest+object.MaxLead:
		return nil
	case !aheadOfVoters(id.Time() - object.MaxLead):
		return refusal(object.Unavailable, "the operation ID seems dated in the future, but this proxy hears too few clocks to tell")
	}
	return refusal(object.Invalid, "the operation ID is dated in the future; check the client's clock")
}

// What the shell needs of package fence.
type (
	Freshness = fence.Freshness
	Newcomer  = fence.Newcomer
)

// The levels of freshness, and the detail of a failure for want of a proof.
const (
	Starting    = fence.Starting
	Isolated    = fence.Isolated
	Outnumbered = fence.Outnumbered
	CaughtUp    = fence.CaughtUp
	Unproved    = fence.Unproved
)
