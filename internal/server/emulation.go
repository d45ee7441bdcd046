package server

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
