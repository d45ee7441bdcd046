package replica

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
)

// A leader that was frozen with both its clocks cannot tell that the group's time has run on. So a call is
// told that time only once it has been checked against clocks that were read after the call arrived. Of any
// majority of the voters one has a right clock, so the true time is no later than the latest of theirs.
// As for reads, the order of stamps shows which answers are new enough (confirm.go).
//
// If one of those clocks is far ahead, it is either wrong or the only one that has seen a freeze. The other
// voters settle that. While they are silent, the leader asks all proxies of the cluster, as referees: of any
// majority of those, too, one is taken to be right, unless all are in the leader's region, which may have been frozen
// with it. Referees only say how late it can be. They never move the time ahead, so wrong ones cannot make a call early.

// timeCheck is a leader's state for all that.
type timeCheck struct {
	// askAllUntil is until when no voter is spared, because the fastest quorum's clocks have disagreed.
	askAllUntil time.Duration
	referees    map[object.ProxyID]*clockAnswer
	askedAt     time.Duration // when the referees last were
	// doubtedSince is since when no call could have been told the time, or 0.
	doubtedSince time.Duration
}

// AskTime has the voters asked for their clocks, and returns a stamp for WallSince. All who ask
// before the next message leaves share its answer.
func (g *Group) AskTime() (stamp time.Duration) {
	l, clocks := g.lead, g.timekeeper.term
	if l == nil {
		return g.host.Now // and nothing will answer
	}
	stamp = l.newStamp()
	l.urgentStamp = stamp
	g.Confirm(func() {
		if _, checked := g.WallSince(stamp); !checked {
			clocks.askAllUntil = g.host.Now + silence
			g.Confirm(func() {})
		}
	})
	return stamp
}

// WallSince is Wall, if answers to a stamp or to later ones show that it does not lag by more than clockSlack.
func (k *timekeeper) WallSince(stamp time.Duration) (wall object.Millis, checked bool) {
	possible := k.possibleMedians(make([]Epoch, 0, 8), stamp)
	if len(possible) == 0 {
		return 0, false
	}
	wall, known := k.Wall()
	limit := EpochOf(wall, k.host.Now) + Epoch(clockSlack.Milliseconds())
	return wall, known && (possible[len(possible)-1] <= limit || k.confirmedByReferees(limit, stamp))
}

// confirmedByReferees reports whether most proxies, and not only those of this region, have answered since a stamp
// with clocks that are no later than a limit.
func (k *timekeeper) confirmedByReferees(limit Epoch, stamp time.Duration) bool {
	referees := k.term.referees
	if len(referees) == 0 {
		return false
	}
	confirms := func(id object.ProxyID) bool {
		if id == k.host.Self {
			return EpochOf(k.host.Wall, k.host.Now) <= limit
		}
		w := referees[id]
		return w != nil && k.usable(w, stamp) && w.clock.epoch <= limit
	}
	all := k.host.Proxies()
	fromAfar := slices.ContainsFunc(all, func(id object.ProxyID) bool { return !k.host.Near(id) && confirms(id) })
	return fromAfar && 2*count(all, confirms) > len(all)
}

// refereesDue runs at each heartbeat, and lists those to ask. There are none while the voters that answer settle the time.
func (k *timekeeper) refereesDue() []object.ProxyID {
	c := k.term
	if _, checked := k.WallSince(0); checked {
		c.doubtedSince = 0
	} else if c.doubtedSince == 0 {
		c.doubtedSince = k.host.Now
	}
	possible := k.possibleMedians(make([]Epoch, 0, 8), 0)
	wall, known := k.Wall()
	if len(possible) == 0 || known && possible[len(possible)-1].near(EpochOf(wall, k.host.Now)) {
		c.referees = nil
		return nil
	}
	if c.referees == nil {
		c.referees = map[object.ProxyID]*clockAnswer{}
	}
	all := k.host.Proxies()
	if c.doubtedSince != 0 && k.host.Now-c.askedAt < fanout.ShortPause(len(all), c.askedAt-c.doubtedSince) {
		return nil
	}
	c.askedAt = k.host.Now
	return all
}

func (l *leadership) askReferees() {
	for _, id := range l.clocks.refereesDue() {
		if id != l.host.Self {
			l.host.Send(id, &Message{Group: l.id, Type: uint8(msgAskClock), Term: l.term, Stamp: l.stamp()})
		}
	}
}

// noGroup marks a question for clocks that is the proxy's own.
const noGroup = ^GroupID(0)

// AskClocks asks all other proxies for their wall clocks. See HearClock.
func (h *Host) AskClocks() {
	for _, id := range h.Proxies() {
		if id != h.Self {
			h.Send(id, &Message{Group: noGroup, Type: uint8(msgAskClock), Stamp: h.Now})
		}
	}
}

// TakeClockMessage takes a message about clocks that needs no replica, and reports whether it was one.
func (h *Host) TakeClockMessage(from object.ProxyID, m *Message) bool {
	switch {
	case m.Type == uint8(msgAskClock):
		h.Send(from, &Message{Group: m.Group, Type: uint8(msgClock), Term: m.Term, Stamp: m.Stamp, Wall: h.Wall})
	case m.Type == uint8(msgClock) && m.Group == noGroup:
		h.HearClock(from, m.Stamp, m.Wall)
	default:
		return false
	}
	return true
}

func (k *timekeeper) hearReferee(from object.ProxyID, m *Message) {
	if k.term == nil || m.Term != k.term.number || k.term.referees == nil {
		return
	}
	if last := k.term.referees[from]; last == nil || m.Stamp > last.clockFrom {
		k.term.referees[from] = &clockAnswer{reading{EpochOf(m.Wall, k.host.Now), k.host.Now}, m.Stamp}
	}
}

// Timeless reports whether this replica leads, and has for a while been unable to tell a call the time.
func (k *timekeeper) Timeless() bool {
	return k.term != nil && k.term.doubtedSince != 0 && k.host.Now-k.term.doubtedSince > silence
}
