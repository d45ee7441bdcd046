package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// backupWeather takes backup after backup under load. The first must succeed while two regions cannot reach each other, which is bug 155.
// The others may fail in bad weather. Each that succeeds must be one moment.
func backupWeather(r *Run) {
	c := r.start(size(5, 2))
	c.startLoad(150)
	c.blameFromNow("BACKUP-9")
	var dirs []string
	var taken []record.Backup
	take := func(dir string, via *rig.Proxy) (int, string) {
		began := c.Record.Now()
		code, said := c.CommandFor(patience, via, "backup", dir)
		if code == 0 {
			dirs, taken = append(dirs, dir), append(taken, record.Backup{Began: began, Ended: c.Record.Now()})
		}
		return code, said
	}
	folder := r.scratch("backup-")
	mend := c.partBothWays(c.In("osaka"), c.In("tokyo"))
	r.sleep(5 * time.Second)
	code, said := take(folder+"parted", c.In("seoul")[0])
	r.Check("BACKUP-4", code == 0, "while two regions cannot reach each other, fletch backup exits with %d: %s", code, said)
	mend()

	stormy, calm := context.WithCancel(r.ctx)
	defer calm()
	var operators sync.WaitGroup
	r.cleanup(operators.Wait)
	operators.Go(func() {
		for n := 0; c.Sleep(200*time.Millisecond) && stormy.Err() == nil; n++ {
			take(fmt.Sprint(folder, n), rig.Any(c.Awake()))
		}
	})
	c.weather(time.Duration(r.Rounds) * 50 * time.Second)
	calm()
	operators.Wait()
	r.Logf("%d backups succeeded", len(dirs))
	r.need(len(dirs) > 1, "no backup succeeded in bad weather")
	for i, dir := range dirs {
		code, said := c.Command(nil, "verify-backup", dir)
		r.Check("BACKUP-4", code == 0, "of a backup that succeeded, verify-backup says: %s", said)
		taken[i].Objects = r.readBackup(dir)
	}
	c.Record.Change(func() { c.Record.Backups = taken })
	r.Passed("BACKUP-9", len(taken))
	c.mustFinish()
}

