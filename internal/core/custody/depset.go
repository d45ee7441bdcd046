package custody

import "github.com/halden-market/fletch/internal/core/object"

// depSet is objects that uncommitted operations have tied together, directly or
// through others. A letter that tells of one of them implies all those operations,
// and no others: the rest of its entry is committed too, but nobody can know that
// yet. So only reads of a knot's objects need wait for what a courier has told.
//
// Knots merge, and never split. An object leaves its knot when its last operation commits.
type depSet struct {
	merged *depSet
	// exposed is the last entry in which a courier may have told of it.
	exposed uint64
}

func (n *depSet) root() *depSet {
	for n.merged != nil {
		n = n.merged
	}
	return n
}

// Union notes that the next entry has an operation on some objects. It touches them all.
func (k *Leader) Union(keys []object.Key) {
	tied := k.depSetOf(keys[0])
	for _, key := range keys {
		k.Touch(key)
		if n := k.depSets[key]; n != nil && n.root() != tied {
			n = n.root()
			n.merged, tied.exposed = tied, max(tied.exposed, n.exposed)
		}
		k.depSets[key] = tied
	}
}

// depSetOf finds or begins the knot of an object that the next entry touches.
func (k *Leader) depSetOf(key object.Key) *depSet {
	if k.depSets[key] == nil {
		k.depSets[key] = &depSet{}
	}
	return k.depSets[key].root()
}

// Exposed reports whether others may know of commits to an object that Committed lacks.
func (k *Leader) Exposed(key object.Key) bool {
	if k.courierBatches.exposed <= k.recognized {
		return false
	}
	n := k.depSets[key]
	return n != nil && n.root().exposed > k.recognized
}

// AwaitExposed calls then once Committed has all that others may know of now, which may be at once.
func (k *Leader) AwaitExposed(then func()) {
	if k.courierBatches.exposed <= k.recognized {
		then()
		return
	}
	b := k.flying[k.courierBatches.exposed-k.recognized-1]
	b.then = append(b.then, then)
}
