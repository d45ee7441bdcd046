package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// irreplaceable lists the survivors of which a hidden successor's whole plan may have the only copy, since no proxy
// that answers has as good a log. Such a plan is never discarded, even if the operator has given those survivors up.
func irreplaceable(p *plan, successor *atlas.Shelf) (survivors []object.ProxyID) {
	if successor.Inputs == nil || successor.Recovery == nil {
		return nil
	}
	for _, source := range successor.Inputs.Sources {
		asGood := func(id object.ProxyID) bool {
			has, _ := p.news.survivor(id, source.Shelf)
			return p.news.answers(p.next.Proxy(id)) && p.next.Awaits(p.next.Shelf(source.Shelf), id) && !source.Outranks(has)
		}
		if source.Survivor != 0 && !slices.ContainsFunc(p.next.Members(source.Shelf), asGood) {
			survivors = append(survivors, source.Survivor)
		}
	}
	slices.Sort(survivors)
	return slices.Compact(survivors)
}

// betterLogs lists the awaited proxies that have a better log than a successor's inputs.
// One that was listed stays so until it has told a new controller otherwise.
func betterLogs(p *plan, successor *atlas.Shelf) (proxies []object.ProxyID) {
	for _, source := range successor.Inputs.Sources {
		for _, id := range p.next.Members(source.Shelf) {
			has, told := p.news.survivor(id, source.Shelf)
			listed := successor.WaitingOn != nil && slices.Contains(successor.WaitingOn.BetterLogs, id)
			if p.next.Awaits(p.next.Shelf(source.Shelf), id) && (has.Outranks(source) || !told && listed) {
				proxies = append(proxies, id)
			}
		}
	}
	slices.Sort(proxies)
	return slices.Compact(proxies)
}
