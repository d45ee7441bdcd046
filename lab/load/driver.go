// Package load sends shoppers' operations to a system under test, and measures
// and records every one of them.
//
// The load is open loop: an operation is sent when it is due, whatever became of
// the earlier ones, and its wait runs from then until its final answer. Retries,
// waits for a connection and the generator's own lateness are all part of it.
package load

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client/holders"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim/history"
	"github.com/halden-market/fletch/lab/followups"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

// System is what is being tested: Fletch, or a baseline.
type System interface {
	// Attempt sends an operation once, to one address of the Directory, and waits
	// for the answer. It is called from many goroutines, also for the same
	// operation, must not change the operation, and must return in the end.
	Attempt(address string, op *workload.Op) Reply
}

// Interruptible is a System whose attempts can be given up, to free their connections.
type Interruptible interface {
	System
	// AttemptUntil is Attempt, but returns soon after the context has ended. An
	// attempt that is overdue will probably hang, and should yield to others.
	// Once it has a connection, it tells sending how long it stood in line for that while its proxy was not silent.
	AttemptUntil(ctx context.Context, address string, op *workload.Op, overdue bool, sending func(queued time.Duration)) Reply
}

// Reply is the answer to one attempt. A broken connection is object.TimedOut,
// and one that could not be made is object.Unavailable.
type Reply struct {
	object.Outcome
	RetryAfter time.Duration
	// Holder, unless it is empty, is the address to which requests for the same objects should go.
	Holder string
}

// Config is what a Driver starts from.
type Config struct {
	System    System
	Shoppers  *workload.Shoppers
	Directory Directory
	// History gets a record of every operation, unless it is nil.
	History *history.Writer
	// Answered, unless it is nil, hears the outcome of each operation of Play.
	Answered func(op *object.Operation, outcome *object.Outcome, at time.Duration)
	// Attempts is the most that may be under way at once; 0 means no limit.
	Attempts int
	// Delays adds the world's round trip when a shopper turns to another region.
	Delays bool
	// Direct sends operations where replies have said. A region's shoppers share what they learn.
	Direct bool
	// Batches says that the system takes transactions that only read, and many at once.
	Batches bool
	// Rules have the times of the contract if they have none.
	Rules Rules
	// Receipts is how long the system remembers a write's outcome; 0 means for ever.
	Receipts time.Duration
}

// Rules say how a shopper retries.
type Rules struct {
	Silence time.Duration // before another proxy is tried as well
	Avoid   time.Duration // how long a failed proxy is left alone
	Timeout time.Duration // before giving up
	Callers Callers

	loyal      bool // do not turn to another proxy
	loyalSince time.Duration
	// longestPause, unless it is 0, cuts Retry-After short. That is for the lab's own work, which has few
	// operations under way: a proxy that was full for a moment would have its last ones wait for seconds.
	longestPause time.Duration
}

// Driver plays some regions' shoppers. Call Load, Play, Resolve and Audit in that
// order, and each on all drivers of a run before the next on any.
type Driver struct {
	config     Config
	origin     time.Time
	routes     routes
	budget     *budget
	workerPool workerPool
	alarms     alarms
	// recorder notes measurements and records.
	recorder jobQueue
	// These pace the retries after a 429, and the other late ones.
	throttledValve, lateValve jobQueue
	// lag is how late the newest first attempt was.
	lag atomic.Int64
	// cut is set once Play is to offer no more.
	cut atomic.Bool
	// flying counts the operations that have an attempt open or may make one.
	flying sync.WaitGroup
	// stopAsking ends askInTime, which runs from Play until Resolve.
	stopAsking func()
	scheduled  followups.Ledger

	offered, answered, setupKeys atomic.Int64
	// interrupted counts the attempts that lost their connections to others.
	interrupted atomic.Int64

	mu           sync.Mutex
	samples      [][]report.Sample
	checkouts    Histogram
	late, failed int64
	unknown      []*workload.Op
	failures     map[object.Status]report.Failure
}

// New makes a driver.
func New(config Config) *Driver {
	if config.Rules.Timeout == 0 {
		config.Rules = Rules{Silence: time.Second, Avoid: 2 * time.Second, Timeout: report.Timeout, Callers: config.Rules.Callers}
	}
	d := &Driver{config: config, origin: time.Now(), workerPool: newWorkerPool(), budget: newBudget(config.Attempts, config.Shoppers)}
	d.stopAsking = func() {}
	d.failures = map[object.Status]report.Failure{}
	d.throttledValve.pace = d.retryPace
	d.lateValve.pace = d.retryPace
	d.routes.avoid = config.Rules.Avoid
	if config.Direct {
		d.routes.holders = make([]holders.Cache, len(config.Directory))
	}
	d.Route(config.Directory)
	return d
}

// Now reads the monotonic clock that dates the driver's records.
func (d *Driver) Now() time.Duration { return time.Since(d.origin) }

// Route tells the shoppers of a new directory.
func (d *Driver) Route(directory Directory) { d.routes.set(directory) }

// Load creates the shoppers' objects, each through its own proxy if that serves, and opens any allotments.
func (d *Driver) Load(ctx context.Context) error {
	rules := d.setupRules()
	rules.loyal, rules.loyalSince = true, d.Now()
	if err := d.atEveryProxy(ctx, d.setupWidth(), rules, d.config.Shoppers.Stock); err != nil {
		return err
	}
	return d.atEveryProxy(ctx, 1, rules, d.config.Shoppers.Openings)
}

