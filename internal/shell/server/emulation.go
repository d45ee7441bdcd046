package server

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// SwitchesPath is where a proxy that runs for emulation takes a PUT of Switches.
const SwitchesPath = "/v1/emulation"

// Switches are the faults that an emulated proxy puts on itself.
type Switches struct {
	// Island, unless empty, names the only proxies that it exchanges messages with.
	Island []string `json:"island,omitempty"`
	// SlowMillis delays all that it sends to proxies.
	SlowMillis int64 `json:"slow_ms,omitempty"`
	// SkewMillis is added to its wall clock.
	SkewMillis int64 `json:"skew_ms,omitempty"`
}

func (s *server) setSwitches(body []byte) error {
	var switches Switches
	if err := json.Unmarshal(body, &switches); err != nil {
		return err
	}
	var cut func(*atlas.Proxy) bool
	if len(switches.Island) > 0 {
		cut = func(p *atlas.Proxy) bool { return !slices.Contains(switches.Island, p.Name) }
	}
	s.config.Log.Info("emulating", "island", switches.Island, "slow_ms", switches.SlowMillis, "skew_ms", switches.SkewMillis)
	s.loop.wall.skew.Store(switches.SkewMillis)
	return errors.Join(s.links.Isolate(cut), s.links.Slow(time.Duration(switches.SlowMillis)*time.Millisecond))
}
