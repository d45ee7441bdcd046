package summary

import (
	"errors"
	"strings"
	"testing"

	"github.com/halden-market/fletch/lab/baselines"
	"github.com/halden-market/fletch/lab/capacity"
	"github.com/halden-market/fletch/lab/report"
)

func written(t *testing.T, rows []Row) string {
	t.Helper()
	var out strings.Builder
	if err := Write(&out, rows); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestARowKeepsWhatCastsDoubtOnIt(t *testing.T) {
	played := &report.Report{OK: true, CheckedOps: 900, GeneratorLate: "late", Warnings: []string{"held back"}, Phases: []report.Phase{
		{Unanswered: 3, CheckoutP99Ms: 7},
		{CPUUsPerOp: 300, AppCPUUsPerOp: 50, CheckoutP50Ms: 23.46, CheckoutP99Ms: 211.6, CheckoutMaxMs: report.Never(), StolenShare: report.Spread{Max: 0.156}, Classes: map[string]report.Class{
			"sale_checkout": {P99Ms: 300, WritesPerS: 10}, "sale_hold": {WritesPerS: 5}, "regional_checkout": {P50Ms: 22, P99Ms: 48},
		}},
	}}
	rows := OfComparison("peak-1", baselines.Compare([]baselines.Entry{{System: "fletch", Report: played}, {System: "absent"}}), 0)
	search := capacity.Result{Doubts: []string{"late"}, Saturated: capacity.Step{Rate: 25000, OpsPerCoreS: 6000, OpsPerCoreSWithApp: 4000}}
	rows = append(rows, OfRun("first-1", "old", played, 1), OfCapacity("capacity-1", "etcd", &search))
	search.Check = &report.Report{CheckedOps: 5}
	rows = append(rows, OfCapacity("capacity-2", "etcd", &search))

	text := written(t, rows)
	const want = `peak-1,fletch,ok,900,3,2,0,23.5,212,+Inf,22,48,,300,,300,350,15,0,0,15.6,,,
peak-1,absent,failed,,,,,,,,,,,,,,,,,,,,,
first-1,old,ok,900,3,2,0,0,7,0,,,,,,0,0,,0,0,0,,,
capacity-1,etcd,unchecked,,,1,,,,,,,,,,,,,,,0,25000,6000,4000
capacity-2,etcd,failed,5,,1,,,,,,,,,,,,,,,0,25000,6000,4000
`
	if _, got, _ := strings.Cut(text, "\n"); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	if read, err := Read(strings.NewReader(text)); err != nil || written(t, read) != text {
		t.Errorf("it is read back as %v, %v", read, err)
	}
}

func TestADamagedRowIsAnError(t *testing.T) {
	whole := written(t, []Row{{"peak-1", "fletch", OK, map[Column]report.Figure{P99: 212}}})
	for old, damaged := range map[string]string{",212,": ",2l2,", ",ok,": ",fine,", "212,,": "212,"} {
		if _, err := Read(strings.NewReader(strings.Replace(whole, old, damaged, 1))); err == nil || errors.Is(err, ErrNoSummary) {
			t.Errorf("with %q the error is %v", damaged, err)
		}
	}
	if _, err := Read(strings.NewReader("seat,price\n1,2\n")); !errors.Is(err, ErrNoSummary) {
		t.Errorf("for another kind of file the error is %v", err)
	}
}
