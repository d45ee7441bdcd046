package load

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"fletchaudit/record"
)

const (
	// Each stream has its own bound, so that one stuck key does not end all other traffic.
	openPerStream = 150
	receipts      = 5 * time.Minute        // Fletch's default
	patience      = receipts - time.Minute // how long a client keeps asking
	keysPerTxn    = 16
	deployEvery   = 2 * time.Second

	// A rush asks one object for several times the work that a processor can do.
	rushRate   = 1500
	rushOpen   = 3000
	rushLength = 8 * time.Second
)

// A Run is one audit's traffic, under keys and a module that no other run uses.
type Run struct {
	client         *Client
	proxies        []Proxy
	regions        []string
	prefix, module string
	shop           bool // the cluster has the example shop

	count       atomic.Int64
	trips       map[string]*atomic.Int64 // how many baskets each region has sent to the sale
	rushes      chan struct{}
	versions    sync.Map // the last version heard of each key, for conditions that often hold
	open        sync.WaitGroup
	unwitnessed sync.RWMutex // shared by the open writes that have no witness

	mu  sync.Mutex // guards ops, and the attempts of each
	ops []*record.Op
}

// Prepare deploys the procedures and creates the objects.
func Prepare(client *Client, proxies []Proxy) (*Run, error) {
	name := "audit" + strconv.FormatInt(time.Now().UnixMilli(), 36)
	r := &Run{client: client, proxies: proxies, prefix: name + "/", module: name,
		trips: map[string]*atomic.Int64{}, rushes: make(chan struct{}, 1)}
	for _, p := range proxies {
		if !slices.Contains(r.regions, p.Region) {
			r.regions, r.trips[p.Region] = append(r.regions, p.Region), new(atomic.Int64)
		}
	}
	status, err := client.Status(proxies[0])
	if err != nil {
		return nil, err
	}
	for _, m := range status.Modules {
		r.shop = r.shop || m.Module == "shop"
	}
	ops := []*record.Op{{Kind: record.Deploy, Name: r.module, Code: 1}}
	values := r.firstValues()
	maps.DeleteFunc(values, func(_ string, v json.RawMessage) bool { return v == nil })
	for keys := range slices.Chunk(slices.Sorted(maps.Keys(values)), keysPerTxn) {
		op := &record.Op{Kind: record.Txn, Request: record.Request{Put: map[string]json.RawMessage{}}}
		for _, key := range keys {
			op.Request.Put[key] = values[key]
		}
		ops = append(ops, op)
	}
	return r, r.complete(ops)
}

// Play sends about rate operations a second until ctx ends, and then waits for those under way.
func (r *Run) Play(ctx context.Context, rate float64) {
	for _, s := range streams {
		r.open.Go(func() { r.playStream(ctx, s.draw, rate*float64(s.weight)/1000, openPerStream) })
	}
	r.open.Go(func() { r.playRushes(ctx) })
	for code := 2; sleep(ctx, deployEvery); code++ {
		r.try(r.enter(r.next(), &record.Op{Kind: record.Deploy, Name: r.module, Code: code}), pick(r.proxies), usualTimeout)
	}
	r.open.Wait()
}

// Rush overloads the hot key for some seconds, beside the other traffic. It returns at once.
func (r *Run) Rush() (length time.Duration) {
	select {
	case r.rushes <- struct{}{}:
	default:
	}
	return rushLength
}

func (r *Run) playRushes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.rushes:
			rushing, stop := context.WithTimeout(ctx, rushLength)
			r.playStream(rushing, (*Run).toil, rushRate, rushOpen)
			stop()
		}
	}
}

func (r *Run) playStream(ctx context.Context, draw drawer, rate float64, open int) {
	room := make(chan struct{}, open)
	for due := time.Now(); sleep(ctx, time.Until(due)); {
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		if len(room) == cap(room) {
			continue
		}
		room <- struct{}{}
		r.open.Go(func() {
			n, p := r.next(), pick(r.proxies)
			op := draw(r, n, p.Region)
			answered := r.admit(n, op, p)
			if answered && len(op.Request.Write) > 0 && chance(25) {
				r.echo(pick(op.Request.Write))
			}
			<-room
			// A late repeat meets objects that have moved, and holders that have changed.
			if answered && op.Writes() && (chance(3) || op.Witness() != "") && sleep(ctx, rand.N(30*time.Second)) {
				r.try(op, pick(r.proxies), usualTimeout)
			}
		})
	}
}

// echo reads a key in its first home, the instant that a write of it was answered. The audit is near
// every proxy, so it outruns any news between regions: the holder may not yet know of the commit.
func (r *Run) echo(key string) {
	home := slices.DeleteFunc(slices.Clone(r.proxies), func(p Proxy) bool { return !strings.HasSuffix(key, "@"+p.Region) })
	r.try(r.enter(r.next(), get(key)), pick(home), usualTimeout)
}

