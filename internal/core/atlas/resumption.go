package atlas

import (
	"errors"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

//msgp:tuple Resumption

// StepsSince is the cluster version from which an atlas has Steps.
const StepsSince format.Version = 4

// Resumption is the last time that the atlas's voters went on after they may all have had old disks.
//
// A witness that nobody waited for may then return with versions that they have forgotten. Were its atlas
// to count as the newer, it would undo all that has been confirmed since. So the version leaps to one that is
// taken from the wall clock, above any that a forgotten history can have reached. Whoever has an earlier
// version is sent the whole atlas, since that version may be of either history.
type Resumption struct {
	// From is the last version that the voters had, and In the first after the leap.
	From, In Version
	// Proxies and Shelves count those in From.
	Proxies, Shelves int
}

const (
	// versionsPerSecond is far more than a controller makes.
	versionsPerSecond = 256
	// highestLeap leaves an eighth of a generation for ordinary versions. The seconds since 1970 reach it in 2089.
	highestLeap = 7 << (generationShift - 3)
	// earliestLeap is in 2001. A term that names an earlier time is a plain count.
	earliestLeap object.Millis = 1e12
)

// Resume makes the leap, on an atlas that has just come from Edit.
func (a *Atlas) Resume(wall object.Millis) {
	from := a.Version - 1
	a.Version = max(a.Version, from.dated(wall))
	a.Resumed = Resumption{From: from, In: a.Version, Proxies: len(a.Proxies), Shelves: len(a.Shelves)}
}

// leastTermLeap is more terms than ordinary elections use up between two versions.
const leastTermLeap = 5

// OwesLeap reports whether a leader must resume, and by which time at least, though it has known an earlier leader.
// Unsure voters elect in the term of their wall clock's second, and later terms count on from that. So the term tells
// any leader of the leap, whoever led in between, and whether or not its voters agree on the time.
func (a *Atlas) OwesLeap(term uint64) (at object.Millis, owes bool) {
	second := uint32(term) // the rest is the generation
	at = object.Millis(second) * 1000
	return at, at > earliestLeap && term >= a.Entry.Term+leastTermLeap && a.Version < a.Version.dated(at)
}

func (v Version) dated(wall object.Millis) Version {
	return FirstOf(v.Generation()) + min(Version(max(wall, 0)/1000)*versionsPerSecond, highestLeap)
}

// Forgot reports whether another version is of a history that the voters had forgotten when they resumed.
func (r *Resumption) Forgot(other *Atlas) bool {
	return r.From < other.Version && other.Version < r.In
}

// ErrForgotten stops a proxy whose proxies and shelves may have numbers that the cluster has given to others.
var ErrForgotten = errors.New("the cluster has gone on from old copies of its disks, and has forgotten proxies or shelves that this disk knows. " +
	"Keep this data folder, which may have the only copy of some writes, and start the proxy on an empty one")

// CheckReplaces says why a proxy cannot move on from an earlier atlas to one with this resumption, or returns nil.
func (r *Resumption) CheckReplaces(earlier *Atlas) error {
	if r.Forgot(earlier) && (len(earlier.Proxies) > r.Proxies || len(earlier.Shelves) > r.Shelves) {
		return ErrForgotten
	}
	return nil
}
