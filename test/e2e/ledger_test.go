package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/procedure"
	"github.com/halden-market/fletch/internal/sim/history"
)

const bankSource = `
def pay(objects, args):
    for o in objects:
        o.value = o.value or {"balance": 0}
    objects[0].value = {"balance": objects[0].value["balance"] - args["amount"], "note": args["note"]}
    objects[1].value = {"balance": objects[1].value["balance"] + args["amount"]}
    return [o.value["balance"] for o in objects]
`

// ledger is a load that goes on until it is told to stop, and records its whole history. Its
// clients pay between accounts of all regions, so objects keep moving. No operation may fail.
type ledger struct {
	*cluster
	accounts []object.Key
	began    time.Time
	stop     atomic.Bool
	running  sync.WaitGroup

	mu      sync.Mutex
	records []history.Record
}

func (c *cluster) ledger() *ledger {
	const accountsAtEach, clientsAtEach = 10, 3
	check(c.t, c.Deploy(within(c.t), "bank", bankSource))
	l := &ledger{cluster: c, began: time.Now()}
	var names []string
	for _, p := range c.Processes() {
		names = append(names, p.Name)
		for range accountsAtEach {
			l.accounts = append(l.accounts, object.Key(fmt.Sprintf("account/%d@%s", len(l.accounts), p.Region)))
		}
	}
	for i := range clientsAtEach * len(names) {
		first := i % len(names)
		api := c.at(slices.Concat(names[first:], names[:first])...)
		l.running.Go(func() {
			for ; !l.stop.Load(); time.Sleep(10 * time.Millisecond) {
				if err := errors.Join(l.pay(api), l.read(api, l.accounts[rand.IntN(len(l.accounts))])); err != nil {
					c.t.Errorf("a client of %s: %v", names[first], err)
					return
				}
			}
		})
	}
	c.t.Cleanup(l.halt)
	return l
}

func (l *ledger) pay(api *client.Client) error {
	order := rand.Perm(len(l.accounts))
	from, to := l.accounts[order[0]], l.accounts[order[1]]
	args := json.RawMessage(fmt.Sprintf(`{"amount":%d,"note":"%0*d"}`, 1+rand.IntN(100), rand.IntN(500), 0))
	record := history.Begin(&object.Operation{
		ID: object.NewOpID(0, 0, rand.Uint64()), Keys: []object.Key{from, to}, Writes: 2,
		Call: &object.Call{Module: "bank", Function: "pay", Args: args},
	}, time.Since(l.began))
	result, err := api.Call(context.Background(), "bank.pay", client.Call{Write: []string{string(from), string(to)}, Args: args})
	if err == nil {
		versions := []object.Version{object.Version(result.Versions[string(from)]), object.Version(result.Versions[string(to)])}
		record.Answer(object.Outcome{Result: result.Result, Versions: versions}, time.Since(l.began))
	}
	l.add(record)
	return err
}

func (l *ledger) read(api *client.Client, key object.Key) error {
	record := history.BeginRead(key, time.Since(l.began))
	got, err := api.Get(context.Background(), string(key))
	if err != nil {
		return err
	}
	var value object.Value
	if got.Exists() {
		value = object.Value{Version: object.Version(got.Version), JSON: got.Value}
	}
	record.Answer(object.Outcome{Got: []object.Value{value}}, time.Since(l.began))
	l.add(record)
	return nil
}

func (l *ledger) add(record history.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.records = append(l.records, record)
}

func (l *ledger) halt() {
	l.stop.Store(true)
	l.running.Wait()
}

// finish ends the load, reads every account, and checks that one order explains all answers.
func (l *ledger) finish() {
	l.t.Helper()
	l.halt()
	api := l.at(l.Awake()[0].Name)
	for _, key := range l.accounts {
		check(l.t, l.read(api, key))
	}
	bank, err := procedure.Compile("bank", bankSource)
	check(l.t, err)
	report := history.Check(l.records, history.Options{Call: bank.RunIn})
	if !report.OK() || report.Unknown > 0 {
		l.t.Errorf("%d outcomes are unknown, and the history has these faults: %v", report.Unknown, report.Violations)
	}
	var longest time.Duration
	for _, r := range l.records {
		longest = max(longest, r.Answered-r.Sent)
	}
	l.t.Logf("checked %d operations of %v; the longest took %v", report.Checked, time.Since(l.began).Round(time.Second), longest.Round(time.Millisecond))
}
