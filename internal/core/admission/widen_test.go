package admission

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestAWindowIsWidenedOnlyWhileItsHolderHasNoQueue(t *testing.T) {
	const now = time.Minute
	for wait, widened := range map[time.Duration]bool{0: true, 2 * Target: false} {
		w := NewWindow(FirstSize, object.Low, new(Contact))
		w.measure(Target, wait, now)
		w.Widen(now)
		for range 2 * FirstSize {
			w.Enter(start)
		}
		if w.HasRoom() != widened {
			t.Errorf("after a wait of %v it has room: %t", wait, w.HasRoom())
		}
	}
}
