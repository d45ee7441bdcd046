package atlas

import "github.com/halden-market/fletch/internal/core/object"

// An epoch has three parts. Each outranks the next, because it may set that one back.
const (
	restoreShift        = 32 // a restore's floor is at least this many bits above the last one's
	epochGenerationBits = 12
	epochLossBits       = restoreShift - epochGenerationBits
)

// Epoch is the one for new operation IDs. It rises when a shelf is given up, when the atlas is
// recovered, whose lost versions may have given up shelves, and when a backup is restored, whose
// cluster may have gone on to any of that. It is 0 until then, and at cluster version 1.
func (a *Atlas) Epoch() object.Epoch {
	if a.Format.InUse < 2 {
		return 0
	}
	epoch := object.Epoch(a.Version.Generation())<<epochLossBits + object.Epoch(a.RecoveryEpoch())
	if a.Restore.Stage >= Loading { // an earlier stage may be undone
		epoch += RestoredEpoch(a.Restore.Floor)
	}
	return epoch
}

// RestoredEpoch is the first epoch of a cluster that is restored with some floor.
func RestoredEpoch(floor object.Version) object.Epoch {
	return object.Epoch(floor) >> restoreShift << restoreShift
}
