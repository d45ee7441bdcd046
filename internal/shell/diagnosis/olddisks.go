package diagnosis

import (
	"slices"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// wentBack reports whether even the longest log of the voters that answer lacks a committed entry.
// If those are a quorum, one of them has had it, and so runs on an old disk.
func (s *Survey) wentBack(group object.ShelfID) bool {
	var longest node.ReplicaState
	for _, id := range slices.Concat(s.voters(group)...) {
		r := s.replicas[group][id]
		if order := r.Last.Compare(longest.Last); s.present(group, id) && (order > 0 || order == 0 && r.Refuted) {
			longest = r
		}
	}
	return longest.Refuted
}

// awaitedWitnesses lists the silent proxies that some groups' voters wait for.
func (s *Survey) awaitedWitnesses(groups ...object.ShelfID) (ids []object.ProxyID) {
	for _, group := range groups {
		for _, r := range s.replicas[group] {
			ids = append(ids, r.Awaited...)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), s.removed)
}

func (s *Survey) explainOldDisks(groups []object.ShelfID) client.Outage {
	voters := s.votersWho(groups, func(object.ShelfID, object.ProxyID) bool { return true })
	outage := client.Outage{
		Problem: "Another proxy knows of confirmed writes that no voter which answers has. So most of these run on OLD COPIES of their disks: " + s.nameProxies(voters) + ".",
		Advice:  "If any of them has a newer disk, start it on that, which loses nothing. `fletch confirm-disk` does not help. ",
	}
	switch {
	case groups[0] == theAtlas:
		outage.Advice += "Otherwise give the atlas new voters. It goes on from the newest copy that any proxy has. " + orByFolder
		outage.Commands = []string{s.recoverAtlasCommand()}
	case s.cause(theAtlas) != "":
		outage.Advice += "Otherwise cure the atlas first, and then ask again."
	default:
		outage.Advice += "Otherwise revive the objects from the old copies, which LOSES the writes since they were made:"
		outage.Commands = []string{recoverCommand(groups)}
	}
	return outage
}
