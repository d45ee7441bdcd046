package fence

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// CutOffAfter is how long no other region may be heard before operations are refused.
	// It ends before a client's second of patience, so that its next attempt here is refused at once.
	CutOffAfter = 800 * time.Millisecond
	// catchUpPeers is how many proxies must show their atlas to one that has started.
	catchUpPeers = 2
	// catchUpTime is more than that takes, unless proxies are missing.
	catchUpTime = 3 * time.Second
	// catchUpEvery is how often a proxy asks until it has caught up, and renewEvery from then on.
	// That leaves time to miss the leader once, and then most proxies once.
	catchUpEvery = 200 * time.Millisecond
	renewEvery   = controller.AtlasLease / 4
	// askAllGap is how long each proxy of the cluster adds to the pause between pings to all of them.
	// After a power cut, all send those at once.
	askAllGap = 2500 * time.Microsecond
)

// CatchUp keeps a proxy from acting on an old atlas, with its old procedures, revoked tokens and former voters.
//
// An atlas is current as of a ping if the atlas's leader, or most of all proxies, have answered it and shown
// none newer. No others will do, since they may have been away just as long. That holds for controller.AtlasLease,
// which a revocation outwaits. Most proxies are asked only while the leader is silent. One that has not
// caught up since its start may have an old disk, so it can take all of them: see atlas.SureWitnesses.
// Elections by unsure votes wait for the same, since only a current atlas can say who the voters are.
//
// Other changes need only the atlas's voters, so most proxies may lack a new token. An atlas counts as complete
// only on the word of the leader or of most voters.
//
// After a start, or once that has run out, it also needs the atlases of two peers, and one
// from another region, since a whole region may have old disks.
type CatchUp struct {
	env   *env.Env
	skips *replica.Skips
	began time.Duration

	once       bool          // it has been done since the start
	confirmed  bool          // an operator has vouched for the disk
	asOf       time.Duration // when the atlas was last known to be current
	ledAt      time.Duration // when it was last known to have a leader
	askedAt    time.Duration
	askedAllAt time.Duration
	matched    []shownAtlas // by proxy, its last answer that had no newer atlas
	ahead      []shownAtlas // recent answers with an atlas that has not arrived here
	attempt

	inVainSince  time.Duration // the first poll since one helped or the leader was prompt, or 0
	completeAsOf time.Duration
	newcomers    newcomers
	polls        sharedPolls
}

// shownAtlas is what a pong says of its sender's atlas.
type shownAtlas struct {
	by      object.ProxyID
	asked   time.Duration
	version atlas.Version
	leads   bool
	unsure  bool
}

// attempt is what a proxy has learned since it started, or its lease last ran out.
type attempt struct {
	since   time.Duration
	done    bool
	heard   []object.ProxyID
	newest  atlas.Version // that they have shown
	vouched bool          // by another region, and this proxy has the newest
}

// NewCatchUp is for a proxy that starts. DialTime is how long a newcomer may take to dial it.
func NewCatchUp(e *env.Env, skips *replica.Skips, dialTime time.Duration) *CatchUp {
	return &CatchUp{env: e, skips: skips, began: e.Now, askedAllAt: e.Now - catchUpEvery, attempt: attempt{since: e.Now}, newcomers: newcomers{env: e, dialTime: dialTime}, polls: sharedPolls{env: e}}
}

// Done reports whether the proxy has its lease.
func (c *CatchUp) Done() bool { return c.done }

// Once reports whether it has had one since its start.
func (c *CatchUp) Once() bool { return c.once }

// LedAt is when the atlas was last known to have a leader, or 0.
func (c *CatchUp) LedAt() time.Duration { return c.ledAt }

// Confirm takes an operator's word that the disk is no old copy.
func (c *CatchUp) Confirm() { c.confirmed = true }

// InquireEvery is a pause between questions to all proxies that leaves room for those of catching up.
func (c *CatchUp) InquireEvery() time.Duration { return catchUpEvery + c.askAllEvery() }

// BeginRound must come before the round's messages, which may have waited through a pause.
func (c *CatchUp) BeginRound() {
	if c.done && !c.lasts(c.asOf) {
		c.attempt = attempt{since: c.env.Now}
	}
}

func (c *CatchUp) lasts(asked time.Duration) bool { return c.env.Now <= c.leaseEnd(asked) }

// leaseEnd comes sooner by whatever the clock may have skipped in a freeze.
func (c *CatchUp) leaseEnd(asked time.Duration) time.Duration {
	return asked + controller.AtlasLease - c.skips.Since(asked)
}

