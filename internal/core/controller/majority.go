package controller

import (
	"fmt"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// outnumbered reports whether most of the roll are silent. No replica moves then. They may recover the atlas, and by
// their copy of it still count on the voters that a plan from here would replace.
func outnumbered(p *plan) bool {
	return p.next.Electorate().NeedsMost() && !p.next.Electorate().Most(p.news.answers)
}

// rollSpares reports whether most of the roll answer without a proxy. A removal by fewer could leave no majority anywhere, for good.
func rollSpares(p *plan, proxy *atlas.Proxy) bool {
	return !p.next.Electorate().NeedsMost() || p.next.Electorate().Most(func(other *atlas.Proxy) bool {
		return other.ID != proxy.ID && p.news.answers(other) && p.news.proxy(other.ID).atlas != 0
	})
}

// checkRollSpares refuses to shut out a proxy, even by force, unless rollSpares it. The proxy may be nil.
func checkRollSpares(p *plan, proxy *atlas.Proxy) error {
	if proxy != nil && !rollSpares(p, proxy) {
		return fmt.Errorf("too few proxies answer to remove %s: it takes most of the roll. %s", proxy.Name, atlas.NoMajority)
	}
	return nil
}

// awaitsRoll holds back a removal until a new controller has had time to hear everybody.
func (cmd *command) awaitsRoll(p *plan) bool {
	proxy := shutOutBy(p.next, cmd.Command)
	return proxy != nil && p.news.incomplete(p.next) && !rollSpares(p, proxy)
}
