package atlas

import (
	"slices"
	"strings"
	"testing"
)

func TestAModuleKeepsAFewEarlierVersions(t *testing.T) {
	a := &Atlas{}
	expect := func(source string, versions ...uint64) {
		t.Helper()
		a = a.Edit()
		if err := a.Do(Command{Deploy: &Module{Name: "m", Source: source}}); err != nil {
			t.Fatal(err)
		}
		have := []uint64{a.Module("m").Version}
		for _, earlier := range a.Module("m").Earlier {
			have = append(have, earlier.Version)
			if earlier.Earlier != nil {
				t.Errorf("version %d has a history of its own", earlier.Version)
			}
		}
		if !slices.Equal(have, versions) {
			t.Errorf("the versions are %v, want %v", have, versions)
		}
	}
	expect("a", 1)
	expect("a", 1)
	expect("", 2, 1)
	expect("", 2, 1)
	if saved := a.Setup().Modules; len(saved) > 0 {
		t.Errorf("a backup would have the removed %v", saved)
	}
	expect("a", 3, 1)
	expect("b", 4, 3, 1)
	expect("c", 5, 4, 3, 1)
	expect("d", 6, 5, 4, 3, 1)
	expect("e", 7, 6, 5, 4, 3, 1)
	expect(strings.Repeat("f", MaxEarlierBytes-1), 8, 7, 6, 5, 4, 3)
	expect("g", 9, 8, 7)
}
