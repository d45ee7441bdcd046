package node

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fence"
	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/core/witness"
)

func newHeartbeat(f *fixture) *heartbeat {
	return &heartbeat{env: f.Env, host: new(replica.Host), record: new(fitness.Record), router: locate.NewRouter(f.Env), rand: fixedRand(), witness: witness.New(f.Env, nil, nil, nil, nil), stolen: new(fitness.Host).Stolen}
}

func TestOnlyAnotherRegionShowsThatAProxyIsNotCutOff(t *testing.T) {
	f := newFixture()
	h := newHeartbeat(f)
	h.heard(3)
	if h.cutOff() {
		t.Error("it is cut off just after hearing another region")
	}
	f.Now += fence.CutOffAfter + time.Millisecond
	h.heard(2)
	if !h.cutOff() {
		t.Error("a neighbour counted as another region")
	}
}

func TestAProxyWithASlowDiskReportsOnlyWhileItLeads(t *testing.T) {
	f := newFixture()
	h := newHeartbeat(f)
	h.report(nil, nil, nil, true)
	if len(takeSent[*atlas.Report](f)) != 0 {
		t.Error("it reported, and so will not be replaced")
	}
	h.report([]atlas.ShelfReport{{ID: 1}}, nil, nil, true)
	if len(takeSent[*atlas.Report](f)) != 1 {
		t.Error("its shelf was not reported")
	}
}

func TestTheAtlasIsOfferedToProxiesThatLagButNotToAllAtOnce(t *testing.T) {
	f := newFixture()
	h := newHeartbeat(f)
	h.onPing(2, &wire.Ping{Atlas: f.View.Version}, true, false, 0)
	if len(takeSent[atlas.Update](f)) != 0 {
		t.Error("it went to a proxy that has it")
	}
	h.onPing(3, &wire.Ping{Atlas: 1}, true, false, 0)
	h.onPing(4, &wire.Ping{Atlas: 1}, true, false, 0)
	if n := len(takeSent[atlas.Update](f)); n != 1 {
		t.Errorf("it was sent %d times", n)
	}
}

func TestWhileTheClusterStartsAProxyReportsToEveryVoter(t *testing.T) {
	f := newFixture()
	early := f.View.Edit()
	early.Version = 11
	f.Adopt(atlas.NewView(early))
	h := newHeartbeat(f)
	h.reports = 20
	h.report(nil, nil, nil, false)
	if reports := takeSent[*atlas.Report](f); len(reports) != len(early.Voters) {
		t.Errorf("%d of the voters have its report, and any of them may lead", len(reports))
	}
}
