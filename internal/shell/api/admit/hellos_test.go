package admit

import (
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

func TestMoreHellosFromEverNewAddressesThanPlacesShutNoNewcomerOut(t *testing.T) {
	if knownbug.Fails(t, 1301, `the flood shut out \d+`) {
		return
	}
	if lost := keptWaitingByFlood(t, 4096, 512, introduction, func(v *venue, i int) { v.stall(i) }); lost > 0 {
		t.Errorf("the flood shut out %d of 50 clients", lost)
	}
}
