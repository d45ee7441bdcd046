package watchers

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

const ms = time.Millisecond

// scene is two watchers of one block in two phases of a second, on a clock at which the play begins after a minute.
type scene struct {
	*Recorder
	trails [2][]*Trail
	reads  []history.Record
}

func newScene() *scene {
	s := &scene{}
	w := workload.Watcher{Keys: []object.Key{"block", "prices"}, Last: 1}
	s.Recorder = NewRecorder([]workload.Watcher{w}, func(r history.Record) { s.reads = append(s.reads, r) })
	for i := range s.trails {
		s.trails[i] = NewTrails(&w, 0)
		s.show(i, 1, -time.Second)
		s.Shown(s.trails[i][1], object.Value{Version: 1, JSON: []byte("1")}, 0)
	}
	return s
}

func (s *scene) show(watcher int, version object.Version, at time.Duration) {
	s.Shown(s.trails[watcher][0], object.Value{Version: version, JSON: fmt.Append(nil, version)}, time.Minute+at)
}

func (s *scene) write(version object.Version, at time.Duration) {
	op := &object.Operation{Keys: []object.Key{"cart", "block", "prices"}, Writes: 2}
	s.Answered(op, &object.Outcome{Versions: []object.Version{77, version, 1}}, time.Minute+at)
}

func (s *scene) tally() (first, second report.Watch, violations string) {
	for _, trails := range s.trails {
		s.Left(trails...)
	}
	part := Part{Start: time.Minute}
	for page := 0; part.Add(s.Notes().Page(page)); {
		page++
	}
	phases := make([]report.Phase, 2)
	found := Tally(&workload.Workload{Phases: []workload.Phase{{Seconds: 1}, {Seconds: 1}}}, []Part{part}, phases)
	return *phases[0].Watch, *phases[1].Watch, strings.Join(found, "; ")
}

func TestLagRunsFromAnAnswerToThatVersionOrALaterOne(t *testing.T) {
	s := newScene()
	s.write(3, 100*ms)
	s.write(2, 150*ms)
	s.write(4, 1500*ms)
	s.show(0, 2, 120*ms) // before its answer
	s.show(0, 3, 130*ms)
	s.show(0, 4, 1510*ms)
	s.show(1, 3, 400*ms) // it skips one
	s.trails[1][0].SetStale(true, time.Minute+1600*ms)
	first, second, violations := s.tally()
	if want := (report.Watch{Watchers: 2, LagP50Ms: 30, LagP99Ms: 300, LagP999Ms: 300, LagMaxMs: 300}); first != want || violations != "" {
		t.Errorf("the first phase has %+v and %q", first, violations)
	}
	if second.LagP50Ms != 10 || !second.LagP99Ms.IsEndless() || second.Missed != 1 || second.Stales != 1 {
		t.Errorf("the second phase has %+v", second)
	}
	if len(s.reads) != 4+3 { // each first state, and each further version once
		t.Errorf("%d reads went into the history", len(s.reads))
	}
}

func TestWrongStreamsAreViolations(t *testing.T) {
	for want, mislead := range map[string]func(*scene){
		"version 2 after 3": func(s *scene) { s.show(0, 3, 0); s.show(0, 2, ms) },
		"lacked a write":    func(s *scene) { s.write(2, 0); s.show(0, 2, ms) },
		"two values": func(s *scene) {
			s.show(0, 2, 0)
			s.Shown(s.trails[1][0], object.Value{Version: 2, JSON: []byte("9")}, time.Minute)
		},
	} {
		s := newScene()
		mislead(s)
		if _, _, got := s.tally(); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestWatchersKeepTheirStreamsFromPhaseToPhase(t *testing.T) {
	phase := func(watchers int) workload.Phase {
		return workload.Phase{Seconds: 10, Sales: []workload.Sale{{Blocks: 4, Proxies: 5, Watchers: watchers}}}
	}
	w := &workload.Workload{Events: 1, BlocksPerEvent: 8, Carts: 1, Phases: []workload.Phase{phase(40), phase(100), phase(0), phase(20)}}
	l, err := w.Lay(3, 2)
	if err != nil {
		t.Fatal(err)
	}
	spans, proxies, blocks := map[[2]int]int{}, map[[2]int]int{}, map[object.Key]int{}
	for _, w := range l.Watchers() {
		spans[[2]int{w.First, w.Last}]++
		proxies[[2]int{w.Region, w.Proxy}]++
		blocks[w.Keys[0]]++
	}
	if got := fmt.Sprint(spans, len(proxies), len(blocks), Connections(l, l.Watchers())); got != "map[[0 1]:40 [1 1]:60 [3 3]:20] 5 4 100" {
		t.Error(got)
	}
}

func TestAStaleCountsInItsOwnPhaseAndExcusesOnlyItsOwnStates(t *testing.T) {
	s := newScene()
	s.write(9, 100*ms)
	trail := s.trails[0][0]
	s.show(0, 2, 300*ms)
	s.show(0, 3, 500*ms)
	trail.SetStale(true, time.Minute+600*ms)
	s.show(0, 4, 700*ms)
	s.show(0, 5, 1200*ms)
	trail.SetStale(false, time.Minute+1300*ms)
	s.show(0, 6, 1900*ms)
	first, second, _ := s.tally()
	if first.Stales != 1 || first.OldestLiveMs != 200 || second.Stales != 0 || second.OldestLiveMs != 1100 {
		t.Errorf("the phases have %+v and %+v", first, second)
	}
}
