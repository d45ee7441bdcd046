package locate_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestCopiesOfAnUpdateDoNotMultiplyInACircle(t *testing.T) {
	type hop struct {
		from, to object.ProxyID
		update   *wire.ArrowUpdate
	}
	const now, abroad = time.Minute, 4
	var sent []hop
	view, routers := atlas.NewView(cluster([]int{3, 1})), map[object.ProxyID]*locate.Router{}
	for id := object.ProxyID(1); id < abroad; id++ {
		routers[id] = locate.NewRouter(env.New(id, view, now, nil, func(to object.ProxyID, m wire.Message) {
			sent = append(sent, hop{id, to, m.(*wire.ArrowUpdate)})
		}))
	}
	// For its hub, 1 takes 2, and 2 takes 3, but 3 has heard nothing and still takes 1.
	routers[1].Tree.SetFit(false)
	routers[2].Tree.SetFit(false)
	routers[2].Tree.Heard(1, false, now, now)

	routers[1].OnArrowUpdate(&wire.ArrowUpdate{To: abroad}, 1)
	for i := 0; i < len(sent); i++ {
		h := sent[i]
		if int(h.update.Hops) != i+1 {
			t.Fatalf("hop %d was sent more than once", h.update.Hops)
		}
		routers[h.to].OnArrowUpdate(h.update, h.from)
		routers[h.to].OnArrowUpdate(h.update, h.from)
	}
	if len(sent) <= len(routers) {
		t.Errorf("it took %d hops, so it went in no circle", len(sent))
	}
}
