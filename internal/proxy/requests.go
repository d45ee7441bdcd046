package proxy

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/wire"
)

// Stopping is the detail of a refusal that says nothing of the rest of the cluster.
const Stopping = "this proxy is stopping; use another"

const catchingUp = "this proxy has just started, and is catching up"

func refusal(status object.Status, format string, args ...any) *object.Outcome {
	return &object.Outcome{Status: status, Detail: fmt.Sprintf(format, args...)}
}

// obstacle says why this proxy can take no requests now, or returns "".
func (p *Proxy) obstacle() string {
	view := p.router.View
	switch {
	case p.aside || view.Proxy(p.config.Self).State >= atlas.Leaving:
		return Stopping
	case !p.catchUp.done && len(view.Regions) < atlas.MinRegions:
		// Waiting may not be enough, so the operator should hear of both at once.
		return fmt.Sprintf("%s; it knows of %d regions so far, and the cluster needs %d", catchingUp, len(view.Regions), atlas.MinRegions)
	case !p.catchUp.done:
		return catchingUp
	case len(view.Regions) < atlas.MinRegions:
		return fmt.Sprintf("the cluster has proxies in %d regions, and it takes %d to keep data safe from the loss of one", len(view.Regions), atlas.MinRegions)
	case view.Founder == 0:
		return "the cluster is still starting"
	case p.pulse.abroadAt == 0 || p.router.Now-p.pulse.abroadAt > cutOffAfter:
		return "this proxy cannot reach any other region"
	}
	return ""
}

// unready says why this proxy should not be counted on yet, or returns "".
func (p *Proxy) unready() string {
	why := p.obstacle()
	if why == "" && p.rejoining() {
		return "this proxy has just started, and its replicas are catching up"
	}
	return why
}

// vet refuses a request that cannot be served, or returns nil.
func (p *Proxy) vet(keys ...object.Key) *object.Outcome {
	if why := p.obstacle(); why != "" {
		return refusal(object.Unavailable, "%s", why)
	}
	for _, key := range keys {
		if known, founded := p.router.View.Born(key); !known {
			return refusal(object.Invalid, "the cluster has no region %q", key.Region())
		} else if !founded {
			return refusal(object.Unavailable, "region %q is still starting", key.Region())
		}
	}
	return nil
}

func answering(done func(Answer)) func(*wire.Answer) {
	return func(a *wire.Answer) {
		done(Answer{Outcome: a.Outcome, Holder: a.Holder, Gather: a.Gather, Commit: a.Commit, RetryAfter: a.RetryAfter})
	}
}

// Submit runs a well-formed operation, which has an ID and at least one key.
func (p *Proxy) Submit(op *object.Operation, timeout time.Duration, done func(Answer)) {
	refused, version := p.vet(op.Keys...), uint64(0)
	if refused == nil {
		refused = p.pulse.vetDate(p, op.ID)
	}
	if refused == nil && op.Call != nil {
		module, deployed := p.modules.find(p.router.View, op.Call.Module)
		version = deployed
		if module == nil || !module.Has(op.Call.Function) {
			refused = refusal(object.NoProcedure, "there is no procedure %s.%s", op.Call.Module, op.Call.Function)
		}
	}
	switch {
	case refused == nil:
		p.origin.Submit(op, version, timeout, answering(done))
	case refused.Status == object.NoProcedure && op.Writes > 0:
		p.origin.Recall(op, *refused, timeout, answering(done))
	default:
		done(Answer{Outcome: *refused})
	}
}

// Read reads one object without moving it.
func (p *Proxy) Read(key object.Key, timeout time.Duration, done func(Answer)) {
	if refused := p.vet(key); refused != nil {
		done(Answer{Outcome: *refused})
	} else {
		p.origin.Read(key, false, timeout, answering(done))
	}
}

// Where follows the arrows to an object.
func (p *Proxy) Where(key object.Key, timeout time.Duration, done func(Location)) {
	if refused := p.vet(key); refused != nil {
		done(Location{Status: refused.Status})
		return
	}
	p.origin.Read(key, true, timeout, func(a *wire.Answer) {
		if a.Outcome.Status != object.Succeeded {
			done(Location{Status: object.Unavailable})
			return
		}
		location := Location{Exists: a.Outcome.Got[0].Version != 0, Path: straighten(a.Path)}
		if len(a.Places) > 0 {
			location.Moves = a.Places[0].Moves
		}
		done(location)
	})
}

