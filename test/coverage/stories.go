package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
)

// storyPackage is a folder with tests that run a simulated cluster.
type storyPackage struct {
	folder string
	tests  []string
}

func findStories(roots ...string) (packages []storyPackage, err error) {
	visit := func(folder string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		tests, err := storiesIn(folder)
		if len(tests) > 0 {
			packages = append(packages, storyPackage{folder, tests})
		}
		return err
	}
	for _, root := range roots {
		if err := filepath.WalkDir(root, visit); err != nil {
			return nil, err
		}
	}
	return packages, nil
}

// storiesIn lists a folder's tests that use the simulator, themselves or through other functions of its test files.
func storiesIn(folder string) (tests []string, err error) {
	paths, _ := filepath.Glob(filepath.Join(folder, "*_test.go"))
	var functions []*ast.FuncDecl
	simulates := map[string]bool{}
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err != nil {
			return nil, err
		}
		for _, declaration := range file.Decls {
			if f, is := declaration.(*ast.FuncDecl); is && f.Recv == nil {
				functions = append(functions, f)
				simulates[f.Name.Name] = file.Name.Name == "sim"
			}
		}
	}
	for found := true; found; {
		found = false
		for _, f := range functions {
			if !simulates[f.Name.Name] && usesSimulator(f, simulates) {
				simulates[f.Name.Name], found = true, true
			}
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(simulates)), func(name string) bool {
		return !simulates[name] || !strings.HasPrefix(name, "Test")
	}), nil
}

func usesSimulator(f *ast.FuncDecl, simulates map[string]bool) bool {
	for node := range ast.Preorder(f) {
		switch node := node.(type) {
		case *ast.SelectorExpr:
			if from, is := node.X.(*ast.Ident); is && (from.Name == "sim" || from.Name == "story") {
				return true
			}
		case *ast.CallExpr:
			if called, is := node.Fun.(*ast.Ident); is && simulates[called.Name] {
				return true
			}
		}
	}
	return false
}
