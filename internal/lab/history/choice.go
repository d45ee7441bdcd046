package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/halden-market/fletch/internal/object"
)

// patience is how many steps the search spends on wrong guesses, without getting
// further than before, until it gives up. Counting steps, not time, makes its
// verdict the same on every run.
const patience = 10_000_000

// chooser is the part of the search that guesses, and takes guesses back.
type chooser struct {
	hint    func(object.OpID) int
	choices []choice
	// trail has the moves since the first choice, and saved the cells that they
	// overwrote. Without choices both stay empty.
	trail []opNum
	saved []cell
	// digest identifies the state, and hopeless has the states that led nowhere.
	digest   uint64
	hopeless map[uint64]keySet
	// regrets counts the times that each operation was a wrong guess. Going back
	// undoes later choices that had been put right, and this keeps their lessons.
	regrets          map[opNum]int
	wasted, patience int
	// furthest describes the dead end that came after the most moves.
	furthest      Violation
	furthestMoves int
}

// keySet is what a dead end is blamed on: no state can be completed that has
// these keys as they are, and the same operations pending on them.
type keySet map[keyNum]struct{}

// choice is a state with no safe move.
type choice struct {
	moves []move
	tried int
	// partial says that operations of unknown outcome have not been considered.
	// Most never happened, so they are the last resort.
	partial bool
	blame   keySet

	trail, due int
	admitted   opNum
	digest     uint64
}

// choose makes a move that may be wrong. At a dead end it returns the blame.
func (s *search) choose() keySet {
	if blame, known := s.hopeless[s.digest]; known {
		return maps.Clone(blame)
	}
	c := choice{trail: len(s.trail), due: s.due, admitted: s.admitted, digest: s.digest}
	s.survey(&c, false)
	m, ok := s.nextMove(&c)
	if !ok {
		s.noteDeadEnd(c.blame)
		return c.blame
	}
	if len(s.choices) > 0 || len(c.moves) > 1 || c.partial {
		s.choices = append(s.choices, c)
	}
	s.make(m)
	return nil
}

func (s *search) nextMove(c *choice) (move, bool) {
	if c.tried == len(c.moves) && c.partial {
		s.survey(c, true)
	}
	if c.tried == len(c.moves) {
		return move{}, false
	}
	c.tried++
	return c.moves[c.tried-1], true
}

// survey adds to a choice the moves that matter to the operation that is due:
// those that could be the next on a key that it depends on, directly or through
// one another. All other moves commute with these, and can wait.
func (s *search) survey(c *choice, withUnknown bool) {
	var found []move
	keys, met := keySet{}, map[opNum]bool{s.byDeadline[s.due]: true}
	c.partial = false
	for queue := []opNum{s.byDeadline[s.due]}; len(queue) > 0; queue = queue[1:] {
		moves, depends := s.movesOf(queue[0])
		found = append(found, moves...)
		for _, k := range depends {
			if _, seen := keys[k]; seen {
				continue
			}
			keys[k] = struct{}{}
			for l := range lists {
				for t := range s.next(k, l, s.admitted) {
					if l == unknown && !withUnknown {
						c.partial = true
						break
					}
					if !met[t.op] {
						met[t.op], queue = true, append(queue, t.op)
					}
				}
			}
		}
	}
	if withUnknown {
		s.wasted += len(met)
	}
	found = slices.DeleteFunc(found, func(m move) bool {
		return slices.ContainsFunc(c.moves, func(tried move) bool { return tried.op == m.op })
	})
	slices.SortStableFunc(found, s.compareMoves)
	c.moves, c.blame = append(c.moves, found...), union(c.blame, keys)
}

// compareMoves puts the likelier guess first.
func (s *search) compareMoves(a, b move) int {
	hinted := 0
	if s.hint != nil {
		hinted = cmp.Compare(s.hint(s.ops[a.op].ID), s.hint(s.ops[b.op].ID))
	}
	return cmp.Or(hinted, cmp.Compare(s.regrets[a.op], s.regrets[b.op]), s.compareDeadlines(a.op, b.op))
}

// movesOf returns what an operation can do now, and the keys that this depends on.
func (s *search) movesOf(o opNum) ([]move, []keyNum) {
	keys := s.keys(o)
	if s.ops[o].outcome == nil {
		t := s.try(o)
		return s.guesses(&t), keys
	}
	if i := s.obstacle(o); i >= 0 {
		return nil, keys[i : i+1]
	}
	t := s.try(o)
	if m, ok := s.match(&t); ok {
		return []move{m}, keys
	}
	return nil, keys
}

// backtrack goes back to the latest choice that has to do with a dead end and
// has a move left, and makes that move.
func (s *search) backtrack(blame keySet) bool {
	for len(s.choices) > 0 && s.wasted < s.patience {
		c := &s.choices[len(s.choices)-1]
		guilty := false
		for len(s.trail) > c.trail {
			guilty = s.takeBack(blame)
		}
		s.due, s.admitted, s.digest = c.due, c.admitted, c.digest
		if guilty {
			blame = union(blame, c.blame)
			c.blame = blame
			if m, ok := s.nextMove(c); ok {
				s.regrets[c.moves[c.tried-2].op]++
				s.make(m)
				return true
			}
			blame = c.blame
		}
		s.hopeless[s.digest] = blame // which may grow later, and stays true
		s.choices = s.choices[:len(s.choices)-1]
	}
	return false
}

// remember prepares for taking back a move that is about to be made.
func (s *search) remember(m move) {
	if len(s.choices) == 0 {
		return
	}
	s.trail = append(s.trail, m.op)
	s.digest ^= mix(uint64(m.op) + 1)
	for i, k := range s.keys(m.op) {
		c := s.cells[k]
		s.saved = append(s.saved, c)
		if after := m.after[i]; after.Version != c.value.Version {
			s.digest ^= c.digest(k) ^ cell{value: after, high: max(c.high+1, after.Version)}.digest(k)
		}
	}
}

// takeBack undoes the last move. If that touched a blamed key it is guilty, and
// brings its other keys into the blame.
func (s *search) takeBack(blame keySet) (guilty bool) {
	o := s.trail[len(s.trail)-1]
	keys := s.keys(o)
	saved := s.saved[len(s.saved)-len(keys):]
	s.trail, s.saved = s.trail[:len(s.trail)-1], s.saved[:len(s.saved)-len(keys)]
	s.done[o] = false
	s.made--
	s.wasted++
	for i, k := range keys {
		s.cells[k] = saved[i]
		_, blamed := blame[k]
		guilty = guilty || blamed
	}
	if guilty {
		for _, k := range keys {
			blame[k] = struct{}{}
		}
	}
	return guilty
}

func (c cell) digest(k keyNum) uint64 {
	return mix(mix(mix(^uint64(k))+uint64(c.high)) + hash(c.value.JSON))
}

// mix is the finalizer of SplitMix64.
func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// union may change and return either set.
func union(a, b keySet) keySet {
	if len(a) < len(b) {
		a, b = b, a
	}
	maps.Copy(a, b)
	return a
}
