package procedure

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"go.starlark.net/syntax"
)

// A module that loads other files is deployed as one source, a bundle, so that a version is still one text which
// is stored, shown, rolled back and backed up whole. Each file comes after a line with its name, the module's own first:
//
//	-- shop.star --
//	load("lib/money.star", "fee")
//	-- lib/money.star --
//	def fee(cents): …
//
// Such a line is no Starlark, so no source that is not a bundle can start with one.

// maxFiles is how many a module may have, its own included.
const maxFiles = 32

var (
	fileLine = regexp.MustCompile(`^-- (\S+\.star) --\r?\n?$`)
	fileName = regexp.MustCompile(`^[\w.-][\w./-]{0,190}\.star$`)
)

// file is one of a module's files. Its name is a clean path from the folder of the module's own.
type file struct{ name, text string }

// IsBundle reports whether a source has the names of its files.
func IsBundle(source string) bool {
	first, _, _ := strings.Cut(source, "\n")
	return fileLine.MatchString(first)
}

// split returns the files of a source, the module's own first. That has the given name, unless the source is a bundle.
func split(name, source string) (files []file, err error) {
	if !IsBundle(source) {
		return []file{{name, source}}, nil
	}
	start, end := 0, 0
	for line := range strings.Lines(source) {
		end += len(line)
		if !strings.HasPrefix(line, "-- ") || !fileLine.MatchString(line) {
			files[len(files)-1].text = source[start:end]
			continue
		}
		named := fileLine.FindStringSubmatch(line)[1]
		switch {
		case !fileName.MatchString(named) || path.Clean(named) != named:
			return nil, fmt.Errorf("%s: a bundle cannot have a file named %.200q", name, named)
		case slices.ContainsFunc(files, func(f file) bool { return f.name == named }):
			return nil, fmt.Errorf("%s: the bundle has %s twice", name, named)
		case len(files) == maxFiles:
			return nil, fmt.Errorf("%s: a module has at most %d files", name, maxFiles)
		}
		files = append(files, file{name: named})
		start = end
	}
	return files, nil
}

// Bundle returns the source that is deployed for a file: the file itself, unless it loads others. Read
// is given their paths from its folder, with slashes.
func Bundle(name, text string, read func(path string) ([]byte, error)) (string, error) {
	// Whoever compiles a file that does not parse will say why. A bundle is such a file too.
	if tree, err := Dialect.Parse(name, text, 0); err != nil || len(loadsOf(tree)) == 0 {
		return text, nil
	}
	trees, err := parseAll(file{name, text}, func(name string) (string, error) {
		text, err := read(name)
		return string(text), err
	})
	if err != nil {
		return "", err
	}
	var bundle strings.Builder
	for _, tree := range slices.Backward(trees) {
		fmt.Fprintf(&bundle, "-- %s --\n", tree.Path)
		for line := range strings.Lines(tree.text) {
			if fileLine.MatchString(line) {
				return "", fmt.Errorf("%s has the line %q, which in a bundle would begin another file; indent it", tree.Path, strings.TrimSpace(line))
			}
			bundle.WriteString(strings.TrimSuffix(line, "\n") + "\n")
		}
	}
	if !fileName.MatchString(name) {
		return "", fmt.Errorf("a file that loads others needs a name of A-Z a-z 0-9 _ . - that ends in .star, unlike %q", name)
	}
	return bundle.String(), nil
}

// parsed is a file whose loads have been given the names of their files in the bundle.
type parsed struct {
	*syntax.File
	text string
}

// Parse returns the files of a source that compiles, each after those that it loads.
func Parse(name, source string) (files []*syntax.File) {
	trees, _ := parseSource(name, source)
	for _, tree := range trees {
		files = append(files, tree.File)
	}
	return files
}

// parseSource parses all the files of a source, and puts each after those that it loads.
func parseSource(name, source string) ([]parsed, error) {
	files, err := split(name, source)
	if err != nil {
		return nil, err
	}
	trees, err := parseAll(files[0], func(name string) (string, error) {
		if i := slices.IndexFunc(files, func(f file) bool { return f.name == name }); i >= 0 {
			return files[i].text, nil
		}
		return "", fmt.Errorf("the source lacks %s; `fletch deploy` and `fletch bundle` put a module's files together", name)
	})
	if err == nil && len(trees) < len(files) {
		return nil, fmt.Errorf("%s: the bundle has a file that nothing loads", name)
	}
	return trees, err
}

// parseAll parses a file and all that it loads, and puts each after those that it loads.
func parseAll(first file, read func(name string) (string, error)) ([]parsed, error) {
	p := parser{read: read, finished: map[string]bool{}}
	err := p.parse(first)
	return p.trees, err
}

type parser struct {
	read     func(name string) (string, error)
	finished map[string]bool // false for a file whose loads are being parsed
	trees    []parsed
}

func (p *parser) parse(f file) error {
	p.finished[f.name] = false
	tree, err := Dialect.Parse(f.name, f.text, 0)
	if err != nil {
		return err
	}
	for _, load := range loadsOf(tree) {
		if err := p.follow(load, f.name); err != nil {
			return err
		}
	}
	p.finished[f.name] = true
	p.trees = append(p.trees, parsed{tree, f.text})
	return nil
}

func (p *parser) follow(load *syntax.LoadStmt, from string) error {
	name := path.Join(path.Dir(from), load.ModuleName())
	finished, seen := p.finished[name]
	switch {
	case !fileName.MatchString(load.ModuleName()) || !fileName.MatchString(name):
		return fmt.Errorf(`%s: load takes a path from this file's folder, like "lib/money.star", of A-Z a-z 0-9 _ . - /`, load.Load)
	case seen && !finished:
		return fmt.Errorf("%s: %s and %s load each other", load.Load, from, name)
	case !seen && len(p.finished) == maxFiles:
		return fmt.Errorf("%s: a module has at most %d files", load.Load, maxFiles)
	}
	load.Module.Value = name
	if seen {
		return nil
	}
	text, err := p.read(name)
	if err != nil {
		return fmt.Errorf("%s: %w", load.Load, err)
	}
	return p.parse(file{name, text})
}

func loadsOf(tree *syntax.File) (loads []*syntax.LoadStmt) {
	for _, stmt := range tree.Stmts {
		if load, is := stmt.(*syntax.LoadStmt); is {
			loads = append(loads, load)
		}
	}
	return loads
}
