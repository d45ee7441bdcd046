package node

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/wire"
)

func TestBookkeepingWaitsForAnotherMessageOrTwoTicks(t *testing.T) {
	var p piggyback
	if p.defers(2, request(1)) {
		t.Error("a request was deferred")
	}
	p.defers(2, &wire.Taken{})
	p.defers(3, &wire.Taken{})
	if sends := p.release(nil, 2); len(sends) != 1 || sends[0].To != 2 {
		t.Errorf("a message to 2 takes along %v", sends)
	}
	if sends := p.tick(nil); len(sends) != 0 {
		t.Errorf("the first tick sends %v", sends)
	}
	if sends := p.tick(nil); len(sends) != 1 || sends[0].To != 3 {
		t.Errorf("the second tick sends %v", sends)
	}
}
