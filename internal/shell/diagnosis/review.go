package diagnosis

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
)

// Review sorts the proxies by what an operator's word for their disks would do. Each list has names, in order.
type Review struct {
	// Stopped names the groups that wait for such a word, and is empty if there is none.
	Stopped string `json:"stopped"`
	// Unsure are the restarted voters of those groups, but for the Copies and the Refuted.
	Unsure []string `json:"unsure"`
	// Copies run on data folders that they know to have been copied.
	Copies []string `json:"copies"`
	// Refuted vote in a group of which a witness knows a write that none of them has. So some of them run on old disks.
	Refuted []string `json:"refuted"`
	// Silent do not answer. If a disk is old after all, only they could have shown it.
	Silent []string `json:"silent"`

	wentBack []object.ShelfID
}

// ReviewDisks asks all proxies about all groups.
func ReviewDisks(a *atlas.Atlas, self object.ProxyID, stats *node.Stats, ask Ask) Review {
	s := Take(a, self, stats, ask)
	s.askNew(s.members(), ask)
	s.cover(append(Shelves(a), theAtlas), ask)
	stopped := s.stopped()
	wentBack := slices.DeleteFunc(slices.Clone(stopped[OldDisks]), func(id object.ShelfID) bool { return !s.wentBack(id) })
	waiting := slices.DeleteFunc(slices.Concat(stopped[UnsureDisk], stopped[OldDisks]), func(id object.ShelfID) bool { return s.wentBack(id) || s.diverged(id) })
	slices.Sort(waiting)
	refuted := s.votersWho(wentBack, s.present)
	copies := s.votersWho(waiting, s.onCopy)
	unsure := s.votersWho(waiting, func(group object.ShelfID, id object.ProxyID) bool {
		return s.present(group, id) && !s.replicas[group][id].Sure && !slices.Contains(refuted, id) && !slices.Contains(copies, id)
	})
	return Review{
		Stopped: nameGroups(waiting), Unsure: s.names(unsure), Copies: s.names(copies), Refuted: s.names(refuted), Silent: s.names(s.silent()),
		wentBack: wentBack,
	}
}

// Objection says why it did not help to confirm some disks, or is empty.
func (r Review) Objection(confirmed ...string) string {
	if !slices.ContainsFunc(confirmed, func(name string) bool { return slices.Contains(r.Refuted, name) }) {
		return ""
	}
	return "that does not help " + nameGroups(r.wentBack) + ": another proxy knows of confirmed writes that no voter which answers has. So some of " +
		enumerate(r.Refuted) + " run on OLD COPIES of their disks. See `fletch status`"
}
