package since

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/format"
)

type colour uint8

const (
	red colour = iota + 1
	blue
)

func (c colour) Since() format.Version {
	if c == blue {
		return 2
	}
	return 0
}

func TestANewConstantIsFoundAtAnyDepth(t *testing.T) {
	type paint struct {
		Coats []colour
		Next  *paint
	}
	if v, name := Needed(&paint{Next: &paint{Coats: []colour{red}}}); v != 0 {
		t.Errorf("%s needs version %d", name, v)
	}
	if v, name := Needed(&paint{Next: &paint{Coats: []colour{red, blue}}}); v != 2 || name != "since.colour(2)" {
		t.Errorf("%q needs version %d", name, v)
	}
}