// FreshUntil is how long the freshness holds without another round.
func (c *CatchUp) FreshUntil() time.Duration {
	if c.done {
		return c.leaseEnd(c.asOf)
	}
	return c.env.Now + controller.AtlasLease
}

// Unsure reports whether this proxy may have forgotten an atlas that it had on disk.
func (c *CatchUp) Unsure() bool { return !c.once && !c.confirmed }

func (c *CatchUp) abroad(id object.ProxyID) bool { return !c.env.Near(id) }

// others lists the other proxies that are up.
func (c *CatchUp) others() (ids []object.ProxyID) {
	for _, other := range c.env.View.Proxies {
		if other.ID != c.env.Self && other.State == atlas.Up {
			ids = append(ids, other.ID)
		}
	}
	return ids
}

func (c *CatchUp) Freshness() Freshness {
	switch {
	case c.done:
		return CaughtUp
	case !c.once && c.env.Now-c.began < catchUpTime:
		return Starting
	case c.vouched:
		return Outnumbered
	}
	return Isolated
}

func (c *CatchUp) OnPong(from object.ProxyID, m *wire.Pong) {
	if m.Stamp < c.since || m.Stamp > c.env.Now {
		return
	}
	if shown := (shownAtlas{from, m.Stamp, m.Atlas, m.Leads, m.Unsure}); !c.match(shown) {
		c.ahead = append(c.ahead, shown)
	}
	if c.done {
		return
	}
	c.newest = max(c.newest, m.Atlas)
	if !slices.Contains(c.heard, from) {
		c.heard = append(c.heard, from)
		// This proxy missed the news of leaders while it was down, and would otherwise
		// learn of each by a timeout.
		if !c.once && (len(c.heard) <= catchUpPeers || m.Leads) {
			c.env.Send(from, &wire.WhoLeads{Away: true})
		}
	}
	c.decide()
}

// match counts an answer, unless its atlas is newer than this proxy's.
func (c *CatchUp) match(shown shownAtlas) bool {
	if shown.version > c.env.View.Version {
		return false
	}
	if missing := max(int(shown.by), len(c.env.View.Proxies)) + 1 - len(c.matched); missing > 0 {
		c.matched = append(c.matched, make([]shownAtlas, missing)...)
	}
	if shown.asked >= c.matched[shown.by].asked {
		c.matched[shown.by] = shown
	}
	agrees := func(p *atlas.Proxy) bool { return p.ID == c.env.Self || c.matched[p.ID].asked >= shown.asked }
	unsure := func(p *atlas.Proxy) bool {
		if p.ID == c.env.Self {
			return c.Unsure()
		}
		return c.matched[p.ID].unsure
	}
	if shown.asked > c.env.MostAgreed && c.env.View.Electorate().SureWitnesses(agrees, unsure) {
		c.mostAgreed(shown.asked)
		c.polls.answer()
	}
	if shown.asked > c.asOf && (shown.leads || c.env.MostAgreed >= shown.asked) {
		c.asOf = shown.asked
	}
	if shown.leads {
		c.led(shown.asked)
	}
	if shown.leads || c.mostVoters(agrees) {
		c.CompleteAt(shown.asked)
	}
	return true
}

// led notes a time at which the atlas had a leader.
func (c *CatchUp) led(at time.Duration) {
	c.ledAt = max(c.ledAt, at)
	if c.env.Now-at < renewEvery {
		c.inVainSince = 0
	}
}

// CompleteAt notes a time at which the atlas had every confirmed change.
func (c *CatchUp) CompleteAt(t time.Duration) { c.completeAsOf = max(c.completeAsOf, t) }

func (c *CatchUp) CompleteUntil() time.Duration { return c.leaseEnd(c.completeAsOf) }

func (c *CatchUp) mostVoters(agrees func(*atlas.Proxy) bool) bool {
	view, agreed := c.env.View, 0
	for _, id := range view.Voters {
		if p := view.Proxy(id); p != nil && agrees(p) {
			agreed++
		}
	}
	return agreed > len(view.Voters)/2
}

// Review counts this proxy's own answer, since it may be most by itself, and decides.
func (c *CatchUp) Review() {
	c.match(shownAtlas{by: c.env.Self, asked: c.env.Now})
	c.decide()
}

