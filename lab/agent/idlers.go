package agent

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/lab/crowd"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// IdlersCommand is the argument with which this program must run crowd.Idle.
const IdlersCommand = "idlers"

// idlers are the idle shoppers of a generator's proxies, with a process for each proxy.
type idlers struct {
	mu        sync.Mutex
	processes []crowd.Idlers
	tally     report.Idle
}

// gather returns once all are connected.
func (i *idlers) gather(ctx context.Context, plan Plan, l *workload.Layout) error {
	if l.Idle == 0 {
		return nil
	}
	order := crowd.IdlersOrder{Count: l.Idle}
	self, err := os.Executable()
	if err := errors.Join(err, json.Unmarshal(plan.IssuerKey, &order.Login)); err != nil {
		return err
	}
	for region, proxies := range plan.Share {
		order.Region = nil
		for _, url := range plan.Directory[region] {
			order.Region = append(order.Region, strings.TrimPrefix(url, "https://"))
		}
		for _, proxy := range proxies {
			order.Proxy, order.First = order.Region[proxy], l.Carts+(region*l.Proxies+proxy)*l.Idle
			process, err := crowd.StartIdlers(ctx, []string{self, IdlersCommand}, order)
			if err != nil {
				return err
			}
			i.processes = append(i.processes, process)
		}
	}
	return nil
}

// disperse counts them, and ends their processes.
func (i *idlers) disperse() error {
	var all errgroup.Group
	for _, process := range i.processes {
		all.Go(func() error {
			tally, err := process.Count()
			i.mu.Lock()
			defer i.mu.Unlock()
			i.tally.Add(tally)
			return err
		})
	}
	return all.Wait()
}

func (i *idlers) counted() report.Idle {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.tally
}
