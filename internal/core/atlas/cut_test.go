package atlas

import (
	"strings"
	"testing"
)

func TestSnapshotsLeaveAPlaceForABackup(t *testing.T) {
	// A capital letter stands for a snapshot, and a small one for a backup. The last is refused.
	for _, cuts := range []string{"ABC", "ABab", "ABaC", "Aab", "abA", "abc"} {
		a := &Atlas{}
		for i, id := range strings.Split(cuts, "") {
			if id < "a" {
				id = SnapshotCutID(strings.Repeat(id, snapshotRandom))
			}
			if err := (editor{Atlas: a}).keepCut(Cut{ID: id}); (err != nil) != (i == len(cuts)-1) {
				t.Errorf("cut %d of %s gets %v", i, cuts, err)
			}
		}
	}
}
