package transport

import (
	"fmt"
	"maps"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestEachVacatedAddressIsVisitedByAFewMembersThatAreUp(t *testing.T) {
	a := new(atlas.Atlas)
	for i := range 20 {
		a.Proxies = append(a.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), Addr: fmt.Sprint("host-", i), State: atlas.Up})
	}
	for i, addr := range []string{"vacated", "twice", "twice", "host-19"} {
		a.Proxies[i].State, a.Proxies[i].Addr = atlas.Removed, addr
	}
	a.Proxies[4].State = atlas.Down
	visits := map[string]int{}
	for _, member := range a.Proxies[5:] {
		for _, p := range remindedBy(a, member.ID) {
			visits[p.Addr]++
		}
	}
	if !maps.Equal(visits, map[string]int{"vacated": reminders, "twice": reminders}) {
		t.Errorf("the visits are %v", visits)
	}
}
