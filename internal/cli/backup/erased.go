package backup

import (
	"fmt"
	"maps"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/erasure"
)

// erasedCopies finds the values in a salvage that come from a folder which has missed their erasure, by the word of another folder.
// Only that folder's copies count, since an erasure may name a version beyond its key's last.
type erasedCopies struct {
	erasures map[object.Key][]atlas.Erasure
	done     map[string]atlas.Version // the last erasure of each folder
	// found has the erased versions in the best replica of each shelf.
	found map[object.ShelfID]map[keyVersion]bool
}

type keyVersion struct {
	key     object.Key
	version object.Version
}

func readErasures(dirs []string) (*erasedCopies, error) {
	c := &erasedCopies{map[object.Key][]atlas.Erasure{}, map[string]atlas.Version{}, map[object.ShelfID]map[keyVersion]bool{}}
	for _, dir := range dirs {
		known, done, err := erasure.InFolder(dir)
		if err != nil {
			return nil, fmt.Errorf("%w: remove that file, and erase your keys again after the restore", err)
		}
		c.done[dir] = done
		for _, e := range known {
			c.erasures[e.Key] = append(c.erasures[e.Key], e)
		}
	}
	return c, nil
}

// replace forgets a shelf's former replica. The function that it returns takes the entries of the one in some folder.
func (c *erasedCopies) replace(id object.ShelfID, dir string) func(*backup.Entry) {
	c.found[id] = map[keyVersion]bool{}
	return func(entry *backup.Entry) {
		for _, e := range c.erasures[entry.Key] {
			if e.ID > c.done[dir] && entry.Version <= e.Through && len(entry.Value) > 0 {
				c.found[id][keyVersion{entry.Key, entry.Version}] = true
			}
		}
	}
}

// without passes on a merge's entries without the values that are erased, or that some erasures are under way for.
// Their keys count as lost, since they may have been used again.
func (c *erasedCopies) without(underWay []atlas.Erasure, yield func(*backup.Entry) error, lost func(object.Key)) func(*backup.Entry) error {
	erased := map[keyVersion]bool{}
	for _, found := range c.found {
		maps.Copy(erased, found)
	}
	through := map[object.Key]object.Version{}
	for _, e := range underWay {
		through[e.Key] = e.Through
	}
	return func(e *backup.Entry) error {
		if !erased[keyVersion{e.Key, e.Version}] && (len(e.Value) == 0 || e.Version > through[e.Key]) {
			return yield(e)
		}
		lost(e.Key)
		if len(e.FollowUps) == 0 {
			return nil
		}
		return yield(&backup.Entry{Key: e.Key, FollowUps: e.FollowUps})
	}
}
