package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// keeperRegions is the number of regions with a keeper, unless an operator names the keepers.
const keeperRegions = 5

// planKeepers decides which proxies have the keys of the certificate authorities. It dismisses
// a keeper only when all that should have the key do have it, so no change of keepers loses a key.
func planKeepers(p *plan) {
	for i := range p.next.Authorities {
		ca := &p.next.Authorities[i]
		before := ca.Keepers
		ca.Keepers = slices.Clone(before)
		chosen := chooseKeepers(p.next, ca)
		appointKeepers(p.next, ca, chosen)
		dismissKeepers(p.next, ca, chosen)
		p.amended = p.amended || !slices.Equal(before, ca.Keepers)
	}
}

// chooseKeepers prefers proxies that have a key already, and then the oldest, so that keys visit few disks.
func chooseKeepers(a *atlas.Atlas, ca *atlas.Authority) (chosen []object.ProxyID) {
	if len(a.KeeperNames) > 0 {
		for _, name := range a.KeeperNames {
			if proxy := a.ProxyNamed(name); proxy != nil && proxy.State <= atlas.Down {
				chosen = append(chosen, proxy.ID)
			}
		}
		return chosen
	}
	consider := func(proxy *atlas.Proxy, worst atlas.ProxyState) {
		neighbour := func(id object.ProxyID) bool { return a.Proxy(id).Region == proxy.Region }
		if len(chosen) < keeperRegions && proxy.State <= worst && !slices.ContainsFunc(chosen, neighbour) {
			chosen = append(chosen, proxy.ID)
		}
	}
	for _, k := range slices.Concat(ca.Keepers, a.Authorities[0].Keepers) {
		if k.State != atlas.Dismissed {
			consider(a.Proxy(k.Proxy), atlas.Down)
		}
	}
	for i := range a.Proxies {
		consider(&a.Proxies[i], atlas.Up)
	}
	return chosen
}

func appointKeepers(a *atlas.Atlas, ca *atlas.Authority, chosen []object.ProxyID) {
	if ca.KeyLost(a.Roster()) {
		return
	}
	for _, id := range chosen {
		if ca.Keeper(id) == nil {
			ca.Keepers = append(ca.Keepers, atlas.Keeper{Proxy: id})
		}
	}
}

// dismissKeepers spares those that have the key and are silent. They could not erase it anyway,
// and may turn out to have the last copy.
func dismissKeepers(a *atlas.Atlas, ca *atlas.Authority, chosen []object.ProxyID) {
	lacking := leftOut(slices.Clone(chosen), ca.Keeping(a.Roster(), atlas.Down))
	awaited := func(name string) bool {
		proxy := a.ProxyNamed(name)
		return proxy != nil && proxy.State == atlas.Absent && !slices.Contains(ca.Keeping(a.Roster(), atlas.Absent), proxy.ID)
	}
	replaced := len(lacking) == 0 && !slices.ContainsFunc(a.KeeperNames, awaited) &&
		slices.ContainsFunc(chosen, func(id object.ProxyID) bool { return a.Proxy(id).State == atlas.Up })
	for i := range ca.Keepers {
		k := &ca.Keepers[i]
		switch state := a.Proxy(k.Proxy).State; {
		case slices.Contains(chosen, k.Proxy):
		case k.State == atlas.Fetching, state == atlas.Removed, replaced && (state == atlas.Up || state == atlas.Leaving):
			k.State = atlas.Dismissed
		}
	}
}

// handsOverKey reports whether a leaving proxy should stay, to pass a key on and erase it.
// While no proxy that stays has the key, only an operator can end that wait.
func handsOverKey(p *plan, proxy *atlas.Proxy) bool {
	lastCopy := func(ca atlas.Authority) bool {
		return len(ca.Keeping(p.next.Roster(), atlas.Absent)) == 0 && slices.Contains(ca.Keeping(p.next.Roster(), atlas.Leaving), proxy.ID)
	}
	if slices.ContainsFunc(p.next.Authorities, lastCopy) {
		return true
	}
	listed := func(ca atlas.Authority) bool { return ca.Keeper(proxy.ID) != nil }
	return slices.ContainsFunc(p.next.Authorities, listed) && p.news.answers(proxy) && p.news.away(proxy) < p.next.Settings.RetireAfter
}
