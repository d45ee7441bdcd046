package transport

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// alarmLog notes whether a second cluster has been logged.
type alarmLog struct{ atomic.Bool }

func (l *alarmLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("SECOND CLUSTER")) {
		l.Store(true)
	}
	return len(line), nil
}

// meetAfterASplit starts two proxies that have removed each other, one of them by a recovery of the atlas.
// It returns once both have logged that, and have had time to act on it.
func meetAfterASplit(t *testing.T) (recovered, other *node) {
	c := planCluster(t, "a", "b")
	recovered, other = c.node(1), c.node(2)
	ours, theirs := c.atlas.Edit(), c.atlas.Edit()
	ours.Version = ours.Version.NextGeneration()
	ours.Proxies[1].State, theirs.Proxies[0].State = atlas.Removed, atlas.Removed
	var logs [2]alarmLog
	for i, a := range []*atlas.Atlas{ours, theirs} {
		c.nodes[i].logger = slog.New(slog.NewTextHandler(&logs[i], nil))
		c.start(c.nodes[i], a)
	}
	eventually(t, "both sides log the split", func() bool { return logs[0].Load() && logs[1].Load() })
	time.Sleep(200 * time.Millisecond)
	return recovered, other
}

func (n *node) toldToExit() bool {
	select {
	case <-n.removed:
		return true
	default:
		return false
	}
}

// Either side may be a thief.
func TestARemovedKeyRaisesAnAlarmAndStopsNobody(t *testing.T) {
	t.Parallel()
	if recovered, other := meetAfterASplit(t); recovered.toldToExit() || other.toldToExit() {
		t.Error("a proxy exits on the word of one that it has removed")
	}
}

func TestBothSidesOfASplitKnowOfTheOtherForAWhile(t *testing.T) {
	t.Parallel()
	recovered, other := meetAfterASplit(t)
	if ours, theirs := recovered.SecondCluster(), other.SecondCluster(); ours != 2 || theirs != 1 {
		t.Errorf("they name the proxies %d and %d", ours, theirs)
	}
	if old := (splitAlarm{other: 2, heard: time.Now().Add(-splitAlarmLasts - time.Second)}); old.raisedBy() != 0 {
		t.Error("the alarm does not end")
	}
}
