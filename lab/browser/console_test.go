package browser

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/traffic"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/internal/shell/console"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/world"
)

// stage stands behind the real API, to show the console states that a real
// cluster passes through too quickly, or is too large to reach in a test.
type stage struct {
	api.Backend
	atlas         *atlas.Atlas
	clusterStatus *atlas.ClusterStatus
	parents       map[object.ProxyID]object.ProxyID
	token         string
	leaderless    atomic.Bool
	later         atomic.Pointer[atlas.ClusterStatus] // replaces clusterStatus
}

func newStage(regions []string, size int) *stage {
	s := &stage{atlas: &atlas.Atlas{Version: 1, Format: format.At(format.ThisBuild().Newest)}, clusterStatus: &atlas.ClusterStatus{Leader: 1, Settled: true}, parents: map[object.ProxyID]object.ProxyID{}}
	secret, token := pki.NewToken("viewer", atlas.ScopeRead, nil, 0)
	s.token = secret
	s.atlas.Tokens = []atlas.Token{token}
	for r, region := range regions {
		first, parent := object.ProxyID(r*size+1), 0
		for earlier := range r {
			if world.Between(region, regions[earlier]) < world.Between(region, regions[parent]) {
				parent = earlier
			}
		}
		for i := range object.ProxyID(size) {
			s.add(fmt.Sprint(region, "-", i+1), region, object.ShelfID(len(regions)*size))
			s.parents[first+i] = first
		}
		s.atlas.Regions[r].Parent, s.parents[first] = atlas.RegionID(parent), object.ProxyID(parent*size+1)
	}
	delete(s.parents, 1)
	s.atlas.Voters = []object.ProxyID{1}
	s.clusterStatus.Shelves[size].Hot = []atlas.HotObject{{Key: "stock/1", Rate: 400, Demand: []atlas.Demand{{Region: 0, Rate: 300}, {Region: 2, Rate: 100}}}}
	return s
}

func (s *stage) add(name, region string, shelves object.ShelfID) {
	_ = s.atlas.Do(atlas.Command{Join: &atlas.JoinRequest{Name: name, Region: region, PublicKey: []byte(name)}})
	p := s.atlas.ProxyNamed(name)
	id, voters := object.ShelfID(p.ID), []object.ProxyID{p.ID}
	s.atlas.Shelves = append(s.atlas.Shelves, atlas.Shelf{ID: id, Region: p.Region, Home: p.ID, State: atlas.Open, Voters: voters})
	s.clusterStatus.Shelves = append(s.clusterStatus.Shelves, atlas.ShelfStatus{Holder: p.ID, ShelfReport: atlas.ShelfReport{
		ID: id, Healthy: voters, Objects: 100, Moves: []atlas.Move{{To: id%shelves + 1, Objects: 2}},
	}})
}

func (s *stage) Atlas() *atlas.Atlas { return s.atlas }

func (*stage) KnowsTime() bool                              { return true }
func (*stage) Wall() object.Millis                          { return object.Millis(time.Now().UnixMilli()) }
func (*stage) Complete() bool                               { return true }
func (*stage) Prove(time.Duration) bool                     { return true }
func (*stage) Freshness() node.Freshness                    { return node.CaughtUp }
func (s *stage) Parents() map[object.ProxyID]object.ProxyID { return s.parents }
func (s *stage) Stats() node.Stats                          { return node.Stats{Ready: true} }

// AskReplicas has every proxy answer, with no replica of the atlas.
func (s *stage) AskReplicas(ids []object.ProxyID) map[object.ProxyID][]node.ReplicaState {
	answers := map[object.ProxyID][]node.ReplicaState{}
	for _, id := range ids {
		answers[id] = nil
	}
	return answers
}

func (s *stage) Status(time.Duration) *atlas.ClusterStatus {
	if s.leaderless.Load() {
		return nil
	}
	return cmp.Or(s.later.Load(), s.clusterStatus)
}

