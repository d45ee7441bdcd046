package diagnosis

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestAShelfThatIsFullOfFollowUpsIsWarnedOf(t *testing.T) {
	status := &atlas.ClusterStatus{Shelves: make([]atlas.ShelfStatus, 2)}
	status.Shelves[1].Backlog.Full = true
	if got := followUpWarnings(status); len(got) != 1 || got[0].Cause != "follow_ups_full" || !got[0].Refusing {
		t.Errorf("the warnings are %+v", got)
	}
}
