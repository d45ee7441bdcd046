package report

import (
	"strings"
	"testing"
	"time"
)

func TestTheTimeTableTellsTheSlowestFromTheTypical(t *testing.T) {
	const ms = time.Millisecond
	quick := Cost{Proxy: "hong-kong-1", CPU: 3 * time.Second, KernelSeconds: 1, Traces: []Trace{{Holder: "osaka-1", Wait: time.Minute}}}
	for range 198 {
		quick.Traces = append(quick.Traces, Trace{"hong-kong-2", 20 * ms, []Stage{{"commit", "hong-kong-2", 20 * ms}}})
	}
	slow := Cost{Proxy: "osaka-1", Stolen: 0.5}
	for _, queued := range []time.Duration{100 * ms, 300 * ms} {
		slow.Traces = append(slow.Traces, Trace{"osaka-2", 500*ms + queued, []Stage{{"travel", "osaka-1", 500 * ms}, {"wait in queue", "osaka-2", queued}}})
	}
	r := Report{Phases: []Phase{{Seconds: 10}}}
	if _, err := r.TimeTable(); err == nil {
		t.Error("a run without traces has a table")
	}
	r.Phases[0].Charge([]Cost{slow, quick})
	table, err := r.TimeTable()
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"| Traced checkouts | 200 |", "| 20.0; 700.0 |", "| `commit` | 20.0; 0.0 |", "| `wait in queue` | 0.0; 200.0 |", "| osaka-2, 200.0 |",
		"| 800.0; 800.0; 800.0 |", "| 0.20; 0.00; 0.20 at hong-kong-1 |", "| 0.00; 0.50; 0.50 at osaka-1 |",
	} {
		if !strings.Contains(table, want) {
			t.Errorf("the table lacks %s:\n%s", want, table)
		}
	}
}
