package admit

import "github.com/halden-market/fletch/internal/shell/runtimetune"

// Shares divides a proxy's cores among the kinds of work that are not operations.
//
// The first core is for operations, and Other may take half of one. Of the further cores, Writers may take
// a third, or half a core if that is more, and Arrivals the rest. So on four cores they have one and two.
// With a single core, all three are the same half of it.
type Shares struct {
	// Arrivals is for new connections: accepting, the handshake, and the first request as far as its token.
	Arrivals *Throttle
	// Writers is for writing to watchers.
	Writers *Throttle
	// Other is for the rest: refusals, health checks, metrics, pages and large bodies.
	Other *Throttle
}

// mostCores is how many cores the shares are reckoned from at most. A larger machine most likely runs more than this proxy.
const mostCores = 7

func NewShares(cores int) Shares {
	if cores == 1 {
		all := ofFirstCore(halfCore)
		return Shares{all, all, all}
	}
	further := float64(min(cores, mostCores) - 1)
	writers := max(further/3, halfCore)
	arrivals := ofFurtherCores(further - writers)
	arrivals.quiet /= 4 // most of what a connection costs is not timed: its goroutine, its garbage and its closing
	arrivals.borrowed = &runtimetune.CrowdArriving
	other := ofFurtherCores(halfCore)
	other.perWait = wakeCost
	arrivals.perWait = 2 * wakeCost // a new connection also waits in the lobby, and for its first bytes
	return Shares{Arrivals: arrivals, Writers: ofFurtherCores(writers), Other: other}
}

// Delays counts the times that work has had to wait.
func (s Shares) Delays() uint64 {
	if s.Arrivals == s.Other {
		return s.Other.Delays()
	}
	return s.Arrivals.Delays() + s.Writers.Delays() + s.Other.Delays()
}
