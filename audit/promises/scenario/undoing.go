package scenario

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

const badPrices = `
def spoil(objects, args):
    for o in objects:
        o.value = 0
`

// revertAmidWrites undoes what bad code wrote, while half of its keys get new values: a few before it, and the others amid its own writes.
func revertAmidWrites(r *Run) {
	const early, racing, keys = 20, 160, 320
	const old, spoiled, corrected = 10, 0, 20
	c := r.start(size(4, 2))
	key := func(i int) string { return fmt.Sprintf("price/%d@%s", i, rig.Regions[i%4]) }
	numbers := make([]int, keys)
	for i := range numbers {
		numbers[i] = i
	}
	c.admin("PUT", "/v1/feeds/prices", `{"prefix":"price/"}`)
	since := time.Now().UTC().Format(time.RFC3339Nano)
	c.deploy("bad", badPrices)
	c.deploy("good", "def put(objects, args):\n    objects[0].value = args\n")
	failed := make([]bool, keys)
	write := func(i int, procedure string, value int) {
		reply := c.insist(rig.Regions[i%4], procedure, fmt.Sprintf(`{"write":[%q],"args":%d}`, key(i), value))
		failed[i] = failed[i] || reply.Status != 200
	}
	load.Each(numbers, 64, func(i int) { write(i, "good.put", old); write(i, "bad.spoil", spoiled) })
	rig.Kill(c.holder(key(1)))

	revert := func(flags ...string) string {
		_, output := c.Command(c.Awake()[0], append([]string{"revert", "--prefix", "price/", "--written-by", "bad", "--since", since}, flags...)...)
		return output
	}
	revert("--dry-run") // which waits for the failover
	load.Each(numbers[:early], early, func(i int) { write(i, "good.put", corrected) })
	var correcting sync.WaitGroup
	correcting.Go(func() {
		var near struct{ Value int } // is among the first that are reverted
		for end := time.Now().Add(recovery); near.Value != old && time.Now().Before(end) && c.Sleep(5*time.Millisecond); {
			c.Awake()[0].Send(rig.Request{Path: objects + key(racing)}).Into(&near)
		}
		load.Each(numbers[early:racing], racing, func(i int) {
			c.Sleep(time.Duration(i-early) * 4 * time.Millisecond)
			write(i, "good.put", corrected)
		})
	})
	output := revert()
	correcting.Wait()
	r.need(!slices.Contains(failed, true), "some prices could not be written")
	r.Check("FEED-3", strings.Contains(output, "changed since"), "the revert reports no key that has changed: %.300s", output)
	load.Each(numbers, 64, func(i int) {
		var got struct{ Value int }
		want := old
		if i < racing {
			want = corrected
		}
		reply := c.Awake()[0].Do("GET", objects+key(i), "")
		r.Tally.Check("FEED-3", reply.Into(&got) && got.Value == want, "%s should be %d, and is %v", key(i), want, reply)
	})
}

// disksWith lists the proxies that have some text in a file.
func (c *cluster) disksWith(text string) []*rig.Proxy {
	return rig.Where(c.Members(), func(p *rig.Proxy) (found bool) {
		_ = filepath.WalkDir(p.Data, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // it may be a folder, or just have gone
			found = found || bytes.Contains(data, []byte(text))
			return nil
		})
		return found
	})
}

// spreadSecret leaves one in logs, parcels and the receipts of other keys. It is random, so compression does not hide it.
func (c *cluster) spreadSecret(key string) string {
	secret := rand.Text()
	c.admin("PUT", objects+key, load.JSON(secret))
	for _, region := range rig.Regions[:c.Regions] {
		c.admin("POST", "/v1/txn", fmt.Sprintf(`{"get":[%q],"put":{"a@%s":1,"b@%[2]s":1}}`, key, region))
	}
	c.run.need(len(c.disksWith(secret)) >= 3, "the search does not find a value that was just written")
	return secret
}

