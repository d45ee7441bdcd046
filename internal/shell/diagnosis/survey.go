// Package diagnosis finds out why shelves or the atlas have stopped, and what will cure that. It is
// the one source of `fletch status`, `fletch safe-to-stop`, the console, /readyz and the alert.
//
// It needs no leader of the atlas, and does not believe the atlas about who is up: it asks the voters
// themselves. It only advises, and decides no answer. A proxy that is cut off looks the same to it as
// one that is dead, so it leaves that judgement to the operator.
package diagnosis

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
)

// theAtlas is the atlas's ID among the groups. All others are shelves.
const theAtlas object.ShelfID = 0

// Ask gets the replicas of some proxies, and leaves out the proxies that do not answer.
type Ask func([]object.ProxyID) map[object.ProxyID][]node.ReplicaState

// Survey is what the voters of some groups have said of their replicas.
type Survey struct {
	// Dir is the data folder of the proxy that asks, for the commands that need it.
	Dir string

	atlas    *atlas.Atlas
	self     object.ProxyID
	stranded []object.ShelfID // as the proxy that asks believes
	groups   []object.ShelfID // ascending; all their voters have been asked
	// answered has an entry for each proxy that has been asked.
	answered map[object.ProxyID]bool
	replicas map[object.ShelfID]map[object.ProxyID]node.ReplicaState
	// restarting is taken to be silent, for a forecast. Otherwise it is 0.
	restarting object.ProxyID
	// outnumbered is that of the proxy that asks: see node.Stats.
	outnumbered bool
}

// Worthwhile reports whether a proxy has any sign that some group may have stopped.
func Worthwhile(stats *node.Stats) bool {
	return len(stats.Stranded) > 0 || stats.ShortShelves > 0 || stats.Outnumbered ||
		slices.ContainsFunc(stats.Groups, func(r node.ReplicaState) bool { return r.Leader == 0 })
}

// Take asks the voters of the atlas, and of the shelves that a proxy believes to be stranded.
func Take(a *atlas.Atlas, self object.ProxyID, stats *node.Stats, ask Ask) *Survey {
	s := &Survey{
		atlas: a, self: self, stranded: stats.Stranded, outnumbered: stats.Outnumbered,
		answered: map[object.ProxyID]bool{}, replicas: map[object.ShelfID]map[object.ProxyID]node.ReplicaState{},
	}
	s.note(self, stats.Groups)
	s.cover(append([]object.ShelfID{theAtlas}, stats.Stranded...), ask)
	return s
}

// Restart lists the groups that would stop if a proxy restarted, with 0 for the atlas. Those that
// have stopped already count if it votes in them, since they would be further from a quorum.
func Restart(a *atlas.Atlas, self object.ProxyID, stats *node.Stats, ask Ask) []object.ShelfID {
	now := Take(a, self, stats, ask)
	// A voter that is down counts for less than one that is back and unsure, so this covers both.
	then := *now
	then.restarting = self
	var own, partners []object.ShelfID
	for _, r := range stats.Groups {
		own = append(own, r.ID)
		partners = append(partners, r.Partners...)
	}
	then.cover(slices.Concat(own, partners), ask)
	now.groups = then.groups
	stopped, willStop := now.forecast(), then.forecast()
	return slices.DeleteFunc(willStop, func(id object.ShelfID) bool { return slices.Contains(stopped, id) && !slices.Contains(own, id) })
}

// cover asks the voters of some more groups. Each question takes a connection, so all proxies
// are asked only if the atlas cannot give permits, when every shelf is in doubt.
func (s *Survey) cover(groups []object.ShelfID, ask Ask) {
	inUse := append([]object.ShelfID{theAtlas}, Shelves(s.atlas)...)
	s.groups = slices.DeleteFunc(slices.Clone(inUse), func(id object.ShelfID) bool {
		return !slices.Contains(groups, id) && !slices.Contains(s.groups, id)
	})
	s.askVoters(ask)
	if s.quorum(theAtlas) != "" || s.outnumbered {
		s.groups = inUse
		s.askNew(s.members(), ask)
		s.askVoters(ask)
	}
}

