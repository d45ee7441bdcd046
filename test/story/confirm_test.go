package story_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// confirmAt is `fletch confirm-disk --data` on one proxy's machine.
func confirmAt(s *story.Stage, at string, names ...string) node.CommandResult {
	var result *node.CommandResult
	s.Machine(at).ConfirmDisks(names, func(r node.CommandResult) { result = &r })
	s.Await("the confirmation", func() bool { return result != nil })
	return *result
}

// confirmingNoneOf is what an operator runs of some commands, if she knows of some old disks.
func confirmingNoneOf(old map[*sim.Machine]bool, commands []string) (kept []string) {
	for _, command := range commands {
		if strings.HasPrefix(command, "fletch confirm-disk ") {
			for m := range old {
				command = strings.Replace(command, " "+m.Name+" ", " ", 1)
			}
		}
		if !strings.HasPrefix(command, "fletch confirm-disk --") {
			kept = append(kept, command)
		}
	}
	return kept
}

func hasSureReplica(m *sim.Machine) bool {
	return slices.ContainsFunc(m.Core().Stats().Groups, func(r node.ReplicaState) bool { return r.Sure })
}

func powerCutWithoutTokyo(s *story.Stage) {
	loseAtOnce(s, "tokyo")
	restartAfter(s, time.Second, running(s)...)
	s.Advance(10 * time.Second)
}

func TestAConfirmationThatIsPassedOnHoldsOnlyForThoseNamed(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	powerCutWithoutTokyo(s)
	if r := confirmAt(s, "osaka-1", "seoul-2", "nobody"); r.Status != object.Invalid {
		t.Errorf("with an unknown name: %v %s", r.Status, r.Detail)
	}
	if r := confirmAt(s, "osaka-1", "seoul-1", "tokyo-1"); !strings.HasSuffix(r.Detail, ": tokyo-1") {
		t.Errorf("with a dead proxy: %v %s", r.Status, r.Detail)
	}
	for _, m := range running(s) {
		if sure := hasSureReplica(m); sure != (m.Name == "seoul-1") {
			t.Errorf("%s is sure: %v", m, sure)
		}
	}
}

func TestAConfirmationThatIsPassedOnSparesALaterRun(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 2)
	powerCutWithoutTokyo(s)
	named := s.Machine("seoul-1")
	late := story.Intercept(s, func(l story.Sent[*wire.ConfirmDisk]) bool { return l.Message.Run != 0 })
	var result *node.CommandResult
	s.Machine("osaka-1").ConfirmDisks([]string{named.Name}, func(r node.CommandResult) { result = &r })
	s.Await("the operator's word", late.Any)
	restartAfter(s, 100*time.Millisecond, named)
	late.End()
	late.Deliver(s)
	s.Await("the command's end", func() bool { return result != nil })
	if result.Status == object.Succeeded || hasSureReplica(named) {
		t.Errorf("a later run is confirmed: %v %s", result.Status, result.Detail)
	}
}
