package crashguard

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

var killer, bystander = object.OpID{1}, object.OpID{2}

// live is one life of a proxy. It dies in a run that it does not leave.
func live(t *testing.T, path string, life func(g *Guard)) {
	t.Helper()
	g, err := Open(path, ProcessUsage, nil)
	if err != nil {
		t.Fatal(err)
	}
	life(g)
	if err := g.Close(); err != nil {
		t.Fatal(err)
	}
}

// report does what the runtime does at a crash.
func report(t *testing.T, path, text string) {
	t.Helper()
	file, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, append(file, text...), 0o600)); err != nil {
		t.Fatal(err)
	}
}

// working is the usage of a process that has a share of a processor.
func working(share float64) func() Usage {
	began := time.Now()
	return func() Usage { return Usage{Processor: time.Duration(share * float64(time.Since(began)))} }
}

func allows(g *Guard, id object.OpID, code uint64) bool {
	allowed := g.Enter(id, code)
	if allowed {
		g.Leave()
	}
	return allowed
}

func TestAFollowUpIsRefusedAfterTwoDeathsUntilItHasNewCode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "running")
	for death := range 2 {
		live(t, path, func(g *Guard) { allows(g, bystander, 1) })
		report(t, path, "panic: after the run")
		live(t, path, func(g *Guard) {
			if !g.Enter(killer, 1) {
				t.Fatalf("it is refused after %d deaths", death)
			}
		})
		report(t, path, "panic: out of memory")
	}
	for range 2 {
		live(t, path, func(g *Guard) {
			if again, mended, other := allows(g, killer, 1), allows(g, killer, 2), allows(g, bystander, 1); again || !mended || !other {
				t.Errorf("allowed: the killer %v, with new code %v, another %v", again, mended, other)
			}
		})
	}
}

func TestFollowUpsRunThoughTheFileFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "running")
	live(t, path, func(g *Guard) {
		if err := os.Truncate(path, 0); err != nil || !allows(g, bystander, 1) {
			t.Fatal(err)
		}
	})
}

func TestOnlyARunThatDoesNotEndIsAHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan bool, 1)
		g, err := Open(filepath.Join(t.TempDir(), "running"), working(1), func() { hung <- true })
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = g.Close() }()
		time.Sleep(time.Minute)
		for range 60 {
			g.Enter(bystander, 1)
			time.Sleep(time.Second)
			g.Leave()
		}
		if len(hung) > 0 {
			t.Fatal("an idle or a busy proxy counts as hung")
		}
		g.Enter(killer, 1)
		time.Sleep(12 * time.Second)
		if len(hung) == 0 {
			t.Error("the hang goes unnoticed")
		}
	})
}

func TestAKillFromOutsideOnlyDelaysAFollowUp(t *testing.T) {
	for _, lastWords := range []string{"", "SIGQUIT: quit"} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "running")
			for deaths, delay := range []time.Duration{0, 0, time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second} {
				live(t, path, func(g *Guard) {
					if g.Delays(bystander, 1) != (delay > 0) || g.Delays(bystander, 2) {
						t.Fatalf("after %d kills it is delayed: %v", deaths, g.Delays(bystander, 1))
					}
					time.Sleep(delay)
					if g.Delays(bystander, 1) || !g.Enter(bystander, 1) {
						t.Fatalf("after %d kills it does not run", deaths)
					}
				})
				report(t, path, lastWords)
			}
		})
	}
}

// The kernel's kill for want of memory leaves no report.
func TestAKillIsBlamedOnlyOnARunThatIsFarBeyondItsLimits(t *testing.T) {
	for name, c := range map[string]struct {
		share  float64
		grows  int64
		lasts  time.Duration
		blamed bool
	}{
		"ordinary":     {share: 32, grows: 50 << 20, lasts: 200 * time.Millisecond},
		"often paused": {share: 0.001, lasts: 5 * time.Minute},
		"long":         {share: 1, lasts: 2 * time.Second, blamed: true},
		"large":        {share: 1, grows: 1 << 30, lasts: 30 * time.Millisecond, blamed: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "running")
			for range 2 {
				var heap atomic.Int64
				work := working(c.share)
				usage := func() Usage { return Usage{Processor: work().Processor, Heap: heap.Load()} }
				g, err := Open(path, usage, func() { t.Errorf("the %s run counts as a hang", name) })
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second + time.Millisecond)
				g.Enter(killer, 1)
				heap.Add(c.grows)
				time.Sleep(c.lasts)
				_ = g.Close()
			}
			live(t, path, func(g *Guard) {
				if allows(g, killer, 1) == c.blamed {
					t.Errorf("the %s run is blamed: %v", name, !c.blamed)
				}
			})
		})
	}
}
