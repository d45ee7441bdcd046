package pki

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// descend has some proxies join, each through the one before.
func descend(a *atlas.Atlas, last *Identity, joins int) (*atlas.Atlas, *Identity) {
	for range joins {
		a, last = through(a, last, last)
	}
	return a, last
}

func written(l Lineage) *bytes.Buffer {
	sent := new(bytes.Buffer)
	must(0, (&Identity{lineage: l}).WriteLineage(sent))
	return sent
}

func TestAMemberProvesItsJoinToACopyFromNineSponsorsAgo(t *testing.T) {
	first, founder := formed()
	for _, before := range []int{0, 20} {
		copied, sponsor := descend(first, founder, before)
		_, last := descend(copied, sponsor, 9)
		lineage, err := ReadLineage(written(last.lineage), copied)
		if !LineageFallsShort(copied, shown(last)) || err != nil || !lineage.Proves(copied, shown(last)) {
			t.Errorf("the copy takes it for a stranger: %v", err)
		}
		if _, other := descend(copied, sponsor, 9); lineage.Proves(copied, shown(other)) {
			t.Error("another's lineage is proof")
		}
	}
}

func TestAFalseLineageIsNotReadToItsEnd(t *testing.T) {
	copied, founder := formed()
	_, last := descend(copied, founder, 12)
	removed := copied.Edit()
	removed.Proxy(founder.id).State = atlas.Removed
	for name, c := range map[string]struct {
		reader  *atlas.Atlas
		lineage Lineage
	}{
		"from a removed key":  {removed, last.lineage},
		"from an unknown key": {copied, last.lineage[:11]},
		"with a gap":          {copied, slices.Delete(slices.Clone(last.lineage), 9, 10)},
		"that repeats a step": {copied, slices.Repeat(last.lineage[11:], 12)},
	} {
		sent := written(c.lineage)
		size := sent.Len()
		if _, err := ReadLineage(sent, c.reader); err == nil || sent.Len() < size/2 {
			t.Errorf("of one %s, %d bytes of %d are left: %v", name, sent.Len(), size, err)
		}
	}
}
