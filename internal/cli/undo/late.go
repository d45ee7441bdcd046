package undo

import (
	"slices"

	"github.com/halden-market/fletch/client"
)

// noteLate takes the changes that have come after the first reading. Shelves are not read in step, so that may have had a key's change without an earlier one.
// An earlier one that is to be undone brings the rest of its operation along, and so the earlier changes of those keys in turn. The others are left for another run.
func (r *Revert) noteLate(byName map[string]*Key, late []client.FeedChange) {
	slices.SortFunc(late, func(a, b client.FeedChange) int { return b.At.Compare(a.At) }) // so that few rounds are needed
	begun := map[string]bool{}                                                            // operations
	for left := -1; left != len(late); {
		left = len(late)
		late = slices.DeleteFunc(late, func(c client.FeedChange) bool {
			k, undone := byName[c.Key], r.undoes(&c)
			if earlier := k != nil && c.Version < k.Last; !earlier && (!undone || !begun[c.Operation]) {
				return false
			}
			if k == nil {
				k = &Key{Key: c.Key}
				byName[c.Key] = k
			}
			if k.note(&c, undone); undone && c.Operation != "" {
				begun[c.Operation] = true
			}
			return true
		})
	}
}
