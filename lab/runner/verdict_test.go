package runner

import (
	"cmp"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/synthetic"
	"github.com/halden-market/fletch/lab/workload"
)

var (
	peakSeconds = flag.Float64("peak.seconds", 1, "how long BenchmarkVerdict's run stays at peak")
	peakFile    = flag.String("peak.workload", "", "a workload for BenchmarkVerdict to play whole, with the exact shop and no trouble")
	peakDir     = flag.String("peak.dir", "", "where BenchmarkVerdict keeps its histories, so that a second run measures only the verdict")
)

// BenchmarkVerdict does what follows a run of peak with ten generators, in which
// one region had a bad half minute: it works out the percentiles, and fetches and
// checks the histories.
func BenchmarkVerdict(b *testing.B) {
	const generators = 10
	w, err := workload.Read("../../workloads/peak.json")
	must(b, err)
	w.Phases = w.Phases[len(w.Phases)-1:]
	w.Phases[0].Seconds = *peakSeconds
	if *peakFile != "" {
		w, err = workload.Read(*peakFile)
		must(b, err)
	}
	layout, err := w.Lay(40, 10)
	must(b, err)
	if *peakFile == "" {
		layout.UsePlainShop()
	}
	files := writeHistories(b, layout, cmp.Or(*peakDir, b.TempDir()), generators)

	config := Config{Layout: layout}
	dirs := make([]string, generators)
	for i := range dirs {
		dirs[i] = b.TempDir()
		s := agent.New(agent.Config{Dir: dirs[i]})
		b.Cleanup(func() { s.Close(false) })
		config.Generators = append(config.Generators, s.Link())
	}
	c := newRunner(config, nil)
	plan := agent.Plan{Run: c.run, WatcherShare: layout.Whole()}
	plan.Layout, err = json.Marshal(layout)
	must(b, err)
	for i, g := range c.generators {
		plan.Share = g.share
		_, err := ask[agent.None](b.Context(), g, "Prepare", plan)
		must(b, err)
		own := filepath.Join(dirs[i], c.run, "history-0")
		must(b, os.Remove(own))
		must(b, os.Symlink(files[i], own))
	}

	for b.Loop() {
		began := time.Now()
		samples, _ := gather(c, func(*generator) ([]report.Sample, error) { return drawSamples(w, generators), nil })
		report.Phases(w, samples)
		b.ReportMetric(time.Since(began).Seconds(), "tally-s")
		must(b, c.fetch(b.Context()))
		must(b, c.check())
	}
	if len(c.report.Violations) > 0 {
		b.Fatal(c.report.Violations)
	}
	b.ReportMetric(float64(c.report.CheckedOps), "checked")
	b.ReportMetric(float64(c.report.UnknownOps), "unknown")
}

func writeHistories(b *testing.B, layout *workload.Layout, dir string, generators int) (files []string) {
	for i := range generators {
		files = append(files, filepath.Join(dir, strconv.Itoa(i)))
	}
	if _, err := os.Stat(files[0]); err == nil {
		return files
	}
	var writers []*history.Writer
	for _, file := range files {
		w, err := history.Create(file)
		must(b, err)
		writers = append(writers, w)
	}
	var trouble synthetic.Trouble
	if layout.Plain { // the exact shop needs every outcome
		trouble = synthetic.Trouble{From: layout.Length() / 10, For: 35 * time.Second, Delay: 2 * time.Second, Dropped: 0.05, Unanswered: 0.01}
	}
	must(b, synthetic.Play(synthetic.Config{
		Layout:  layout,
		Trouble: trouble,
		Record:  func(region int, r *history.Record) { writers[region%generators].Write(r) },
	}))
	for _, w := range writers {
		must(b, w.Close())
	}
	return files
}

// drawSamples makes one generator's measurements. Two thirds are of one class, as at peak.
func drawSamples(w *workload.Workload, generators int) []report.Sample {
	var count float64
	for _, p := range w.Phases {
		count += p.Rate * p.Seconds
	}
	samples := make([]report.Sample, int(count)/generators)
	for i := range samples {
		s := &samples[i]
		s.Due = time.Duration(float64(i) / float64(len(samples)) * float64(w.Length()))
		s.Wait = report.Micros(rand.ExpFloat64() * 20_000)
		s.Late = report.Micros(rand.ExpFloat64() * 200)
		s.Region = uint8(rand.IntN(40))
		s.Class.Activity = workload.Reading
		if i%3 == 0 {
			s.Class.Activity = []workload.Activity{workload.Buying, workload.Holding, workload.Other}[rand.IntN(3)]
			s.FloorMs = 20
		}
	}
	return samples
}
