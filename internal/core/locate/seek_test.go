package locate_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestKeysThatAreSoughtInVainLeaveRoomForOthers(t *testing.T) {
	sought := false
	e := env.New(1, atlas.NewView(cluster([]int{3, 1})), time.Minute, nil, func(_ object.ProxyID, m wire.Message) {
		if search, is := m.(*wire.Search); is {
			sought = sought || slices.Contains(search.Keys, "cart")
			if search.Msgsize() > 32<<10 {
				t.Fatalf("a search has %d bytes", search.Msgsize())
			}
		}
	})
	router := locate.NewRouter(e)
	for range 5 {
		for i := range 5000 {
			router.Seek(object.Key(fmt.Sprint("stock/", i)))
		}
		router.Seek("cart")
		e.Now += time.Second
		router.Tick()
	}
	if !sought {
		t.Error("the key that comes last is never sought")
	}
}
