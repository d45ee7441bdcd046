package runner

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/lab/workload"
)

// These tests need a cluster that can be made to lie. It is one map behind the
// real API, and its proxies are real processes that relay to it: this program.
const upstreamVariable = "FLETCH_LAB_TEST_UPSTREAM"

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		flag := func(name string) string { return os.Args[slices.Index(os.Args, name)+1] }
		_ = os.MkdirAll(flag("--data"), 0o700)
		panic(relay(flag("--listen"), os.Getenv(upstreamVariable)))
	}
	os.Exit(m.Run())
}

func relay(listen, upstream string) error {
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: upstream})
	forward.Transport = &http.Transport{MaxIdleConnsPerHost: 100}
	forward.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	return http.ListenAndServe(listen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/leave"):
			time.AfterFunc(100*time.Millisecond, func() { os.Exit(0) })
		case r.URL.Path == "/crash":
			go panic("a bug")
		default:
			forward.ServeHTTP(w, r)
		}
	}))
}

type fake struct {
	api.Backend // for what the lab never asks

	atlas  *atlas.Atlas
	module *procedure.Module

	mu       sync.Mutex
	values   map[object.Key]object.Value
	receipts map[object.OpID]object.Outcome
	calls    int
	switches []string
	// meddle may change the effects of the nth call, or its answer.
	meddle func(n int, op *object.Operation, effects *object.Effects) (lost bool)
}

func startFake(t *testing.T, layout *workload.Layout, bundle *dev.Bundle) *fake {
	module, err := procedure.Compile(shop.Module, shop.PlainSource)
	must(t, err)
	f := &fake{module: module, values: map[object.Key]object.Value{}, receipts: map[object.OpID]object.Outcome{}}
	f.atlas = &atlas.Atlas{Version: 1, Tokens: bundle.Tokens, Modules: []atlas.Module{{Name: shop.Module, Version: 1, Source: shop.PlainSource}}}
	for region := range layout.Regions {
		name := workload.RegionName(region)
		f.atlas.Regions = append(f.atlas.Regions, atlas.Region{Name: name})
		for i := range layout.Proxies {
			id := object.ProxyID(len(f.atlas.Proxies) + 1)
			f.atlas.Proxies = append(f.atlas.Proxies, atlas.Proxy{ID: id, Name: name + "-" + strconv.Itoa(i+1), Region: atlas.RegionID(region)})
		}
	}
	server := api.New(api.Config{Backend: f, Self: 1, Emulate: f.emulate})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { must(t, server.Shutdown(context.Background())) })
	t.Setenv(upstreamVariable, l.Addr().String())
	return f
}

func (f *fake) emulate(switches []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.switches = append(f.switches, string(switches))
	return nil
}

func (f *fake) CheckToken([]byte, time.Duration) node.CommandResult { return node.CommandResult{} }
func (f *fake) NewestAtlas(time.Duration) node.CommandResult        { return node.CommandResult{} }
func (f *fake) ConfirmDisk() []object.ShelfID                       { return nil }

func (f *fake) Submit(op *object.Operation, _ time.Duration) node.Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	if outcome, repeated := f.receipts[op.ID]; repeated && op.Writes > 0 {
		return node.Answer{Outcome: outcome}
	}
	var values []object.Value
	for _, key := range op.Keys {
		values = append(values, f.values[key])
	}
	var effects object.Effects
	lost := false
	if op.Txn != nil {
		effects = op.Txn.Run(op.Keys, values)
	} else {
		effects = f.module.Run(op, values)
		if f.meddle != nil {
			f.calls++
			lost = f.meddle(f.calls, op, &effects)
		}
	}
	f.receipts[op.ID] = f.apply(op, effects)
	if lost {
		return node.Answer{Outcome: object.Outcome{Status: object.TimedOut}}
	}
	return node.Answer{Outcome: f.receipts[op.ID]}
}

func (f *fake) apply(op *object.Operation, effects object.Effects) object.Outcome {
	for _, put := range effects.Puts {
		if key := op.Keys[put.Key]; len(put.Value) == 0 {
			delete(f.values, key)
		} else {
			f.values[key] = object.Value{Version: f.values[key].Version + 1, JSON: put.Value}
		}
	}
	for _, key := range op.Keys {
		effects.Outcome.Versions = append(effects.Outcome.Versions, f.values[key].Version)
	}
	return effects.Outcome
}

func (f *fake) Read(key object.Key, _ node.Reader, _ time.Duration) node.Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	return node.Answer{Outcome: object.Outcome{Got: []object.Value{f.values[key]}}}
}

// Everything is held by the third proxy, and the second is the root.
func (f *fake) Where(object.Key, time.Duration) node.Location {
	return node.Location{Exists: true, Path: []object.ProxyID{1, 3}}
}

func (f *fake) Parents() map[object.ProxyID]object.ProxyID {
	return map[object.ProxyID]object.ProxyID{3: 2, 4: 2}
}

func (f *fake) List(node.Query, time.Duration) node.Page { return node.Page{} }
func (f *fake) CommandSince(atlas.Command, atlas.Version, time.Duration) node.CommandResult {
	return node.CommandResult{Atlas: f.atlas}
}
func (f *fake) Status(time.Duration) *atlas.ClusterStatus { return &atlas.ClusterStatus{Settled: true} }
func (f *fake) Atlas() *atlas.Atlas                       { return f.atlas }

func (*fake) KnowsTime() bool { return true }

func (*fake) Wall() object.Millis { return object.Millis(time.Now().UnixMilli()) }

func (*fake) Complete() bool { return true }

func (*fake) Freshness() node.Freshness       { return node.CaughtUp }
func (f *fake) SpendSpare(time.Duration) bool { return false }

func (f *fake) Overflows() bool          { return false }
func (f *fake) Diverts() bool            { return false }
func (f *fake) Prove(time.Duration) bool { return true }
func (f *fake) NoteCrowd(time.Duration)  {}
func (f *fake) Hurry()                   {}
func (f *fake) Ration() float64          { return 0 }
func (f *fake) AwaitRound()              {}

func (f *fake) Stats() node.Stats {
	return node.Stats{Ready: true, Wall: object.Millis(time.Now().UnixMilli())}
}

func (*fake) AskReplicas(proxies []object.ProxyID) map[object.ProxyID][]node.ReplicaState { return nil }
