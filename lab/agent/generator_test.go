package agent

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

var (
	benchRate     = flag.Float64("generator.rate", 10_000, "operations a second in BenchmarkGenerator")
	benchWatchers = flag.Int("generator.watchers", 0, "watchers in BenchmarkGenerator, who then get all of its time")
	standInCores  = flag.String("generator.stand-in", "", "the cores of its stand-in, for taskset")
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func TestAMachineGetsTheGeneratorsThatItsConnectionsNeed(t *testing.T) {
	room := float64(connectionLimit() * 3 / 4)
	for _, c := range []struct {
		rate, saleRate, watchers float64
		shopping, watching       int
	}{
		{0.5 * room, 0.01 * room, 0.2 * room, 1, 0},
		{0.5 * room, 0.1 * room, 0, min(2, max(runtime.NumCPU()/2, 1)), 0},
		{0, 0, 2 * room, 1, 3},
	} {
		sale := workload.Sale{Rate: c.saleRate, Watchers: int(c.watchers)}
		w := workload.Workload{Events: 3, BlocksPerEvent: 1, Phases: []workload.Phase{{Seconds: 1, Rate: c.rate, Sales: []workload.Sale{sale}}}}
		l, err := w.Lay(3, 2)
		must(t, err)
		if shopping, watching := GeneratorsFor(l); shopping != c.shopping || watching != c.watching {
			t.Errorf("%+v: %d and %d", c, shopping, watching)
		}
	}
}

func TestGeneratorsOfOneMachineKeepTheirHistoriesApart(t *testing.T) {
	w := workload.Workload{Events: 1, BlocksPerEvent: 1, Phases: []workload.Phase{{Seconds: 1}}}
	l, err := w.Lay(1, 2)
	must(t, err)
	encoded, err := json.Marshal(l)
	must(t, err)
	dir := t.TempDir()
	for number, share := range l.Deal(2) {
		child, err := StartChild(os.Args[0], dir)
		must(t, err)
		plan := Plan{Run: "run", Number: number, Layout: encoded, Share: share, WatcherShare: share, Directory: load.Directory{{"a", "b"}}}
		_, err = Call[None](t.Context(), child.Link, "Generator.Prepare", plan)
		child.Close()
		must(t, err)
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "run", "history*")); len(files) != 2 {
		t.Error(files)
	}
}

// BenchmarkGenerator plays the peak's mix, or some watchers of a busy sale, for 10 s over TLS against a stand-in.
func BenchmarkGenerator(b *testing.B) {
	w, err := workload.Read("../../workloads/peak.json")
	must(b, err)
	p := w.Phases[len(w.Phases)-1]
	p.Seconds, p.Rate = 10, *benchRate
	if *benchWatchers > 0 {
		p.Rate, p.Sales = 0, []workload.Sale{{Blocks: 40, Watchers: *benchWatchers}}
	}
	w.Phases, w.Carts = []workload.Phase{p}, 60_000
	layout, err := w.Lay(standInPorts/2, 2)
	must(b, err)
	for b.Loop() {
		g, err := newWork(planFor(b, layout), filepath.Join(b.TempDir(), "history"), true)
		must(b, err)
		began := usedSoFar()
		must(b, g.logIn())
		b.ReportMetric(float64((usedSoFar()-began).Microseconds())/float64(w.Carts+*benchWatchers), "µs/token")
		began = usedSoFar()
		must(b, g.perform(b.Context(), Cue{Stage: Warm}))
		b.ReportMetric((usedSoFar() - began).Seconds(), "connecting-core-s")

		began = usedSoFar()
		end := time.After(layout.Length())
		must(b, g.perform(b.Context(), Cue{Stage: Play, At: g.driver.Now() + 100*time.Millisecond}))
		<-end
		cores := (usedSoFar() - began).Seconds() / p.Seconds
		g.untune()
		g.crowd.Close()
		g.client.Close()
		must(b, g.client.Garbled())
		b.ReportMetric(cores, "cores")
		reportWork(b, g, cores)
	}
}

func reportWork(b *testing.B, g *work, cores float64) {
	if *benchWatchers > 0 {
		stales := 0
		for _, trail := range g.crowd.Recorder.Notes().Trails {
			stales += len(trail.Stales)
		}
		b.ReportMetric(float64(*benchWatchers)/cores, "watchers/core")
		b.ReportMetric(float64(stales), "stales")
		return
	}
	played := report.Phases(&g.layout.Workload, slices.Concat(g.driver.Samples()...))[0]
	b.ReportMetric(1e6*cores/float64(played.OfferedPerS), "µs/operation")
	b.ReportMetric(float64(played.Lateness.P99), "late-p99-ms")
	b.ReportMetric(float64(played.HeldBack), "held-back")
}

func usedSoFar() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// planFor starts a stand-in, and gives one generator all of a layout's shoppers.
func planFor(b *testing.B, layout *workload.Layout) Plan {
	argv := []string{os.Args[0]}
	if *standInCores != "" {
		argv = append(strings.Fields("taskset -c "+*standInCores), argv...)
	}
	command := exec.CommandContext(b.Context(), argv[0], argv[1:]...)
	command.Env, command.SysProcAttr = append(os.Environ(), standInVariable+"=1"), dev.Tether()
	output, err := command.StdoutPipe()
	must(b, err)
	must(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	var server standIn
	must(b, json.NewDecoder(output).Decode(&server))

	plan := Plan{Share: layout.Deal(1)[0], WatcherShare: layout.Deal(1)[0], Directory: load.Directory(slices.Collect(slices.Chunk(server.URLs, 2)))}
	plan.TLS, plan.Bundle.AdminToken, plan.Bundle.Authority.Certificate = true, "token", server.Authority
	plan.Layout, err = json.Marshal(layout)
	must(b, err)
	key, err := issuer.NewKey("ES256")
	must(b, err)
	plan.IssuerKey, err = json.Marshal(key)
	must(b, err)
	return plan
}
