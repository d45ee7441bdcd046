package history

import (
	"fmt"
	"slices"
	"strings"
)

// graph says which operations certainly came before which. Its first nodes are
// the operations. The others are junctions, which stand for "all that had been
// answered by some time" or "all that saw some version", and keep the number of
// edges linear.
type graph struct {
	*index
	// The nodes just before node n are earlier[start[n]:start[n+1]].
	start   []int32
	earlier []node
}

type node int32

// checkGraph reports a shortest cycle near the first one that it finds.
func checkGraph(x *index, report *Report) {
	g := newGraph(x)
	o, found := g.findCycle()
	if !found {
		return
	}
	cycle := g.shortestCycle(o)
	for _, other := range cycle[:min(len(cycle), 8)] {
		if shorter := g.shortestCycle(other); len(shorter) < len(cycle) {
			cycle = shorter
		}
	}
	var text strings.Builder
	for i, o := range cycle {
		fmt.Fprintf(&text, "\n    %s\n  comes before the next, because %s", x.load(o), g.reason(o, cycle[(i+1)%len(cycle)]))
	}
	report.Add(Cycle, "each of these %d operations must come before the next, and the last before the first%s", len(cycle), &text)
}

func newGraph(x *index) *graph {
	g := &graph{index: x}
	g.start = make([]int32, len(x.ops)+len(x.byDeadline)+len(x.touches)+2)
	nodes := g.edges(func(_, after node) { g.start[after+2]++ })
	g.start = g.start[:nodes+2]
	accumulate(g.start)
	g.earlier = make([]node, g.start[nodes+1])
	// Filling moves each start, kept one place too far, to where it belongs.
	g.edges(func(before, after node) {
		g.earlier[g.start[after+1]] = before
		g.start[after+1]++
	})
	g.start = g.start[:nodes+1]
	return g
}

// edges lists the edges and returns the number of nodes.
func (g *graph) edges(edge func(before, after node)) node {
	free := g.timeEdges(edge)
	for k := range keyNum(len(g.names)) {
		free = g.versionEdges(k, free, edge)
	}
	return free
}

func (g *graph) timeEdges(edge func(before, after node)) (free node) {
	first := node(len(g.ops))
	for i, o := range g.byDeadline {
		edge(node(o), first+node(i))
		if i > 0 {
			edge(first+node(i-1), first+node(i))
		}
	}
	answered := 0
	for o := range g.ops {
		for answered < len(g.byDeadline) && g.ops[g.byDeadline[answered]].deadline < g.ops[o].sent {
			answered++
		}
		if answered > 0 {
			edge(first+node(answered-1), node(o))
		}
	}
	return first + node(len(g.byDeadline))
}

// versionEdges puts all that left a key at one version before all that left it
// at the next, and each writer before its readers. An absence has a certain
// place only if nothing can have deleted the key.
func (g *graph) versionEdges(k keyNum, free node, edge func(before, after node)) node {
	accounted := !g.hasWriter(k, unknown)
	var previous []touch
	if accounted && !g.hasWriter(k, absent) {
		previous = g.list(k, absent)
	}
	for group := range g.groups(k) {
		if len(previous) > 0 {
			for _, t := range previous {
				edge(node(t.op), free)
			}
			for _, t := range group {
				edge(free, node(t.op))
			}
			free++
		}
		if w, certain := writer(group, accounted); certain {
			for _, t := range group {
				if t.op != w {
					edge(node(w), node(t.op))
				}
			}
		}
		previous = group
	}
	return free
}

func (g *graph) before(n node) []node { return g.earlier[g.start[n]:g.start[n+1]] }

func (g *graph) isOp(n node) bool { return int(n) < len(g.ops) }

// findCycle returns an operation that is on a cycle.
func (g *graph) findCycle() (opNum, bool) {
	const fresh, onPath, cleared = 0, 1, 2
	type step struct {
		node node
		next int32
	}
	state := make([]uint8, len(g.start))
	var path []step
	for root := range node(len(g.ops)) {
		if state[root] == fresh {
			state[root], path = onPath, append(path, step{root, g.start[root]})
		}
		for len(path) > 0 {
			top := &path[len(path)-1]
			if top.next == g.start[top.node+1] {
				state[top.node], path = cleared, path[:len(path)-1]
				continue
			}
			n := g.earlier[top.next]
			top.next++
			switch state[n] {
			case fresh:
				state[n], path = onPath, append(path, step{n, g.start[n]})
			case onPath:
				// Junctions alone form no cycle, so the path's last operation is on it.
				for !g.isOp(path[len(path)-1].node) {
					path = path[:len(path)-1]
				}
				return opNum(path[len(path)-1].node), true
			}
		}
	}
	return 0, false
}

// shortestCycle searches backwards from an operation on a cycle, breadth first,
// passing through junctions at no cost.
func (g *graph) shortestCycle(origin opNum) []opNum {
	seen := make([]bool, len(g.start))
	later := make([]opNum, len(g.ops))
	var stack []node
	for queue := []opNum{origin}; !seen[origin]; queue = queue[1:] {
		for stack = append(stack, g.before(node(queue[0]))...); len(stack) > 0; {
			n := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			switch {
			case seen[n]:
			case g.isOp(n):
				later[n], queue = queue[0], append(queue, opNum(n))
			default:
				stack = append(stack, g.before(n)...)
			}
			seen[n] = true
		}
	}
	cycle := []opNum{origin}
	for o := later[origin]; o != origin; o = later[o] {
		cycle = append(cycle, o)
	}
	return cycle
}

// reason says why the graph has a before b.
func (g *graph) reason(a, b opNum) string {
	first, second := g.load(a), g.load(b)
	if first.deadline < second.sent {
		return fmt.Sprintf("it was answered %v before that was sent", second.sent-first.deadline)
	}
	var reasons []string
	for i, key := range first.Keys {
		j := slices.Index(second.Keys, key)
		if j < 0 {
			continue
		}
		switch v, w := first.version(i), second.version(j); {
		case v < w:
			reasons = append(reasons, fmt.Sprintf("it left %s at version %d and that at %d", key, v, w))
		case v == w && v > 0 && g.role(a, i) != reads:
			reasons = append(reasons, fmt.Sprintf("it made version %d of %s, which that saw", v, key))
		}
	}
	return strings.Join(reasons, "; ")
}
