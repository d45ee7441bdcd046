package main

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

//go:embed breakages.txt
var catalogue string

// breakage is one way to break a rule, and the test that must notice.
type breakage struct {
	rule, what string
	pkg, test  string
	edits      []edit
}

type edit struct{ file, old, new string }

func parse(text string) (breakages []breakage, err error) {
	var rule, file string
	b := &breakage{}
	for i, line := range strings.Split(text, "\n") {
		switch word, rest, _ := strings.Cut(strings.TrimSpace(line), " "); {
		case word == "" || word == "#":
		case word == "rule":
			rule = rest
		case word == "break":
			breakages = append(breakages, breakage{rule: rule, what: rest})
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
			return nil, fmt.Errorf("breakages.txt:%d: cannot read %q", i+1, line)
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
			return nil, fmt.Errorf("%s has `%s` %d times: bring test/mutation/breakages.txt up to date", e.file, e.old, n)
		}
		sources[e.file] = strings.Replace(sources[e.file], e.old, e.new, 1)
	}
	return sources, nil
}

const (
	document = "docs/rules.md"
	marker   = "<!-- The rest is written by `go run -C test ./mutation -table`. -->\n"
)

func table(breakages []breakage) string {
	var text strings.Builder
	for i, b := range breakages {
		if i == 0 || b.rule != breakages[i-1].rule {
			fmt.Fprintf(&text, "\n## %s\n| Broken so that | Caught by | In |\n|---|---|---|\n", b.rule)
		}
		fmt.Fprintf(&text, "| %s | `%s` | %s |\n", b.what, b.test, b.pkg)
	}
	return text.String()
}

func updateDocument(breakages []breakage) error {
	text, err := os.ReadFile(document)
	if err != nil {
		return err
	}
	preface, _, _ := strings.Cut(string(text), marker)
	return os.WriteFile(document, []byte(preface+marker+table(breakages)), 0o644)
}
