package agent

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestStealIsAShareOfTheTimeWantedSinceTheLastReading(t *testing.T) {
	var m StealMeter
	m.note(procfs.CPUStat{User: 100, Steal: 100})
	if got := m.note(procfs.CPUStat{User: 102, System: 1, Idle: 50, Steal: 101}); got != 0.25 {
		t.Errorf("the share is %v", got)
	}
}
