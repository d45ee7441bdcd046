package sim

import "testing"

func TestASaleWithAllotmentsUnderEachKindOfFault(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for i, fault := range Faults() {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			plan := small(uint64(i))
			plan.Faults = []Fault{fault}
			plan.Gap = plan.Length / 8
			plan.First = ""
			plan.Handicap = ""
			plan.Load = Load{Operations: 10, Keys: 4, Width: 2, Local: 0.9, Impatient: 0.1, Twins: 0.1, Echoes: 0.1}
			plan.AddSale(100)
			if result := Run(plan); result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}