// Audit reads every object that the shoppers' regions have.
func (d *Driver) Audit(ctx context.Context) error {
	inventory := d.config.Shoppers.Inventory
	if d.config.Batches {
		inventory = d.config.Shoppers.InventoryInBatches
	}
	return d.atEveryProxy(ctx, d.setupWidth(), d.setupRules(), inventory)
}

// setupWidth is how many transactions a proxy is given at once, to load or to read back. Each
// waits for another region, so it takes many to keep the proxy busy.
func (d *Driver) setupWidth() int {
	const least, most = 16, 48
	if !d.config.Batches {
		return least
	}
	return min(max(d.config.Attempts/2/max(len(d.config.Shoppers.Seats()), 1), least), most)
}

func (d *Driver) setupRules() Rules {
	rules := d.config.Rules
	rules.Timeout *= 2
	rules.Callers = Shoppers
	rules.longestPause = 250 * time.Millisecond
	return rules
}

// atEveryProxy sends each proxy its operations, some at a time. All must succeed.
func (d *Driver) atEveryProxy(ctx context.Context, width int, rules Rules, ops func(region, proxy int) iter.Seq[*workload.Op]) error {
	all, ctx := errgroup.WithContext(ctx)
	for _, seat := range d.config.Shoppers.Seats() {
		queue := make(chan *workload.Op, width)
		all.Go(func() error { return feed(ctx, queue, ops(seat.Region, seat.Proxy)) })
		for range width {
			all.Go(func() error { return d.work(ctx, queue, rules) })
		}
	}
	defer d.flying.Wait()
	return all.Wait()
}

func feed(ctx context.Context, queue chan<- *workload.Op, ops iter.Seq[*workload.Op]) error {
	defer close(queue)
	for op := range ops {
		select {
		case queue <- op:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (d *Driver) work(ctx context.Context, queue <-chan *workload.Op, rules Rules) error {
	for op := range queue {
		if end := d.await(ctx, op, rules); end.status != object.Succeeded {
			return fmt.Errorf("could not %v %s; the last answer was %q", op.Kind, op.Keys[0], end.detail)
		}
		d.setupKeys.Add(int64(len(op.Keys)))
	}
	return nil
}

func (d *Driver) await(ctx context.Context, op *workload.Op, rules Rules) ending {
	ended := make(chan ending, 1)
	d.fly(ctx, op, d.Now(), rules, func(_ *flight, end ending) { ended <- end })
	return <-ended
}

// stragglerTime is how long after its last attempt a write may still take effect: a
// proxy's default timeout of 10 s, and the life of what it has sent by then.
const stragglerTime = 15 * time.Second

// Resolve sends each write whose outcome is unknown again, with its ID, to learn
// that outcome, for as long as each round resolves some. What stays unknown is left
// to the checker, and given time to end first: the final read takes seconds, and its
// sums only agree if nothing is written meanwhile. For that it also awaits all follow-ups.
func (d *Driver) Resolve(ctx context.Context) error {
	d.stopAsking()
	unknown := d.takeUnknown()
	for width := 2048; len(unknown) > 0; width = max(width/8, 32) {
		before := len(unknown)
		unknown = d.resend(ctx, unknown, width)
		if len(unknown) == before {
			select {
			case <-time.After(stragglerTime):
			case <-ctx.Done():
			}
			break
		}
	}
	return cmp.Or(d.followUp(ctx), ctx.Err())
}

// resend tries writes again, some at a time, and returns those that are still unknown.
func (d *Driver) resend(ctx context.Context, ops []*workload.Op, width int) []*workload.Op {
	limited, cancel := context.WithTimeout(ctx, d.setupRules().Timeout)
	defer cancel()
	var all errgroup.Group
	all.SetLimit(width)
	for _, op := range ops {
		all.Go(func() error { d.askAgain(limited, op); return nil })
	}
	_ = all.Wait()
	return d.takeUnknown()
}

// takeUnknown waits for all attempts to end, and hands over the writes that none settled.
func (d *Driver) takeUnknown() (unknown []*workload.Op) {
	d.flying.Wait()
	d.mu.Lock()
	defer d.mu.Unlock()
	unknown, d.unknown = d.unknown, nil
	return unknown
}

// land takes the record of an operation that will get no more answers.
func (d *Driver) land(op *workload.Op, record *history.Record) {
	defer d.flying.Done()
	if status := record.Outcome.Status; !op.IsRead() && !status.Ran() && !status.Refused() {
		d.noteUnknown(op)
	}
	if d.config.History == nil {
		return
	}
	d.scheduled.Enter(op, record, object.Millis(d.origin.UnixMilli()))
	for r := range Kept(op, record) {
		d.config.History.Write(r)
	}
}

// Kept yields what a history keeps of an operation's record: whole values only of the final reads.
func Kept(op *workload.Op, record *history.Record) iter.Seq[*history.Record] {
	if op.Kind != workload.Audit {
		record.Shrink()
	} else if op.Txn != nil {
		return record.Reads()
	}
	return func(yield func(*history.Record) bool) { yield(record) }
}

func newID() object.OpID {
	return object.NewOpID(object.Millis(time.Now().UnixMilli()), rand.Uint64(), rand.Uint64())
}
