// Package erasure rids a proxy of the values that have been deleted or overwritten.
//
// It promises that such a value leaves a running proxy's files, states and logs within Config.Within. And a proxy says
// that it has done an atlas.Erasure only once that key's values have, from its feeds too. Freed memory and the unused
// ends of buffers may keep its bytes until the process ends, which package restart sees to.
//
// An old value is in three kinds of place:
//
//   - In the shelves' states: in the receipts of operations that read it, and in parcels that are yet to be forgotten. Those go by
//     themselves. Receipts cannot be hurried, since a retry must get its first outcome, and they do not say which keys they tell of.
//   - In logs, snapshots, and what Pebble has yet to compact. A scrub takes a checkpoint of every replica, and then compacts.
//   - In feeds, which keep it on purpose, until an erasure has them put a marker in its place (changefeed/erase.go).
//
// So a value is gone after the first scrub that begins once its receipts have expired. Scrubs come often enough for that to be in time.
// For an erasure, a proxy scrubs once the receipts have gone from its own states (receipts.go), and from all others' (agreement.go).
// It then keeps the erasure in a ledger, so that no old disk or snapshot brings the values back (catchup.go).
package erasure

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/shell/raftlog"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

const (
	// DefaultWithin is Config.Within unless an operator says otherwise.
	DefaultWithin = time.Hour
	// shortestRest lies between two scrubs, each of which writes all the proxy's objects.
	shortestRest = 10 * time.Second
	// scrubPatience is how long the checkpoints of one scrub may take.
	scrubPatience = 10 * time.Minute
)

// Proxy is what the service needs of the rest.
type Proxy interface {
	Atlas() *atlas.Atlas
	Freshness() node.Freshness
	Command(c atlas.Command, timeout time.Duration) node.CommandResult
	// LastVersion, Remnants and Scrub are those of node.Node. They report whether there has been an answer.
	LastVersion(key object.Key, timeout time.Duration) (object.Version, bool)
	Remnants() ([]node.Remnants, bool)
	Scrub() (map[replica.GroupID]uint64, bool)
}

// Config is what a service runs with.
type Config struct {
	Self   object.ProxyID
	Proxy  Proxy
	Logs   *raftlog.Store
	Feeds  *changefeed.Store
	Within time.Duration
	// Stamp is a file that is dated by the last scrub. Until there is one, that of Born counts.
	Stamp, Born string
	// Ledger is the file of the erasures that have been done.
	Ledger string
	// Ask is transport.Asker.Ask, and Now the cluster's time.
	Ask func(ctx context.Context, to object.ProxyID, question []byte) ([]byte, error)
	Now func() object.Millis
	Log *slog.Logger
}

// Service is one proxy's.
type Service struct {
	Config
	// done is the ID of the last erasure that this run has done, with all before it.
	done atomic.Uint64
	// clearOf is that of the last which its latest look has found it clear of (agreement.go).
	clearOf atomic.Uint64
	// scrubbed is when the last scrub began, and restUntil when the next may.
	scrubbed, restUntil time.Time
	receipts            *receiptWaits
	// ledger is replaced only by catchUp until that has closed caughtUp, and from then on only by Run.
	ledger   atomic.Pointer[ledger]
	caughtUp chan struct{}
}

// New reads the ledger. The rest of the configuration is not used before Run.
func New(config Config) *Service {
	s := &Service{Config: config, receipts: newReceiptWaits(), caughtUp: make(chan struct{})}
	l, err := readLedger(config.Ledger)
	if err != nil {
		s.Log.Warn("cannot read which erasures this disk has had; other proxies will tell, and they are done again", "error", err)
	}
	s.ledger.Store(l)
	s.receipts.cleared = l.Cleared
	return s
}

// Run works until its context ends.
func (s *Service) Run(ctx context.Context) {
	var catching sync.WaitGroup
	defer catching.Wait()
	catching.Go(func() { s.catchUp(ctx) })
	for _, path := range []string{s.Born, s.Stamp} {
		if info, err := os.Stat(path); err == nil {
			s.scrubbed = info.ModTime()
		}
	}
	s.restUntil = time.Now().Add(shortestRest) // for the replicas to catch up
	early := 1 - rand.Float64()/4              // so that proxies do not scrub together
	for tick := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		a := s.Proxy.Atlas()
		if time.Now().Before(s.restUntil) {
			continue
		}
		ready := s.agreedErasure(ctx, a)
		s.tellOfFutureReceipts(ctx)
		entries, known := s.entriesFor(a, ready)
		if !known {
			ready = 0
		}
		if since := time.Since(s.scrubbed); ready == 0 && since >= 0 && since < time.Duration(early*float64(Period(s.Within, a.Settings.Receipts))) {
			s.endErasures(ctx, a)
			continue
		}
		err := s.scrub(ctx)
		if err == nil && ready != 0 {
			err = s.finish(entries, ready)
		}
		if err != nil && ctx.Err() == nil {
			s.Log.Error("cannot rid the disk of deleted values", "error", err)
		}
	}
}

