package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/halden-market/fletch/examples/shop"
	"github.com/halden-market/fletch/internal/dev/issuer"
)

// buyersOrder tells the buyers' process what to do.
type buyersOrder struct {
	Proxy        string
	Login        *issuer.Key
	Rate, Blocks int
}

// count is the number of buyers. Each makes about five calls a second.
func (o buyersOrder) count() int { return (o.Rate + 4) / 5 }

// call is one that a buyer has made.
type call struct {
	Procedure     string
	Due, Answered time.Time
	Block         int
	Version       uint64 // the block's afterwards; 0 unless the call succeeded
	Failure       string // empty if it succeeded or was rejected
}

// Buy is the main function of the buyers' process. It reads an order, connects, and says so. Then each
// two values that it reads begin and end a spell of buying, and it answers with that spell's calls.
func Buy(ctx context.Context, in io.Reader, out io.Writer) error {
	orders, answers := json.NewDecoder(in), json.NewEncoder(out)
	var order buyersOrder
	if err := orders.Decode(&order); err != nil {
		return err
	}
	all := make([]buyer, order.count())
	err := each(len(all), 16, func(i int) (err error) {
		if all[i].shopper, err = newShopper(order.Login, i); err != nil {
			return err
		}
		if err := all[i].enter(ctx, order.Proxy, func(error) {}); err != nil {
			return err
		}
		for range i % len(routine) { // so that they do not all check out together
			all[i].act(time.Now(), order.Blocks)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var calls []call
	for answers.Encode(calls) == nil && orders.Decode(new(any)) == nil {
		calls = buy(ctx, all, order, func() { _ = orders.Decode(new(any)) })
	}
	return nil
}

// buy makes calls on a fixed schedule, until during returns.
func buy(ctx context.Context, all []buyer, order buyersOrder, during func()) []call {
	ctx, stop := context.WithCancel(ctx)
	var buying sync.WaitGroup
	calls := make([][]call, len(all))
	began, gap := time.Now(), time.Second/time.Duration(order.Rate)
	for i := range all {
		buying.Go(func() {
			for turn := i; ; turn += len(all) {
				due := began.Add(time.Duration(turn) * gap)
				if sleep(ctx, time.Until(due)) != nil {
					return
				}
				calls[i] = append(calls[i], all[i].act(due, order.Blocks))
			}
		})
	}
	during()
	stop()
	buying.Wait()
	return slices.Concat(calls...)
}

// routine is what each buyer does, over and over.
var routine = []string{shop.Hold, shop.Checkout, shop.Hold, shop.Release}

// buyer never connects again and never retries, so that whatever the proxy does to her shows.
type buyer struct {
	*shopper
	calls int
	block int // of her latest hold
}

func (b *buyer) act(due time.Time, blocks int) call {
	procedure := routine[b.calls%len(routine)]
	b.calls++
	rest := `]`
	switch procedure {
	case shop.Hold:
		b.block, rest = rand.N(blocks), `],"args":{"seats":1}`
	case shop.Checkout:
		rest = fmt.Sprintf(`,%q],"read":[%q]`, counterKey, pricesKey)
	}
	body := fmt.Sprintf(`{"write":[%q,%q%s}`, shop.CartKey(b.number, home), blockKey(b.block), rest)
	answer, err := b.do(http.MethodPost, "/v1/call/"+shop.Module+"."+procedure, body)
	c := call{Procedure: procedure, Due: due, Answered: time.Now(), Block: b.block}
	var outcome struct{ Versions map[string]uint64 }
	if err == nil {
		err = json.Unmarshal(answer, &outcome)
	}
	if err != nil && !errors.Is(err, statusError(http.StatusConflict)) {
		c.Failure = err.Error()
	}
	c.Version = outcome.Versions[blockKey(b.block)]
	return c
}