// erasure has one value go by itself, and another, which is in a feed, be erased while a disk that has it is away.
func erasure(r *Run) {
	const within = time.Minute
	options := size(3, 2, "--receipts", "10s")
	options.Serve = []string{"--erase-within", "91s"} // the least that is taken, since an ID may be dated a minute ahead. None here is
	c := r.start(options)
	c.admin("PUT", "/v1/feeds/customers", `{"prefix":"customer/"}`)

	deleted, erased := c.spreadSecret("address/1"), c.spreadSecret("customer/77")
	c.admin("DELETE", objects+"address/1", "")
	gone := r.until(within, func() bool { return len(c.disksWith(deleted)) == 0 })
	r.Check("ERASE-1", gone, "%v after its delete, a value is on the disks of %v", within, c.disksWith(deleted))

	away := rig.Any(c.disksWith(erased))
	rig.Kill(away)
	code, output := c.Command(c.Awake()[0], "erase", "customer/77", "--wait", "--timeout", "2m")
	r.Check("ERASE-1", code == 1 && strings.Contains(output, away.Name), "without %s, the command ends with %d: %s", away, code, output)
	left := rig.Without(c.disksWith(erased), away)
	r.Check("ERASE-1", len(left) == 0, "the command has ended, and the value is on the disks of %v", left)

	c.startAll(away)
	gone = r.until(within, func() bool { return len(c.disksWith(erased)) == 0 })
	r.Check("ERASE-1", gone, "%v after %s has returned, the value is on the disks of %v", within, away, c.disksWith(erased))
}

// erasedMemory erases a value beside a load, and then searches the memory of each proxy's process.
func erasedMemory(r *Run) {
	const receipts = 10 * time.Second
	c := r.start(size(3, 2, "--receipts", receipts.String()))
	c.Record.Change(func() { c.Record.Receipts = receipts })
	secret := c.spreadSecret("customer/77")
	remembering := func() []*rig.Proxy {
		return rig.Where(c.Members(), func(p *rig.Proxy) bool {
			has, err := p.Remembers(secret)
			r.must(err)
			return has
		})
	}
	r.need(len(remembering()) >= 3, "the search does not find a value that was just written")
	l := c.startLoad(40)
	c.blameFromNow("ERASE-2")
	restarting := c.Record.Begin(record.Stopped, rig.Names(c.Members())...)
	code, said := c.Command(c.first(), "erase", "customer/77", "customer/78", "--wait")
	restarting()
	c.demand("ERASE-2", "fletch erase --wait", exit(code, said), 0)
	for key, absent := range map[string]bool{"customer/77": false, "customer/78": true} {
		named := slices.ContainsFunc(strings.Split(said, "\n"), func(line string) bool { return strings.Contains(line, key) && strings.Contains(line, "absent") })
		r.Check("ERASE-3", named == absent, "%s was absent is %v, and fletch erase says %q", key, absent, said)
	}
	left := remembering()
	r.Check("ERASE-2", len(left) == 0, "the command has ended, and the value is in the memory of %v", left)
	c.mustFinish()
	r.Check("ERASE-2", l.Starved.Load() == 0, "amid the restarts, %d writes never got a final answer", l.Starved.Load())
}

// erasedOldDisk gives two proxies their disks from before an erasure, and asks them for the feed from the moment that they listen.
func erasedOldDisk(r *Run) {
	c := r.start(size(3, 2, "--receipts", "10s"))
	c.admin("PUT", "/v1/feeds/customers", `{"prefix":"customer/"}`)
	secret := c.spreadSecret("customer/77")
	r.sleep(3 * time.Second)
	_, voters := c.shelfOf("customer/77")
	old := voters[:2]
	pages, _ := readFeed(old[0], "customers", from("oldest"))
	r.need(strings.Contains(pages, secret), "the feed does not have the value: %s", pages)
	c.each(old, (*rig.Proxy).CopyDisk)
	code, said := c.Command(c.first(), "erase", "customer/77", "--wait", "--no-restart")
	r.need(code == 0, "fletch erase exits with %d: %s", code, said)
	rig.Kill(old...)
	c.each(old, (*rig.Proxy).RollBack)
	c.startAll(old...)
	c.crowd(4, 15*time.Second, func(client int) {
		if pages, _ := readFeed(old[client%len(old)], "customers", from("oldest")); strings.Contains(pages, "customer/77") {
			r.Tally.Check("ERASE-4", !strings.Contains(pages, secret), "on an old disk, %s serves an erased value: %s", old[client%len(old)], pages)
		}
	})
	gone := r.until(recovery, func() bool { return len(c.disksWith(secret)) == 0 })
	r.Check("ERASE-4", gone, "%v after their return, the value is on the disks of %v", recovery, c.disksWith(secret))
}
