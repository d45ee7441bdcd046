package transport

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// peerTable knows who the other proxies are, which links to them should stand, and
// which link a frame should take (route.go). It does no I/O, except to end a link.
//
// It has a peer for every proxy of the atlas, this one included, and never forgets one.
// A removed peer has no link and is in no region's members. Callers hold the mutex.
type peerTable struct {
	*base
	addresses *addressBook
	atlas     *atlas.Atlas
	replaced  chan struct{} // closed when a newer atlas replaces this one
	peers     []*peer       // peers[i].id is i+1
	regions   []region
	home      atlas.RegionID
	rank      int           // this proxy's position among its region's members
	lastLink  time.Duration // when this proxy last had any link, and was not behind
	lastSwap  time.Duration // when a relay was last given up without having failed
	stray     []byte        // the unconfirmed frames of links that have ended, until the next flush
}

func newPeerTable(b *base) *peerTable {
	return &peerTable{base: b, addresses: newAddressBook(b.ctx), replaced: make(chan struct{})}
}

// peer is another proxy, with or without a link. Its id, name and region never
// change; base.mu guards the rest.
type peer struct {
	id     object.ProxyID
	name   string
	region atlas.RegionID

	addr     string
	state    atlas.ProxyState
	direct   bool // in this proxy's region or one of its Raft groups
	dialOnce bool // a relay could not reach it, so it is worth one attempt to dial
	cut      bool // by emulation
	lost     bool // messages to or from it may have been, since it was last heard
	stalled  bool // its last link ended while it was overdue

	conn      *conn
	dialing   time.Duration // since when, or 0
	greeting  bool          // a hello is out on a connection that this proxy dialed
	failed    time.Duration // when it last failed to connect or to answer
	onlySmall time.Duration // when it was last found that only small packets reach it
	bulk      *bulkQueue
	arrival   *arrival // the last snapshot from it
	detour    detour
}

// region is the members of one region, and this proxy's ways to them.
type region struct {
	members []*peer // by ID
	relay   *peer   // the standing link that is wanted; nil at home
	via     *peer   // the link that is in use, which differs from relay until that is connected
	// best is the shortest round trip lately, or 0. It creeps up, so that a
	// lasting change in the network is accepted in the end.
	best, observed time.Duration
}

func (r *region) observe(rtt, now time.Duration) {
	if r.best == 0 {
		r.best = rtt
	}
	r.best = min(rtt, r.best+(now-r.observed)/creep)
	r.observed = now
}

func (p *peer) removed() bool { return p.state == atlas.Removed }

func (p *peer) up() bool { return p.state == atlas.Up }

// silent reports whether the controller has not heard from the peer lately.
func (p *peer) silent() bool { return p.state == atlas.Down || p.state == atlas.Absent }

func (p *peer) linked() bool { return p.conn != nil && !p.conn.retired }

func (p *peer) healthy() bool { return p.linked() && !p.conn.overdue }

// brokenAfter is longer than TCP takes to make up for a lost packet.
const brokenAfter = 500 * time.Millisecond

// broken reports whether the link to a peer that should be running has stalled, or has failed and is still needed.
//
// One that is overdue may only be full. Going around that would reorder a group's appends, and have them all sent again.
// But bytes keep arriving at both ends of a full link. So it is broken once this end hears nothing, or the other end seeks a detour.
func (p *peer) broken(now time.Duration) bool {
	if c := p.conn; c != nil {
		return c.overdue && (now-c.heard > brokenAfter || c.ponged == 0 || p.detour.wanted(now))
	}
	return p.direct && p.failed != 0 && !p.silent() && !p.removed()
}

// dialOnce asks for one attempt to link to a peer that another proxy cannot reach, unless that seems hopeless or is for others to do.
func (t *peerTable) dialOnce(p *peer, now time.Duration) {
	if !p.dialOnce && !p.silent() && !p.recentlyFailed(now) && t.rescues(p.region) {
		p.dialOnce = true
		t.wake()
	}
}

// A proxy that its neighbours cannot reach is dialed from the nearest other regions: from
// rescueRegions of them, and from more until those have rescuers proxies.
const rescueRegions, rescuers = 2, 24

// rescues reports whether this proxy is one of those, for a region. The rest of the fleet takes a detour through them.
// A proxy is often out of reach because it has too much to do, and a link to every other would keep it so.
func (t *peerTable) rescues(target atlas.RegionID) bool {
	regions, proxies := 0, 0
	for id := range atlas.RegionID(len(t.regions)) {
		nearer := cmp.Or(cmp.Compare(t.atlas.RoundTrip(target, id), t.atlas.RoundTrip(target, t.home)), cmp.Compare(id, t.home)) < 0
		if members := t.regions[id].members; nearer && id != target && slices.ContainsFunc(members, (*peer).up) {
			regions++
			proxies += len(members)
		}
	}
	return regions < rescueRegions || proxies < rescuers
}

func (t *peerTable) wants(p *peer) bool {
	return p.id != t.self && !p.removed() && (p.direct || p.dialOnce || t.regions[p.region].relay == p)
}

