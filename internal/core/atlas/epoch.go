package atlas

import (
	"github.com/halden-market/fletch/internal/core/object"
)

// An epoch has three parts. Each outranks the next, because it may set that one back.
const (
	restoreShift        = 32 // a restore's floor is at least this many bits above the last one's
	epochGenerationBits = 12
	epochLossBits       = restoreShift - epochGenerationBits
)

// Epoch is the one for new operation IDs. It rises when a recovery is published, when the atlas is
// recovered, whose lost versions may have published one, and when a backup is restored, whose
// cluster may have gone on to any of that. It is 0 until then.
func (a *Atlas) Epoch() object.Epoch {
	return a.epochAfter(func(s *Shelf) bool { return s.State == Lost && !s.Recovering() })
}

// NextEpoch is the one at which all lost shelves will have been recovered. It rises with each shelf that is given up.
func (a *Atlas) NextEpoch() object.Epoch {
	return a.epochAfter(func(s *Shelf) bool { return s.State == Lost })
}

func (a *Atlas) epochAfter(recovered func(*Shelf) bool) object.Epoch {
	epoch := object.Epoch(a.Version.Generation()) << epochLossBits
	for i := range a.Shelves {
		if recovered(&a.Shelves[i]) {
			epoch++
		}
	}
	if a.Restore.Stage >= Loading { // an earlier stage may be undone
		epoch += RestoredEpoch(a.Restore.Floor)
	}
	return epoch
}

// RestoredEpoch is the first epoch of a cluster that is restored with some floor.
func RestoredEpoch(floor object.Version) object.Epoch {
	return object.Epoch(floor) >> restoreShift << restoreShift
}
