package origin

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestARequestEndsExactlyOnce(t *testing.T) {
	e := &env.Env{Now: time.Minute}
	requests, ends := newTracker(e, nil, 0), map[string]int{}
	start := func(name string) *request {
		return requests.start(nil, time.Second, func(*request) {}, func(wire.Message) bool {
			ends[name]++
			return true
		})
	}
	answered, silent := start("answered"), start("silent")
	requests.Hear(answered.id, &wire.Answer{})
	requests.Hear(answered.id, &wire.Answer{})
	e.Now += time.Second
	requests.tick()
	requests.Hear(silent.id, &wire.Answer{})
	if ends["answered"] != 1 || ends["silent"] != 1 || requests.Pending() != 0 {
		t.Errorf("they ended %v times, and %d are pending", ends, requests.Pending())
	}
}
