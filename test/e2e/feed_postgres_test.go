//go:build slow

package e2e

import (
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
)

func TestATableEqualsABackupAfterARoughDay(t *testing.T) {
	t.Parallel()
	lab := labBinary(t)
	args := strings.Fields("run ../../workloads/rough-day.json --regions 4 --proxies 3 --scale 0.004 --seconds 0.4 --shop plain --feed")
	output, err := exec.CommandContext(t.Context(), lab, append(args, "--feed-to", postgres(t), "--fletch", binary, "--dir", t.TempDir())...).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "rows equal a backup") {
		t.Errorf("the lab ends with %v", err)
	}
	t.Logf("%s", output)
}

func TestATableTakesChangesInAnyOrder(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	open := func() *follow.Table {
		table, err := follow.ToPostgres(url, "public.orders", "the test", time.Hour)
		check(t, err)
		t.Cleanup(func() { _ = table.Close() })
		_, err = table.Resume(t.Context())
		check(t, err)
		return table
	}
	table, pages := open(), 0
	// keep takes changes like a3=5 and b4=, which is a delete, or in a snapshot an erased value.
	keep := func(step follow.Step, changes, want string) {
		t.Helper()
		pages++
		step.Cursor = strconv.Itoa(pages)
		for _, c := range strings.Fields(changes) {
			step.Changes = append(step.Changes, client.FeedChange{Key: c[:1], Version: uint64(c[1] - '0'), Value: append([]byte(nil), c[3:]...)})
		}
		check(t, table.Keep(t.Context(), step))
		rows, err := exec.Command("psql", url, "-Atc", "SELECT string_agg(key || version || '=' || value, ' ' ORDER BY key) FROM orders").CombinedOutput()
		if got := strings.TrimSpace(string(rows)); err != nil || got != want {
			t.Fatalf("after %s the table has %s, and not %s: %v", changes, got, want, err)
		}
	}
	snapshot := follow.Step{FeedPage: client.FeedPage{Snapshot: true}, BeginsSnapshot: true}
	keep(snapshot, "z1=1", "")
	keep(snapshot, `a1=1 b1="\u0000"`, "")
	keep(follow.Step{}, "c3=3 c2=2 a5=", `b1="\u0000" c3=3`)
	keep(follow.Step{}, "a4=4 c1= b2= b3=1e999999", "b3=1e999999 c3=3")
	keep(follow.Step{}, "a6=6", "a6=6 b3=1e999999 c3=3")
	keep(snapshot, "a2=2 e2=", "a6=6 b3=1e999999 c3=3")
	first := table
	table = open()
	keep(follow.Step{}, "", "a2=2")
	if err := first.Keep(t.Context(), follow.Step{}); err == nil || !strings.Contains(err.Error(), "another follower") {
		t.Errorf("a second follower gets %v", err)
	}
}
