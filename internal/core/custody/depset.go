package custody

import "github.com/halden-market/fletch/internal/core/object"

// depSet is a dependency set: objects that uncommitted operations have used together,
// directly or through others. A message about one of them reveals all those operations,
// and no others. The rest of its entry has committed too, but nobody can know that yet.
// So only reads of the set's objects need wait for what a courier has sent.
type depSet struct {
	parent *depSet // nil in a root
	// exposed, in a root, is the last entry in which a courier may have revealed the set.
	exposed uint64
}

func (s *depSet) root() *depSet {
	for s.parent != nil {
		s = s.parent
	}
	return s
}

// expose records that a courier may reveal the set as it is in an entry.
func (s *depSet) expose(entry uint64) {
	root := s.root()
	root.exposed = max(root.exposed, entry)
}

// depSets is a union-find over the objects of uncommitted operations and courier
// messages. Sets merge and never split. An object leaves its set when the last entry
// that touched it commits.
type depSets map[object.Key]*depSet

// find returns the root of an object's set, and makes a set if it has none.
func (d depSets) find(key object.Key) *depSet {
	s := d[key]
	if s == nil {
		s = &depSet{}
		d[key] = s
	}
	return s.root()
}

// union merges the sets of some objects. A newcomer joins a set that exists. If that joined
// the newcomer's instead, each operation on a hot object would make the path to its root longer.
func (d depSets) union(keys []object.Key) {
	var merged *depSet
	before := make([]*depSet, 0, object.MaxKeys)
	for _, key := range keys {
		s := d[key]
		before = append(before, s)
		switch {
		case s == nil:
		case merged == nil:
			merged = s.root()
		case s.root() != merged:
			s = s.root()
			s.parent = merged
			merged.exposed = max(merged.exposed, s.exposed)
		}
	}
	if merged == nil {
		merged = &depSet{}
	}
	for i, key := range keys {
		if before[i] != merged {
			d[key] = merged
		}
	}
}

// exposed is the last entry in which a courier may have revealed an object, or 0.
func (d depSets) exposed(key object.Key) uint64 {
	if s := d[key]; s != nil {
		return s.root().exposed
	}
	return 0
}

func (d depSets) remove(key object.Key) { delete(d, key) }
