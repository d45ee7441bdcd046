// Package format numbers the formats of all that proxies send and store, and says which build
// may run in which cluster. Operators know that number as the cluster version.
//
// A format only grows: by a field at the end of a struct, a kind of message, or a kind of change
// in a log. A new field is tagged `since:"N"`, and is left out of the encoding while it is empty.
// So a build that sets nothing new writes the very bytes that the build before it wrote. Two rules
// do the rest:
//
//   - Start to use what is new in version N only if the atlas's Format.InUse is at least N.
//   - Whatever arrives or is read is obeyed in full, at any version. Applying an entry never looks
//     at the atlas, so replicas of any builds come to the same state.
//
// CONTRIBUTING.md has the recipe, and controller/upgrade.go says how the version rises.
package format

import (
	"errors"
	"fmt"
)

//go:generate go run -C ../../../tools ./encoders $PWD/format.go format_gen.go
//msgp:tuple Range Cluster

// Version numbers the encodings, and what messages promise, such as the length of a lease.
type Version uint16

const (
	// Oldest is the lowest version that this build can keep to. It reads the data of earlier ones: see Cluster.Lifted.
	Oldest Version = 3
	// Newest is the highest that it can read. A new cluster starts there.
	Newest Version = 4
	// Released is the highest that has been in a release. Formats up to it never change again.
	Released Version = 4
)

// Layout tells releases from the builds before the first one. It is in the handshake and the data
// folder, and never changes: a build with another would refuse the peers and folders of every release.
const Layout = "4"

// Range is the versions at which a build can run. Its encoding never changes.
type Range struct {
	Oldest, Newest Version
}

// ThisBuild is the range of this program.
func ThisBuild() Range { return Range{Oldest, Newest} }

// Cluster is a cluster's version. Neither number ever falls, and they differ only while it rises.
// Its encoding never changes.
type Cluster struct {
	// InUse is the highest version of anything that is sent or stored.
	InUse Version
	// Required is the version that a build must be able to read, to take any part.
	Required Version
}

// At is a cluster that rests at a version.
func At(v Version) Cluster { return Cluster{InUse: v, Required: v} }

// Lifted is the version at which this build runs on a cluster's data. It has no code for versions below Oldest, so on
// their data it acts at once as if the version had risen. Three things make up for the two steps that this skips:
//
//   - The data folder gets the lifted version before any other write, so a build that could not read it refuses it.
//   - No link is made with a proxy that still keeps to the earlier version: see CheckMixed.
//   - The atlas's leader records the lifted version in the first atlas that it proposes.
func (c Cluster) Lifted() Cluster {
	return Cluster{InUse: max(c.InUse, Oldest), Required: max(c.Required, Oldest)}
}

// CheckMixed says why this build, on the data of a cluster, must not work with a peer, or returns nil.
// The peer reads up to newest, and its atlas requires some version.
func (c Cluster) CheckMixed(required, newest Version) error {
	if c.InUse >= Oldest || required >= Oldest || newest > Oldest {
		return nil
	}
	return fmt.Errorf("%w: it runs at %v, and a proxy of an earlier release still runs at %d. Either stop all proxies before you start this release on them, "+
		"or run release 86c36ac3 on all of them, this one too, and then `fletch raise-version %d`", ErrTooNew, ThisBuild(), required, Oldest)
}

// The ways in which a build can be wrong for a cluster.
var (
	ErrTooOld = errors.New("the program is too old")
	ErrTooNew = errors.New("the program is too new")
)

// Check says why a build must not run in a cluster, or returns nil.
func (r Range) Check(c Cluster) error {
	switch {
	case r.Newest < c.Required:
		return fmt.Errorf("%w: it runs at %v, and the cluster has gone on to %d. Install a release that supports that", ErrTooOld, r, c.Required)
	case r.Oldest > c.InUse:
		return fmt.Errorf("%w: it runs at %v, and the cluster is at %d. Install a release that supports both, and then run fletch raise-version", ErrTooNew, r, c.InUse)
	}
	return nil
}

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprintf("cluster version %d", r.Newest)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Oldest, r.Newest)
}

// Added is implemented by each enumeration that has gained a constant. It gives 0 for the values that were always there.
type Added interface {
	Since() Version
}
