package main

import (
	"embed"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed breakages/*.txt
var catalogue embed.FS

// breakage is one way to break a rule, and the test that must notice.
type breakage struct {
	listedIn   string // its file in the catalogue
	rule, what string
	pkg, test  string
	edits      []edit
}

type edit struct{ file, old, new string }

// load reads the whole catalogue. A rule may have breakages in several files, so they are sorted by rule.
func load() (breakages []breakage, err error) {
	names, err := fs.Glob(catalogue, "breakages/*.txt")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		text, err := catalogue.ReadFile(name)
		if err != nil {
			return nil, err
		}
		listed, err := parse(name, string(text))
		if err != nil {
			return nil, err
		}
		breakages = append(breakages, listed...)
	}
	slices.SortStableFunc(breakages, func(a, b breakage) int { return strings.Compare(a.rule, b.rule) })
	return breakages, nil
}

func parse(name, text string) (breakages []breakage, err error) {
	var rule, file string
	b := &breakage{}
	for i, line := range strings.Split(text, "\n") {
		switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); {
		case word == "" || word == "#":
		case word == "rule":
			rule = rest
		case word == "break" && rule != "":
			breakages = append(breakages, breakage{listedIn: name, rule: rule, what: rest})
			b = &breakages[len(breakages)-1]
		case word == "test":
			b.pkg, b.test, _ = strings.Cut(rest, " ")
		case word == "in":
			file = rest
		case word == "-":
			b.edits = append(b.edits, edit{file: file, old: rest})
		case word == "+" && len(b.edits) > 0:
			b.edits[len(b.edits)-1].new = rest
		default:
			return nil, fmt.Errorf("%s:%d: cannot read %q", name, i+1, line)
		}
	}
	return breakages, nil
}

// apply returns the broken sources, by file. Each text must occur exactly once.
func (b breakage) apply(root string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range b.edits {
		if sources[e.file] == "" {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			sources[e.file] = string(source)
		}
		if n := strings.Count(sources[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("%s has `%s` %d times: bring test/mutation/%s up to date", e.file, e.old, n, b.listedIn)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	return sources, nil
}

// home is the file in which a breakage belongs: that of the first package that it edits.
func (b breakage) home() string {
	pkg := strings.TrimPrefix(path.Dir(b.edits[0].file), "internal/")
	return "breakages/" + strings.ReplaceAll(pkg, "/", "-") + ".txt"
}

// table lists the rules in Markdown, each with its breakages and their tests.
func table(breakages []breakage) string {
	var text strings.Builder
	text.WriteString("# The rules, and the tests that guard them\n")
	for i, b := range breakages {
		if i == 0 || b.rule != breakages[i-1].rule {
			fmt.Fprintf(&text, "\n## %s\n| Broken so that | Caught by | In |\n|---|---|---|\n", b.rule)
		}
		fmt.Fprintf(&text, "| %s | `%s` | %s |\n", b.what, b.test, b.pkg)
	}
	return text.String()
}
