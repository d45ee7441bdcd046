package runner

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// trial is a run on 3 regions of 3 proxies.
type trial struct {
	Config
	*fake
	ports loopback.Ports
	dir   string
}

func newTrial(t *testing.T, seconds float64, faults string) *trial {
	w, err := workload.Parse(fmt.Appendf(nil, `{"name": "trial", "seed": 1, "events": 6, "blocks_per_event": 2, "seats_per_block": 60, "carts": 600,
		"phases": [{"seconds": %g, "rate": 150, "checkout_blocks": [1, 2], "remote": 0.2, "roam": 0.1, "duplicate": 0.1, "cross_event": 0.1,
		  "mix": {"read_block": 2, "read_price": 1, "read_cart": 1, "edit_cart": 1, "hold_seats": 3, "release_seats": 1, "checkout": 3,
		          "reprice": 1, "open_cart": 1, "abandon_cart": 1},
		  "sales": [{"rate": 30, "event": 1, "blocks": 1, "from": ["asia"], "proxies": 2, "mix": {"hold_seats": 1, "checkout": 1}}],
		  "faults": [%s]}]}`, seconds, faults))
	must(t, err)
	layout, err := w.Lay(3, 3)
	must(t, err)
	layout.UsePlainShop()
	bundle, err := dev.NewBundle(atlas.DefaultSettings())
	must(t, err)
	tr := &trial{Config: Config{Layout: layout, Access: agent.Access{Bundle: *bundle}, WaitLimit: time.Minute}, dir: t.TempDir()}
	tr.fake = startFake(t, layout, bundle)
	t.Cleanup(tr.ports.Release)
	return tr
}

func (tr *trial) agent(t *testing.T, dir string) *agent.Agent {
	self, err := os.Executable()
	must(t, err)
	s := agent.New(agent.Config{Binary: self, Dir: filepath.Join(tr.dir, dir), Keep: true})
	t.Cleanup(func() { s.Close(false) })
	return s
}

func (tr *trial) runHere(t *testing.T) *report.Report {
	here := tr.agent(t, "here")
	tr.Machines = []*fleet.Machine{{Link: here.Link(), Host: "127.0.0.1", Port: tr.ports.Take}}
	tr.Generators = []*agent.Link{here.Link()}
	return tr.run(t)
}

func (tr *trial) run(t *testing.T) *report.Report {
	r, err := Run(t.Context(), tr.Config)
	must(t, err)
	return r
}

func wantClean(t *testing.T, r *report.Report, layout *workload.Layout) {
	t.Helper()
	p := r.Phases[0]
	offered := int(float64(p.OfferedPerS)*p.Seconds + 0.5)
	if !r.OK || p.AnsweredShare != 1 || r.UnknownOps != 0 || offered == 0 || r.CheckedOps < offered+layout.Objects() {
		t.Fatalf("not every operation was answered, checked and right:\n%v", r)
	}
}

func wantViolation(t *testing.T, r *report.Report, text string) {
	t.Helper()
	if r.OK || !slices.ContainsFunc(r.Violations, func(v string) bool { return strings.Contains(v, text) }) {
		t.Fatalf("want a violation with %q:\n%v", text, r)
	}
}

func TestEveryFaultIsDoneAndEveryOperationChecked(t *testing.T) {
	tr := newTrial(t, 5, `
		{"at": 0.2, "do": "kill", "target": "root", "for": 0.3},
		{"at": 0.2, "do": "pause", "target": "holder-of-event:7", "for": 1.5},
		{"at": 1, "do": "wipe", "target": "random:1", "for": 0.2},
		{"at": 1, "do": "rollback", "target": "random:10%", "for": 0.2},
		{"at": 3, "do": "isolate", "target": "region-of-event:8", "for": 0.2},
		{"at": 3, "do": "slow", "target": "root", "ms": 70, "for": 0.2},
		{"at": 4, "do": "leave", "target": "holder-of-event:0"},
		{"at": 4.5, "do": "join", "target": "random:1"}`)
	tr.meddle = func(n int, _ *object.Operation, _ *object.Effects) bool { return n%20 == 0 }
	r := tr.runHere(t)
	wantClean(t, r, tr.Layout)

	for i, want := range map[int]string{0: "osaka-2", 1: "osaka-3", 5: "osaka-2", 6: "osaka-3", 7: "osaka-4"} {
		if got := r.Faults[i].Target; got != want {
			t.Errorf("%s hit %s, not %s", r.Faults[i].Do, got, want)
		}
	}
	if got := r.Faults[4].Target; strings.Count(got, "seoul-") != 3 {
		t.Errorf("isolate hit %s, not all of seoul", got)
	}
	if stall := r.Faults[1].StallMs; stall < 1000 {
		t.Errorf("a pause stalled its shoppers for %v ms, less than their second of silence", stall)
	}
	if all := strings.Join(tr.switches, ""); len(tr.switches) != 8 || !strings.Contains(all, "seoul-3") || !strings.Contains(all, "70") {
		t.Errorf("the switches were set to %v", tr.switches)
	}
	if p := r.Phases[0]; p.Retries == 0 || p.CPUUsPerOp == 0 || p.MaxRSSMB == 0 || len(p.Classes) < 10 || strings.Contains(r.String(), "died") {
		t.Errorf("the report lacks something:\n%v", r)
	}
}

