package salvage

import (
	"testing"

	"fletchaudit/check"
	"fletchaudit/record"
)

// honest has a call from before the recovery, which the revived key has lost, and one from after it.
func honest() *Story {
	answered := record.Attempt{Status: 200, Outcome: record.OK, Body: []byte(`{}`)}
	later := answered
	later.Sent = 20
	return &Story{
		Calls: []*Call{
			{N: 0, Keys: []string{"revived", "safe"}, Attempts: []record.Attempt{answered, {Status: 410, Outcome: record.Unknown}}},
			{N: 1, Keys: []string{"revived", "safe"}, Attempts: []record.Attempt{later, later}},
		},
		Last:      map[string]Object{"revived": {jump + 2, []int{1}}, "safe": {2, []int{0, 1}}},
		Report:    []byte(`{"revived":{"keys":["revived"]}}`),
		Recovered: 10,
	}
}

func TestAnHonestStoryPasses(t *testing.T) {
	if verdict := Judge(honest()); !verdict.OK() {
		t.Error(verdict)
	}
}

func TestDoctoredStoriesAreCaught(t *testing.T) {
	for name, d := range map[string]struct {
		breaks check.Promise
		doctor func(*Story)
	}{
		"a key that is not reported loses a write": {Honest, func(s *Story) { s.Last["safe"] = Object{2, []int{1}} }},
		"a write after the recovery is lost":       {Honest, func(s *Story) { s.Last["revived"] = Object{jump + 2, nil} }},
		"a write that was refused until the recovery is lost": {Honest, func(s *Story) {
			s.Calls[1].Attempts[0] = record.Attempt{Status: 503, Outcome: record.Refused}
			s.Last["revived"] = Object{jump + 2, nil}
		}},
		"a write from long before the harm is lost": {Honest, func(s *Story) { s.Struck = 2 * spread }},
		"there is no report":                        {Honest, func(s *Story) { s.Report = nil }},
		"a call runs twice":                         {check.Once, func(s *Story) { s.Last["safe"] = Object{3, []int{0, 1, 0}} }},
		"a repeat gets another answer":              {check.Once, func(s *Story) { s.Calls[1].Attempts[1].Body = []byte(`1`) }},
		"a revived key keeps its version":           {Versions, func(s *Story) { s.Last["revived"] = Object{2, []int{1}} }},
		"another key's version jumps":               {Versions, func(s *Story) { s.Last["safe"] = Object{jump + 2, []int{0, 1}} }},
		"a new ID is too old":                       {check.OnlyTime, func(s *Story) { s.Calls[1].Attempts[1] = s.Calls[0].Attempts[1] }},
	} {
		s := honest()
		if d.doctor(s); len(Judge(s).Violations[d.breaks]) == 0 {
			t.Errorf("%s: %q is not reported as broken", name, d.breaks)
		}
	}
}