// Period is how often a proxy scrubs. It leaves time for a receipt to expire, and then for two scrubs.
func Period(within, receipts time.Duration) time.Duration {
	return (within - longestLife(receipts)) / 2
}

// LeastWithin is the shortest Config.Within that a proxy can keep to.
func LeastWithin(receipts time.Duration) time.Duration {
	const scrubs = 2 * shortestRest
	return (longestLife(receipts) + max(scrubs, receipts/10) + time.Second - 1).Truncate(time.Second)
}

// longestLife is that of a receipt. Its ID may be dated ahead, and shelves sweep ten times in the time for which they keep one.
func longestLife(receipts time.Duration) time.Duration {
	return time.Duration(object.MaxLead)*time.Millisecond + receipts + receipts/10
}

// readyErasure returns the ID of the last erasure for which only a scrub is left to do here, or 0.
func (s *Service) readyErasure(a *atlas.Atlas) (ready atlas.Version) {
	if !s.hasCaughtUp() || slices.ContainsFunc(a.Shelves, func(s atlas.Shelf) bool { return s.Recovering() }) {
		return 0
	}
	missed := s.missed(a)
	due := slices.DeleteFunc(slices.Clone(a.Erasures), func(e atlas.Erasure) bool { return uint64(e.ID) <= s.done.Load() })
	if len(missed)+len(due) == 0 {
		return 0
	}
	now, kept, fed := s.Now(), object.Millis(a.Settings.Receipts.Milliseconds()), s.Feeds.Erased()
	if s.Feeds.Idle() {
		fed = a.Version
	}
	if len(missed) == 0 && !slices.ContainsFunc(due, func(e atlas.Erasure) bool { return s.receipts.worthALook(e.ID, now, kept) }) {
		return 0
	}
	finds, inTouch := s.search(due, now)
	if len(missed) > 0 { // their receipts had expired before they ended
		ready = missed[len(missed)-1].ID
	}
	if !inTouch || ready > fed {
		return 0
	}
	waiting := slices.IndexFunc(due, func(e atlas.Erasure) bool {
		return e.ID > fed || inBackup(a, e) || finds.Keys[e.Key] || !s.receipts.over(e.ID, finds.Seconds, now, kept)
	})
	for _, e := range due { // where erasures keep coming, the newest are never ready; and several may share an ID
		if waiting < 0 || e.ID < due[waiting].ID {
			ready = e.ID
		}
	}
	return ready
}

// inBackup reports whether a backup is under way whose cut may have an erasure's values. A backup must be whole, so none is left out of it.
func inBackup(a *atlas.Atlas, e atlas.Erasure) bool {
	return slices.ContainsFunc(a.Cuts, func(c atlas.Cut) bool { return c.Number <= e.ID && !c.ForSnapshot() })
}

// search looks through the replicas for what some erasures wait for, unless one of them may be far behind.
func (s *Service) search(due []atlas.Erasure, now object.Millis) (finds shelf.Finds, inTouch bool) {
	defer s.rest(time.Now(), shortestRest/2)
	replicas, inTouch := s.Proxy.Remnants()
	var states []*shelf.Remnants
	for _, r := range replicas {
		inTouch = inTouch && r.InTouch
		states = append(states, r.Remnants)
	}
	if inTouch && len(due) > 0 {
		runtimetune.BorrowProc()
		defer runtimetune.ReturnProc()
		finds = shelf.Search(states, due, now+object.MaxLead)
		kept := object.Millis(s.Proxy.Atlas().Settings.Receipts.Milliseconds())
		s.receipts.see(due, finds, now, kept)
	}
	return finds, inTouch
}

func (s *Service) tellOfFutureReceipts(ctx context.Context) {
	s.receipts.tell(func(ahead map[int64]atlas.Version) bool {
		defer s.rest(time.Now(), shortestRest/2)
		replies, asked := s.poll(ctx, question{Ahead: ahead})
		return len(replies) == asked
	})
}

// rest keeps the share of time for such work at a fifth.
func (s *Service) rest(began time.Time, least time.Duration) {
	s.restUntil = time.Now().Add(max(least, 4*time.Since(began)))
}

func (s *Service) scrub(ctx context.Context) error {
	began := time.Now()
	defer s.rest(began, shortestRest)
	ctx, cancel := context.WithTimeout(ctx, scrubPatience)
	defer cancel()
	indexes, answered := s.Proxy.Scrub()
	if !answered {
		return errors.New("the proxy is stopping")
	}
	if err := s.Logs.Scrub(ctx, indexes); err != nil {
		return err
	}
	s.scrubbed = began
	s.Log.Info("rid the disk of deleted values", "ms", time.Since(began).Milliseconds())
	return errors.Join(os.WriteFile(s.Stamp, nil, 0o600), os.Chtimes(s.Stamp, began, began))
}
