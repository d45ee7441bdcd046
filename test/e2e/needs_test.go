package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/stadium"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/sim/history"
)

var stadiumScale = flag.Int("stadium", 1, "multiplies the blocks and the buyers of the stadium's sales; use -v to see their waits")

// stadiumSale is one event of examples/stadium, with the history of all that was sent for it.
type stadiumSale struct {
	t        *testing.T
	event    string
	clients  []*client.Client // one for each proxy, which goes on to the next two
	requests atomic.Int64

	mu      sync.Mutex
	records []history.Record
}

func (s *stadiumSale) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Path, "/v1/call/") {
		s.requests.Add(1)
	}
	return stadiumTransport.RoundTrip(r)
}

var stadiumTransport = &http.Transport{MaxIdleConnsPerHost: 256}

func (s *stadiumSale) key(name string) string { return "stadium/" + s.event + "/" + name + "@osaka" }

// record notes an operation that has succeeded. Any versions beyond those of its keys are of keys that it found.
func (s *stadiumSale) record(op *object.Operation, sent time.Time, result []byte, versions map[string]uint64) {
	outcome := object.Outcome{Result: result}
	for key := range versions {
		if !slices.Contains(op.Keys, object.Key(key)) {
			outcome.Found = append(outcome.Found, object.Key(key))
		}
	}
	for _, key := range op.WithFound(outcome.Found).Keys {
		outcome.Versions = append(outcome.Versions, object.Version(versions[string(key)]))
	}
	r := history.Begin(op, time.Duration(sent.UnixNano()))
	r.Answer(outcome, time.Duration(time.Now().UnixNano()))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = append(s.records, r)
}

func (s *stadiumSale) put(at int, key, value string) error {
	sent := time.Now()
	version, err := s.clients[at].Put(within(s.t), key, json.RawMessage(value))
	op := &object.Operation{Keys: []object.Key{object.Key(key)}, Writes: 1, Txn: &object.Txn{Put: []object.Put{{Value: []byte(value)}}}}
	s.record(op, sent, nil, map[string]uint64{key: version})
	return err
}

func (s *stadiumSale) buy(at int, tickets string) error {
	const args = `{"seats":4}`
	sent := time.Now()
	answer, err := s.clients[at].Call(within(s.t), "stadium.best", client.Call{Write: []string{tickets, s.key("plan")}, Args: json.RawMessage(args)})
	call := &object.Call{Module: stadium.Module, Function: "best", Args: []byte(args)}
	s.record(&object.Operation{Keys: []object.Key{object.Key(tickets), object.Key(s.key("plan"))}, Writes: 2, Call: call}, sent, answer.Result, answer.Versions)
	return err
}

// crowd does some jobs, 200 at a time, and returns how long each took, in ascending order.
func (s *stadiumSale) crowd(jobs int, do func(job int) error) []time.Duration {
	waits, errs := make([]time.Duration, jobs), make([]error, jobs)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range 200 {
		workers.Go(func() {
			for job := int(next.Add(1)) - 1; job < jobs; job = int(next.Add(1)) - 1 {
				began := time.Now()
				errs[job] = do(job)
				waits[job] = time.Since(began).Round(time.Millisecond)
			}
		})
	}
	workers.Wait()
	check(s.t, errors.Join(errs...))
	slices.Sort(waits)
	return waits
}

// sellStadium has buyers at all proxies ask for the best four seats, and checks the history. Each block's rank is
// that of the one before it plus rankStep. Before is called with each buyer's number.
func sellStadium(t *testing.T, c *cluster, event string, rankStep int, before func(s *stadiumSale, buyer int)) {
	s, proxies := &stadiumSale{t: t, event: event}, c.Awake()
	for i := range proxies {
		urls := []string{proxies[i].URL, proxies[(i+1)%len(proxies)].URL, proxies[(i+2)%len(proxies)].URL}
		s.clients = append(s.clients, connect(t, client.Config{URLs: urls, Token: c.Token, Transport: s}))
	}
	blocks, buyers := 200**stadiumScale, 1000**stadiumScale
	plan := make([]string, blocks)
	s.crowd(blocks, func(i int) error {
		plan[i] = fmt.Sprint(i * rankStep)
		return s.put(i%3, s.key(fmt.Sprint("block/", i)), fmt.Sprintf(`{"rank":%s,"width":20,"taken":[0%s]}`, plan[i], strings.Repeat(",0", 14)))
	})
	check(t, s.put(0, s.key("plan"), "["+strings.Join(plan, ",")+"]"))
	tickets := func(i int) string { return fmt.Sprintf("tickets/%s-%d@%s", event, i, proxies[i%len(proxies)].Region) }
	s.crowd(buyers, func(i int) error { return s.put(i%len(proxies), tickets(i), "[]") })

	began := time.Now()
	waits := s.crowd(buyers, func(i int) error {
		before(s, i)
		return s.buy(i%len(proxies), tickets(i))
	})
	t.Logf("%s: %d buyers sent %d requests in %v: p50 %v, p99 %v, max %v",
		event, buyers, s.requests.Load(), time.Since(began).Round(time.Millisecond), waits[buyers/2], waits[buyers*99/100], waits[buyers-1])

	module, err := procedure.Compile(stadium.Module, stadium.Source)
	check(t, err)
	if report := history.Check(s.records, history.Options{Call: module.RunIn}); !report.OK() {
		t.Error(report.Violations)
	}
}

func TestACrowdGetsTheBestSeatsOfManyBlocks(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 5, Proxies: 3, FirstPort: firstTestPort()})
	c.settle()
	admin := c.at("osaka-1")
	_, err := admin.Deploy(within(t), stadium.Module, stadium.Source)
	check(t, err)

	sellStadium(t, c, "block-by-block", 100, func(*stadiumSale, int) {})
	sellStadium(t, c, "front-rows-first", 0, func(*stadiumSale, int) {})

	narrow, err := admin.CreateToken(within(t), client.TokenSpec{Name: "narrow", Scopes: []string{"call"}, Prefixes: []string{"tickets/", "stadium/block-by-block/plan"}})
	check(t, err)
	_, err = connect(t, client.Config{URLs: []string{c.Process("osaka-1").URL}, Token: narrow.Secret}).Call(within(t), "stadium.best", client.Call{
		Write: []string{"tickets/block-by-block-0@osaka", "stadium/block-by-block/plan@osaka"}, Args: map[string]int{"seats": 1},
	})
	if !client.IsFaulty(err) || !strings.Contains(err.Error(), "outside the token's prefixes") {
		t.Errorf("a token without the blocks gets %v", err)
	}

	sellStadium(t, c, "holder-killed", 0, func(s *stadiumSale, buyer int) {
		if buyer != 400 {
			return
		}
		if where, err := admin.Where(within(t), s.key("plan")); err != nil {
			t.Error(err)
		} else {
			c.Process(where.Holder).Kill()
		}
	})
}
