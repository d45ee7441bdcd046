package docs

import (
	"regexp"
	"strings"
	"testing"
)

// The guides name code as `Type.Method` or `package.Name`.
func TestTheGuidesNameCodeThatExists(t *testing.T) {
	exists := map[string]bool{}
	for _, text := range files(t, ".go") {
		for _, pkg := range finds(`(?m)^package (\w+)`, text) {
			for _, name := range finds(`(?m)^(?:func|type|const|var) (\w+)`, text) {
				exists[pkg+"."+name] = true
			}
		}
		for _, method := range methods.FindAllStringSubmatch(text, -1) {
			exists[method[1]+"."+method[2]] = true
		}
	}
	for _, guide := range []string{"internal/README.md", "CONTRIBUTING.md"} {
		for _, name := range finds("`(\\w+\\.\\w+)`", files(t, guide)[guide]) {
			if !exists[name] && !strings.HasSuffix(name, ".mod") && !strings.HasSuffix(name, ".yaml") {
				t.Errorf("%s names %s, which does not exist", guide, name)
			}
		}
	}
}

var methods = regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)\) (\w+)`)
