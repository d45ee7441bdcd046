package node

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Provenance says whether a data folder is the one that its proxy last ran on. The numbers are stored.
type Provenance uint8

// What a proxy can find at its start, in order of doubt.
const (
	// Untouched has no sign of a copy, and its file system has stayed mounted.
	Untouched Provenance = iota
	// Remounted has no such sign either, but its whole disk may have gone back to a snapshot.
	Remounted
	// Copied has other files than those that the proxy wrote. See replica/copies.go.
	Copied
)

// RebootsPassSince is the cluster version from which a Remounted folder counts as no copy.
// Only witnesses can tell a snapshot from a reboot, and earlier versions have too few.
const RebootsPassSince = wire.LoggedMarksSince

func (p Provenance) isCopyAt(version format.Version) bool {
	return p == Copied || p == Remounted && version < RebootsPassSince
}

// CaughtUp reports whether the data folder has made up for all that it can have lacked as a copy. It then counts as Untouched again.
func (s *Stats) CaughtUp() bool {
	return s.Ready && !slices.ContainsFunc(s.Groups, func(r ReplicaState) bool { return r.OnCopy })
}
