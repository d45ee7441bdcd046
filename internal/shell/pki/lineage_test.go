package pki

import (
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

func TestAMemberProvesItsJoinToACopyFromNineSponsorsAgo(t *testing.T) {
	if knownbug.Fails(t, 1465, "takes it for a stranger") {
		return
	}
	copied, last := formed()
	a := copied
	for range 9 {
		a, last = through(a, last, last)
	}
	if !Sponsored(copied, shown(last)) {
		t.Error("the copy takes it for a stranger")
	}
}
