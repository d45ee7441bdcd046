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

func TestAHubSendsFewSmallSearchesHoweverManyItGets(t *testing.T) {
	got := map[object.ProxyID]int{}
	e := env.New(1, atlas.NewView(cluster([]int{20, 20})), time.Minute, nil, func(to object.ProxyID, m wire.Message) {
		if searches, is := m.(*wire.Searches); is {
			got[to]++
			if len(searches.Of) > 2000 {
				t.Fatalf("a message has %d searches", len(searches.Of))
			}
		}
	})
	router := locate.NewRouter(e)
	for range 20 {
		for range 5000 {
			router.RelaySearches(&wire.Searches{Of: []wire.Sought{{Seeker: 30, Keys: []object.Key{"cart/12345"}}}, HopsLeft: 1})
		}
		e.Now += 50 * time.Millisecond
		router.Tick()
	}
	if len(got) != 20 || got[2] != 10 {
		t.Errorf("in a second, the proxies get %v", got)
	}
}
