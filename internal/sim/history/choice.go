package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const defaultPatience = 10_000_000

// reach is how many moves the search can take back, which bounds its memory. At
// peak that is about half a minute of the history.
const reach = 4_000_000

// chooser is the part of the search that guesses, and takes guesses back.
type chooser struct {
	choices []choice
	// trail has the moves since the first choice, and saved the cells that they
	// overwrote. Without choices both stay empty.
	trail []opNum
	saved []cell
	reach int
	// forgot says that a choice fell out of reach, so running out of choices proves nothing.
	forgot bool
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
	// proved says that no guess had a part in that dead end.
	proved bool
}

// keySet is what a dead end is blamed on: no state can be completed that has
// these keys as they are, and the same operations pending on them.
type keySet map[keyNum]struct{}

// choice is a state with no safe move.
type choice struct {
	// candidates are yet to be replayed, the likeliest first, and moves are the
	// untried ones of the last that was. considered has all that were ever candidates.
	candidates []candidate
	moves      []move
	considered []opNum
	tried      opNum
	triedAt    uint64
	triedWith  uint64
	likeness   likeness
	// partial says that operations of unknown outcome have been considered only if
	// they fill gaps. Most others never happened, so they are the last resort.
	partial bool
	blame   keySet

	made, due int
	admitted  opNum
	digest    uint64
}

// choose makes a move that may be wrong. At a dead end it returns the blame.
func (s *search) choose() keySet {
	if blame, known := s.hopeless[s.digest]; known {
		return maps.Clone(blame)
	}
	if s.made > s.furthestMoves+calmAfter {
		s.salt = 0
	}
	c := choice{made: s.made, due: s.due, admitted: s.admitted, digest: s.digest, likeness: likeness{}}
	s.survey(&c, false)
	m, ok := s.nextMove(&c)
	if !ok {
		s.noteDeadEnd(c.blame)
		return c.blame
	}
	if len(s.choices) > 0 || len(c.moves)+len(c.candidates) > 0 || c.partial || s.skipped {
		s.choices = append(s.choices, c)
	}
	s.make(m)
	return nil
}

func (s *search) nextMove(c *choice) (move, bool) {
	for len(c.moves) == 0 {
		switch {
		case len(c.candidates) > 0:
			c.moves = s.movesOf(c.candidates[0].op, c)
			c.candidates = c.candidates[1:]
		case c.partial:
			s.survey(c, true)
		default:
			return move{}, false
		}
	}
	m := c.moves[0]
	c.moves = c.moves[1:]
	c.tried = m.op
	c.triedWith = s.readsOf(m.op)
	c.triedAt = s.versionsOf(m.op)
	return m, true
}

// survey adds to a choice the operations that matter to the one that is due:
// those that could be the next on a key that it depends on, directly or through
// one another. All other moves commute with theirs, and can wait.
func (s *search) survey(c *choice, lastResort bool) {
	var found []candidate
	keys, met := keySet{}, map[opNum]bool{}
	var queue []opNum
	meet := func(o opNum) {
		if !met[o] {
			met[o] = true
			queue = append(queue, o)
		}
	}
	c.partial = false
	for meet(s.byDeadline[s.due]); len(queue) > 0; queue = queue[1:] {
		o := queue[0]
		depends := s.keys(o)
		switch next, i := s.candidate(o); {
		case i >= 0:
			depends = depends[i : i+1]
		case !s.known(o) && next.needed == nil && !lastResort:
			c.partial = true
			continue
		default:
			found = append(found, next)
		}
		for _, k := range depends {
			if _, seen := keys[k]; seen {
				continue
			}
			keys[k] = struct{}{}
			for _, l := range []list{absent, present} {
				for t := range s.next(k, l, s.admitted) {
					meet(t.op)
				}
			}
			for t := range s.unknowns(k, s.horizon()) {
				meet(t.op)
			}
		}
	}
	if len(s.earliest) > 0 {
		s.wasted += len(met)
	}
	found = slices.DeleteFunc(found, func(f candidate) bool {
		_, before := slices.BinarySearch(c.considered, f.op)
		return before
	})
	if c.partial {
		for _, f := range found {
			c.considered = append(c.considered, f.op)
		}
		slices.Sort(c.considered)
	}
	slices.SortFunc(found, s.compareCandidates)
	c.candidates = found
	c.blame = union(c.blame, keys)
}

// candidate returns the position of a key whose version keeps an operation from
// running now, or else -1.
func (s *search) candidate(o opNum) (candidate, int) {
	if s.known(o) {
		if i := s.obstacle(o); i >= 0 {
			return candidate{}, i
		}
		return candidate{op: o, needed: []time.Duration{s.urgencyOfAnswered(o)}}, -1
	}
	return s.fit(o)
}

