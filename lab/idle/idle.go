// Package idle measures what idle connections cost one real proxy: their memory,
// and what they add to the wait of checkouts through that proxy.
//
// Every connection has done a TLS handshake and one read. A result is reported
// only if the proxy itself counted them all as open to the end.
package idle

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/api"
	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/rest"
)

// Options describe a measurement.
type Options struct {
	Binary, Dir string   // as for a local.Cluster
	Crowd       []string // a command that runs Crowd
	Connections int
	Watch       bool // they are streams of two quiet keys
	Rate        int  // checkouts a second
	Duration    time.Duration
	Progress    io.Writer
}

// Report compares a proxy without and with idle connections.
type Report struct {
	Commit      string         `json:"commit"`
	Machine     report.Machine `json:"machine"`
	Connections int            `json:"connections"`
	Rate        int            `json:"checkouts_per_s"`
	Without     Spell          `json:"without"`
	With        Spell          `json:"with"`
	// LiveBytes is the heap and stack that a connection keeps, and ResidentBytes its
	// share of the process's growth. Neither has the kernel's part of a socket.
	LiveBytes     int64 `json:"live_bytes_per_connection"`
	ResidentBytes int64 `json:"resident_bytes_per_connection"`
}

// Spell is a time of steady checkouts.
type Spell struct {
	Waits
	Collections int     `json:"garbage_collections"`
	Cores       float64 `json:"cores"`
	RSS         int64   `json:"rss_bytes"` // at its end
	open        int
}

// subject is the proxy that is measured.
type subject struct {
	*dev.Process
	Options
	token string
	admin *rest.Admin
	till  *client.Client
}

// Measure starts a cluster, measures its first proxy, and stops it.
func Measure(ctx context.Context, o Options) (*Report, error) {
	cluster, err := dev.Start(ctx, dev.Options{
		Binary: o.Binary, Dir: o.Dir, Regions: 3, Proxies: 2, TLS: true, Modules: map[string]string{shop.Module: shop.PlainSource},
	})
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	s, err := newSubject(cluster, o)
	if err != nil {
		return nil, err
	}
	defer s.till.Close()
	authority := pki.PEM(cluster.Site.Bundle.Authority.Certificate)
	if err := s.checkRoom(ctx); err != nil {
		return nil, err
	}
	if err := openShop(ctx, s.till); err != nil {
		return nil, err
	}
	return s.compare(ctx, order{To: net.JoinHostPort(s.Host, strconv.Itoa(s.Port)), Authority: authority, Token: s.token, Connections: o.Connections, Watch: o.Watch})
}

func newSubject(cluster *dev.Cluster, o Options) (*subject, error) {
	secure, err := cluster.Site.ClientTLS()
	if err != nil {
		return nil, err
	}
	s := &subject{Process: cluster.Awake()[0], Options: o, token: cluster.Token, admin: rest.NewAdmin(cluster.Token, secure)}
	s.till, err = client.New(client.Config{URLs: []string{s.URL}, Token: s.token, TLS: secure})
	return s, err
}

func (s *subject) checkRoom(ctx context.Context) error {
	const forCheckouts = 500
	metrics, err := s.scrape(ctx)
	if limit := int(metrics[api.MetricConnectionLimit]); err == nil && s.Connections > limit-forCheckouts {
		return fmt.Errorf("a proxy here takes %d connections, so at most %d can be idle: more need a higher hard limit on open files", limit, limit-forCheckouts)
	}
	return err
}

func (s *subject) compare(ctx context.Context, crowd order) (*Report, error) {
	var crowds sync.WaitGroup
	defer crowds.Wait()
	ctx, dismiss := context.WithCancel(ctx)
	defer dismiss()
	r := &Report{Commit: report.Commit(), Machine: report.ThisMachine(), Connections: s.Connections, Rate: s.Rate}
	var before, after int64
	for _, step := range []struct {
		name string
		do   func() error
	}{
		{"warming up", func() error { _, err := checkOut(ctx, s.till, s.Rate, s.Duration/4); return err }},
		{"checkouts without idle connections", func() error { return s.spell(ctx, &r.Without) }},
		{"weighing the proxy", func() error { return s.weigh(ctx, &before) }},
		{"opening the connections", func() error { return gather(ctx, &crowds, s.Crowd, crowd) }},
		{"weighing it again", func() error { return s.weigh(ctx, &after) }},
		{"checkouts with idle connections", func() error { return s.spell(ctx, &r.With) }},
	} {
		fmt.Fprintln(s.Progress, step.name)
		if err := step.do(); err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, err)
		}
	}
	if r.With.open < s.Connections {
		return nil, fmt.Errorf("only %d of %d connections stayed open", r.With.open, s.Connections)
	}
	r.LiveBytes = (after - before) / int64(s.Connections)
	r.ResidentBytes = (r.With.RSS - r.Without.RSS) / int64(s.Connections)
	return r, nil
}

func (s *subject) spell(ctx context.Context, spell *Spell) error {
	before, err := s.scrape(ctx)
	if err != nil {
		return err
	}
	began, spent := time.Now(), s.Usage().CPU
	if spell.Waits, err = checkOut(ctx, s.till, s.Rate, s.Duration); err != nil {
		return err
	}
	usage := s.Usage()
	spell.RSS, spell.Cores = usage.RSS, float64(usage.CPU-spent)/float64(time.Since(began))
	after, err := s.scrape(ctx)
	spell.open = int(after[api.MetricConnections])
	spell.Collections = int(after["go_gc_duration_seconds_count"] - before["go_gc_duration_seconds_count"])
	return err
}

// weigh finds the proxy's live heap and stacks, once its connections are parked.
func (s *subject) weigh(ctx context.Context, bytes *int64) error {
	time.Sleep(2 * time.Second)
	for range 2 { // the second collection empties the pools
		if _, err := s.fetch(ctx, "/debug/pprof/heap?gc=1"); err != nil {
			return err
		}
	}
	metrics, err := s.scrape(ctx)
	*bytes = int64(metrics["go_memstats_heap_alloc_bytes"] + metrics["go_memstats_stack_inuse_bytes"])
	return err
}

// scrape reads the metrics that have no labels.
func (s *subject) scrape(ctx context.Context) (map[string]float64, error) {
	text, err := s.fetch(ctx, "/metrics")
	metrics := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		name, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(number, 64); err == nil {
			metrics[name] = value
		}
	}
	return metrics, err
}

func (s *subject) fetch(ctx context.Context, path string) ([]byte, error) {
	return s.admin.Do(ctx, http.MethodGet, s.URL+path, "")
}

func (r *Report) String() string {
	row := func(connections int, s Spell) string {
		return fmt.Sprintf("%11d %9d %8v %8v %8v %6.2f %8d %12d\n", connections, s.Count, s.P50, s.P99, s.Max, s.Cores, s.RSS>>20, s.Collections)
	}
	return "connections checkouts   p50 ms   p99 ms   max ms  cores  RSS MiB  collections\n" + row(0, r.Without) + row(r.Connections, r.With) +
		fmt.Sprintf("An idle connection keeps %.1f KiB, and adds %.1f KiB to the process.\n", float64(r.LiveBytes)/1024, float64(r.ResidentBytes)/1024)
}
