package locate

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
)

// The proxies of a region hang from its hub, and the hubs are joined as the atlas
// says. Every fallback is known in advance: a hub that is silent or not fit is succeeded
// by the next oldest proxy of its region, and a silent region's children attach to its
// parent. So the tree heals with nobody's agreement. Proxies may disagree for a
// moment, which costs a detour and nothing else.

const (
	// pingAfter is the silence after which a watched proxy is asked for a sign of life.
	pingAfter = 300 * time.Millisecond
	// suspectAfter is how long it may then take to give one.
	suspectAfter = 800 * time.Millisecond
)

// Tree is one proxy's view of the tree.
type Tree struct {
	self    object.ProxyID
	region  atlas.RegionID
	view    *atlas.View
	peers   []peer           // by ID
	hubs    []object.ProxyID // by region; 0 if it has no live proxy
	parents []atlas.RegionID // by region, past those without a hub; the root's is itself
	watched []object.ProxyID
	// revivedAt is when a silent proxy last answered, so that others may be back too.
	revivedAt time.Duration
}

type peer struct {
	heard   time.Duration
	pinged  time.Duration
	waiting time.Duration // since the first ping that is unanswered; 0 if none is
	silent  bool
	unfit   bool // by its own word. Of others, it is known only while they are watched
}

// NewTree returns the tree that an atlas describes.
func NewTree(self object.ProxyID, view *atlas.View) *Tree {
	t := &Tree{self: self, region: view.Proxy(self).Region}
	t.Adopt(view)
	return t
}

// Adopt moves on to a newer atlas.
func (t *Tree) Adopt(view *atlas.View) {
	t.view = view
	t.peers = append(t.peers, make([]peer, len(view.Proxies)+1-len(t.peers))...)
	t.rebuild()
}

// Heard notes the answer to a ping. No other message is a sign of life: a proxy
// that cannot hear goes on talking. Nor is a late answer: a hub that sends a steady
// stream of those delays everything that passes it by as much.
func (t *Tree) Heard(from object.ProxyID, fit bool, pinged, now time.Duration) {
	if int(from) >= len(t.peers) || now-pinged > suspectAfter {
		return
	}
	p := &t.peers[from]
	p.heard = now
	p.waiting = 0
	if p.silent {
		t.revivedAt = now
	}
	if unfit := !fit && slices.Contains(t.watched, from); p.silent || p.unfit != unfit {
		p.silent = false
		p.unfit = unfit
		t.rebuild()
	}
}

// SetFit says whether this proxy is fit to be a hub.
func (t *Tree) SetFit(fit bool) {
	if fit != t.Fit() {
		t.peers[t.self].unfit = !fit
		t.rebuild()
	}
}

// Fit is what SetFit last said.
func (t *Tree) Fit() bool { return !t.peers[t.self].unfit }

// Suspect takes a watched proxy for silent at once, until it answers a ping.
func (t *Tree) Suspect(id object.ProxyID) {
	if slices.Contains(t.watched, id) && !t.peers[id].silent {
		t.peers[id].silent = true
		t.rebuild()
	}
}

// Tick watches the proxies that this one's place in the tree depends on. Each that falls silent
// adds its successor, so a proxy that hears nobody in time comes to watch much of the fleet.
func (t *Tree) Tick(now time.Duration, ping func(object.ProxyID)) {
	changed, silent := false, 0
	for _, id := range t.watched {
		if t.peers[id].silent {
			silent++
		}
	}
	for _, id := range t.watched {
		p := &t.peers[id]
		if p.waiting != 0 && now-p.waiting > suspectAfter && !p.silent {
			p.silent = true
			changed = true
		}
		pause := pingAfter
		if p.silent {
			pause = max(pause, fanout.Pause(silent, p.pinged-max(cmp.Or(p.waiting, now), t.revivedAt)))
		}
		if now-max(p.heard, p.pinged) >= pause {
			ping(id)
			p.pinged = now
			if p.waiting == 0 {
				p.waiting = now
			}
		}
	}
	if changed {
		t.rebuild()
	}
}

func (t *Tree) live(id object.ProxyID) bool {
	return t.view.Proxy(id).State == atlas.Up && !t.peers[id].silent
}

