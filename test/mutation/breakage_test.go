package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const root = "../.."

func TestEveryBreakageStillApplies(t *testing.T) {
	breakages, err := load()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range breakages {
		if broken, err := b.apply(root); err != nil || len(broken) == 0 {
			t.Errorf("%q: %v", b.what, err)
		}
		function, _, _ := strings.Cut(b.test, "/")
		files, _ := filepath.Glob(filepath.Join(root, b.pkg, "*_test.go"))
		if !slices.ContainsFunc(files, func(file string) bool {
			source, _ := os.ReadFile(file)
			return strings.Contains(string(source), "func "+function+"(")
		}) {
			t.Errorf("%q: %s has no test %q", b.what, b.pkg, function)
		}
	}
}

func TestEveryBreakageIsInTheFileOfItsPackage(t *testing.T) {
	breakages, err := load()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range breakages {
		if len(b.edits) > 0 && b.listedIn != b.home() {
			t.Errorf("%q is in %s, and belongs in %s", b.what, b.listedIn, b.home())
		}
	}
}

func TestShardsHaveEachBreakageOnce(t *testing.T) {
	var tried []string
	for _, text := range []string{"1/3", "2/3", "3/3"} {
		shard, err := shardOf([]breakage{{what: "a"}, {what: "b"}, {what: "c"}, {what: "d"}}, text)
		if err != nil {
			t.Fatal(err)
		}
		for _, b := range shard {
			tried = append(tried, b.what)
		}
	}
	if got := strings.Join(tried, ""); got != "adbc" {
		t.Errorf("the shards have %s", got)
	}
	for _, text := range []string{"", "0/3", "4/3", "1/0", "2"} {
		if _, err := shardOf(nil, text); err == nil {
			t.Errorf("%q is taken for a shard", text)
		}
	}
}