// decide works out whether the proxy has caught up.
func (c *CatchUp) decide() {
	c.ahead = slices.DeleteFunc(c.ahead, func(shown shownAtlas) bool { return !c.lasts(shown.asked) || c.match(shown) })
	if c.newcomers.review(c.ledAt); c.newcomers.forgotten {
		c.done, c.vouched = false, false
		return
	}
	if c.done {
		return
	}
	c.vouched = (slices.ContainsFunc(c.heard, c.abroad) || !slices.ContainsFunc(c.others(), c.abroad)) && c.env.View.Version >= c.newest
	c.done = c.succeeds(c.asOf)
	c.once = c.once || c.done
}

func (c *CatchUp) succeeds(asOf time.Duration) bool {
	return c.vouched && c.lasts(asOf) && len(c.heard) >= min(catchUpPeers, len(c.others()))
}

// Tick takes the region's hub, the presumed leader of the atlas, and whether this proxy holds the lease of one.
func (c *CatchUp) Tick(hub, leader object.ProxyID, leads bool) {
	now := c.env.Now
	c.polls.hub = hub
	if leads {
		c.asOf = now
		c.led(now)
		c.CompleteAt(now)
	}
	c.Review()
	lastMoment := c.done && c.pollDue(true) && now-c.askedAllAt >= renewEvery // the next turn may come after the lease's end
	if now-c.askedAt < c.askEvery() && !lastMoment {
		return
	}
	c.askedAt = now
	c.polls.answer()
	throughHub := c.done && now-c.ledAt >= 2*renewEvery && c.polls.delegated()
	if throughHub && !c.backsOff() {
		c.polls.request()
	}
	askAll := c.pollDue(throughHub)
	if askAll {
		c.askedAllAt = now
		c.inVainSince = cmp.Or(c.inVainSince, now)
	}
	// Those that this atlas calls down may be back, and be needed to make most.
	for i := range c.env.View.Proxies {
		p := &c.env.View.Proxies[i]
		mayLead := p.ID == leader || (!c.done || throughHub) && slices.Contains(c.env.View.Voters, p.ID)
		if p.ID != c.env.Self && p.State != atlas.Removed && (askAll || mayLead) {
			c.env.Ping(p.ID)
		}
	}
}

// askEvery is how often the atlas's leader is pinged, or else all its voters.
func (c *CatchUp) askEvery() time.Duration {
	switch {
	case c.done:
		return renewEvery
	case c.backsOff(): // the voters of a large fleet may be slow because all are asking
		return min(max(catchUpEvery, c.askAllEvery()), renewEvery)
	}
	return catchUpEvery
}

// pollDue reports whether to ask all proxies now. One that asks through its hub leaves that to the last moment.
func (c *CatchUp) pollDue(throughHub bool) bool {
	switch now := c.env.Now; {
	case c.backsOff():
		return false
	case !c.done:
		return now-c.askedAllAt >= c.askAllEvery()
	case throughHub:
		return now-c.asOf >= 3*renewEvery
	default:
		return now-c.asOf >= 2*renewEvery || c.polls.wantedSince(c.askedAllAt)
	}
}

// backsOff reports whether it is too soon for another poll, after some that did not help. The atlas's few voters
// do not wait after a start, since all others may be waiting for their election.
func (c *CatchUp) backsOff() bool {
	if c.inVainSince == 0 || !c.once && slices.Contains(c.env.View.Voters, c.env.Self) {
		return false
	}
	return c.env.Now-c.askedAllAt < fanout.Pause(len(c.env.View.Proxies), c.askedAllAt-c.inVainSince)
}

// mostAgreed takes the time of a poll that has succeeded. It has helped if it was well ahead of the leader's answers,
// and quick enough to keep a lease. A proxy that has too much to do hears all answers late, and polls add to its work.
func (c *CatchUp) mostAgreed(asked time.Duration) {
	c.env.MostAgreed = max(c.env.MostAgreed, asked)
	if asked-c.ledAt >= 2*renewEvery && c.env.Now-asked < controller.AtlasLease-renewEvery {
		c.inVainSince = 0
	}
}

// askAllEvery is how often a proxy that has not caught up asks everybody, at most. In between, and in a large
// cluster at first, it asks only the atlas's voters, one of which usually leads.
func (c *CatchUp) askAllEvery() time.Duration {
	return min(time.Duration(len(c.env.View.Proxies))*askAllGap, 2*renewEvery)
}

// pingAll asks every proxy for the version of its atlas.
func (c *CatchUp) pingAll() {
	for i := range c.env.View.Proxies {
		if p := &c.env.View.Proxies[i]; p.ID != c.env.Self && p.State != atlas.Removed {
			c.env.Ping(p.ID)
		}
	}
}
