package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"promisecheck/check"
	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// TestShortAudit audits the Fletch of this checkout, in a cluster small enough for two cores. It does not time failovers.
func TestShortAudit(t *testing.T) {
	if testing.Short() {
		t.Skip("it starts real proxies")
	}
	dir := t.TempDir()
	fletch := os.Getenv("FLETCH_BINARY")
	if fletch == "" {
		fletch = filepath.Join(dir, "fletch")
		if out, err := exec.Command("go", "build", "-C", "../../..", "-o", fletch, "./cmd/fletch").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	go rig.Machine.Watch(dir)
	cut := fault{"cut", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		defer c.Cut(p)()
		c.run.sleep(6 * time.Second)
	}}
	pause := fault{"pause", "BRIEF-1", func(c *cluster, p *rig.Proxy) {
		p.Pause()
		defer p.Resume()
		c.run.sleep(5 * time.Second)
	}}
	for placement, faults := range map[string][]fault{"adaptive": {faultNamed("old disk"), cut}, "pull": {pause, faultNamed("kill all")}} {
		t.Run(placement, func(t *testing.T) {
			config := Config{Fletch: fletch, Work: t.TempDir(), Out: t.TempDir(), Rounds: 1, Log: func(_, text string) { t.Log(text) }}
			var history *record.Record
			var deployed editions
			short := Scenario{Play: func(r *Run) {
				c := r.start(size(5, 2, "--placement", placement))
				history = c.Record
				defer deployed.keepDeploying(c)()
				c.playUnderLoad(200, faults)
			}}
			result, unfinished := Play(t.Context(), short, config, placement)
			if unfinished != "" {
				t.Error("no verdict:", unfinished)
			}
			rows := result.Rows()
			for _, id := range result.Broken() {
				if !slices.Contains(aboutTime, id) {
					t.Errorf("%s is broken: %v", id, rows[id].Examples)
				}
			}
			for id := range strings.FieldsSeq(always) {
				if rows[id].Checks == 0 {
					t.Errorf("%s was not checked", id)
				}
			}
			if !t.Failed() {
				deployed.judge(t, history)
				forgetOneSale(t, history)
			}
		})
	}
}

// forgetOneSale shows that one wrong answer is found among thousands of real ones.
func forgetOneSale(t *testing.T, history *record.Record) {
	sale := slices.IndexFunc(history.Ops, func(op *record.Op) bool {
		return op.Procedure == "checkout" && len(op.Attempts) == 1 && op.Attempts[0].Outcome() == record.Succeeded
	})
	if sale < 0 {
		t.Fatal("no seat was sold")
	}
	history.Ops[sale].Attempts[0].Answer = record.Answer{NotSent: true}
	if !slices.ContainsFunc(check.Record(history).Findings, check.Finding.WrongAnswer) {
		t.Error("a refused checkout took a seat, and the checker missed it")
	}
}

// editions has the times of each deploy of the load's own procedures. Edition 0 is the one that the cluster starts with.
type editions []edition

type edition struct{ sent, confirmed time.Duration }

// keepDeploying has every call of the load tell which edition it has run.
func (e *editions) keepDeploying(c *cluster) (stop func()) {
	open, closeOffice := context.WithCancel(c.Ctx)
	o := &office{cluster: c, open: open}
	*e = editions{{}}
	o.staff.Go(func() {
		for n := 1; c.Sleep(2*time.Second) && open.Err() == nil; n++ {
			*e = append(*e, edition{c.Record.Now(), record.Never})
			source := strings.ReplaceAll(load.Source, `{"seen":`, fmt.Sprintf(`{"edition": %d, "seen":`, n))
			if _, ok := o.command("PUT", "/v1/procedures/pc", source); ok {
				(*e)[n].confirmed = c.Record.Now()
			}
		}
	})
	return func() {
		closeOffice()
		o.staff.Wait()
	}
}

// judge holds every call to the deploys that were confirmed before it began.
func (e *editions) judge(t *testing.T, history *record.Record) {
	ran := map[int]bool{}
	for _, op := range history.Ops {
		began := record.Never
		for _, a := range op.Attempts {
			if a.Outcome() != record.Refused {
				began = min(began, a.Sent)
			}
		}
		for _, a := range op.Attempts {
			var answer struct{ Result struct{ Edition int } }
			if op.Kind != record.Call || a.Outcome() != record.Succeeded || json.Unmarshal([]byte(a.Body), &answer) != nil {
				continue
			}
			n := answer.Result.Edition
			ran[n] = true
			if !e.mayRun(n, began, a.Got) {
				t.Fatalf("a call at %s, from %v to %v, ran edition %d of %v", a.Proxy, began, a.Got, n, *e)
			}
		}
	}
	t.Logf("calls ran %d editions", len(ran))
	if len(ran) < 3 {
		t.Error("too few deploys took effect")
	}
}

func (e *editions) mayRun(n int, began, ended time.Duration) bool {
	if n >= len(*e) || (*e)[n].sent > ended {
		return false
	}
	for _, later := range (*e)[n+1:] {
		if later.confirmed < began {
			return false
		}
	}
	return true
}