// askVoters goes on until the answers name no voter that the atlas has not.
func (s *Survey) askVoters(ask Ask) {
	for more := true; more; {
		var voters []object.ProxyID
		for _, id := range s.groups {
			voters = slices.Concat(voters, s.atlas.Members(id), slices.Concat(s.voters(id)...))
		}
		more = s.askNew(voters, ask)
	}
}

// askNew asks those of some proxies that have not been asked, and reports whether there were any.
func (s *Survey) askNew(ids []object.ProxyID, ask Ask) bool {
	var fresh []object.ProxyID
	for _, id := range ids {
		if _, asked := s.answered[id]; !asked && !s.removed(id) {
			s.answered[id] = false
			fresh = append(fresh, id)
		}
	}
	if len(fresh) == 0 {
		return false
	}
	for id, replicas := range ask(fresh) {
		s.note(id, replicas)
	}
	return true
}

func (s *Survey) note(proxy object.ProxyID, replicas []node.ReplicaState) {
	s.answered[proxy] = true
	for _, r := range replicas {
		if s.replicas[r.ID] == nil {
			s.replicas[r.ID] = map[object.ProxyID]node.ReplicaState{}
		}
		s.replicas[r.ID][proxy] = r
	}
}

// Answered reports whether a proxy has answered, and whether it was asked at all.
func (s *Survey) Answered(id object.ProxyID) (answered, asked bool) {
	answered, asked = s.answered[id]
	return answered, asked
}

// silent lists the proxies that have been asked in vain.
func (s *Survey) silent() []object.ProxyID {
	return slices.DeleteFunc(s.members(), func(id object.ProxyID) bool {
		answered, asked := s.Answered(id)
		return answered || !asked
	})
}

// Shelves lists the shelves that should be serving.
func Shelves(a *atlas.Atlas) (ids []object.ShelfID) {
	for i := range a.Shelves {
		if s := &a.Shelves[i]; s.State != atlas.Creating && !s.Ended() {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

func (s *Survey) removed(id object.ProxyID) bool {
	p := s.atlas.Proxy(id)
	return p != nil && p.State == atlas.Removed
}

// members lists the proxies that have not been removed.
func (s *Survey) members() (ids []object.ProxyID) {
	for _, p := range s.atlas.Proxies {
		if p.State != atlas.Removed {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// voters has a group's voters by its longest log, in two sets while they are being swapped. The
// atlas's plan is only the last resort, since a group without a leader cannot adopt it.
func (s *Survey) voters(group object.ShelfID) [][]object.ProxyID { return s.newestState(group).Voters }

func (s *Survey) newestState(group object.ShelfID) replica.State {
	newest := replica.State{Voters: [][]object.ProxyID{s.atlas.Voters}}
	if group != theAtlas {
		newest.Voters = [][]object.ProxyID{s.atlas.Shelf(group).Voters}
	}
	for _, r := range s.replicas[group] {
		if r.Applied > newest.Applied {
			newest = r.State
		}
	}
	return newest
}

// emptyVoter finds the voter whose empty replica may complete "all voters", or returns 0. Only one may.
func (s *Survey) emptyVoter(group object.ShelfID) object.ProxyID {
	for _, id := range slices.Concat(s.voters(group)...) {
		if r, has := s.replicas[group][id]; has && id != s.restarting && r.Applied == 0 && !r.Frozen {
			return id
		}
	}
	return 0
}

// present reports whether a proxy has a replica that can vote, and is not empty.
func (s *Survey) present(group object.ShelfID, proxy object.ProxyID) bool {
	r := s.replicas[group][proxy]
	return proxy != s.restarting && r.Applied > 0 && !r.Frozen
}

// leader finds the replica that leads a group. Its proxy is 0 if there is none.
func (s *Survey) leader(group object.ShelfID) (proxy object.ProxyID, state node.ReplicaState) {
	for id, r := range s.replicas[group] {
		if r.Leader == id && (proxy == 0 || r.Applied > state.Applied) {
			proxy, state = id, r
		}
	}
	return proxy, state
}
