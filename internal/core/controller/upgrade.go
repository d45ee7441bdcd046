package controller

import (
	"fmt"
	"slices"
	"strings"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
)

// A proxy's report that it runs a new build may be out of date when it is read: the proxy may have
// gone back to the old build since. So the cluster version rises in two steps.
//
//  1. An operator's command raises Format.Required. That changes no encoding. But a build that is
//     too old for it does not take this atlas, does not start on a disk that has it, and gets
//     no link from a proxy that has it.
//  2. Once every proxy has that atlas on its disk, Format.InUse follows. No report can be out of
//     date in this, since a disk's atlas only gets newer.
//
// "Every proxy" includes those that are down. One that will not return must be removed.

// checkRaisable says why the first step would shut a proxy out, or returns nil.
func checkRaisable(p *plan, to format.Version) error {
	if to <= p.next.Format.Required {
		return nil
	}
	var old, silent []string
	for i := range p.next.Proxies {
		switch proxy := &p.next.Proxies[i]; {
		case proxy.State == atlas.Removed:
		case p.news.newest(proxy) == 0:
			silent = append(silent, proxy.Name)
		case p.news.newest(proxy) < to:
			old = append(old, proxy.Name)
		}
	}
	switch {
	case len(old) > 0:
		return fmt.Errorf("these proxies run a release that cannot follow to version %d: %s", to, someOf(old))
	case len(silent) > 0:
		return fmt.Errorf("these proxies have not been heard lately, so start or remove them first: %s", someOf(silent))
	}
	return nil
}

func someOf(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// liftFormat records what the proxies already do, if the cluster's data is of a version that this build has no code for.
func liftFormat(p *plan) {
	if lifted := p.next.Format.Lifted(); lifted != p.next.Format {
		p.next.Format, p.amended = lifted, true
	}
}

// advanceFormat takes the second step, when it is due.
func advanceFormat(p *plan) {
	lacks := func(proxy atlas.Proxy) bool {
		return proxy.State != atlas.Removed && p.news.proxy(proxy.ID).saved < p.next.FormatRequiredIn
	}
	if f := &p.next.Format; f.InUse < f.Required && !slices.ContainsFunc(p.next.Proxies, lacks) {
		f.InUse = f.Required
		p.amended = true
	}
}
