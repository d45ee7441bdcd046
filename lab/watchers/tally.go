package watchers

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// Part is one generator's notes, and the time on its clock at which the first phase began.
type Part struct {
	Notes
	Start time.Duration
}

// write is a Write on the clock of the play.
type write struct {
	version  object.Version
	answered time.Duration
	phase    int
}

// Tally gives each phase that has watchers its figures, and returns the promises that were broken.
// The lag has a sample for every pair of a write and a watcher of its key, in the phase of the write's answer.
func Tally(w *workload.Workload, parts []Part, phases []report.Phase) (violations []string) {
	writes := writesOf(w, parts)
	workers := make([]counter, runtime.GOMAXPROCS(0))
	var all sync.WaitGroup
	for n := range workers {
		all.Go(func() {
			workers[n].phases = make([]tally, len(phases))
			for _, part := range parts {
				for i := n; i < len(part.Trails); i += len(workers) {
					workers[n].add(part.Trails[i], part.Start, writes[part.Trails[i].Key])
					workers[n].addStaleness(w, part.Trails[i], part.Start, writes[part.Trails[i].Key])
				}
			}
		})
	}
	all.Wait()
	for _, part := range parts {
		for _, v := range part.Visits {
			workers[0].phases[phaseAt(w, v.Came-part.Start)].visits.add(v.Wait)
		}
	}
	for i := range phases {
		var sum tally
		for n := range workers {
			sum.merge(&workers[n].phases[i])
		}
		phases[i].Watch = sum.report(countMissed(parts, writes, i))
	}
	for _, part := range parts {
		violations = append(violations, part.Violations...)
	}
	return append(violations, misled(parts, writes)...)
}

// writesOf lists each key's writes by version.
func writesOf(w *workload.Workload, parts []Part) map[object.Key][]write {
	writes := map[object.Key][]write{}
	for _, part := range parts {
		for _, answer := range part.Writes {
			at := answer.Answered - part.Start
			writes[answer.Key] = append(writes[answer.Key], write{answer.Version, at, phaseAt(w, at)})
		}
	}
	for _, list := range writes {
		slices.SortFunc(list, func(a, b write) int { return cmp.Compare(a.version, b.version) })
	}
	return writes
}

func phaseAt(w *workload.Workload, at time.Duration) (phase int) {
	for phase+1 < len(w.Phases) && at >= w.Start(phase+1) {
		phase++
	}
	return phase
}

// lacks reports whether a trail ends before the last write that was answered in some phases.
func (t *Trail) lacks(writes []write, first, last int) bool {
	var reached object.Version
	for version := range t.states() {
		reached = version
	}
	for i := len(writes) - 1; i >= 0 && writes[i].version > reached; i-- {
		if first <= writes[i].phase && writes[i].phase <= last {
			return true
		}
	}
	return reached == 0
}

// countMissed counts a phase's watchers, and those that never got one of its writes.
func countMissed(parts []Part, writes map[object.Key][]write, phase int) (watchers, missed int) {
	for _, part := range parts {
		uncounted := 0 // of the watcher whose trails these are
		for _, t := range part.Trails {
			if t.First > phase || t.Last < phase {
				continue
			}
			watchers += t.Watchers
			uncounted = cmp.Or(t.Watchers, uncounted)
			if uncounted > 0 && t.lacks(writes[t.Key], phase, phase) {
				missed += uncounted
				uncounted = 0
			}
		}
	}
	return watchers, missed
}

// misled counts the watchers who missed a write, and were not told that its key was stale.
func misled(parts []Part, writes map[object.Key][]write) (violations []string) {
	counts := map[string]int{}
	for _, part := range parts {
		for _, t := range part.Trails {
			if t.Live() && t.lacks(writes[t.Key], t.First, t.Last) {
				counts[cmp.Or(t.Left, "its time was up")]++
			}
		}
	}
	for _, why := range slices.Sorted(maps.Keys(counts)) {
		violations = append(violations, fmt.Sprintf("%d times a watcher was live at its end, and lacked a write. It left because %s", counts[why], why))
	}
	return violations
}

// counter tallies some of the trails.
type counter struct{ phases []tally }

func (c *counter) add(t *Trail, start time.Duration, writes []write) {
	sample := func(w write, lag time.Duration) {
		if t.First <= w.phase && w.phase <= t.Last {
			c.phases[w.phase].lags.add(lag)
		}
	}
	for version, at := range t.states() {
		for ; len(writes) > 0 && writes[0].version <= version; writes = writes[1:] {
			sample(writes[0], at-start-writes[0].answered)
		}
	}
	for _, w := range writes {
		sample(w, endless*time.Millisecond)
	}
}

// addStaleness counts a trail's stales, and notes how old the states were that it was shown as live.
//
// The client judges a state at some moment after it has handed over the one before. A busy generator may stand
// still between that judgement and the handing over, so a state's age is taken at the earlier time.
func (c *counter) addStaleness(w *workload.Workload, t *Trail, start time.Duration, writes []write) {
	phase := func(at time.Duration) *tally { return &c.phases[min(max(phaseAt(w, at-start), t.First), t.Last)] }
	for _, spell := range t.Stales {
		phase(spell.Began).stales++
	}
	spells, n, before := t.Stales, int32(0), time.Duration(0)
	for version, at := range t.states() {
		for len(writes) > 0 && writes[0].version <= version {
			writes = writes[1:]
		}
		for len(spells) > 0 && spells[0].To <= n {
			spells = spells[1:]
		}
		if live := len(spells) == 0 || n < spells[0].From; live && len(writes) > 0 {
			p := phase(at)
			p.oldestLive = max(p.oldestLive, before-start-writes[0].answered)
		}
		n, before = n+1, at
	}
}

// endless is the bucket of the lags of over a minute.
const endless = 60_001

// waits counts some by their milliseconds, rounded up.
type waits [endless + 1]int64

func (w *waits) add(wait time.Duration) {
	w[min(max(wait+time.Millisecond-1, 0)/time.Millisecond, endless)]++
}

type tally struct {
	lags, visits waits
	stales       int
	oldestLive   time.Duration
}

func (t *tally) merge(other *tally) {
	for ms := range other.lags {
		t.lags[ms] += other.lags[ms]
		t.visits[ms] += other.visits[ms]
	}
	t.stales += other.stales
	t.oldestLive = max(t.oldestLive, other.oldestLive)
}

func (t *tally) report(watchers, missed int) *report.Watch {
	if watchers == 0 {
		return nil
	}
	return &report.Watch{
		Watchers: watchers, Missed: missed, Stales: t.stales, OldestLiveMs: report.Figure(t.oldestLive.Milliseconds()),
		LagP50Ms: t.lags.quantile(0.5), LagP99Ms: t.lags.quantile(0.99), LagP999Ms: t.lags.quantile(0.999), LagMaxMs: t.lags.quantile(1),
		FirstStatesP50Ms: t.visits.quantile(0.5), FirstStatesP99Ms: t.visits.quantile(0.99),
	}
}

func (w *waits) quantile(q float64) report.Figure {
	var total int64
	for _, count := range w {
		total += count
	}
	rank := int64(math.Ceil(q * float64(total)))
	for ms, count := range w[:endless] {
		rank -= count
		if rank <= 0 {
			return report.Figure(ms)
		}
	}
	return report.Never()
}