// restoreInterrupted kills the command again and again, each time a little later, and harms a proxy meanwhile.
// Clients at every proxy must see nothing or all, and nothing less once anybody has seen all.
func restoreInterrupted(r *Run) {
	const batches, batch = 500, 16
	key := func(n int) string { return fmt.Sprintf("old/%d@%s", n, rig.Regions[n%3]) }
	old := r.start(size(3, 1))
	load.Each(rand.Perm(batches), 16, func(n int) {
		values := map[string]any{}
		for i := n * batch; i < (n+1)*batch; i++ {
			values[key(i)] = record.Value{N: int64(i), Pad: strings.Repeat("a", 1000)}
		}
		request := rig.Request{Method: "POST", Path: "/v1/txn", Body: load.JSON(map[string]any{"put": values})}
		for old.first().Send(request).Status != 200 && old.Sleep(100*time.Millisecond) {
		}
	})
	dir := r.scratch("backup")
	code, said := old.Command(old.first(), "backup", dir)
	r.need(code == 0, "%s", said)
	old.close()

	c := r.startEmpty(size(4, 2))
	open, stop := context.WithCancel(r.ctx)
	o := &office{cluster: c, open: open}
	r.cleanup(o.staff.Wait)
	defer stop()
	var opened atomic.Bool
	o.everywhere(open, 100*time.Millisecond, func(p *rig.Proxy) {
		whole := opened.Load()
		var keys []string
		for _, n := range rand.Perm(batches * batch)[:batch] {
			keys = append(keys, key(n))
		}
		if reply := p.Ask(hurried("", "POST", "/v1/txn", load.JSON(map[string]any{"get": keys}))); reply.Status == 200 {
			has := strings.Count(reply.Body, `"pad"`)
			r.Tally.Check("BACKUP-8", has == batch || has == 0 && !whole, "during a restore, %s shows %d of %d objects. All had been seen before: %v", p, has, batch, whole)
			opened.CompareAndSwap(false, has == batch)
		}
		if whole {
			reply := p.Ask(hurried("", "POST", "/v1/call/pc.add", `{"write":["new"],"args":{"by":"","amount":1}}`))
			r.Tally.Check("BACKUP-8", reply.Status != 404, "after restored objects were served, %s lacks a restored procedure: %v", p, reply)
		}
	})

	halfway := 0
	for limit := 300 * time.Millisecond; limit < failover && !opened.Load(); limit += limit / 3 {
		p, ended := c.aim(nil), make(chan struct{})
		go func() {
			defer close(ended)
			c.CommandFor(limit, rig.Any(c.Members()), "restore", dir, "--no-endpoints")
		}()
		r.sleep(limit/2 + rand.N(limit/2))
		mend := rig.Any([]func(*rig.Proxy) func(){c.harm, c.harmLinks})(p)
		<-ended
		r.sleep(time.Second)
		mend()
		r.sleep(2 * time.Second)
		if status := rig.Any(c.Members()).Do("GET", "/v1/status", ""); strings.Contains(status.Body, `"restoring"`) {
			halfway++
		}
	}
	r.Logf("%d interruptions left it half restored", halfway)
	r.need(halfway > 0, "no interruption left it half restored")
	r.Check("BACKUP-8", r.until(recovery, func() bool {
		code, said = c.Command(c.first(), "restore", dir, "--no-endpoints")
		return code == 0 || opened.Load()
	}), "after the faults, the same command exits with %d: %s", code, said)
	opened.Store(true)
	r.sleep(2 * time.Second)
	stop()
	o.staff.Wait()
	c.mustSettle()

	dir = r.scratch("again")
	code, said = c.Command(c.first(), "backup", dir)
	r.need(code == 0, "%s", said)
	states := r.readBackup(dir)
	for n := range batches * batch {
		value := states[key(n)].Value
		r.Tally.Check("BACKUP-8", value != nil && value.N == int64(n), "%s is restored as %.50v", key(n), value)
	}
}

// restoreEnd has the fault of bug 195 at the end of a restore: one region cannot reach that of the atlas's leader, but does reach all others,
// and its links then become slow.
// Once the command has succeeded, none may turn a restored token down. The control cuts nothing.
func restoreEnd(r *Run) {
	old := r.start(size(3, 1))
	old.write(seat, 1)
	reader, dir := old.token("reader", `"scopes":["read"]`), r.scratch("backup")
	code, said := old.Command(old.first(), "backup", dir)
	r.need(code == 0, "%s", said)
	old.close()

	c := r.startEmpty(size(5, 2))
	status := c.status()
	leader := c.Named(status.AtlasLeader)
	r.need(len(leader) == 1, "the atlas has no leader")
	afar := c.In("virginia")
	r.need(leader[0].Region != "virginia", "the atlas's leader is too far")
	cut := sync.OnceFunc(func() {
		c.partBothWays(afar, c.In(leader[0].Region))
		c.Sleep(5 * time.Second)
		c.Slow(300*time.Millisecond, afar, c.Members())
	})
	front := r.front(leader[0], func(request rig.Request, pass func() rig.Reply) rig.Reply {
		if strings.HasSuffix(request.Path, "/finish") && !r.Control {
			cut()
		}
		return pass()
	})
	code, said = c.Command(leader[0], "restore", dir, "--no-endpoints", "--url", front.URL)
	r.need(code == 0, "fletch restore exits with %d: %s", code, said)
	ended := time.Now()
	c.crowd(len(c.Members()), 3*time.Second, func(client int) {
		p, after := c.Members()[client], time.Since(ended)
		reply := as(p, reader, "GET", objects+seat, "")
		r.Tally.Check("BACKUP-7", reply.Status != 401 && reply.Status != 404, "%v after fletch restore succeeded, a restored token at %s gets %v", after, p, reply)
	})
}