func (t *Tree) rebuild() {
	t.hubs = make([]object.ProxyID, len(t.view.Regions))
	for region := range atlas.RegionID(len(t.hubs)) {
		t.hubs[region] = t.chooseHub(region)
	}
	if t.hubs[t.region] == 0 {
		t.hubs[t.region] = t.self
	}
	t.joinRegions()
	t.watch()
}

// chooseHub is a region's oldest live proxy that is fit, or failing that its oldest live one.
func (t *Tree) chooseHub(region atlas.RegionID) (hub object.ProxyID) {
	for _, id := range t.view.ProxiesIn(region) {
		switch {
		case !t.live(id):
		case !t.peers[id].unfit:
			return id
		case hub == 0:
			hub = id
		}
	}
	return hub
}

func (t *Tree) joinRegions() {
	t.parents = make([]atlas.RegionID, len(t.hubs))
	var orphans []atlas.RegionID
	for region := range atlas.RegionID(len(t.hubs)) {
		t.parents[region] = region
		for at := region; t.hubs[region] != 0; {
			above := t.view.Regions[at].Parent
			if above == at {
				orphans = append(orphans, region)
				break
			}
			at = above
			if t.hubs[at] != 0 {
				t.parents[region] = at
				break
			}
		}
	}
	for _, region := range orphans { // several, if the root's region is silent
		t.parents[region] = orphans[0]
	}
}

// watch picks this proxy's neighbouring hubs, and whoever would be one of them
// if it were not silent or unfit.
func (t *Tree) watch() {
	before := t.watched
	t.watched = nil
	for region := range atlas.RegionID(len(t.hubs)) {
		neighbour := t.IsHub() && (t.parents[region] == t.region || t.parents[t.region] == region)
		for _, id := range t.view.ProxiesIn(region) {
			if id != t.self && t.view.Proxy(id).State == atlas.Up && (region == t.region || neighbour || t.peers[id].silent) {
				t.watched = append(t.watched, id)
			}
			if id == t.hubs[region] && !t.peers[id].unfit {
				break
			}
		}
	}
	for _, id := range before {
		if !slices.Contains(t.watched, id) {
			t.peers[id] = peer{heard: t.peers[id].heard, pinged: t.peers[id].pinged}
		}
	}
}

// Hub is the proxy that joins a region to the tree, or 0 if it has none alive.
func (t *Tree) Hub(region atlas.RegionID) object.ProxyID { return t.hubs[region] }

// IsHub reports whether this proxy is its region's hub.
func (t *Tree) IsHub() bool { return t.hubs[t.region] == t.self }

// Next is the neighbour that leads to a proxy.
func (t *Tree) Next(to object.ProxyID) object.ProxyID {
	target := t.view.Proxy(to)
	switch {
	case target == nil || to == t.self || t.hubs[target.Region] == 0:
		return to
	case !t.IsHub():
		return t.hubs[t.region]
	case target.Region == t.region:
		return to
	}
	for region := target.Region; t.parents[region] != region; region = t.parents[region] {
		if t.parents[region] == t.region {
			return t.hubs[region]
		}
	}
	return t.hubs[t.parents[t.region]]
}

// Parent is the proxy above another, or 0 for the root and for those that are out of the tree.
func (t *Tree) Parent(id object.ProxyID) object.ProxyID {
	switch p := t.view.Proxy(id); {
	case id != t.hubs[p.Region] && (t.live(id) || p.State == atlas.Leaving):
		return t.hubs[p.Region]
	case id == t.hubs[p.Region] && t.parents[p.Region] != p.Region:
		return t.hubs[t.parents[p.Region]]
	}
	return 0
}

// Neighbours lists this proxy's parent and children.
func (t *Tree) Neighbours() []object.ProxyID {
	var neighbours []object.ProxyID
	if parent := t.Parent(t.self); parent != 0 {
		neighbours = append(neighbours, parent)
	}
	if t.IsHub() {
		for _, id := range slices.Concat(t.view.ProxiesIn(t.region), t.hubs) {
			if id != 0 && t.Parent(id) == t.self {
				neighbours = append(neighbours, id)
			}
		}
	}
	return neighbours
}
