package sim

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/watch"
)

// states has each key's committed states, in order, which is what watchers are held to.
type states map[object.Key][]loggedState

type loggedState struct {
	// An entry has only the last of its writes to a key. First is the version of the first.
	first, version object.Version
	exists         bool
	value          uint64 // its hash
	rank           int    // of the next receipt. See checker.ranks
	// toldAt is when a client was first told of a write that had this state or a later one. The
	// commit would be too early: a courier may have applied it, and told only of other objects.
	toldAt time.Duration
}

// note takes an object that has just changed from some version.
func (w *checker) note(o *object.Object, before object.Version) {
	w.states[o.Key] = append(w.states[o.Key], loggedState{before + 1, o.Version, o.Exists(), xxhash.Sum64(o.Value), len(w.ranks), never})
}

// acknowledge takes the news that a client has been told of a write's success.
func (w *checker) acknowledge(op *object.Operation, now time.Duration) {
	rank, ran := w.ranks[op.ID]
	for _, key := range op.Keys[:op.Writes] {
		log := w.states[key]
		for i := len(log) - 1; ran && i >= 0 && log[i].toldAt == never; i-- {
			if log[i].rank <= rank {
				log[i].toldAt = now
			}
		}
	}
}

// after lists the states of a key that follow a version.
func (ss states) after(key object.Key, version object.Version) []loggedState {
	i, _ := slices.BinarySearchFunc(ss[key], version, func(s loggedState, version object.Version) int {
		if s.version <= version {
			return -1
		}
		return 1
	})
	return ss[key][i:]
}

// applyAndNote applies a change, and records the states that it makes.
func (w *checker) applyAndNote(id object.ShelfID, change *shelf.Change) {
	s := w.log(id).state
	if w.stores(s, change) {
		return
	}
	var before object.Version
	if change.Write != nil && s.Objects.Has(change.Write.Key) {
		before = s.Objects.Get(change.Write.Key).Version
	}
	w.apply(id, change)
	if change.Write != nil {
		w.note(s.Objects.Get(change.Write.Key), before)
	}
}

// mustHaveCommitted checks a state that a watcher is shown. The values that an entry leaves out
// are for the history's checker to judge, which sees these states as reads.
func (c *Cluster) mustHaveCommitted(shown *watch.Copy) {
	log, later := c.checker.states[shown.Key], c.checker.states.after(shown.Key, shown.Version)
	var last loggedState
	if earlier := log[:len(log)-len(later)]; len(earlier) > 0 {
		last = earlier[len(earlier)-1]
	}
	switch {
	case len(later) > 0 && later[0].first <= shown.Version:
	case shown.Exists() && last.version == shown.Version && last.value == xxhash.Sum64(shown.Value):
	case !shown.Exists() && (!last.exists || c.checker.unproved[shown.Key]):
	case c.forked():
	default:
		violate("a watcher is shown %s, and the logs have %s", brief(shown), brief(last))
	}
}

// mustBeNewest checks that no later state than one had been acknowledged before some time.
func (c *Cluster) mustBeNewest(state *watch.Copy, at time.Duration, whose string) {
	for _, next := range c.checker.states.after(state.Key, state.Version) {
		if next.toldAt >= at || c.forked() {
			return
		}
		if next.exists || state.Exists() {
			violate("%s has %s as of %v, though version %d was acknowledged at %v", whose, brief(state), at, next.version, next.toldAt)
		}
	}
}
