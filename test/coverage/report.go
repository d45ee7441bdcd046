package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
)

// span is a run of statements without a branch.
type span struct {
	file                     string // within internal
	line, column             int
	endLine, end, statements int
}

// profile has every span that was compiled in, and whether it was reached.
type profile map[span]bool

func readProfile(name string) (profile, error) {
	text, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	p := profile{}
	for line := range strings.Lines(string(text)) {
		place, ours := strings.CutPrefix(line, module+inside)
		if !ours {
			continue
		}
		file, numbers, _ := strings.Cut(place, ":")
		s, count := span{file: file}, 0
		if _, err := fmt.Sscanf(numbers, "%d.%d,%d.%d %d %d", &s.line, &s.column, &s.endLine, &s.end, &s.statements, &count); err != nil {
			return nil, fmt.Errorf("%s has the line %q: %w", name, line, err)
		}
		p[s] = p[s] || count > 0
	}
	return p, nil
}

// block is a span of code that was written by hand.
type block struct {
	span
	function, firstLine string
	bySeeds, byStories  bool
}

// locate returns the blocks in the order of their files and lines. The seeds' program has all of the core.
func locate(bySeeds, byStories profile) (blocks []block, err error) {
	byFile := map[string][]span{}
	for s := range bySeeds {
		if s.statements > 0 {
			byFile[s.file] = append(byFile[s.file], s)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byFile)) {
		text, err := os.ReadFile(inside + name)
		if err != nil {
			return nil, err
		}
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, name, text, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		if ast.IsGenerated(file) {
			continue
		}
		lines, spans := strings.Split(string(text), "\n"), byFile[name]
		slices.SortFunc(spans, func(a, b span) int { return cmp.Or(a.line-b.line, a.column-b.column) })
		for _, s := range spans {
			function := functionAt(file, positions.File(file.Pos()).LineStart(s.line))
			blocks = append(blocks, block{s, function, strings.TrimSpace(lines[s.line-1]), bySeeds[s], byStories[s]})
		}
	}
	return blocks, nil
}

func functionAt(file *ast.File, at token.Pos) string {
	for _, declaration := range file.Decls {
		if f, is := declaration.(*ast.FuncDecl); is && f.Pos() <= at && at <= f.End() {
			return f.Name.Name
		}
	}
	return "-"
}

// tally counts statements.
type tally struct{ all, bySeeds, byEither int }

func (t tally) plus(b block) tally {
	t.all += b.statements
	if b.bySeeds {
		t.bySeeds += b.statements
	}
	if b.bySeeds || b.byStories {
		t.byEither += b.statements
	}
	return t
}

func (t tally) print(name string) {
	percent := func(n int) float64 { return 100 * float64(n) / float64(t.all) }
	fmt.Printf("%-19s %10d %7.1f%% %11.1f%% %9d\n", name, t.all, percent(t.bySeeds), percent(t.byEither), t.all-t.byEither)
}

func report(blocks []block) {
	var total tally
	packages := map[string]tally{}
	for _, b := range blocks {
		total = total.plus(b)
		packages[path.Dir(b.file)] = packages[path.Dir(b.file)].plus(b)
	}
	fmt.Printf("%-19s %10s %8s %12s %9s\n", "package", "statements", "seeds", "with stories", "unreached")
	for _, name := range slices.Sorted(maps.Keys(packages)) {
		packages[name].print(name)
	}
	total.print("the core")
	list("Blocks that nothing reached", blocks, func(b block) bool { return !b.bySeeds && !b.byStories })
	list("Blocks that only stories reached", blocks, func(b block) bool { return !b.bySeeds && b.byStories })
}

func list(title string, blocks []block, belongs func(block) bool) {
	fmt.Printf("\n%s:\n", title)
	for _, b := range blocks {
		if belongs(b) {
			fmt.Printf("%s:%d %s: %s\n", b.file, b.line, b.function, b.firstLine)
		}
	}
}
