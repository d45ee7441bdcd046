package erasure

import (
	"os"
	"testing"
)

func TestOnlyADiskThatHasMissedAnErasureTellsARecoveryOfIt(t *testing.T) {
	c := newCluster(t)
	c.erase("earlier")
	old, _ := os.ReadFile(c.proxies[0].file)
	id := c.erase("k")
	for _, p := range c.proxies[:2] {
		if err := os.WriteFile(p.file, old, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c.atlas.Proxies[1].Joined = c.atlas.Version
	for i, kind := range []string{"an old disk", "a newcomer", "a current disk"} {
		s := c.start(i)
		if _, known := s.Missed(); known {
			t.Errorf("%s answers before it has asked the others", kind)
		}
		s.catchUp(t.Context())
		missed, known := s.Missed()
		if !known || i == 0 && (len(missed) != 1 || missed[0].ID != id) || i > 0 && len(missed) > 0 {
			t.Errorf("%s has missed %v, and knows it: %v", kind, missed, known)
		}
	}
}