// compareCandidates puts the likelier guess first.
func (s *search) compareCandidates(a, b candidate) int {
	if hint := s.options.Hint; hint != nil {
		if c := cmp.Compare(hint(s.load(a.op).ID), hint(s.load(b.op).ID)); c != 0 {
			return c
		}
	}
	return cmp.Or(cmp.Compare(s.handicap(a), s.handicap(b)), compareNeeds(a, b), s.compareDeadlines(a.op, b.op))
}

func (s *search) handicap(c candidate) int {
	if s.hurried() {
		return s.rank(c.op, s.versionsOf(c.op))
	}
	return s.regrets[c.op]
}

// versionsOf digests the versions that an operation's keys have now.
func (s *search) versionsOf(o opNum) (digest uint64) {
	for _, k := range s.keys(o) {
		digest = mix(digest + 1 + uint64(s.cells[k].high))
	}
	return digest
}

// movesOf replays a candidate, and returns what it can do now.
func (s *search) movesOf(o opNum, c *choice) []move {
	t := s.try(o)
	if s.known(o) {
		if m, ok := s.match(&t); ok {
			return []move{m}
		}
		return nil
	}
	s.wasted++
	return slices.DeleteFunc(s.guesses(&t), func(m move) bool {
		if s.refuted(m) {
			return true
		}
		skip := s.hurried() && (s.banned[s.readsOf(o)] || c.likeness.add(s.keys(o), m) || !s.promising(m))
		s.skipped = s.skipped || skip
		return skip
	})
}

// recover gets out of a dead end, and reports whether the search can go on.
func (s *search) recover(blame keySet) bool {
	if s.proved || s.wasted >= s.patience {
		return false
	}
	if i := s.culprit(blame); i >= 0 {
		s.banned[s.choices[i].triedWith] = true
		s.skipped = true
		s.salt = 0
		s.restart(i)
		return true
	}
	if depth := s.stumble(); depth > 0 && len(s.choices) > 0 {
		s.restart(max(len(s.choices)-depth, 0))
		return true
	}
	if from := s.made; s.backtrack(blame) {
		if s.made < from-calmAfter {
			s.salt = 0
		}
		return true
	}
	if len(s.choices) > 0 || !s.nextRound() {
		return false
	}
	clear(s.hopeless)
	return true
}

// culprit looks for the choice behind a dead end on one key: a guess long ago that
// alone wrote the key, and may have read the wrong version of another. It returns its position, or -1.
func (s *search) culprit(blame keySet) int {
	if !s.hurried() || len(blame) != 1 {
		return -1
	}
	for k := range blame {
		touches := s.list(k, unknown)
		if len(touches) > 3 {
			break
		}
		for i, c := range slices.Backward(s.choices) {
			wrote := slices.ContainsFunc(touches, func(t touch) bool { return t.op == c.tried && t.role == writes })
			if wrote && c.triedWith != 0 && c.made < s.made-calmAfter {
				return i
			}
		}
	}
	return -1
}

// readsOf digests an operation and the versions of the keys that it only reads, or is 0 if there are none.
func (s *search) readsOf(o opNum) (digest uint64) {
	for i, k := range s.keys(o) {
		if s.role(o, i) == reads {
			digest = mix(digest + mix(uint64(o)+1) + uint64(s.cells[k].high))
		}
	}
	return digest
}

// restart goes back to the state of a choice, which is then made anew.
func (s *search) restart(to int) {
	c := &s.choices[to]
	for s.made > c.made {
		s.takeBack(nil)
	}
	s.due, s.admitted, s.digest = c.due, c.admitted, c.digest
	s.choices = s.choices[:to]
	if to == 0 || s.skipped {
		clear(s.hopeless)
	}
}

// backtrack goes back to the latest choice that has to do with a dead end and
// has a move left, and makes that move.
func (s *search) backtrack(blame keySet) bool {
	for len(s.choices) > 0 && s.wasted < s.patience {
		c := &s.choices[len(s.choices)-1]
		guilty := false
		for s.made > c.made {
			guilty = s.takeBack(blame)
		}
		s.due, s.admitted, s.digest = c.due, c.admitted, c.digest
		if guilty {
			blame = union(blame, c.blame)
			c.blame = blame
			wrong := c.tried
			if m, ok := s.nextMove(c); ok {
				s.regrets[wrong]++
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
	if len(s.trail) == s.reach {
		s.forget()
	}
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

// forget gives up the oldest choice, and the moves up to the next.
func (s *search) forget() {
	s.forgot = true
	s.choices[0] = choice{}
	s.choices = s.choices[1:]
	if len(s.choices) == 0 {
		s.trail, s.saved = nil, nil
		clear(s.hopeless) // the digest stands still without choices
		return
	}
	for len(s.trail) > s.made-s.choices[0].made {
		s.saved = s.saved[len(s.keys(s.trail[0])):]
		s.trail = s.trail[1:]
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