func (s *stage) Where(key object.Key, _ time.Duration) node.Location {
	return node.Location{Status: object.Succeeded, Exists: key == "stock/1", Moves: 7, Path: []object.ProxyID{2, 1, 4}, Way: []object.ProxyID{2, 4}}
}

func (s *stage) serve(t *testing.T) (url string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := api.New(api.Config{Backend: s, Self: 2, Console: console.Handler()})
	go func() { _ = server.Serve(listener) }()
	stop = func() { _ = server.Shutdown(context.Background()) }
	t.Cleanup(stop)
	return "http://" + listener.Addr().String(), stop
}

func TestSignInAndFollowArrows(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "<img src=x>"}, 3)
	url, _ := s.serve(t)
	b := openTab(t, url)
	b.await("signin.open")
	b.enter("#token", "fletch_wrong")
	b.await("signin.open && refusal.textContent")
	b.enter("#token", s.token)
	b.awaitText("#health", "Healthy")
	b.awaitCount("#chart .proxy", 9)
	b.awaitCount("#chart .edge", 8)
	b.awaitText("#regions", "<img src=x>")
	b.awaitSparks()

	b.awaitText("#hot", "osaka 75%")
	b.do(chromedp.Click(chromedp.CSS("#hot button")))
	b.awaitText("#found", "Held by frankfurt-1.")
	b.awaitText("#found .way", "osaka-2frankfurt-1")
	b.awaitCount("#chart .arrow", 1)
	b.awaitCount("#chart .branch", 2)
	b.awaitCount("#chart .want", 2)

	b.enter("#key", "cart/9@osaka")
	b.awaitText("#found", "no such object")
	b.enter("#key", "not a key?")
	b.awaitCount("#found .bad", 1)
	b.awaitCount("#chart .arrow", 0)
}

func TestGraphsTellErrorsFromRejections(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 3)
	s.clusterStatus.Now = time.Hour
	for _, ago := range []time.Duration{200, 195, 10, 5, 0} {
		s.clusterStatus.Traffic = append(s.clusterStatus.Traffic, traffic.Sample{
			End: time.Hour - ago*time.Second, Reporting: 8, Proxies: 9,
			Rates: [traffic.Outcomes]float32{traffic.Succeeded: 150_000, traffic.Rejected: 420, traffic.Error: 7, traffic.Unknown: float32(ago)},
			Waits: []traffic.Percentiles{
				{Operation: "get", Count: 900, P99: 7 * time.Millisecond},
				{Operation: "shop.checkout", Count: 100, P50: 25 * time.Millisecond, P99: 1500 * time.Millisecond},
			},
		})
	}
	url, _ := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	for selector, text := range map[string]string{
		"#throughput li.succeeded": "150K", "#throughput li.rejected": "420", "#errors li.error": "7", "#errors li.unknown": "0",
		"#waits li.p50": "25 ms", "#waits li.p99": "1.5 s", "#missing": "without 1 silent proxy",
	} {
		b.awaitText(selector, text)
	}
	const line = `document.querySelector("#errors path.unknown").getAttribute("d")`
	b.await(line + `.match(/M/g).length == 2 && ` + line + `.match(/L/g).length == 3`) // it breaks where nothing is known

	b.await(`(operation.value = "get", operation.dispatchEvent(new Event("change")))`)
	b.awaitText("#waits li.p99", "7 ms")
	b.await(`(plot => plot.dispatchEvent(new PointerEvent("pointermove", {clientX: plot.getBoundingClientRect().left + plot.clientWidth / 3})))(errors.querySelector(".plot"))`)
	b.awaitText("#errors li.unknown", "200")

	s.leaderless.Store(true)
	b.awaitText("#trouble", "out of reach")
	b.await(line + `.match(/L/g).length == 3`) // the page keeps what it has seen
}

