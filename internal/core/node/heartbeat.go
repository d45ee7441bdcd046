package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// A hub sounds the other regions often until it knows them, and then rarely.
	sampleNewEvery   = 200 * time.Millisecond
	sampleKnownEvery = 3 * time.Second
	// cutOffAfter is how long no other region may be heard before operations are refused.
	cutOffAfter = 2 * time.Second
	// clockLife is how long another proxy's clock counts after it was last heard.
	clockLife = 2 * time.Second
)

// heartbeat is a proxy's routine traffic: pings, soundings and reports.
type heartbeat struct {
	rtts          locate.RTTSamples
	sampleAt      time.Duration
	sampleKnownAt time.Duration
	reportAt      time.Duration
	reports       int
	savedAtlas    atlas.Version
	abroadAt      time.Duration // when another region was last heard
	helpedAt      time.Duration // when the atlas was last sent to a proxy that lagged

	clocks map[object.ProxyID]peerClock // of fellow replicas
	epoch  object.Millis                // their median, as of the last tick
	// late is the same, with ties going to the later clock.
	late         object.Millis
	regionsHeard int
}

type peerClock struct {
	epoch  object.Millis
	heard  time.Duration
	region atlas.RegionID
}

func (u *heartbeat) start(n *Node) {
	u.savedAtlas = n.config.Atlas.Version
	u.clocks, u.epoch = map[object.ProxyID]peerClock{}, n.host.Epoch(n.clock.Wall)
	u.late = u.epoch
}

func (u *heartbeat) heard(n *Node, from object.ProxyID) {
	if !n.router.Near(from) {
		u.abroadAt = n.router.Now
	}
}

func (u *heartbeat) noteClock(n *Node, from object.ProxyID, wall object.Millis) {
	u.clocks[from] = peerClock{n.host.Epoch(wall), n.router.Now, n.router.RegionOf(from)}
}

// wall is the cluster's time, which this proxy's own clock cannot move far.
func (u *heartbeat) wall(n *Node) object.Millis { return n.host.Median([]object.Millis{u.epoch}) }

// vetDate refuses an ID from the future. Clients do not retry a 400, so that is
// only said when no one slow clock can be the reason. Nor may late messages be, which
// make other clocks seem slow. Only a leader can tell that its followers' are not late.
func (u *heartbeat) vetDate(n *Node, id object.OpID) *object.Outcome {
	tooEarly := func(s *shelfReplica) bool {
		wall, known := s.group.Wall()
		return known && id.Time() > wall+object.MaxLead
	}
	switch {
	case id.Time() <= max(n.host.Median([]object.Millis{u.late}), n.router.Past())+object.MaxLead:
		return nil
	case u.regionsHeard < atlas.MinRegions || !slices.ContainsFunc(n.shelves, tooEarly):
		return refusal(object.Unavailable, "the operation ID seems dated in the future, but this proxy hears too few clocks to tell")
	}
	return refusal(object.Invalid, "the operation ID is dated in the future; check the client's clock")
}

func (u *heartbeat) tick(n *Node) {
	n.router.Tree.Tick(n.router.Now, n.ping)
	u.sampleRTTs(n)
	u.report(n)
	maps.DeleteFunc(u.clocks, func(_ object.ProxyID, c peerClock) bool { return n.router.Now-c.heard > clockLife })
	u.compareClocks(n)
}

// compareClocks finds the median of the clocks, once with ties going to the earlier
// and once to the later. Each region has one voice, since its clocks may go wrong together.
func (u *heartbeat) compareClocks(n *Node) {
	clocks := append(make([]peerClock, 0, 32), peerClock{epoch: n.host.Epoch(n.clock.Wall), region: n.router.Region})
	clocks = slices.AppendSeq(clocks, maps.Values(u.clocks))
	slices.SortFunc(clocks, func(a, b peerClock) int {
		return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.epoch, b.epoch))
	})
	early, late := make([]object.Millis, 0, 32), make([]object.Millis, 0, 32)
	for first, i := 0, 1; i <= len(clocks); i++ {
		if i == len(clocks) || clocks[i].region != clocks[first].region {
			early, late = append(early, clocks[(first+i-1)/2].epoch), append(late, clocks[(first+i)/2].epoch)
			first = i
		}
	}
	slices.Sort(early)
	slices.Sort(late)
	u.epoch, u.late, u.regionsHeard = early[(len(early)-1)/2], late[len(late)/2], len(late)
}

