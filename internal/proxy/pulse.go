package proxy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/steward"
	"github.com/halden-market/fletch/internal/tree"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	// A hub sounds the other regions often until it knows them, and then rarely.
	soundNewEvery   = 200 * time.Millisecond
	soundKnownEvery = 3 * time.Second
	// cutOffAfter is how long no other region may be heard before operations are refused.
	cutOffAfter = 2 * time.Second
	// clockLife is how long another proxy's clock counts after it was last heard.
	clockLife = 2 * time.Second
)

// pulse is a proxy's routine traffic: pings, soundings and reports.
type pulse struct {
	soundings    tree.Soundings
	soundAt      time.Duration
	soundKnownAt time.Duration
	reportAt     time.Duration
	reports      int
	savedAtlas   atlas.Version
	abroadAt     time.Duration // when another region was last heard
	helpedAt     time.Duration // when the atlas was last sent to a proxy that lagged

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

func (u *pulse) start(p *Proxy) {
	u.savedAtlas = p.config.Atlas.Version
	u.clocks, u.epoch = map[object.ProxyID]peerClock{}, p.host.Epoch(p.clock.Wall)
	u.late = u.epoch
}

func (u *pulse) heard(p *Proxy, from object.ProxyID) {
	if !p.router.Near(from) {
		u.abroadAt = p.router.Now
	}
}

func (u *pulse) noteClock(p *Proxy, from object.ProxyID, wall object.Millis) {
	u.clocks[from] = peerClock{p.host.Epoch(wall), p.router.Now, p.router.RegionOf(from)}
}

// wall is the cluster's time, which this proxy's own clock cannot move far.
func (u *pulse) wall(p *Proxy) object.Millis { return p.host.Median([]object.Millis{u.epoch}) }

// vetDate refuses an ID from the future. Clients do not retry a 400, so that is
// only said when no one slow clock can be the reason. Nor may old messages be, such as
// those that waited out a pause: they make other clocks seem slow, but Past keeps time without them.
func (u *pulse) vetDate(p *Proxy, id object.OpID) *object.Outcome {
	switch {
	case id.Time() <= max(p.host.Median([]object.Millis{u.late}), p.router.Past())+object.MaxLead:
		return nil
	case u.regionsHeard < atlas.MinRegions:
		return refusal(object.Unavailable, "the operation ID seems dated in the future, but this proxy hears too few clocks to tell")
	}
	return refusal(object.Invalid, "the operation ID is dated in the future; check the client's clock")
}

func (u *pulse) tick(p *Proxy) {
	p.router.Tree.Tick(p.router.Now, p.ping)
	u.sound(p)
	u.report(p)
	maps.DeleteFunc(u.clocks, func(_ object.ProxyID, c peerClock) bool { return p.router.Now-c.heard > clockLife })
	u.compareClocks(p)
}

// compareClocks finds the median of the clocks, once with ties going to the earlier
// and once to the later. Each region has one voice, since its clocks may go wrong together.
func (u *pulse) compareClocks(p *Proxy) {
	clocks := append(make([]peerClock, 0, 32), peerClock{epoch: p.host.Epoch(p.clock.Wall), region: p.router.Region})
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

func (p *Proxy) ping(id object.ProxyID) {
	p.send(id, &wire.Ping{Stamp: p.router.Now, Atlas: p.router.View.Version})
}

// sound measures the round trips to other regions, if this proxy is a hub.
func (u *pulse) sound(p *Proxy) {
	now := p.router.Now
	if now < u.soundAt {
		return
	}
	all := now >= u.soundKnownAt
	u.soundAt = now + soundNewEvery
	if all {
		u.soundKnownAt = now + soundKnownEvery
	}
	// A proxy that hears no other region checks whether it is cut off or just idle. It
	// asks a quarter of the hubs, and any one proxy in case its atlas is too old to name them.
	lonely := now-u.abroadAt > cutOffAfter/4
	if lonely {
		proxies := p.router.View.Proxies
		if other := &proxies[p.host.Rand.IntN(len(proxies))]; other.ID != p.config.Self && other.State != atlas.Removed {
			p.ping(other.ID)
		}
	}
	for region := range atlas.RegionID(len(p.router.View.Regions)) {
		measures := p.router.Tree.IsHub() && (all || !u.soundings.Known(region))
		checks := lonely && (int(region)+u.reports)%4 == 0
		if region != p.router.Region && (measures || checks) {
			p.ping(p.router.Tree.Hub(region))
		}
	}
}

func (u *pulse) onPing(p *Proxy, from object.ProxyID, m *wire.Ping) {
	p.send(from, &wire.Pong{Stamp: m.Stamp, Atlas: p.router.View.Version})
	u.help(p, from, m.Atlas)
}

func (u *pulse) onPong(p *Proxy, from object.ProxyID, m *wire.Pong) {
	p.router.Tree.Heard(from, m.Stamp, p.router.Now)
	if !p.router.Near(from) && m.Stamp <= p.router.Now {
		u.soundings.Add(p.router.RegionOf(from), p.router.Now-m.Stamp)
	}
	u.help(p, from, m.Atlas)
}

// help sends the atlas to a proxy that is so far behind that it may not know whom to ask.
func (u *pulse) help(p *Proxy, to object.ProxyID, has atlas.Version) {
	if has < p.router.View.Version && p.router.Now-u.helpedAt > steward.ReportEvery/2 {
		u.helpedAt = p.router.Now
		p.send(to, p.router.View.Atlas)
	}
}

func (u *pulse) report(p *Proxy) {
	if p.router.Now < u.reportAt {
		return
	}
	u.reportAt = p.router.Now + steward.ReportEvery
	report := &atlas.Report{Proxy: p.config.Self, Atlas: p.router.View.Version, Saved: u.savedAtlas}
	for _, s := range p.shelves {
		if s.reigns() {
			report.Shelves = append(report.Shelves, s.report())
		}
	}
	if p.router.Tree.IsHub() {
		report.RoundTrips = u.soundings.RoundTrips()
	}
	// A proxy that can send, but neither hear nor store, had better be replaced.
	useless := p.host.DiskLags() || u.abroadAt != 0 && p.router.Now-u.abroadAt > cutOffAfter
	if leader := p.router.Holder(0); !useless || len(report.Shelves) > 0 || leader == p.config.Self {
		p.send(leader, report)
	}
	// Reports get no answer, so nothing else would show that the leader has changed.
	u.reports++
	if u.reports%2 == 1 {
		stewards := p.router.View.Stewards
		p.send(stewards[u.reports/2%len(stewards)], &wire.WhoLeads{})
	}
}
