package transport

import (
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// peer is another proxy, with or without a link. Its id, name and region never
// change; Links.mu guards the rest.
type peer struct {
	id     object.ProxyID
	name   string
	region atlas.RegionID

	addr    string
	removed bool
	silent  bool // the atlas has it down or absent
	leaving bool // so it would soon take what it relays with it
	fellow  bool // in this proxy's region or one of its Raft groups
	sought  bool // a relay could not reach it, so it is worth one attempt to dial
	cut     bool // by emulation

	conn     *conn
	dialing  time.Duration // since when, or 0
	greeting bool          // a hello is out on a connection that this proxy dialed
	failed   time.Duration // when it last failed to connect or to answer
	bulk     *bulkQueue
}

// region is the members of one region, and this proxy's ways to them.
type region struct {
	members []*peer // by ID
	relay   *peer   // the standing link that is wanted; nil at home
	via     *peer   // the link that is in use, which lags until relay is connected
	// best is the shortest round trip lately, or 0. It creeps up, so that a
	// lasting change in the network is accepted in the end.
	best, observed time.Duration
	delay          time.Duration // by emulation
}

func (r *region) observe(rtt, now time.Duration) {
	if r.best == 0 {
		r.best = rtt
	}
	r.best, r.observed = min(rtt, r.best+(now-r.observed)/creep), now
}

func (p *peer) healthy() bool { return p.conn != nil && !p.conn.overdue }

func (l *Links) wants(p *peer) bool {
	return p.id != l.self && !p.removed && (p.fellow || p.sought || l.regions[p.region].relay == p)
}

// plan works out from the atlas who the members and the fellows are.
func (l *Links) plan() {
	a := l.atlas
	l.home = a.Proxy(l.self).Region
	for i := range a.Regions {
		if i == len(l.regions) {
			l.regions = append(l.regions, region{delay: l.distance(a.Regions[i].Name)})
		}
		l.regions[i].members = l.regions[i].members[:0]
	}
	for i := range a.Proxies {
		l.enrol(&a.Proxies[i])
	}
	l.befriend(a.Voters, nil)
	for i := range a.Shelves {
		if s := &a.Shelves[i]; s.State < atlas.Retired {
			l.befriend(s.Voters, s.Former)
		}
	}
	l.rank = max(0, slices.Index(l.regions[l.home].members, l.peer(l.self)))
	l.applyCuts()
}

func (l *Links) enrol(record *atlas.Proxy) {
	p := l.peer(record.ID)
	if p == nil {
		p = &peer{id: record.ID, name: record.Name, region: record.Region}
		l.peers = append(l.peers, p)
	}
	p.addr, p.fellow = record.Addr, p.region == l.home
	p.silent = record.State == atlas.Down || record.State == atlas.Absent
	p.leaving = record.State == atlas.Leaving
	if p.removed = record.State == atlas.Removed; p.removed {
		l.hangUp(p, errors.New("it has been removed"))
		return
	}
	l.regions[p.region].members = append(l.regions[p.region].members, p)
}

// befriend makes fellows of a Raft group's members, if this proxy is one.
func (l *Links) befriend(voters, former []object.ProxyID) {
	if !slices.Contains(voters, l.self) && !slices.Contains(former, l.self) {
		return
	}
	for _, id := range slices.Concat(voters, former) {
		if p := l.peer(id); p != nil {
			p.fellow = true
		}
	}
}

const (
	// shunFor is how long a proxy that failed is passed over as a relay.
	shunFor = 10 * time.Second
	// slowDial is more than connecting to a live proxy takes from anywhere.
	slowDial = 2 * time.Second
	creep    = 500 // region.best rises by 1 ms in this many
)

func (p *peer) shunned(now time.Duration) bool { return p.failed != 0 && now-p.failed < shunFor }

// promising reports whether a link to p is likely to come up soon.
func (p *peer) promising(now time.Duration) bool {
	stuck := p.dialing != 0 && now-p.dialing > slowDial
	return p.conn == nil && !p.silent && !p.cut && !p.shunned(now) && !stuck
}

// reviewRelay replaces a relay that has failed at once, and one that is only
// slow at a measured pace. To a proxy that is short of CPU all relays look slow,
// and a handshake with every other proxy is the last thing that it needs.
func (l *Links) reviewRelay(r *region, now time.Duration) {
	old, next := r.relay, l.chooseRelay(r, now)
	failed := old == nil || old.removed || old.cut || old.conn == nil && (old.silent || old.shunned(now))
	if !failed && next != old && next.conn == nil {
		if now-l.lastSwap < upkeepEvery {
			return
		}
		l.lastSwap = now
	}
	r.relay = next
}

// chooseRelay prefers the member that has this proxy's rank. That spreads the
// work evenly, and between regions of one size both ends choose the same link.
func (l *Links) chooseRelay(r *region, now time.Duration) *peer {
	var fallback *peer
	for i := range r.members {
		p := r.members[(l.rank+i)%len(r.members)]
		if !p.leaving && (p.healthy() && !p.conn.lags || p.promising(now)) {
			return p
		}
		if fallback == nil || !fallback.healthy() && (p.healthy() || p.failed < fallback.failed) {
			fallback = p
		}
	}
	return fallback
}
