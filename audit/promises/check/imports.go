package check

import (
	"fmt"
	"reflect"
	"regexp"

	"promisecheck/record"
)

func (c *checker) checkImport(run record.Import) {
	names := func(line int) bool {
		return regexp.MustCompile(fmt.Sprintf(`(line |:)%d\b`, line)).MatchString(run.Body)
	}
	for _, line := range run.BadLines {
		c.expect("IMPORT-1", run.Status != 0 && names(line), run.Got, "line %d is bad, and the import ends with %d: %.300s", line, run.Status, run.Body)
	}
	if run.DryRun || len(run.BadLines) > 0 {
		c.expect("IMPORT-1", reflect.DeepEqual(run.Before, run.After), run.Got, "a dry run, or an import of a bad file, has written something")
		return
	}
	finished, kept := run.Status == 0 || !run.Disturbed, 0
	for key, row := range run.Rows {
		before, after := run.Before[key], run.After[key]
		untouched := reflect.DeepEqual(before, after)
		if before.Value == nil || run.Replace {
			written := after.Value != nil && *after.Value == row.Value
			c.expect("IMPORT-1", written || untouched && !finished, run.Got, "an import ends with %d, and leaves %s in %s for line %d", run.Status, show(after.Value), key, row.Line)
			continue
		}
		c.expect("IMPORT-2", untouched, run.Got, "an import has overwritten version %d of %s", before.Version, key)
		if *before.Value != row.Value {
			kept++
		}
	}
	for key, after := range run.After {
		_, inFile := run.Rows[key]
		c.expect("IMPORT-2", inFile || reflect.DeepEqual(run.Before[key], after), run.Got, "an import has written %s, which is not in its file", key)
	}
	if finished {
		c.expect("IMPORT-2", run.Status == min(kept, 1), run.Got, "%d objects have kept other values, and the import ends with %d: %.300s", kept, run.Status, run.Body)
	}
}
