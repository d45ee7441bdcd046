package custody

import "github.com/halden-market/fletch/internal/object"

// knot is objects that uncommitted operations have tied together, directly or
// through others. A letter that tells of one of them implies all those operations,
// and no others: the rest of its entry is committed too, but nobody can know that
// yet. So only reads of a knot's objects need wait for what a courier has told.
//
// Knots merge, and never split. An object leaves its knot when its last operation commits.
type knot struct {
	merged *knot
	// exposed is the last entry in which a courier may have told of it.
	exposed uint64
}

func (n *knot) root() *knot {
	for n.merged != nil {
		n = n.merged
	}
	return n
}

// Tie notes that the next entry has an operation on some objects. It touches them all.
func (k *Keeper) Tie(keys []object.Key) {
	tied := k.knotOf(keys[0])
	for _, key := range keys {
		k.Touch(key)
		if n := k.knots[key]; n != nil && n.root() != tied {
			n = n.root()
			n.merged, tied.exposed = tied, max(tied.exposed, n.exposed)
		}
		k.knots[key] = tied
	}
}

// knotOf finds or begins the knot of an object that the next entry touches.
func (k *Keeper) knotOf(key object.Key) *knot {
	if k.knots[key] == nil {
		k.knots[key] = &knot{}
	}
	return k.knots[key].root()
}

// Exposed reports whether others may know of commits to an object that Committed lacks.
func (k *Keeper) Exposed(key object.Key) bool {
	if k.pouches.exposed <= k.recognized {
		return false
	}
	n := k.knots[key]
	return n != nil && n.root().exposed > k.recognized
}

// CatchUp calls then once Committed has all that others may know of now, which may be at once.
func (k *Keeper) CatchUp(then func()) {
	if k.pouches.exposed <= k.recognized {
		then()
		return
	}
	b := k.flying[k.pouches.exposed-k.recognized-1]
	b.then = append(b.then, then)
}