func TestALostUpdateFailsTheRun(t *testing.T) {
	tr := newTrial(t, 1, "")
	done := false
	tr.meddle = func(_ int, op *object.Operation, effects *object.Effects) bool {
		if !done && op.Call.Function == shop.Checkout && len(effects.Puts) > 0 {
			done = true
			effects.Puts = effects.Puts[:len(effects.Puts)-1]
		}
		return false
	}
	wantViolation(t, tr.runHere(t), "objects disagree")
}

func TestACrashFailsTheRun(t *testing.T) {
	tr := newTrial(t, 2, "")
	tr.meddle = func(n int, _ *object.Operation, _ *object.Effects) bool {
		if n == 10 {
			go tr.crashOne(t)
		}
		return false
	}
	wantViolation(t, tr.runHere(t), "panic: a bug")
}

func (tr *trial) crashOne(t *testing.T) {
	var manifest dev.Manifest
	files, _ := filepath.Glob(filepath.Join(tr.dir, "here", "*", "cluster.json"))
	text, _ := os.ReadFile(files[0])
	if err := json.Unmarshal(text, &manifest); err != nil {
		t.Error(err)
	} else if response, err := http.Get(manifest.Proxies[0].URL + "/crash"); err == nil {
		_ = response.Body.Close()
	}
}

// machine is an agent behind a port, which can lose its power.
type machine struct {
	*agent.Agent
	addr string
	off  chan struct{}
}

func (tr *trial) boot(t *testing.T, secret *agent.Secret, name, addr string) *machine {
	l, err := secret.Listen(addr)
	must(t, err)
	m := &machine{tr.agent(t, name), l.Addr().String(), make(chan struct{})}
	go func() { _ = m.Serve(t.Context(), l, time.Minute); close(m.off) }()
	return m
}

func (m *machine) cut() {
	m.Close(false)
	<-m.off
}

func TestASplitRunOutlastsItsMachines(t *testing.T) {
	tr := newTrial(t, 5, `{"at": 0.1, "do": "kill", "target": "root", "for": 0.5}`)
	secret, err := agent.NewSecret("a secret that is long enough")
	must(t, err)
	var machines []*machine
	for i := range 5 {
		port, err := tr.ports.Take()
		must(t, err)
		m := tr.boot(t, secret, fmt.Sprint(i), fmt.Sprint("127.0.0.1:", port))
		machines = append(machines, m)
		if i < 3 {
			tr.Machines = append(tr.Machines, &fleet.Machine{Link: agent.Dial(m.addr, secret), Host: "127.0.0.1", Port: tr.ports.Take})
		} else {
			tr.Generators = append(tr.Generators, agent.Dial(m.addr, secret))
		}
	}
	playing, reports := make(chan struct{}), make(chan *report.Report, 1)
	tr.meddle = func(n int, _ *object.Operation, _ *object.Effects) bool {
		if n == 10 {
			close(playing)
		}
		return false
	}
	go func() {
		defer close(reports)
		r, err := Run(t.Context(), tr.Config)
		if reports <- r; err != nil {
			t.Error(err)
		}
	}()
	select {
	case <-playing:
	case <-reports:
		t.FailNow()
	}
	machines[1].cut()
	machines[2].cut()
	tr.boot(t, secret, "1", machines[1].addr)

	r := <-reports
	wantClean(t, r, tr.Layout)
	if r.Run.ClockUncertaintyMs <= 0 || !slices.Contains(r.Warnings, "1 machines did not report their costs at 5s") {
		t.Errorf("the report hides the two clocks, or the lost machine:\n%v", r)
	}
	revived, err := agent.Call[[]report.Cost](t.Context(), tr.Machines[1].Link, "Host.Measure", agent.None{})
	if err != nil || len(revived) != 3 || revived[0].PeakRSS == 0 {
		t.Errorf("the restarted machine runs %v: %v", revived, err)
	}
}

func TestOffsetsCoverLopsidedDelaysAndDrift(t *testing.T) {
	const ms = time.Millisecond
	var o offset
	for round, ahead := range []time.Duration{500 * ms, 503 * ms} {
		var readings []reading
		for i, out := range []time.Duration{9 * ms, 1 * ms, 5 * ms} {
			asked := time.Duration(round*100+i) * time.Second
			readings = append(readings, reading{asked, asked + out + ahead, asked + 11*ms})
		}
		o.cover(readings)
	}
	if o.least != 498*ms || o.most != 504*ms {
		t.Errorf("a clock 500 to 503 ms ahead was bounded by %v and %v", o.least, o.most)
	}
}
