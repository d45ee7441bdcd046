package draw

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

func eachDraw(t *testing.T, check func(pair Pair, seconds int)) {
	for seed := range uint64(600) {
		seconds := []int{MinSeconds, 47, 90, 300}[seed%4]
		pair, err := New(seed, seconds)
		if err != nil {
			t.Fatal(err)
		}
		check(pair, seconds)
		if t.Failed() {
			t.Fatalf("with seed %d and %d seconds", seed, seconds)
		}
	}
}

func TestDrawsRepeatCanBePlayedAndCoverTheFormat(t *testing.T) {
	var all strings.Builder
	eachDraw(t, func(pair Pair, seconds int) {
		if again, _ := New(pair.Disturbed.Seed, seconds); !reflect.DeepEqual(pair, again) {
			t.Error("the same seed drew another workload")
		}
		text, _ := json.Marshal(pair.Disturbed)
		all.Write(text)
		w, err := workload.Parse(text)
		if err == nil {
			_, err = w.Lay(10, 4)
		}
		if err != nil || w.Length().Seconds() != float64(seconds) {
			t.Errorf("%v: %s", err, text)
		}
	})
	words := strings.Fields(`"kill" "wipe" "rollback" "pause" "isolate" "slow" "stutter" "leave" "join" "open_cart" "abandon_cart" "abandon_hold"
		"root" "region:random" "region-of-event: "holder-of-event: "random:1" "random:10%" "random:100%"`)
	for _, part := range []any{workload.Workload{}, workload.Phase{}, workload.Sale{}, workload.Fault{}} {
		for field := range reflect.TypeOf(part).Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			words = append(words, `"`+name+`":`)
		}
	}
	for _, word := range words {
		if !strings.Contains(all.String(), word) {
			t.Errorf("no draw has %s", word)
		}
	}
}

func TestThePairDiffersOnlyBeforeItsGrace(t *testing.T) {
	eachDraw(t, func(pair Pair, _ int) {
		rough, calm := pair.Disturbed, pair.Undisturbed
		grace := len(rough.Phases) - 2
		for i := range rough.Phases {
			if same := reflect.DeepEqual(rough.Phases[i], calm.Phases[i]); same != (i == 0 || i >= grace) {
				t.Errorf("phase %d: same is %v", i+1, same)
			}
		}
		for _, f := range rough.Faults() {
			if lasts, _ := f.Lasts(); f.When+lasts > rough.Start(grace) {
				t.Errorf("%+v ends too late", f)
			}
		}
		if len(calm.Faults()) > 0 || rough.Phases[grace].Seconds != Grace {
			t.Errorf("got %+v", calm)
		}
	})
}

func TestNoDrawLosesMoreThanIsPromised(t *testing.T) {
	eachDraw(t, func(pair Pair, _ int) {
		var losses, kills, regions int
		for _, f := range pair.Disturbed.Faults() {
			if f.Do == workload.Kill {
				kills++
			}
			if f.Do != workload.Wipe && f.Do != workload.Rollback && (f.Do != workload.Kill || f.For != nil) {
				continue
			}
			losses++
			switch aim, _ := f.Target.Parse(); {
			case f.Do == workload.Wipe && (aim.By == workload.RandomRegion || aim.By == workload.RegionOfEvent):
				regions++
			case aim.By != workload.Root && aim.By != workload.HolderOfEvent && f.Target != "random:1":
				t.Errorf("%+v hits several proxies", f)
			}
		}
		if losses > 1 || regions > 0 && kills > 0 {
			t.Errorf("%d losses, %d of regions, and %d kills", losses, regions, kills)
		}
	})
}

func TestJudgingGoesByTheLastPhase(t *testing.T) {
	run := func(name string, ok bool, p99 report.Figure, unanswered int) *report.Report {
		return &report.Report{OK: ok, Run: report.Run{Workload: name}, Phases: []report.Phase{{CheckoutP99Ms: 9000}, {CheckoutP99Ms: p99, Unanswered: unanswered}}}
	}
	const rough, calm = "draw-1", "draw-1-undisturbed"
	usual := run(calm, true, 200, 0)
	for i, c := range []struct {
		disturbed, undisturbed *report.Report
		passes                 bool
	}{
		{run(rough, true, 300, 0), usual, true},
		{run(rough, true, 301, 0), usual, false},
		{run(rough, false, 200, 0), usual, false},
		{run(rough, true, 200, 1), usual, false},
		{run(rough, true, 0, 0), usual, false},
		{run(rough, true, 200, 0), run(calm, false, 200, 0), false},
		{run(rough, true, 200, 0), run(calm, true, report.Never(), 9), false},
	} {
		if v, err := Judge(c.disturbed, c.undisturbed); err != nil || v.Passed != c.passes {
			t.Errorf("case %d: %+v, %v", i, v, err)
		}
	}
	if _, err := Judge(usual, run(rough, true, 900, 0)); err == nil {
		t.Error("a pair was judged the wrong way round")
	}
}
