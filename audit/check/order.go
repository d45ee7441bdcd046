package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// An edge says that one node must come before another, because of a key or (if that is empty) of time.
type edge struct {
	to  int
	key string
}

// A graph has a node for each event, and then one for each instant at which an event ended.
type graph [][]edge

// order checks strict serializability: what must precede what may have no cycle.
func (c *checker) order() {
	g := make(graph, 2*len(c.events))
	g.addTime(c.events)
	for key, h := range c.keys {
		g.addKey(key, h)
	}
	var story strings.Builder
	for _, step := range g.cycle() {
		if step.to < len(c.events) {
			fmt.Fprintf(&story, "\n      before (%s) %v", cmp.Or(step.key, "in time"), c.events[step.to])
		}
	}
	if story.Len() > 0 {
		c.Broke(OneOrder, "the last of these would have to be%s", story.String())
	}
}

func (g graph) addTime(events []*event) {
	byEnd := slices.SortedFunc(slices.Values(events), func(a, b *event) int { return cmp.Compare(a.end, b.end) })
	for i, e := range byEnd {
		instant := len(events) + i
		g[e.node] = append(g[e.node], edge{to: instant})
		if i > 0 {
			g[instant-1] = append(g[instant-1], edge{to: instant})
		}
		if ended := sort.Search(len(byEnd), func(j int) bool { return byEnd[j].end >= e.start }); ended > 0 {
			last := len(events) + ended - 1
			g[last] = append(g[last], edge{to: e.node})
		}
	}
}

func (g graph) addKey(key string, h *history) {
	before := func(a, b *event) {
		if a != nil && a != b {
			g[a.node] = append(g[a.node], edge{b.node, key})
		}
	}
	for i, s := range h.states {
		for _, reader := range s.readers {
			before(s.writer, reader)
		}
		if i+1 < len(h.states) {
			next := h.states[i+1].writer
			before(s.writer, next)
			for _, reader := range s.readers {
				before(reader, next)
			}
		}
	}
}

// cycle returns the edges of some cycle, or nil.
func (g graph) cycle() []edge {
	const open, done = 1, 2
	marks := make([]byte, len(g))
	var visit func(node int) int
	visit = func(node int) int {
		marks[node] = open
		for _, e := range g[node] {
			if marks[e.to] == open {
				return e.to
			}
			if marks[e.to] != done {
				if found := visit(e.to); found >= 0 {
					return found
				}
			}
		}
		marks[node] = done
		return -1
	}
	for node := range g {
		if marks[node] == 0 {
			if found := visit(node); found >= 0 {
				return g.shortestCycle(found)
			}
		}
	}
	return nil
}

func (g graph) shortestCycle(through int) []edge {
	back := map[int]edge{}
	for queue := []int{through}; len(queue) > 0; queue = queue[1:] {
		for _, e := range g[queue[0]] {
			if _, seen := back[e.to]; !seen {
				back[e.to] = edge{queue[0], e.key}
				queue = append(queue, e.to)
			}
		}
	}
	var path []edge
	for node := through; node != through || path == nil; node = back[node].to {
		path = append(path, edge{node, back[node].key})
	}
	slices.Reverse(path)
	return path
}

// A life is what matters of a key that comes and goes: its version, and the highest that it ever had.
type life struct{ now, highest uint64 }

// comingAndGoing searches for an order of each key that was ever deleted. Its versions do not give
// one: every absence is version 0.
func (c *checker) comingAndGoing() {
	for key, h := range c.keys {
		if !h.deleted {
			continue
		}
		ops := make([]porcupine.Operation, len(h.events))
		for i, e := range h.events {
			ops[i] = porcupine.Operation{Input: e, Call: int64(e.start), Return: int64(e.end)}
		}
		c.Counts["operations on keys that come and go"] += len(ops)
		model := porcupine.Model{
			Init: func() any { return life{} },
			Step: func(l, e, _ any) (bool, any) { return l.(life).step(e.(*event), key) },
		}
		if verdict := porcupine.CheckOperationsTimeout(model, ops, time.Minute); verdict != porcupine.Ok {
			c.Broke(OneOrder, "the creations and deletions of %s have no order (%s)", key, verdict)
		}
	}
}

func (l life) step(e *event, key string) (bool, life) {
	if seen, ok := e.saw[key]; ok && seen.Version != l.now {
		return false, l
	}
	switch written, ok := e.wrote[key]; {
	case !ok:
		return true, l
	case written.Version == 0:
		return true, life{0, l.highest}
	default:
		return written.Version > l.highest && (l.now == 0 || written.Version == l.now+1), life{written.Version, written.Version}
	}
}
