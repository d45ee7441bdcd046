//go:build slow

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

var archiveRounds = flag.Int("archive-rounds", 6, "how many faults the archive's checker is given")

// auditor knows what each order must be, from the answers that its payers have had. It shares no code with the archive.
type auditor struct {
	*archivist
	// paid counts an order's confirmed payments, and tried those that were sent and not turned down.
	paid, tried          []atomic.Int64
	inCluster, inArchive atomic.Int64 // the looks that found a value there
}

// pay fails, with no effect, while an order is in the archive.
func (a *auditor) pay(n int) {
	a.tried[n].Add(1)
	_, err := a.api.Call(context.Background(), "orders.pay", client.Call{Write: []string{orderKey(n)}})
	if err == nil {
		a.paid[n].Add(1)
	} else if client.OutcomeOf(err) != client.Unknown {
		a.tried[n].Add(-1)
	}
}

// look finds the value that counts. It reads the row between two reads of the key, and judges only if those agree.
// An absent key has no version that could show a return in between, so it is judged only once all is still.
func (a *auditor) look(ctx context.Context, n int, still bool) {
	least, key := a.paid[n].Load(), orderKey(n)
	o, err := a.api.Get(ctx, key)
	if err != nil || !o.Exists() && !still {
		return
	}
	value, found := string(o.Value), &a.inCluster
	if !o.Exists() || value == marker {
		row, unread := a.db.query(ctx, `SELECT value::text FROM old WHERE key = $1`, key)
		again, err := a.api.Get(ctx, key)
		if unread != nil || err != nil || again.Version != o.Version {
			return
		}
		value, found = row, &a.inArchive
	}
	found.Add(1)
	var order struct{ Paid int64 }
	if err := json.Unmarshal([]byte(value), &order); err != nil || order.Paid < least || order.Paid > a.tried[n].Load() {
		a.t.Errorf("%s has had %d to %d payments. The cluster has %q, and what counts is %q", key, least, a.tried[n].Load(), o.Value, value)
	}
}

// move runs a command, and kills it at any moment.
func (a *auditor) move(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rand.N(1500*time.Millisecond))
	defer cancel()
	commands := []string{"archive order/7/ --replace" + a.to, "archive order/7/ --replace --delete" + a.to, "unarchive order/7/" + a.from, "unarchive order/7/" + a.from}
	job, _ := a.begins(ctx, commands[rand.N(len(commands))]+fmt.Sprint(" --parallel ", 1+rand.N(64)))
	_ = job.Wait()
}

// Two commands run at a time, beside payers, while they, the proxies and the database are killed. Receipts expire within the test.
// The server would lose confirmed commits, if it were left to its settings.
func TestNoValueIsLostBetweenAClusterAndItsArchive(t *testing.T) {
	t.Parallel()
	const orders = 150
	hasty := []string{"synchronous_commit=off", "wal_writer_delay=10s"}
	a := &auditor{archivist: newArchivist(t, orders, 5*time.Second, hasty...), paid: make([]atomic.Int64, orders), tried: make([]atomic.Int64, orders)}
	a.types("archive "+orderKey(0)+a.to, 0, "1 moved")

	ctx, stop := context.WithCancel(t.Context())
	var actors sync.WaitGroup
	defer actors.Wait()
	defer stop()
	pay, look := func(context.Context) { a.pay(rand.N(orders)) }, func(ctx context.Context) { a.look(ctx, rand.N(orders), false) }
	for _, act := range []func(context.Context){a.move, a.move, pay, pay, pay, look, look} {
		actors.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				act(ctx)
			}
		})
	}
	for round := range *archiveRounds {
		time.Sleep(1500 * time.Millisecond) // for harm to show
		if round%3 != 1 {
			a.db.crash()
			a.db.start(hasty...)
			continue
		}
		victim := a.cluster.Processes()[rand.N(3)]
		victim.Kill()
		check(t, victim.Start())
		a.cluster.settle()
	}
	stop()
	actors.Wait()

	a.types("archive order/7/ --replace"+a.to, 0, "0 left")
	for n := range orders {
		a.look(within(t), n, true)
	}
	a.types("unarchive order/7/"+a.from, 0, "0 left")
	a.sql(`SELECT count(*)::text FROM old`, "0")
	before := a.inCluster.Load()
	for n := range orders {
		a.look(within(t), n, true)
	}
	if back := a.inCluster.Load() - before; back != orders {
		t.Errorf("%d orders are back", back)
	}
	t.Logf("%d looks found a value in the cluster, and %d in the archive", a.inCluster.Load(), a.inArchive.Load())
}

// A primary that restarts shows the rows whose commits were waiting for its standby. It is then lost, and the standby takes over.
func TestAnArchiveLosesNothingWhenItsSynchronousStandbyTakesOver(t *testing.T) {
	t.Parallel()
	const orders, synchronous = 20, "synchronous_standby_names=*"
	a := newArchivist(t, orders, 0, synchronous)
	primary, standby := a.db, a.db.startStandby()
	either := " --table old --to " + strings.Replace(primary.url, primary.dir, primary.dir+","+standby.dir, 1)
	a.types("archive "+orderKey(0)+either, 0, "1 moved")
	awaitUnconfirmedCommit := func() {
		eventually(t, func() error {
			if waits, _ := primary.query(within(t), `SELECT wait_event FROM pg_stat_activity WHERE wait_event = 'SyncRep'`); waits == "" {
				return errors.New("no commit waits for the standby")
			}
			return nil
		})
	}

	standby.crash()
	job, output := a.begins(within(t), "archive order/7/ --parallel 1"+either) // so that no other row's commit holds up the session
	awaitUnconfirmedCommit()
	primary.crash()
	primary.start(synchronous)
	awaitUnconfirmedCommit()
	a.sql(`SELECT (count(*) > 0)::text FROM old WHERE state = 'leaving'`, "true")
	time.Sleep(time.Second) // for harm to show
	primary.crash()
	standby.start()
	standby.run("pg_ctl", "promote", "--pgdata=data")
	if err := job.Wait(); err != nil {
		t.Errorf("the command has not gone on with the standby: %v\n%s", err, output)
	}

	a.db = standby
	a.sql(`SELECT count(*)::text FROM old WHERE state = 'archived'`, fmt.Sprint(orders))
	a.types("unarchive order/7/ --table old --from "+standby.url, 0, fmt.Sprint(orders, " moved"))
	for n := range orders {
		expect(t, a.api, orderKey(n), `{"paid":0}`)
	}
}
