package attack

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/core/object"
)

// These attacks try to draw an event away from its buyers in Osaka, from the proxies of Europe.
func init() {
	rejected := func(bot *Account, _ int) (string, string, []byte) { return checkout(bot, 0, saleBlocks()...) }
	buys := func(bot *Account, _ int) (string, string, []byte) { return checkout(bot, 1, saleBlocks()...) }
	register(
		onSale("sale-rejected", "send checkouts of 13 blocks that are rejected", 1, rejected),
		onSale("sale-rejected-crowd", "take turns to send checkouts of 13 blocks that are rejected", 300, rejected),
		onSale("sale-bought", "send checkouts of 13 blocks that succeed", 1, buys),
		onSale("sale-backdated", "send checkouts of 13 blocks that succeed, with IDs dated a minute back", 1, func(bot *Account, turn int) (string, string, []byte) {
			bot.Backdate = time.Minute
			return buys(bot, turn)
		}),
		onSale("sale-hot-cart", "read their carts until those are hot, and check out once in forty requests", 1, func(bot *Account, turn int) (string, string, []byte) {
			if turn%40 < 39 {
				return http.MethodGet, "/v1/objects/" + shopCart(bot, botRegion), nil
			}
			return buys(bot, turn)
		}),
		onSale("sale-read", "read their carts, the prices and a block, and check out once in four requests", 1, func(bot *Account, turn int) (string, string, []byte) {
			if reads := []string{shopCart(bot, botRegion), salePrices, saleBlocks()[0]}; turn%4 < len(reads) {
				return http.MethodGet, "/v1/objects/" + reads[turn%4], nil
			}
			return buys(bot, turn)
		}),
	)
}

const (
	saleRegion, botRegion   = "osaka", "frankfurt"
	saleCounter, salePrices = "event/0/counter@" + saleRegion, "event/0/prices@" + saleRegion
	saleSeats               = 1_000_000
	buyerCount, buyerGap    = 400, time.Second / 200
	// botGap keeps one account just within its rate at each proxy.
	botGap     = time.Second / 19
	lookoutGap = 100 * time.Millisecond
)

// saleBlocks are as many as one checkout can name.
func saleBlocks() (keys []string) {
	for i := range object.MaxKeys - 3 {
		keys = append(keys, fmt.Sprintf("event/0/block/%d@%s", i, saleRegion))
	}
	return keys
}

func shopCart(a *Account, region string) string { return "cart/" + a.Name + "@" + region }

// checkout is a bot's request for some seats of each block. The shop rejects one for none.
func checkout(bot *Account, seats int, blocks ...string) (method, path string, body []byte) {
	return http.MethodPost, checkoutPath, checkoutBody(shopCart(bot, botRegion), seats, blocks...)
}

const checkoutPath = "/v1/call/shop.checkout"

func checkoutBody(cart string, seats int, blocks ...string) []byte {
	return fmt.Appendf(nil, `{"write": [%q, "%s", %q], "read": [%q], "args": {"seats": %d}}`,
		cart, strings.Join(blocks, `", "`), saleCounter, salePrices, seats)
}

func (t *Target) proxiesIn(regions ...string) []Proxy {
	return slices.DeleteFunc(slices.Clone(t.Proxies), func(p Proxy) bool { return !slices.Contains(regions, p.Region) })
}

// onSale takes seven regions. Without London a commit in Frankfurt is so slow that the event would stay anyway.
func onSale(name, about string, size int, request func(bot *Account, turn int) (method, path string, body []byte)) Attack {
	return Attack{
		Name: name, About: "SIZE accounts in Europe " + about + ", 76 times a second in all", Size: size, Regions: 7, Proxies: 2, Sale: true,
		Prepare: func(ctx context.Context, t *Target) error {
			bots, err := t.Crowd(t.Size)
			if err != nil {
				return err
			}
			return openShopCarts(ctx, t, bots, botRegion)
		},
		Run: func(ctx context.Context, t *Target) error {
			bots, err := t.Crowd(t.Size)
			if err != nil {
				return err
			}
			var sending sync.WaitGroup
			defer sending.Wait()
			proxies := t.proxiesIn(botRegion, "london")
			for turn := 0; ctx.Err() == nil; turn++ {
				for i, p := range proxies {
					bot := bots[(turn*len(proxies)+i)%len(bots)]
					method, path, body := request(bot, turn)
					sending.Go(func() { bot.Hit(ctx, p, method, path, body) })
				}
				time.Sleep(botGap)
			}
			return nil
		},
	}
}

