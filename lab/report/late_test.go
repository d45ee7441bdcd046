package report

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestALateGeneratorIsTheFirstThingThatAReportSays(t *testing.T) {
	for name, c := range map[string]struct {
		phase Phase
		late  bool
	}{
		"on time":   {Phase{Lateness: Lateness{P99: 10, Max: 500}}, false},
		"late":      {Phase{Lateness: Lateness{P99: 11}}, true},
		"held back": {Phase{HeldBack: 1}, true},
	} {
		var r Report
		r.SetPhases([]Phase{{}, c.phase})
		first, _, _ := strings.Cut(r.String(), "\n")
		encoded, err := json.Marshal(r)
		if err != nil || strings.Contains(first, "LATE, and the waits include that: in phase 2") != c.late || strings.HasPrefix(string(encoded), `{"generator_late"`) != c.late {
			t.Errorf("%s: %v, %q, %.40s", name, err, first, encoded)
		}
	}
}
