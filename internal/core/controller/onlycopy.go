package controller

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// irreplaceable lists the survivors of which a hidden successor's whole plan may have the only copy, since no proxy
// that answers has as good a log. Such a plan is never discarded, even if the operator has given those survivors up.
func irreplaceable(p *plan, successor *atlas.Shelf) []object.ProxyID {
	if !successor.HasWholePlan() {
		return nil
	}
	return unmatched(p, successor.Inputs.Sources)
}

// mustBeMerged reports whether a whole plan lacks a better log, and has the only copy of survivors that have all been given up.
// No other plan can then have both, unless this one is among its inputs.
func mustBeMerged(p *plan, successor *atlas.Shelf) bool {
	gone := irreplaceable(p, successor)
	awaited := func(source atlas.Source) bool {
		return slices.Contains(gone, source.Survivor) && p.next.Losses().Awaits(p.next.Shelf(source.Shelf), source.Survivor)
	}
	return len(gone) > 0 && p.news.led(successor.ID) && !slices.ContainsFunc(successor.Inputs.Sources, awaited) &&
		len(betterLogs(p, successor, successor.Inputs.Sources)) > 0
}

// unmatched lists the survivors of those sources for which no proxy that answers has as good a log.
func unmatched(p *plan, sources []atlas.Source) (survivors []object.ProxyID) {
	for _, source := range sources {
		asGood := func(id object.ProxyID) bool {
			has, _ := p.news.survivor(id, source.Shelf)
			return p.news.answers(p.next.Proxy(id)) && p.next.Losses().Awaits(p.next.Shelf(source.Shelf), id) && !source.Outranks(has)
		}
		if source.Survivor != 0 && !slices.ContainsFunc(p.next.Members(source.Shelf), asGood) {
			survivors = append(survivors, source.Survivor)
		}
	}
	slices.Sort(survivors)
	return slices.Compact(survivors)
}

// betterLogs lists the awaited proxies that have a better log than the sources of a successor's inputs, or of its plan.
// One that was listed, or may have a log that the plan has passed over, counts until it has told a new controller otherwise.
func betterLogs(p *plan, successor *atlas.Shelf, sources []atlas.Source) (proxies []object.ProxyID) {
	for _, source := range sources {
		passedOver := successor.Inputs.Source(source.Shelf).Outranks(source)
		for _, id := range p.next.Members(source.Shelf) {
			has, told := p.news.survivor(id, source.Shelf)
			listed := successor.WaitingOn != nil && slices.Contains(successor.WaitingOn.BetterLogs, id)
			if p.next.Losses().Awaits(p.next.Shelf(source.Shelf), id) && (has.Outranks(source) || !told && (listed || passedOver)) {
				proxies = append(proxies, id)
			}
		}
	}
	slices.Sort(proxies)
	return slices.Compact(proxies)
}
