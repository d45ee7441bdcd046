package atlas

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
)

// Bug 1124.
func TestAReportIsLoggedOnlyWithTheVersionThatChangesItsShelf(t *testing.T) {
	for version, repeated := range map[format.Version]bool{2: true, 3: false} {
		first, report := &Atlas{Version: FirstReplicated, Format: format.At(version), Shelves: []Shelf{{ID: 1}}}, &RecoveryReport{Buckets: 1}
		second := first.Edit()
		second.Shelves[0].Recovery = report
		second.Stamp(first)
		third := second.Edit()
		third.Stamp(second)
		logged := third.Abridged()
		if second.Abridged().Shelves[0].Recovery != report || (logged.Shelves[0].Recovery != nil) != repeated || third.Shelves[0].Recovery != report {
			t.Errorf("at version %d the log has %+v, and then %+v", version, second.Abridged().Shelves, logged.Shelves)
		}
		if logged.Complete(second); logged.Shelves[0].Recovery != report {
			t.Errorf("at version %d the report is gone", version)
		}
	}
}
