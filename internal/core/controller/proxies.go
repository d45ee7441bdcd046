package controller

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// minDrainTime is how long a leaving proxy stays at least, to finish its clients' requests.
const minDrainTime = 3 * time.Second

// updateProxies sets each proxy's state by how long it has been silent, and removes a
// leaving one once no group needs it.
func updateProxies(p *plan) {
	for i := range p.next.Proxies {
		updateProxy(p, &p.next.Proxies[i])
	}
}

func updateProxy(p *plan, proxy *atlas.Proxy) {
	news := p.news.proxy(proxy.ID)
	if proxy.State >= atlas.Leaving && news.leaving == 0 {
		news.leaving = p.now
	}
	noteSilence(p, proxy)
	switch silence := p.now - news.heard; {
	case proxy.State == atlas.Removed:
	case proxy.State == atlas.Leaving:
		if p.now-news.leaving > minDrainTime && !inAnyGroup(p.next, proxy.ID) && !handsOverKey(p, proxy) && !handsOverFeeds(p, proxy) && rollSpares(p, proxy) {
			set(p, &proxy.State, atlas.Removed)
		}
	case silence > p.next.Settings.ReplaceAfter:
		set(p, &proxy.State, atlas.Absent)
	case silence > downAfter:
		set(p, &proxy.State, max(proxy.State, atlas.Down))
	case news.atlas != 0:
		set(p, &proxy.State, atlas.Up)
	}
}

// noteSilence keeps Proxy.SilentIn. A new controller calls nobody silent at first, so only a report ends a silence.
func noteSilence(p *plan, proxy *atlas.Proxy) {
	switch silent := !p.news.answers(proxy); {
	case proxy.State == atlas.Removed:
	case silent && proxy.SilentIn == 0:
		proxy.SilentIn = p.next.Version
		p.amended = true
	case !silent && proxy.SilentIn != 0 && p.news.proxy(proxy.ID).atlas != 0:
		proxy.SilentIn = 0
		p.amended = true
	}
}

func advanceRoll(p *plan) {
	if p.next.Electorate().Advance(func(id object.ProxyID) atlas.Version { return p.news.proxy(id).saved }) {
		p.amended = true
	}
}

// inAnyGroup reports whether any group may still count on a proxy.
func inAnyGroup(a *atlas.Atlas, id object.ProxyID) bool {
	for shelf := range object.ShelfID(len(a.Shelves) + 1) {
		if slices.Contains(a.Members(shelf), id) {
			return true
		}
	}
	return false
}
