package pki

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/knownbug"
)

func TestAFirstCertificateFromAJumpOfAllClocksIsReplaced(t *testing.T) {
	if knownbug.Fails(t, 1127, `the certificate lasts \d+ days`) {
		return
	}
	w, _, second, _ := newWorldAt(t, time.Now().Add(year))
	w.now = w.now.Add(-year)
	w.work()
	if left := second.identity.serving().leaf.NotAfter.Sub(w.now); left > certificateLife {
		t.Errorf("the certificate lasts %d days", left/day)
	}
}
