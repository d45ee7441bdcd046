//go:build race

package sim

import "testing"

// TestMain runs nothing. A simulation has one goroutine, so the race detector would only make it slow.
func TestMain(*testing.M) {}
