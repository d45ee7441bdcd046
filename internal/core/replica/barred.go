package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/object"
)

// A proxy that is removed from the cluster keeps its place among the voters until another can take it. In two
// regions none can, so "all voters" (unsure.go) would never answer again. Yet it cannot just be left out,
// since it may be the one that remembers. So the group logs that it does without that voter, in two steps:
//
//  1. It is barred. For a replica that has applied this, its answers count only if all voters answer, like an unsure one's.
//  2. It is excused. For a replica that has applied this, "all voters" are all the others.
//
// It leads only if all voters elect it. That must be possible, since it may have the longest log while the others still wait for its vote.
//
// Each step waits until a quorum has stored that the one before is committed, as every change of members does.
// So whoever has step 2 in its log obeys step 1. A replica that excuses a voter thus has all that was
// committed with that voter's help, and any later entry is on so many of the others that old disks are outvoted
// as before. A majority is still one of all places, so it still spans two regions.
//
// A recovery of the atlas may lose a removal. The steps are then taken back, last first. spec/barred.pml checks both ways.

// standing is how far a group does without a voter. It is the last byte of the context of a change that sets it.
type standing uint8

const (
	counted standing = iota
	barred
	excused
)

func (c *Config) bars(id object.ProxyID) bool { return slices.Contains(c.Barred, id) }

func (c *Config) excuses(id object.ProxyID) bool { return slices.Contains(c.Excused, id) }

// countsInFull reports whether a voter's answer may be part of a mere majority.
func (r *raftState) countsInFull(id object.ProxyID, unsure Incarnation) bool {
	return unsure == 0 && !r.config.bars(id)
}

// inheritStandings keeps those of an earlier configuration's voters that still vote.
func (c *Config) inheritStandings(earlier *Config) {
	gone := without(earlier.Barred, slices.Concat(c.halves()...))
	c.Barred, c.Excused = without(earlier.Barred, gone), without(earlier.Excused, gone)
}

func (c *Config) setStanding(id object.ProxyID, to standing) {
	c.Barred, c.Excused = without(c.Barred, []object.ProxyID{id}), without(c.Excused, []object.ProxyID{id})
	if to >= barred {
		c.Barred = append(c.Barred, id)
	}
	if to == excused {
		c.Excused = append(c.Excused, id)
	}
}

// reviewStandings proposes one step for one voter, if any is due.
func (c *reconfiguration) reviewStandings(removed func(object.ProxyID) bool) {
	voters := c.config.Voters
	remains := func(id object.ProxyID) bool { return !removed(id) && c.healthy(id) }
	for _, id := range voters {
		var next standing
		switch unwanted := removed(id) && id != c.host.Self; {
		case !unwanted && c.config.excuses(id), unwanted && !c.config.bars(id) && count(voters, remains) > len(voters)/2:
			next = barred
		case !unwanted && c.config.bars(id):
			next = counted
		case unwanted && c.config.bars(id) && !c.config.excuses(id):
			next = excused
		default:
			continue
		}
		c.proposeConfig(c.config.Plan, raftpb.ConfChangeTransitionAuto, changes(raftpb.ConfChangeUpdateNode, []object.ProxyID{id}), byte(next))
		return
	}
}
