package crashguard

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

var killer, bystander = object.OpID{1}, object.OpID{2}

// live is one life of a proxy. It dies in a run that it does not leave.
func live(t *testing.T, path string, life func(g *Guard)) {
	t.Helper()
	g, err := Open(path, time.Hour, nil)
	if err != nil {
		t.Fatal(err)
	}
	life(g)
	if err := g.Close(); err != nil {
		t.Fatal(err)
	}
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
		live(t, path, func(g *Guard) {
			if !g.Enter(killer, 1) {
				t.Fatalf("it is refused after %d deaths", death)
			}
		})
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
		g, err := Open(filepath.Join(t.TempDir(), "running"), time.Second, func() { hung <- true })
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