// straighten drops the detours that a trace makes while arrows are still turning.
func straighten(stops []object.ProxyID) (path []object.ProxyID) {
	for _, stop := range stops {
		if i := slices.Index(path, stop); i >= 0 {
			path = path[:i]
		}
		path = append(path, stop)
	}
	return path
}

// List returns the first keys that have a prefix and sort after a key. A full
// listing has every key that existed throughout it, once, and no key that was
// absent throughout it.
func (p *Proxy) List(q Query, timeout time.Duration, done func(Page)) {
	if p.vet() != nil {
		done(Page{Status: object.Unavailable})
	} else {
		p.origin.List(q, timeout, done)
	}
}

// Command asks the atlas's leader for a change. A deploy or a token's change is
// answered once every proxy that is up has it on disk.
func (p *Proxy) Command(c atlas.Command, timeout time.Duration, done func(Verdict)) {
	if !p.catchUp.done && c.Join == nil {
		done(Verdict{Status: object.Unavailable, Detail: catchingUp})
		return
	}
	p.origin.Petition(&c, timeout, func(ruling *wire.Ruling) bool {
		switch {
		case ruling == nil:
			done(Verdict{Status: object.TimedOut, Detail: "the atlas's leader did not answer in time"})
		case ruling.Problem != "":
			done(Verdict{Status: object.Invalid, Detail: ruling.Problem})
		case ruling.Atlas > p.router.View.Version:
			return false
		default:
			done(Verdict{Atlas: p.router.View.Atlas})
		}
		return true
	})
}

// Survey asks the atlas's leader how the cluster is. The answer is nil if it
// could not be reached.
func (p *Proxy) Survey(timeout time.Duration, done func(*atlas.Survey)) {
	p.origin.Petition(nil, timeout, func(ruling *wire.Ruling) bool {
		if ruling == nil {
			ruling = &wire.Ruling{}
		}
		done(ruling.Survey)
		return true
	})
}

// Parents gives each proxy's parent in the tree as this proxy sees it. The root,
// and proxies that are out of the tree, have none.
func (p *Proxy) Parents() map[object.ProxyID]object.ProxyID {
	parents := map[object.ProxyID]object.ProxyID{}
	for _, proxy := range p.router.View.Proxies {
		if parent := p.router.Tree.Parent(proxy.ID); parent != 0 {
			parents[proxy.ID] = parent
		}
	}
	return parents
}

// StepAside hands over every leadership and takes no more, ahead of a stop. It
// is done when Stats shows no shelves and nothing pending.
func (p *Proxy) StepAside() { p.aside = true }

// Stats reads the core's gauges and counts.
func (p *Proxy) Stats() Stats {
	stats := p.counts
	stats.Reason, stats.Wall = p.unready(), p.pulse.wall(p)
	stats.Ready, stats.Gone = stats.Reason == "", p.router.View.Proxy(p.config.Self).State == atlas.Removed
	stats.Fragile = p.groupsWhere((*replica.Group).Fragile)
	stats.Resends, stats.Pending = p.origin.Resends, p.origin.Pending()
	stats.Deferred, stats.Abandoned = p.share.Deferred, p.origin.Abandoned
	stats.Replicas, stats.Arrows = len(p.shelves), p.router.Arrows.Len()
	stats.Memory, stats.MemoryLimit, stats.Pressure = p.memory(), p.config.Memory, p.host.Pressure
	if p.aside && p.atlas != nil && p.atlas.leads() {
		stats.Pending++
	}
	for _, s := range p.shelves {
		if !s.reigns() {
			continue
		}
		s.count(&stats)
		stats.Shelves++
		stats.Objects += len(s.state.Objects)
		stats.Gathering += s.desk.Waiting()
		for _, traffic := range s.state.Lanes {
			stats.Outbox += len(traffic.Outbox)
		}
		if len(s.group.Health().Healthy) < len(p.router.View.Shelf(s.id).Voters) {
			stats.ShortShelves++
		}
	}
	return stats
}
