package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// Stopping is the detail of a refusal that says nothing of the rest of the cluster.
const Stopping = "this proxy is stopping; use another"

const catchingUp = "this proxy has just started, and is catching up"

func refusal(status object.Status, format string, args ...any) *object.Outcome {
	return &object.Outcome{Status: status, Detail: fmt.Sprintf(format, args...)}
}

// stopping reports whether this proxy is handing over ahead of a stop, or has left.
func (n *Node) stopping() bool {
	return n.aside || n.router.View.Proxy(n.config.Self).State >= atlas.Leaving
}

// obstacle says why this proxy can take no requests now, or returns "".
func (n *Node) obstacle() string {
	view := n.router.View
	switch {
	case n.stopping():
		return Stopping
	case !n.catchUp.done && len(view.Regions) < atlas.MinRegions:
		// Waiting may not be enough, so the operator should hear of both at once.
		return fmt.Sprintf("%s; it knows of %d regions so far, and the cluster needs %d", catchingUp, len(view.Regions), atlas.MinRegions)
	case !n.catchUp.done:
		return catchingUp
	case len(view.Regions) < atlas.MinRegions:
		return fmt.Sprintf("the cluster has proxies in %d regions, and it takes %d to keep data safe from the loss of one", len(view.Regions), atlas.MinRegions)
	case view.BucketCreator == 0:
		return "the cluster is still starting"
	case n.heartbeat.abroadAt == 0 || n.router.Now-n.heartbeat.abroadAt > cutOffAfter:
		return "this proxy cannot reach any other region"
	}
	return ""
}

// unready says why this proxy should not be counted on yet, or returns "".
func (n *Node) unready() string {
	why := n.obstacle()
	if why == "" && n.rejoining() {
		return "this proxy has just started, and its replicas are catching up"
	}
	return why
}

// vet refuses a request that cannot be served, or returns nil.
func (n *Node) vet(keys ...object.Key) *object.Outcome {
	if why := n.obstacle(); why != "" {
		return refusal(object.Unavailable, "%s", why)
	}
	for _, key := range keys {
		if known, founded := n.router.View.RegionReady(key); !known {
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
func (n *Node) Submit(op *object.Operation, timeout time.Duration, done func(Answer)) {
	refused, version := n.vet(op.Keys...), uint64(0)
	if refused == nil {
		refused = n.heartbeat.vetDate(n, op.ID)
	}
	if refused == nil && op.Call != nil {
		module, deployed := n.modules.find(n.router.View, op.Call.Module)
		version = deployed
		if module == nil || !module.Has(op.Call.Function) {
			refused = refusal(object.NoProcedure, "there is no procedure %s.%s", op.Call.Module, op.Call.Function)
		}
	}
	switch {
	case refused == nil:
		n.origin.Submit(op, version, timeout, answering(done))
	case refused.Status == object.NoProcedure && op.Writes > 0:
		n.origin.Recall(op, *refused, timeout, answering(done))
	default:
		done(Answer{Outcome: *refused, Stopping: n.stopping()})
	}
}

// Read reads one object without moving it.
func (n *Node) Read(key object.Key, timeout time.Duration, done func(Answer)) {
	if refused := n.vet(key); refused != nil {
		done(Answer{Outcome: *refused, Stopping: n.stopping()})
	} else {
		n.origin.Read(key, false, timeout, answering(done))
	}
}

// Where follows the arrows to an object.
func (n *Node) Where(key object.Key, timeout time.Duration, done func(Location)) {
	if refused := n.vet(key); refused != nil {
		done(Location{Status: refused.Status, Stopping: n.stopping()})
		return
	}
	n.origin.Read(key, true, timeout, func(a *wire.Answer) {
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
func (n *Node) List(q Query, timeout time.Duration, done func(Page)) {
	if n.vet() != nil {
		done(Page{Status: object.Unavailable, Stopping: n.stopping()})
	} else {
		n.origin.List(q, timeout, done)
	}
}

// Command asks the atlas's leader for a change. A deploy or a token's change is
// answered once every proxy that is up has it on disk.
func (n *Node) Command(c atlas.Command, timeout time.Duration, done func(CommandResult)) {
	if !n.catchUp.done && c.Join == nil {
		done(CommandResult{Status: object.Unavailable, Detail: catchingUp})
		return
	}
	n.origin.Command(&c, timeout, func(response *wire.CommandResponse) bool {
		switch {
		case response == nil:
			done(CommandResult{Status: object.TimedOut, Detail: "the atlas's leader did not answer in time"})
		case response.Problem != "":
			done(CommandResult{Status: object.Invalid, Detail: response.Problem})
		case response.Atlas > n.router.View.Version:
			return false
		default:
			done(CommandResult{Atlas: n.router.View.Atlas})
		}
		return true
	})
}

// Status asks the atlas's leader how the cluster is. The answer is nil if it
// could not be reached.
func (n *Node) Status(timeout time.Duration, done func(*atlas.ClusterStatus)) {
	n.origin.Command(nil, timeout, func(response *wire.CommandResponse) bool {
		if response == nil {
			response = &wire.CommandResponse{}
		}
		done(response.Status)
		return true
	})
}

// Parents gives each proxy's parent in the tree as this proxy sees it. The root,
// and proxies that are out of the tree, have none.
func (n *Node) Parents() map[object.ProxyID]object.ProxyID {
	parents := map[object.ProxyID]object.ProxyID{}
	for _, proxy := range n.router.View.Proxies {
		if parent := n.router.Tree.Parent(proxy.ID); parent != 0 {
			parents[proxy.ID] = parent
		}
	}
	return parents
}

// StepAside hands over every leadership and takes no more, ahead of a stop. It
// is done when Stats shows no shelves and nothing pending.
func (n *Node) StepAside() { n.aside = true }

// Stats reads the core's gauges and counts.
func (n *Node) Stats() Stats {
	stats := n.counts
	stats.Reason, stats.Wall = n.unready(), n.heartbeat.wall(n)
	stats.Ready, stats.Gone = stats.Reason == "", n.router.View.Proxy(n.config.Self).State == atlas.Removed
	stats.Fragile = n.groupsWhere((*replica.Group).Fragile)
	stats.Resends, stats.Pending = n.origin.Resends, n.origin.Pending()
	stats.Deferred, stats.Abandoned = n.share.Deferred, n.origin.Abandoned
	stats.Replicas, stats.Arrows = len(n.shelves), n.router.Arrows.Len()
	stats.Memory, stats.MemoryLimit, stats.Pressure = n.memory(), n.config.Memory, n.host.Pressure
	if n.aside && n.atlas != nil && n.atlas.leads() {
		stats.Pending++
	}
	for _, s := range n.shelves {
		if !s.leads() {
			continue
		}
		s.count(&stats)
		stats.Shelves++
		stats.Objects += len(s.state.Objects)
		stats.Gathering += s.executor.Waiting()
		for _, traffic := range s.state.Lanes {
			stats.Outbox += len(traffic.Outbox)
		}
		if len(s.group.Health().Healthy) < len(n.router.View.Shelf(s.id).Voters) {
			stats.ShortShelves++
		}
	}
	return stats
}
