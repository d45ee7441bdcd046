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
	"github.com/halden-market/fletch/internal/knownbug"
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

func TestAKeyIsSoughtBeforeItsRequestIsRefusedInALongOutage(t *testing.T) {
	if knownbug.Fails(t, 1291, `has not been sought when its request is refused`) {
		return
	}
	const tick, refusedAfter = 50 * time.Millisecond, 700 * time.Millisecond
	askedAt := map[object.Key]time.Duration{}
	e := env.New(1, atlas.NewView(cluster([]int{20, 20})), time.Minute, nil, func(_ object.ProxyID, m wire.Message) {
		if search, is := m.(*wire.Search); is {
			for _, key := range search.Keys {
				delete(askedAt, key)
			}
		}
	})
	router := locate.NewRouter(e)
	for i := range int(time.Minute / tick) {
		fresh := object.Key(fmt.Sprint("cart/", i))
		askedAt[fresh] = e.Now
		router.Seek(fresh)
		e.Now += tick
		router.Tick()
		for key, at := range askedAt {
			if e.Now-at >= refusedAfter {
				t.Fatalf("%s has not been sought when its request is refused", key)
			}
		}
	}
}
