// Package demo puts a small sale on a cluster that has the shop deployed, and
// plays shoppers on it, so that there is something to try and to watch.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/examples/shop"
)

const (
	// first is the number of the demo's first event and cart, well clear of those
	// that anybody would choose for their own.
	first = 9_000_000
	// Each office has this many shoppers, who each buy about once a pace.
	shoppers = 8
	pace     = time.Second
	// tour is how long the crowd stays in one region.
	tour = 15 * time.Second

	// The curl line has the numbered block to itself.
	numbered, standing = 0, 1
)

// Office is a proxy at which tickets are bought.
type Office struct{ Region, URL string }

// Sale has one event in each region. The first of them tours the world.
type Sale struct {
	token   string
	offices []Office
	clients []*client.Client
	regions []string
	events  map[string]int // by region
}

// Open creates the event in the first office's region and one cart, unless they
// exist. That is all that Curl needs.
func Open(ctx context.Context, token string, offices []Office) (*Sale, error) {
	s := &Sale{token: token, offices: offices, events: map[string]int{}}
	for _, office := range offices {
		c, err := client.New(client.Config{URLs: []string{office.URL}, Token: token})
		if err != nil {
			return nil, err
		}
		s.clients = append(s.clients, c)
		if _, known := s.events[office.Region]; !known {
			s.events[office.Region] = first + len(s.regions)
			s.regions = append(s.regions, office.Region)
		}
	}
	home := s.regions[0]
	objects := s.event(home)
	objects[shop.CartKey(first, home)] = shop.NewCart()
	return s, create(ctx, s.clients[0], objects)
}

// Opening is the value with which Open creates a key, or nil if it does not.
func Opening(key string) json.RawMessage {
	_, home, _ := strings.Cut(key, "@")
	if key == shop.CartKey(first, home) {
		return shop.NewCart()
	}
	s := Sale{events: map[string]int{home: first}}
	return s.event(home)[key]
}

func (s *Sale) event(region string) map[string]json.RawMessage {
	e := s.events[region]
	return map[string]json.RawMessage{
		shop.BlockKey(e, numbered, region): shop.NewBlock(e, numbered, shop.MaxNumberedSeats),
		shop.BlockKey(e, standing, region): shop.NewBlock(e, standing, 1_000_000_000),
		shop.CounterKey(e, region):         shop.NewCounter(e),
		shop.PricesKey(e, region):          shop.NewPrices(e),
	}
}

// create makes those of the objects that do not exist.
func create(ctx context.Context, c *client.Client, objects map[string]json.RawMessage) error {
	var all errgroup.Group
	for key, value := range objects {
		all.Go(func() error {
			if _, err := c.Put(ctx, key, value, client.IfVersion(0)); err != nil && client.OutcomeOf(err) != client.Rejected {
				return fmt.Errorf("creating %s: %w", key, err)
			}
			return nil
		})
	}
	return all.Wait()
}

func (s *Sale) checkout(cart, region string, block int) client.Call {
	e := s.events[region]
	return client.Call{
		Write: []string{cart, shop.BlockKey(e, block, region), shop.CounterKey(e, region)},
		Read:  []string{shop.PricesKey(e, region)},
		Args:  shop.Args{Seats: 1},
	}
}

// Curl is a command that buys one numbered seat.
func (s *Sale) Curl() string {
	home := s.regions[0]
	body, _ := json.Marshal(s.checkout(shop.CartKey(first, home), home, numbered))
	return fmt.Sprintf("curl -H 'Authorization: Bearer %s' %s/v1/call/%s.%s -d '%s'",
		s.token, s.offices[0].URL, shop.Module, shop.Checkout, body)
}

// Play runs shoppers until the context ends. They ignore failures, as the cluster
// is there to be broken.
func (s *Sale) Play(ctx context.Context) {
	var all errgroup.Group
	for i, office := range s.offices {
		for shopper := range shoppers {
			cart := shop.CartKey(first+1+i*shoppers+shopper, office.Region)
			all.Go(func() error { s.shop(ctx, s.clients[i], office.Region, cart); return nil })
		}
	}
	_ = all.Wait()
}

// shop buys from the region's own event, and eagerly from the first one while the
// crowd is here.
func (s *Sale) shop(ctx context.Context, c *client.Client, region, cart string) {
	objects := s.event(region)
	objects[cart] = shop.NewCart()
	for sleep(ctx, rand.N(4*pace)) && create(ctx, c, objects) != nil {
	}
	for {
		event, wait := region, pace
		if s.regions[time.Now().UnixNano()/int64(tour)%int64(len(s.regions))] == region {
			event, wait = s.regions[0], pace/5
		}
		if !sleep(ctx, rand.N(2*wait)) {
			return
		}
		_, _ = c.Get(ctx, shop.PricesKey(s.events[event], event))
		_, _ = c.Call(ctx, shop.Module+"."+shop.Checkout, s.checkout(cart, event, standing))
	}
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
