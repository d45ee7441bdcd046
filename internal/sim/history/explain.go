package history

import (
	"fmt"
	"slices"
	"strings"
)

const stuckShown = 8

// noteDeadEnd describes why nothing can move, if the search never got this far.
// Wrong guesses tend to end early, so the furthest dead end is the telling one.
func (s *search) noteDeadEnd(blame keySet) {
	stuck := s.stuck(blame)
	if i := slices.IndexFunc(stuck, func(o opNum) bool { return s.obstacle(o) < 0 && s.determined(o) }); i >= 0 {
		s.proved = true
		s.furthest = Violation{Mismatch, "in every order" + s.describeMismatch(stuck[i])}
		return
	}
	if s.furthest.Kind != "" && s.made <= s.furthestMoves {
		return
	}
	var wrong, waiting []string
	for _, o := range stuck {
		if i := s.obstacle(o); i >= 0 {
			waiting = append(waiting, s.describeWait(o, i))
		} else {
			wrong = append(wrong, s.describeMismatch(o))
		}
	}
	kind := NoOrder
	if len(wrong) > 0 {
		kind = Mismatch
	}
	lines := slices.Concat(wrong, waiting)
	s.furthestMoves, s.wasted = s.made, 0
	s.advance(s.choices)
	s.furthest = Violation{kind, fmt.Sprintf("after %d operations in order, none of these can be next%s",
		s.made, strings.Join(lines[:min(len(lines), stuckShown)], ""))}
}

// stuck lists the operation that is due and those of known outcome on the blamed
// keys, most urgent first.
func (s *search) stuck(blame keySet) []opNum {
	ops := []opNum{s.byDeadline[s.due]}
	for k := range blame {
		for _, l := range []list{absent, present} {
			for t := range s.next(k, l, s.admitted) {
				ops = append(ops, t.op)
			}
		}
	}
	slices.SortFunc(ops, s.compareDeadlines)
	return slices.Compact(ops)
}

func (s *search) describeWait(o opNum, i int) string {
	k := s.keys(o)[i]
	c := &s.cells[k]
	state := fmt.Sprintf("at version %d", c.high)
	if c.value.Version == 0 {
		state = fmt.Sprintf("absent, with versions up to %d used", c.high)
	}
	text := fmt.Sprintf("\n    %s\n  finds %s %s", s.load(o), s.names[k], state)
	if first, last, must := s.mustStayAbsent(k, s.lowest(k)); must && c.value.Version == 0 && s.version(o, i) != 0 {
		return text + fmt.Sprintf(", and once created it would have to be absent for\n      %s\n    and yet live on until\n      %s", s.load(first), s.load(last))
	}
	if rest := s.rest(k, present); len(rest) > 0 && rest[0].op != o {
		text += fmt.Sprintf("; still to come is %s", s.load(rest[0].op))
	}
	return text
}

func (s *search) describeMismatch(o opNum) string {
	t := s.try(o)
	m, _ := s.match(&t)
	op := s.load(o)
	replayed := evaluate(op, t.before, s.options.Call).Outcome
	var inputs strings.Builder
	for i, value := range t.before {
		fmt.Fprintf(&inputs, "\n      %s: %s (digest %016x)", op.Keys[i], describeValue(value), hash(value.JSON))
		version := m.after[i].Version
		if version == created {
			version = s.cells[s.keys(o)[i]].high + 1
		}
		replayed.Versions = append(replayed.Versions, version)
	}
	return fmt.Sprintf("\n    %s\n  but its replay %s, from%s", op, describeOutcome(&replayed), &inputs)
}

func (s *search) verdict() Violation {
	if s.proved || len(s.choices) == 0 && !s.forgot && !s.skipped {
		return s.furthest
	}
	return Violation{Undecided, "too many orders to try; in the best of them, " + s.furthest.Message}
}
