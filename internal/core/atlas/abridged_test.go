package atlas

import "testing"

// Bug 1124.
func TestAReportIsLoggedOnlyWithTheVersionThatChangesItsShelf(t *testing.T) {
	first, report := &Atlas{Version: FirstReplicated, Shelves: []Shelf{{ID: 1}}}, &RecoveryReport{Buckets: 1}
	second := first.Edit()
	second.Shelves[0].Recovery = report
	second.Stamp(first)
	third := second.Edit()
	third.Stamp(second)
	logged := third.Abridged()
	if second.Abridged().Shelves[0].Recovery != report || logged.Shelves[0].Recovery != nil || third.Shelves[0].Recovery != report {
		t.Errorf("the log has %+v, and then %+v", second.Abridged().Shelves, logged.Shelves)
	}
	if logged.Complete(second); logged.Shelves[0].Recovery != report {
		t.Error("the report is gone")
	}
}
