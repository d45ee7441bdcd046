package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/dev/issuer"
	"github.com/halden-market/fletch/lab/report"
)

const (
	// whoAmI shows that a connection and its token work, and is no operation.
	whoAmI = "/v1/caller"
	// longestSilence is well within the 15 minutes after which a proxy closes an idle connection.
	longestSilence = 12 * time.Minute
	idlersAtOnce   = 64
)

// IdlersOrder describes the shoppers of one proxy who are connected, and do nothing.
type IdlersOrder struct {
	Proxy string // HOST:PORT
	// Region has the proxies, this one among them, at any of which a shopper who loses her connection makes another.
	Region       []string
	Login        *issuer.Key
	First, Count int // of their numbers
}

// Idlers is a process that runs Idle. In a generator's own, their memory would lengthen its garbage collections.
type Idlers struct{ *child }

// StartIdlers returns once they are all connected. The process ends with the context at the latest.
func StartIdlers(ctx context.Context, argv []string, order IdlersOrder) (Idlers, error) {
	c, err := startChild(ctx, argv, order)
	if err != nil {
		err = fmt.Errorf("the idle shoppers of %s: %w", order.Proxy, err)
	}
	return Idlers{c}, err
}

// Count tries each connection, and then ends the process.
func (i Idlers) Count() (tally report.Idle, err error) {
	defer i.dismiss()
	err = errors.Join(i.orders.Encode("count"), i.answers.Decode(&tally))
	return tally, err
}

// Idle is the main function of the idlers' process. It reads an order, connects, and says so. It answers the next value with a report.Idle.
func Idle(ctx context.Context, in io.Reader, out io.Writer) error {
	orders, answers := json.NewDecoder(in), json.NewEncoder(out)
	var order IdlersOrder
	if err := orders.Decode(&order); err != nil {
		return err
	}
	all := make([]idler, order.Count)
	staying, end := context.WithCancel(ctx)
	defer end()
	var stays sync.WaitGroup
	err := each(len(all), idlersAtOnce, func(i int) (err error) {
		if all[i].shopper, err = newShopper(order.Login, order.First+i); err != nil {
			return err
		}
		all[i].opening = whoAmI
		if err = all[i].enter(staying, order.Proxy, func(error) {}); err != nil {
			end() // or the others would each try as long
			return err
		}
		stays.Go(func() { all[i].stay(staying, order.Region) })
		return nil
	})
	if err != nil {
		return err
	}
	if err := errors.Join(answers.Encode(nil), orders.Decode(new(any))); err != nil {
		return err
	}
	end()
	stays.Wait()
	return answers.Encode(countIdlers(all))
}

type idler struct {
	*shopper
	tally report.Idle
}

// stay keeps her connected until the context ends.
func (i *idler) stay(ctx context.Context, proxies []string) {
	for ctx.Err() == nil {
		if i.rest(ctx, longestSilence-rand.N(longestSilence/10)) && ctx.Err() == nil {
			_, _ = i.do(http.MethodGet, whoAmI, "")
		}
		if i.conn == nil {
			i.comeBack(ctx, proxies)
		}
	}
}

func (i *idler) comeBack(ctx context.Context, proxies []string) {
	lost := time.Now()
	for sleep(ctx, rand.N(time.Second)) == nil && i.open(ctx, proxies[rand.N(len(proxies))]) != nil {
		i.hangUp()
	}
	i.tally.Add(report.Idle{Lost: 1, LongestAwayMs: report.Ms(time.Since(lost))})
}

func countIdlers(all []idler) (sum report.Idle) {
	began := time.Now()
	_ = each(len(all), idlersAtOnce, func(i int) error {
		if time.Since(began) > patience { // a proxy is silent
			return nil
		}
		if _, err := all[i].do(http.MethodGet, whoAmI, ""); err == nil {
			all[i].tally.Connected++
		}
		return nil
	})
	for i := range all {
		all[i].hangUp()
		sum.Add(all[i].tally)
	}
	sum.Shoppers = len(all)
	return sum
}