// OnlyWitnessed runs harm while every open write has a witness. That is for harm which takes
// receipts away: nothing else can then tell whether a write ran.
func (r *Run) OnlyWitnessed(harm func()) {
	r.unwitnessed.Lock()
	defer r.unwitnessed.Unlock()
	harm()
}

func (r *Run) admit(n int, op *record.Op, p Proxy) (answered bool) {
	if op.Writes() && op.Witness() == "" {
		if !r.unwitnessed.TryRLock() {
			return false
		}
		defer r.unwitnessed.RUnlock()
	}
	return r.send(r.enter(n, op), p)
}

// send behaves as one of several kinds of client, and reports whether it got a final answer.
func (r *Run) send(op *record.Op, p Proxy) bool {
	timeout := usualTimeout
	if chance(5) {
		// The proxy gives up while the operation's objects are still on their way.
		timeout = time.Duration(1+rand.IntN(300)) * time.Millisecond
	}
	if !op.Writes() {
		return r.try(op, p, timeout).Final()
	}
	doubled := chance(15)
	if doubled {
		r.open.Go(func() { r.try(op, pick(r.proxies), usualTimeout) })
	}
	switch a := r.try(op, p, timeout); {
	case a.Final():
		return true
	case op.Witness() != "", a.Outcome == record.Refused && !doubled && chance(50):
		return false // A retry would hide what this attempt did.
	default:
		return r.insist(op)
	}
}

func (r *Run) insist(op *record.Op) bool {
	deadline := time.Now().Add(patience)
	for pause := 50 * time.Millisecond; time.Now().Before(deadline); pause = min(2*pause, time.Second) {
		if a := r.try(op, pick(r.proxies), usualTimeout); a.Final() || a.Status == http.StatusGone {
			return a.Final()
		}
		time.Sleep(pause)
	}
	return false
}

// Close reads every object, and returns all operations. Witnesses are read last: a call that was
// given up may still run, and if an object shows that it did, then its witness will too.
func (r *Run) Close() ([]*record.Op, error) {
	var witnesses []string
	for _, op := range r.ops {
		if op.Witness() != "" {
			witnesses = append(witnesses, op.Witness())
		}
	}
	for _, keys := range [][]string{slices.Sorted(maps.Keys(r.firstValues())), witnesses} {
		var ops []*record.Op
		for some := range slices.Chunk(keys, keysPerTxn) {
			op := getAll(some)
			op.Closing = true
			ops = append(ops, op)
		}
		if err := r.complete(ops); err != nil {
			return r.ops, fmt.Errorf("the last reading: %w", err)
		}
	}
	return r.ops, nil
}

// complete insists on an answer to each operation.
func (r *Run) complete(ops []*record.Op) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(64)
	for _, op := range ops {
		group.Go(func() error {
			if ctx.Err() == nil && !r.insist(r.enter(r.next(), op)) {
				return fmt.Errorf("no answer to op %d: %s", op.N, op.Attempts[len(op.Attempts)-1].Body)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *Run) next() int { return int(r.count.Add(1)) }

func (r *Run) enter(n int, op *record.Op) *record.Op {
	op.N = n
	if op.Writes() {
		op.ID = newID(0)
	}
	if op.Witness() != "" && chance(10) {
		// Its receipt is about to expire, or would have already. It may get a 410, but must not run twice.
		op.ID = newID(pick([]time.Duration{receipts - rand.N(20*time.Second), 2 * receipts, 1000 * time.Hour}))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ops = append(r.ops, op)
	return op
}

// newID returns a UUIDv7 that was made so long ago.
func newID(age time.Duration) string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(-age).UnixMilli()))[2:])
	return id.String()
}

func (r *Run) try(op *record.Op, p Proxy, timeout time.Duration) record.Attempt {
	a := r.client.attempt(p, op, timeout)
	var answer struct {
		Version  uint64
		Versions map[string]uint64
	}
	if a.Final() && json.Unmarshal(a.Body, &answer) == nil {
		r.versions.Store(op.Name, answer.Version)
		for key, version := range answer.Versions {
			r.versions.Store(key, version)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	op.Attempts = append(op.Attempts, a)
	return a
}

func (r *Run) lastVersion(key string) uint64 {
	stored, _ := r.versions.Load(key)
	version, _ := stored.(uint64)
	return version
}

// HotKey returns the key that every buyer wants.
func (r *Run) HotKey() string { return r.onSale(counters) }

// sleep reports whether ctx outlasted d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