func TestWaitsAreThoseOfTheCommonestProcedureUntilTheViewerChooses(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 3)
	var waits []traffic.Percentiles
	begins := func(operation string) {
		waits = append(waits, traffic.Percentiles{Operation: operation, Count: 100 << len(waits)})
		status := *s.clusterStatus
		status.Now = time.Hour
		status.Traffic = []traffic.Sample{{End: time.Hour, Reporting: 9, Proxies: 9, Waits: waits}}
		s.later.Store(&status)
	}
	begins("put")
	url, _ := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	b.await(`operation.value == "put"`)

	begins("shop.checkout")
	b.await(`operation.value == "shop.checkout"`)

	b.await(`(operation.value = "put", operation.dispatchEvent(new Event("change")))`)
	begins("shop.refund")
	b.await(`operation.length == 3 && operation.value == "put"`)
}

func TestTroubleInTheWholeWorld(t *testing.T) {
	var regions []string
	for _, region := range world.Regions() {
		regions = append(regions, region.Name)
	}
	s := newStage(regions, 10)
	s.atlas.ProxyNamed("paris-2").State = atlas.Down
	s.clusterStatus.Shelves[71].Holder = 0
	s.clusterStatus.Shelves[4].Short, s.clusterStatus.Shelves[4].Healthy = true, nil
	url, stop := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	b.awaitText("#health", "In trouble")
	b.await(`!location.href.includes("token")`)
	b.awaitCount("#chart .proxy", 400)
	b.awaitCount("#chart .proxy.down", 1)
	for _, trouble := range []string{"paris-2 is down", "Shelf 72 in paris is stranded", "Shelf 5 in osaka has 0 of 1 replicas"} {
		b.awaitText("#trouble", trouble)
	}
	s.leaderless.Store(true)
	b.awaitText("#trouble", "out of reach")
	b.awaitText("#health", "Refusing requests")
	b.awaitText("#trouble", "Outage (no_quorum). Stopped: the atlas")
	b.awaitText("#trouble code", "fletch recover-atlas")
	stop()
	b.awaitText("#health", "No answer")
}

func TestAConsoleWhoseProxyHasDiedClaimsNothingAndLinksToOthers(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 2)
	s.atlas.ProxyNamed("frankfurt-1").URL = "http://127.0.0.1:1"
	s.atlas.ProxyNamed("virginia-1").URL = "javascript:alert(1)"
	url, stop := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	b.awaitText("#health", "Healthy")
	b.enter("#key", "stock/1") // each failure to find it draws the page anew
	b.awaitText("#found", "Held by")
	stop()
	b.awaitText("#health", "No answer from osaka-2")
	b.await(`(new MutationObserver(() => window.relapsed ||= health.textContent.includes("Healthy")).observe(health, {childList: true}), window.since = Date.now())`)
	b.await(`Date.now() - since > 2500 && !window.relapsed && !figures.textContent.includes("6 / 6") && !trouble.textContent`)
	b.await(`[...silence.querySelectorAll("a")].map(a => a.href).join() == "http://127.0.0.1:1/console/"`)
}

func TestTheConsoleShowsShortagesWhileNobodyIsRefused(t *testing.T) {
	s := newStage([]string{"osaka", "frankfurt", "virginia"}, 2)
	s.clusterStatus.Shelves[0].Backlog = atlas.Backlog{Late: 1200}
	url, _ := s.serve(t)
	b := openTab(t, url+"/console/#token="+s.token)
	b.awaitText("#health", "Needs attention")
	b.awaitText("#trouble", "Follow-ups are late: 1,200")

	short := *s.clusterStatus
	short.Fullness = []traffic.Fullness{{}, {Pressure: uint8(budget.Severe)}}
	s.later.Store(&short)
	b.awaitText("#health", "Refusing writes")
	b.awaitText("#trouble", "Memory is short at osaka-2")

	s.leaderless.Store(true)
	b.awaitText("#regions", "? objects")
}
