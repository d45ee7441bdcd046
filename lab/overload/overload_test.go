package overload

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

func play(t *testing.T, name, plan string) (Trouble, *workload.Workload) {
	t.Helper()
	trouble, err := Parse(name)
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Read(plan)
	if err != nil {
		t.Fatal(err)
	}
	return trouble, trouble.Workload(w, 6, 100)
}

func TestASurgeMultipliesSalesToo(t *testing.T) {
	_, w := play(t, "5x", "../plans/overload-block.json")
	for phase, want := range map[int]float64{before: 50, during: 500, after: 50} {
		if p := w.Phases[phase]; p.Rate != 0 || p.Sales[0].Rate != want {
			t.Errorf("phase %d has a rate of %v and a sale of %v", phase, p.Rate, p.Sales[0].Rate)
		}
	}
}

func TestARowTellsTheAdmittedFromThoseWhoWaitedOutside(t *testing.T) {
	trouble, w := play(t, "2x", "../../workloads/peak.json")
	var samples []report.Sample
	add := func(due, wait time.Duration) {
		samples = append(samples, report.Sample{Due: due, Wait: report.MicrosOf(wait), AdmittedMs: 300, Class: workload.Class{Activity: workload.Buying}})
	}
	for i := range 80 * surgeSeconds {
		add(w.Start(during)+time.Duration(i)*time.Millisecond, 5*time.Second)
	}
	for second := range time.Duration(afterSeconds) {
		add(w.Start(after)+second*time.Second, time.Millisecond)
	}
	add(w.Start(after)+2*time.Second, 2*time.Second)
	row := trouble.Row(&report.Report{Phases: report.Phases(w, samples)}, 100)
	if row.Served != 0.8 || row.AdmittedP99Ms != 300 || row.NormalAfterS != 3 {
		t.Errorf("\n%s\n%v", Heading, row)
	}
	add(w.Length()-time.Millisecond, 2*time.Second)
	if row = trouble.Row(&report.Report{Phases: report.Phases(w, samples)}, 100); !row.NormalAfterS.IsEndless() {
		t.Errorf("with a slow last second it is normal after %v s", row.NormalAfterS)
	}
}

func TestAnUnknownTroubleIsRefused(t *testing.T) {
	for _, name := range []string{"", "5", "0x", "NaNx", "1e9x", "flood"} {
		if _, err := Parse(name); err == nil {
			t.Errorf("%q was taken", name)
		}
	}
}