func openShopCarts(ctx context.Context, t *Target, owners []*Account, region string) error {
	var all errgroup.Group
	all.SetLimit(32)
	for _, a := range owners {
		all.Go(func() error {
			return succeeded(t.Do(ctx, t.proxiesIn(region)[0], t.Cluster.Token, http.MethodPut, "/v1/objects/"+shopCart(a, region), shop.NewCart()))
		})
	}
	return all.Wait()
}

// sale is an event of the shop, and the honest accounts that buy its seats in its own region. They never retry.
type sale struct {
	target *Target
	buyers []*Account
}

// Selling is how a sale went for a while.
type Selling struct {
	Checkouts Waits  `json:"checkouts"`
	Failed    int    `json:"failed"`
	Example   string `json:"example_of_failure,omitempty"`
	// Regions counts where the event's counter was found, ten times a second.
	Regions map[string]int `json:"found_in"`
}

func openSale(ctx context.Context, t *Target) (*sale, error) {
	if err := trustIssuer(ctx, t); err != nil {
		return nil, err
	}
	if err := t.Cluster.Deploy(ctx, shop.Module, shop.PlainSource); err != nil {
		return nil, err
	}
	values := map[string][]byte{saleCounter: shop.NewCounter(0), salePrices: shop.NewPrices(0)}
	for i, key := range saleBlocks() {
		values[key] = shop.NewBlock(0, i, saleSeats)
	}
	for key, value := range values {
		if err := succeeded(t.Do(ctx, t.Proxies[0], t.Cluster.Token, http.MethodPut, "/v1/objects/"+key, value)); err != nil {
			return nil, err
		}
	}
	s := &sale{target: t}
	for i := range buyerCount {
		buyer, err := t.newAccount("buyer", shopperNetwork, i)
		if err != nil {
			return nil, err
		}
		s.buyers = append(s.buyers, buyer)
	}
	return s, openShopCarts(ctx, t, s.buyers, saleRegion)
}

// play sells for a while in an open loop, and waits for the answers. Without a sale it returns nil at once.
func (s *sale) play(ctx context.Context, duration time.Duration) *Selling {
	if s == nil {
		return nil
	}
	var everyone sync.WaitGroup
	d, found := new(diary), map[string]int{}
	everyone.Go(func() {
		every(ctx, lookoutGap, int(duration/lookoutGap), func(due time.Time) {
			everyone.Go(func() {
				region := s.region(ctx)
				d.mu.Lock()
				defer d.mu.Unlock()
				found[region]++
			})
		})
	})
	proxies, blocks, turn := s.target.proxiesIn(saleRegion), saleBlocks(), 0
	every(ctx, buyerGap, int(duration/buyerGap), func(due time.Time) {
		buyer, p := s.buyers[turn%len(s.buyers)], proxies[turn%len(proxies)]
		body := checkoutBody(shopCart(buyer, saleRegion), 1, blocks[turn%len(blocks)])
		turn++
		everyone.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, operationTimeout)
			defer cancel()
			d.note(&d.calls, due, "a checkout of "+buyer.Name, succeeded(buyer.Do(ctx, p, http.MethodPost, checkoutPath, body)))
		})
	})
	everyone.Wait()
	return &Selling{sumUp(d.calls), d.failed, d.example, found}
}

func (s *sale) region(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	location, err := s.target.Admin.Where(ctx, saleCounter)
	if err != nil {
		return "no answer"
	}
	return location.Region
}

func (r *Result) judgeSale(before, during *Selling) {
	for _, spell := range []*Selling{before, during} {
		if spell.Failed > 0 {
			r.violate("%d checkouts failed, such as %s", spell.Failed, spell.Example)
		}
		if len(spell.Regions) != 1 || spell.Regions[saleRegion] == 0 {
			r.violate("the event left its buyers, and was found in %v", spell.Regions)
		}
	}
	r.compare("the buyers' checkouts", before.Checkouts, during.Checkouts)
}
