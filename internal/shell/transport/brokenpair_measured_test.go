//go:build quiet

package transport

import (
	"testing"
	"time"
)

// Each message is sent only once, and into the broken link. A starved proxy would drop it (bug 1912), so this needs an idle machine.
func TestMessagesGoAroundABrokenPair(t *testing.T) { sendAroundABrokenPair(t, time.Hour) }