func (n *Node) ping(id object.ProxyID) {
	n.send(id, &wire.Ping{Stamp: n.router.Now, Atlas: n.router.View.Version})
}

// sampleRTTs measures the round trips to other regions, if this proxy is a hub.
func (u *heartbeat) sampleRTTs(n *Node) {
	now := n.router.Now
	if now < u.sampleAt {
		return
	}
	all := now >= u.sampleKnownAt
	u.sampleAt = now + sampleNewEvery
	if all {
		u.sampleKnownAt = now + sampleKnownEvery
	}
	// A proxy that hears no other region checks whether it is cut off or just idle. It
	// asks a quarter of the hubs, and any one proxy in case its atlas is too old to name them.
	lonely := now-u.abroadAt > cutOffAfter/4
	if lonely {
		proxies := n.router.View.Proxies
		if other := &proxies[n.host.Rand.IntN(len(proxies))]; other.ID != n.config.Self && other.State != atlas.Removed {
			n.ping(other.ID)
		}
	}
	for region := range atlas.RegionID(len(n.router.View.Regions)) {
		measures := n.router.Tree.IsHub() && (all || !u.rtts.Known(region))
		checks := lonely && (int(region)+u.reports)%4 == 0
		if region != n.router.Region && (measures || checks) {
			n.ping(n.router.Tree.Hub(region))
		}
	}
}

func (u *heartbeat) onPing(n *Node, from object.ProxyID, m *wire.Ping) {
	n.send(from, &wire.Pong{Stamp: m.Stamp, Atlas: n.router.View.Version})
	u.help(n, from, m.Atlas)
}

func (u *heartbeat) onPong(n *Node, from object.ProxyID, m *wire.Pong) {
	n.router.Tree.Heard(from, m.Stamp, n.router.Now)
	if !n.router.Near(from) && m.Stamp <= n.router.Now {
		u.rtts.Add(n.router.RegionOf(from), n.router.Now-m.Stamp)
	}
	u.help(n, from, m.Atlas)
}

// help sends the atlas to a proxy that is so far behind that it may not know whom to ask.
func (u *heartbeat) help(n *Node, to object.ProxyID, has atlas.Version) {
	if has < n.router.View.Version && n.router.Now-u.helpedAt > controller.ReportEvery/2 {
		u.helpedAt = n.router.Now
		n.send(to, n.router.View.Atlas)
	}
}

func (u *heartbeat) report(n *Node) {
	if n.router.Now < u.reportAt {
		return
	}
	u.reportAt = n.router.Now + controller.ReportEvery
	report := &atlas.Report{Proxy: n.config.Self, Atlas: n.router.View.Version, Saved: u.savedAtlas}
	for _, s := range n.shelves {
		if s.leads() {
			report.Shelves = append(report.Shelves, s.report())
		}
	}
	if n.router.Tree.IsHub() {
		report.RoundTrips = u.rtts.RoundTrips()
	}
	// A proxy that can send, but neither hear nor store, had better be replaced.
	useless := n.host.DiskLags() || u.abroadAt != 0 && n.router.Now-u.abroadAt > cutOffAfter
	if leader := n.router.Holder(0); !useless || len(report.Shelves) > 0 || leader == n.config.Self {
		n.send(leader, report)
	}
	// Reports get no answer, so nothing else would show that the leader has changed.
	u.reports++
	if u.reports%2 == 1 {
		voters := n.router.View.Voters
		n.send(voters[u.reports/2%len(voters)], &wire.WhoLeads{})
	}
}
