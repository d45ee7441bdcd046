package adaptive

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestABasketGoesToAKnownSaleUnlessItHasAHotObjectOfItsOwn(t *testing.T) {
	const home, abroad = 1, 2
	sale := wire.ObjectHint{Place: object.Place{Shelf: abroad}, Rate: 50}
	for rate, want := range map[float32]object.ShelfID{10: abroad, 40: home} {
		own := wire.ObjectHint{Place: object.Place{Shelf: home}, Seen: true, Rate: rate}
		if host := preferHot(home, []wire.ObjectHint{own, sale}); host != want {
			t.Errorf("with an event that is used %v times a second, the host is %d, want %d", rate, host, want)
		}
	}
}
