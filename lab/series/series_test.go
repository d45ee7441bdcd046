package series

import (
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/report"
)

// Each script stands for a runner's process. $1 is its report, and closing 3 frees the machines.
var scripts = []struct{ name, script, want string }{
	{"waits-for-the-next", `exec 3>&-; until [ -e "$2/next-began" ]; do sleep 0.1; done; echo '{"ok": true}' >"$1"`, ""},
	{"next", `touch "$2/next-began"; echo '{"ok": true}' >"$1"`, ""},
	{"wrong", `echo '{"violations": ["a wrong answer"]}' >"$1"; exit 1`, "a wrong answer"},
	{"crashes", `kill -9 $$`, "signal: killed"},
	{"hangs", `exec sleep 1000`, "kept the machines for too long"},
	{"check-hangs", `exec sleep 1000 3>&-`, "check took too long"},
	{"last", `echo '{"ok": true}' >"$1"`, ""},
}

func TestNoRunEndsOrHangsASeries(t *testing.T) {
	secret, _ := agent.NewSecret("a secret that is long enough")
	listener, err := secret.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	dir, results := t.TempDir(), make(chan error)
	var machines []*Machine
	for i := range 4 {
		machines = append(machines, scripted(i, dir, listener, secret))
	}
	go machines[0].KeepBoard(listener)
	for _, m := range machines {
		go func() { results <- m.Serve(t.Context()) }()
	}
	for range machines {
		if err := <-results; err == nil || !strings.HasPrefix(err.Error(), "4 of 7 runs failed") {
			t.Errorf("a machine ended with %v", err)
		}
	}
	for i, s := range scripts {
		m := machines[0]
		r, err := report.Read(m.Report(m.Runs[i]))
		if err != nil || r.OK != (s.want == "") || !strings.Contains(strings.Join(r.Violations, ""), s.want) {
			t.Errorf("%s left %+v: %v", s.name, r, err)
		}
		if _, err := os.Stat(m.Folder(m.Runs[i])); (err == nil) == (s.want == "") {
			t.Errorf("looking for the folder of %s gave %v", s.name, err)
		}
	}
}

// scripted makes one of two runners, or a machine whose processes never end by themselves.
func scripted(index int, dir string, board net.Listener, secret *agent.Secret) *Machine {
	m := &Machine{
		Index: index, IsRunner: index < 2, Generates: index == 2, Board: agent.Dial(board.Addr().String(), secret),
		Dir: dir, Reports: dir, WaitLimit: time.Minute, PlayLimit: 2 * time.Second, CheckLimit: 5 * time.Second, Progress: io.Discard,
	}
	for _, s := range scripts {
		m.Runs = append(m.Runs, Run{Name: s.name, Workload: s.script})
	}
	m.Command = func(ctx context.Context, run Run) *exec.Cmd {
		if !m.IsRunner {
			return exec.CommandContext(ctx, "sleep", "1000")
		}
		_ = os.Mkdir(m.Folder(run), 0o700)
		return exec.CommandContext(ctx, "sh", "-c", run.Workload, "sh", m.Report(run), dir)
	}
	return m
}

func TestALostRunnerFailsOnlyItsOwnRun(t *testing.T) {
	var lostRuns []int
	b := &Board{silence: time.Hour, turns: make(Turns, 3), heard: map[int]time.Time{}}
	b.changed = func(run int, _ Turn, lost bool) {
		if lost {
			lostRuns = append(lostRuns, run)
		}
	}
	var turns Turns
	expect := func(note Note, want ...Turn) {
		t.Helper()
		if _ = b.Sync(note, &turns); !slices.Equal(turns, want) {
			t.Fatalf("after %+v the board has %v", note, turns)
		}
	}
	expect(Note{Machine: 1, Free: true}, Turn{Playing, 1}, Turn{}, Turn{})
	expect(Note{Machine: 1, Free: true}, Turn{Playing, 1}, Turn{}, Turn{}) // the reply was lost
	expect(Note{Machine: 0, Free: true}, Turn{Playing, 1}, Turn{}, Turn{})
	b.heard[1] = time.Time{}
	expect(Note{Machine: 0, Free: true}, Turn{Failed, 1}, Turn{Playing, 0}, Turn{})
	expect(Note{Machine: 0, Run: 1, Stage: Checking}, Turn{Failed, 1}, Turn{Checking, 0}, Turn{})
	expect(Note{Machine: 0, Free: true}, Turn{Failed, 1}, Turn{Failed, 0}, Turn{Playing, 0}) // it has restarted
	if !slices.Equal(lostRuns, []int{0, 1}) {
		t.Errorf("runs %v were reported as lost", lostRuns)
	}
}

func TestAListNamesEachRunOnce(t *testing.T) {
	runs, err := Parse("# a comment\n\na peak.json --lab=old --seed 2 # another\nb draw:1:45\n")
	if err != nil || len(runs) != 2 || runs[0].Lab != "old" || !slices.Equal(runs[0].Flags, []string{"--seed", "2"}) {
		t.Errorf("got %v: %v", runs, err)
	}
	for _, list := range []string{"", "peak.json", "../a peak.json", "a peak.json\na churn.json"} {
		if _, err := Parse(list); err == nil {
			t.Errorf("%q was accepted", list)
		}
	}
}
