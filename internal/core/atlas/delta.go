package atlas

import (
	"reflect"
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// A version usually changes a few records of hundreds, so only those travel. Every record
// names the version in which it last changed. Any proxy can therefore tell what any earlier
// version lacks, without keeping a history.

//msgp:ignore Update

// Update is a message that brings a version of the atlas: a whole *Atlas, or a *Delta.
type Update interface {
	msgp.Marshaler
	msgp.Unmarshaler
	LeadsTo() Version
	// Records counts the regions, proxies and shelves in it, as a measure of its size.
	Records() int
}

// LeadsTo implements Update.
func (a *Atlas) LeadsTo() Version { return a.Version }

// Records implements Update.
func (a *Atlas) Records() int { return len(a.Regions) + len(a.Proxies) + len(a.Shelves) }

// Delta turns any atlas from version Base on into a later one.
type Delta struct {
	Base Version
	// Changes is the later atlas without the lists, proxies and shelves that have not changed since Base.
	Changes Atlas
}

// LeadsTo implements Update.
func (d *Delta) LeadsTo() Version { return d.Changes.Version }

// Records implements Update.
func (d *Delta) Records() int { return d.Changes.Records() }

// Stamp marks all that differs from the version that this one was edited from.
func (a *Atlas) Stamp(previous *Atlas) {
	stamp := func(changed *Version, now, before any) {
		if !reflect.DeepEqual(now, before) {
			*changed = a.Version
		}
	}
	for _, l := range a.lists(previous) {
		stamp(l.changed, l.own, l.other)
	}
	for i := range a.Proxies {
		p := &a.Proxies[i]
		stamp(&p.Changed, p, previous.Proxy(p.ID))
	}
	for i := range a.Shelves {
		s := &a.Shelves[i]
		stamp(&s.Changed, s, previous.Shelf(s.ID))
	}
}

// Since returns what has changed after a version. It returns the whole atlas if that may not descend
// from the version: before FirstReplicated, and across a recovery or a Resumption, there can be several histories.
func (a *Atlas) Since(base Version) Update {
	if base < FirstReplicated || base < a.Resumed.In || base.Generation() != a.Version.Generation() {
		return a
	}
	changes := *a
	changes.takeUnchanged(&Atlas{}, base)
	changes.Proxies, changes.Shelves = nil, nil
	for i := range a.Proxies {
		if a.Proxies[i].Changed > base {
			changes.Proxies = append(changes.Proxies, a.Proxies[i])
		}
	}
	for i := range a.Shelves {
		if a.Shelves[i].Changed > base {
			changes.Shelves = append(changes.Shelves, a.Shelves[i])
		}
	}
	return &Delta{Base: base, Changes: changes}
}

// Apply returns the atlas that a delta leads to. It returns nil if this one is too old for the
// delta, or too new.
func (a *Atlas) Apply(d *Delta) *Atlas {
	if a.Version < d.Base || a.Version >= d.Changes.Version {
		return nil
	}
	next := d.Changes
	next.takeUnchanged(a, d.Base)
	next.Proxies = merge(a.Proxies, d.Changes.Proxies, func(p *Proxy) int { return int(p.ID) })
	next.Shelves = merge(a.Shelves, d.Changes.Shelves, func(s *Shelf) int { return int(s.ID) })
	return &next
}

// Abridged returns a stamped atlas without the lists and the recoveries' reports that it shares with the one that it was edited from.
func (a *Atlas) Abridged() *Atlas {
	short := *a
	short.Shelves = slices.Clone(a.Shelves)
	short.Complete(&Atlas{Shelves: make([]Shelf, len(a.Shelves))})
	return &short
}

// Complete undoes Abridged. Up to FirstReplicated nothing is left out, since the previous atlas may be of another history.
func (a *Atlas) Complete(previous *Atlas) {
	if a.Version > FirstReplicated {
		a.takeUnchanged(previous, a.Version-1)
		for i := range min(len(a.Shelves), len(previous.Shelves)) {
			if s := &a.Shelves[i]; s.Changed < a.Version {
				s.Recovery = previous.Shelves[i].Recovery
			}
		}
	}
}

// takeUnchanged replaces the lists that have not changed since a version with those of another atlas.
func (a *Atlas) takeUnchanged(other *Atlas, since Version) {
	for _, l := range a.lists(other) {
		if *l.changed <= since {
			reflect.ValueOf(l.own).Elem().Set(reflect.ValueOf(l.other).Elem())
		}
	}
}

// list points to one of the lists of ListVersions in two atlases, and to its version in the first.
type list struct {
	changed    *Version
	own, other any
}

func (a *Atlas) lists(other *Atlas) []list {
	return []list{
		{&a.Changed.Regions, &a.Regions, &other.Regions},
		{&a.Changed.Endpoints, &a.Endpoints, &other.Endpoints},
		{&a.Changed.Modules, &a.Modules, &other.Modules},
		{&a.Changed.Tokens, &a.Tokens, &other.Tokens},
		{&a.Changed.Issuers, &a.Issuers, &other.Issuers},
		{&a.Changed.Applied, &a.Applied, &other.Applied},
		{&a.Changed.Authorities, &a.Authorities, &other.Authorities},
		{&a.Changed.Erasures, &a.Erasures, &other.Erasures},
	}
}

// merge returns a list of records, whose IDs count from 1, with some replaced or added.
func merge[T any](records, changed []T, id func(*T) int) []T {
	merged := slices.Clone(records)
	for i := range changed {
		if at := id(&changed[i]) - 1; at >= 0 && at < len(merged) {
			merged[at] = changed[i]
		} else {
			merged = append(merged, changed[i])
		}
	}
	return merged
}
