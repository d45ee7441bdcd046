package exec

import (
	"time"

	"github.com/halden-market/fletch/internal/core/admission"
	"github.com/halden-market/fletch/internal/core/exec/access"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// RushFrom is the requests a second for a shelf's hot objects that make a rush. So many reads from all over
// take a tenth of the holder's thread.
const RushFrom = 4000

// SwampedFrom is the operations a second that take about a third of that thread.
const SwampedFrom = 6000

// tellOfHeat counts a request that is being answered, if any of its objects is hot, and says so in the answer.
func (s *Shelf) tellOfHeat(answer *wire.Answer, keys []object.Key) {
	answer.Rates = s.Stats.RatesIfHot(keys, s.Env.Now)
	if answer.Rates == nil {
		return
	}
	var rejected uint32
	if answer.Outcome.Status == object.Rejected {
		rejected = 1
	}
	s.Stats.HotRequests(1, rejected, s.Env.Now)
	answer.Rush = s.rush()
}

// rush is nil unless the shelf is in one. Objects that go to their writers never stay for a rush.
// Demand counts what is answered, so a holder that is slow shows a rush only by its queue.
func (s *Shelf) rush() *wire.Rush {
	demand, rejections := s.Stats.HotDemand(s.Env.Now)
	calm := int(demand) < s.Env.Scale.Of(RushFrom) && int(rejections) < s.Env.Scale.Of(2*rejectingFrom) && !s.Stats.Backlogged(s.Env.Now)
	if calm || s.tours {
		return nil
	}
	if s.lastRushAt != s.Env.Now {
		wait := max(s.Node.QueueWait(), s.host.Wait()) + s.Env.Delay
		s.lastRush = &wire.Rush{Demand: demand, Rejections: rejections, Front: s.Leader.Neighbour(), Wait: wait}
		s.lastRush.Hosting = s.Env.View.Format.InUse >= wire.GuestsSince && s.host.Open()
		s.lastRush.HostingNear = s.lastRush.Hosting && s.invitesNeighbours()
		s.lastRushAt = s.Env.Now
	}
	return s.lastRush
}

// Swamped reports whether the shelf is in a rush with so many operations that its holder should do little else.
func (x *Executor) Swamped() bool { return x.shelf.rushesWith(SwampedFrom) }

// NearlySwamped stays true through the dip of a failover.
func (x *Executor) NearlySwamped() bool { return x.shelf.rushesWith(SwampedFrom / 2) }

// SwampedFromAfar reports whether other regions send most of a swamped shelf's operations. Its own clients are then few,
// and its neighbours have little part in the rush.
func (x *Executor) SwampedFromAfar() bool {
	stats, now := x.shelf.Stats, x.shelf.Env.Now
	return x.Swamped() && 2*stats.RemoteRate(now) > stats.Load(now)
}

// SlowForHot reports whether hot objects are in demand while the proxy's rounds are long. Their requests then wait for a round, and not in a queue.
func (x *Executor) SlowForHot() bool {
	demand, _ := x.shelf.Stats.HotDemand(x.shelf.Env.Now)
	return x.shelf.Env.Delay >= admission.Step && demand >= access.Hot
}

// inheritBacklog has a new leader go by what its proxy has heard from the last. Otherwise it would pass for idle, and hand the shelf on.
func (s *Shelf) inheritBacklog() {
	if rush := s.Router.Rush(s.ID); rush.Wait >= admission.Step {
		s.Stats.InheritBacklog(rush.Demand, s.Env.Now)
	}
}

// AnswersRush reports whether the requests that the shelf answers would make a rush even without a backlog.
func (x *Executor) AnswersRush() bool {
	demand, _ := x.shelf.Stats.HotDemand(x.shelf.Env.Now)
	return int(demand) >= x.shelf.Env.Scale.Of(RushFrom)
}

// InLargeRush reports whether the shelf's hot objects get more requests than the clients of one proxy could make.
func (x *Executor) InLargeRush() bool {
	demand, _ := x.shelf.Stats.HotDemand(x.shelf.Env.Now)
	return int(demand) >= x.shelf.Env.Scale.Of(3*RushFrom) && x.shelf.rush() != nil
}

func (s *Shelf) rushesWith(operations int) bool { return s.rush() != nil && s.asked(operations) }

// asked reports whether the shelf has so many operations a second, or else more than it can do. Its load
// counts only those that run, so a holder that is slow enough would never reach any threshold.
func (s *Shelf) asked(operations int) bool {
	return s.Stats.Backlogged(s.Env.Now) || int(s.Stats.Load(s.Env.Now)) >= s.Env.Scale.Of(operations)
}

// measuresRush reports whether this leader is so new that it has yet to see which objects are hot.
// It takes the origins' word meanwhile. A sale's price book, which is never written, would seem light enough to carry off.
func (s *Shelf) measuresRush() bool { return s.LedFor() < inheritedFor }

// LedFor is how long ago this leader's term began.
func (s *Shelf) LedFor() time.Duration { return s.Env.Now - s.ledSince }

// InRush reports whether the shelf is in one.
func (s *Shelf) InRush() bool { return s.rush() != nil }
