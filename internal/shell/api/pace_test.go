package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
)

func TestAWindowsRefusalSlowsTheDoorsTurns(t *testing.T) {
	for detail, slows := range map[string]bool{origin.HolderFull: true, origin.Costly: false} {
		h, before := start(t, Config{}), make(chan time.Duration, 1)
		h.play(script{fail: object.Overloaded, detail: detail, before: func() { before <- h.server.door.Pace(10_000) }})
		h.expect(h.send("PUT /v1/objects/a", "1"), http.StatusTooManyRequests, "")
		if was, is := <-before, h.server.door.Pace(0); (is > was) != slows {
			t.Errorf("after %q, the gap goes from %v to %v", detail, was, is)
		}
	}
}
