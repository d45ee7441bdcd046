package crowd

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/rest"
)

// The shop has one event, which is at home in the measured proxy's region.
const home, measured, neighbour = "osaka", "osaka-1", "osaka-2"

var pricesKey, counterKey = shop.PricesKey(0, home), shop.CounterKey(0, home)

func blockKey(block int) string { return shop.BlockKey(0, block, home) }

// scene is a cluster of six proxies with no delays between them, and its clients.
type scene struct {
	Options
	cluster *dev.Cluster
	proxy   *dev.Process   // the measured one
	office  *client.Client // may do anything, through that proxy
	admin   *rest.Admin
	login   *issuer.Key
	buyers  *buyers
	crowd   []*shopper
}

func (s *scene) start(ctx context.Context, _ *Report) (err error) {
	s.cluster, err = dev.Start(ctx, dev.Options{
		Binary: s.Binary, Dir: s.Dir, Regions: 3, Proxies: 2, TLS: true, NoDelays: true, Cores: s.coresOf, ClusterVersion: format.Version(s.ClusterVersion),
		Modules: map[string]string{shop.Module: shop.Source}, Args: []string{"--memory", fmt.Sprintf("%dMiB", s.MemoryMiB)},
	})
	if err != nil {
		return err
	}
	trust, err := s.cluster.Site.ClientTLS()
	if err != nil {
		return err
	}
	s.proxy, s.admin = s.cluster.Process(measured), rest.NewAdmin(s.cluster.Token, trust)
	s.office, err = client.New(client.Config{URLs: []string{s.proxy.URL}, Token: s.cluster.Token, TLS: trust})
	return err
}

func (s *scene) coresOf(proxy string) string {
	if proxy == measured {
		return s.ProxyCores
	}
	return s.OtherCores
}

func addressOf(p *dev.Process) string { return net.JoinHostPort(p.Host, strconv.Itoa(p.Port)) }

// openSale registers the shoppers' issuer, makes the event and the buyers' carts, and lets the buyers in.
func (s *scene) openSale(ctx context.Context, _ *Report) (err error) {
	if s.login, err = issuer.NewKey("ES256"); err != nil {
		return err
	}
	spec := client.IssuerSpec{Issuer: issuer.ID, Audiences: []string{issuer.Audience}, JWKS: issuer.Publish(s.login)}
	if _, err := s.office.PutIssuer(ctx, "login", spec); err != nil {
		return err
	}
	order := buyersOrder{Proxy: addressOf(s.proxy), Login: s.login, Rate: s.Rate, Blocks: s.Blocks}
	keys, values := []string{pricesKey, counterKey}, []json.RawMessage{shop.NewPrices(0), shop.NewCounter(0)}
	for i := range s.Blocks {
		keys, values = append(keys, blockKey(i)), append(values, shop.NewBlock(0, i, shop.MaxNumberedSeats))
	}
	for i := range order.count() {
		keys, values = append(keys, shop.CartKey(i, home)), append(values, shop.NewCart())
	}
	err = each(len(keys), 16, func(i int) error {
		_, err := s.office.Put(ctx, keys[i], values[i])
		return err
	})
	if err == nil {
		s.buyers, err = startBuyers(ctx, dev.Pinned(s.OtherCores, s.Buyers), order)
	}
	return err
}

func (s *scene) logIn(context.Context, *Report) error {
	s.crowd = make([]*shopper, s.Shoppers)
	return each(s.Shoppers, runtime.GOMAXPROCS(0), func(i int) (err error) {
		s.crowd[i], err = newShopper(s.login, s.buyers.count+i)
		return err
	})
}

// profile takes a profile of the proxy's next seconds, if those are wanted. The result waits until it is saved.
func (s *scene) profile(ctx context.Context, name string, length time.Duration) (wait func() error) {
	var taking errgroup.Group
	if s.Profiles != "" {
		_, _ = s.admin.Do(ctx, http.MethodGet, s.proxy.URL+"/v1/caller", "") // a new connection would wait behind the crowd
		taking.Go(func() error {
			profile, err := s.admin.Do(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/profile?seconds=%.0f", s.proxy.URL, length.Seconds()), "")
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(s.Profiles, name+".pprof"), profile, 0o600)
		})
	}
	return taking.Wait
}

func (s *scene) close() {
	if s.buyers != nil {
		s.buyers.dismiss()
	}
	if s.office != nil {
		s.office.Close()
	}
	if s.cluster != nil {
		s.cluster.Stop()
	}
	for _, shopper := range s.crowd {
		if shopper != nil {
			shopper.hangUp()
		}
	}
}

// each calls do for 0 to n-1, so many at a time, and returns the first error.
func each(n, atOnce int, do func(int) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i := range n {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}
