package custody

// depSet is a dependency set: objects that uncommitted operations have used together,
// directly or through others. A message about one of them reveals all those operations,
// and no others. The rest of its entry has committed too, but nobody can know that yet.
// So only reads of the set's objects need wait for what a courier has sent, unless the shelf has a change feed (see courier.fed).
//
// The sets are a union-find: they merge and never split. An object leaves its set when its history ends.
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

// depSet returns the root of an object's set, and makes a set if it has none.
func (h *history) depSet() *depSet {
	if h.set == nil {
		h.set = &depSet{}
	}
	return h.set.root()
}

// union merges the sets of some objects. A newcomer joins a set that exists. If that joined
// the newcomer's instead, each operation on a hot object would make the path to its root longer.
func union(objects ...*history) {
	var merged *depSet
	for _, h := range objects {
		switch s := h.set; {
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
	for _, h := range objects {
		h.set = merged
	}
}

// exposed is the last entry in which a courier may have revealed an object, or 0. The history may be nil.
func (h *history) exposed() uint64 {
	if h == nil || h.set == nil {
		return 0
	}
	return h.set.root().exposed
}