// setAtlas works out who the members are, and which of them need a direct link.
func (t *peerTable) setAtlas(a *atlas.Atlas) {
	t.atlas = a
	t.home = a.Proxy(t.self).Region
	for i := range a.Regions {
		if i == len(t.regions) {
			t.regions = append(t.regions, region{})
		}
		t.regions[i].members = t.regions[i].members[:0]
	}
	for i := range a.Proxies {
		t.enrol(&a.Proxies[i])
	}
	t.linkGroup(a.Voters, nil)
	for i := range a.Shelves {
		if s := &a.Shelves[i]; s.State < atlas.Retired {
			t.linkGroup(s.Voters, s.Former)
		}
	}
	t.rank = max(0, slices.Index(t.regions[t.home].members, t.peer(t.self)))
	close(t.replaced)
	t.replaced = make(chan struct{})
}

func (t *peerTable) enrol(record *atlas.Proxy) {
	p := t.peer(record.ID)
	if p == nil {
		p = &peer{id: record.ID, name: record.Name, region: record.Region}
		t.peers = append(t.peers, p)
	}
	if p.addr != record.Addr && record.State != atlas.Removed {
		t.addresses.learn(record.Addr)
	}
	p.addr = record.Addr
	p.direct = p.region == t.home
	p.state = record.State
	if p.removed() {
		t.hangUp(p, errors.New("it has been removed"))
		return
	}
	if p.conn != nil {
		if err := checkPeer(p.conn.newest, t.atlas); err != nil {
			t.hangUp(p, err)
		}
	}
	t.regions[p.region].members = append(t.regions[p.region].members, p)
}

// linkGroup asks for direct links to a Raft group's members, if this proxy is one.
func (t *peerTable) linkGroup(voters, former []object.ProxyID) {
	if !slices.Contains(voters, t.self) && !slices.Contains(former, t.self) {
		return
	}
	for _, id := range slices.Concat(voters, former) {
		if p := t.peer(id); p != nil {
			p.direct = true
		}
	}
}

const (
	// avoidFor is how long a proxy that failed is passed over as a relay.
	avoidFor = 10 * time.Second
	// slowDial is more than connecting to a live proxy takes from anywhere.
	slowDial = 2 * time.Second
	creep    = 500 // region.best rises by 1 ms in this many
)

func (p *peer) recentlyFailed(now time.Duration) bool {
	return p.failed != 0 && now-p.failed < avoidFor
}

// promising reports whether a link to p is likely to come up soon.
func (p *peer) promising(now time.Duration) bool {
	stuck := p.dialing != 0 && now-p.dialing > slowDial
	return p.conn == nil && !p.silent() && !p.cut && !p.recentlyFailed(now) && !stuck
}

// reviewRelay replaces a relay that has failed at once, and one that is only
// slow at a measured pace. To a proxy that is short of CPU all relays look slow,
// and a handshake with every other proxy is the last thing that it needs.
func (t *peerTable) reviewRelay(r *region, now time.Duration) {
	old, next := r.relay, t.chooseRelay(r, now)
	failed := old == nil || old.removed() || old.cut || old.conn == nil && (old.silent() || old.recentlyFailed(now))
	if !failed && next != old && next.conn == nil {
		if now-t.lastSwap < upkeepEvery {
			return
		}
		t.lastSwap = now
	}
	r.relay = next
}

// chooseRelay prefers the member that has this proxy's rank. That spreads the
// work evenly, and between regions of one size both ends choose the same link.
func (t *peerTable) chooseRelay(r *region, now time.Duration) *peer {
	var fallback *peer
	for i := range r.members {
		p := r.members[(t.rank+i)%len(r.members)]
		// A leaving relay would soon stop, and lose the frames that it has in hand.
		if p.state != atlas.Leaving && (p.healthy() && !p.conn.lags || p.promising(now)) {
			return p
		}
		if fallback == nil || !fallback.healthy() && (p.healthy() || p.failed < fallback.failed) {
			fallback = p
		}
	}
	return fallback
}

func (t *peerTable) peer(id object.ProxyID) *peer {
	if id == 0 || int(id) > len(t.peers) {
		return nil
	}
	return t.peers[id-1]
}

// currentAtlas takes the mutex itself.
func (t *peerTable) currentAtlas() (a *atlas.Atlas, replaced <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.atlas, t.replaced
}

// anyHealthy draws one of the peers that are healthy, if there is any.
func anyHealthy(peers []*peer) (chosen *peer) {
	seen := 0
	for _, p := range peers {
		if p.healthy() {
			seen++
			if rand.IntN(seen) == 0 {
				chosen = p
			}
		}
	}
	return chosen
}

// hangUp ends the link to a peer, if there is one. What that has not confirmed goes another way.
func (t *peerTable) hangUp(p *peer, why error) {
	if p.conn == nil {
		return
	}
	if t.ctx.Err() == nil && !errors.Is(why, errUnwanted) {
		t.log.Info("link lost", "peer", p.name, "reason", why)
		p.lost = true
		t.stray = append(t.stray, p.conn.unconfirmed.take()...)
	}
	p.conn.socket.abort()
	p.stalled = p.conn.overdue
	p.conn = nil
	t.wake()
}

// meter counts what a session sends if it leaves the region.
func (t *peerTable) meter(s *session, p *peer) {
	if p.region != t.home {
		s.socket.meter = &t.wanBytes
	}
}
