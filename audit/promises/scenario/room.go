package scenario

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// weighDown writes some MiB to the shelf of a proxy, in a cluster whose placement is pull. It returns one of the keys.
func (c *cluster) weighDown(p *rig.Proxy, mebibytes, each int) string {
	key := func(n int64) string { return fmt.Sprintf("weight/%s/%d@%s", p.Name, n, p.Region) }
	var serial, failed atomic.Int64
	deadline, value := time.Now().Add(3*time.Minute), filler(each)
	load.Each(make([]int, mebibytes<<20/each), max(6, 400_000/each), func(int) {
		request := rig.Request{Method: "PUT", Path: objects + key(serial.Add(1)), Body: value}
		for p.Send(request).Status != 200 {
			if time.Now().After(deadline) || !c.Sleep(100*time.Millisecond) {
				failed.Add(1)
				return
			}
		}
	})
	c.run.need(failed.Load() == 0 && c.holder(key(1)) == p, "the shelf of %s could not be filled", p)
	return key(1)
}

func (c *cluster) shelfAt(home *rig.Proxy) rig.Shelf {
	shelves := c.status().Shelves
	i := slices.IndexFunc(shelves, func(s rig.Shelf) bool { return s.Home == home.Name })
	c.run.need(i >= 0, "%s has no shelf", home)
	return shelves[i]
}

// smallHome fills a shelf beyond what the least memory has room for. Its home goes, and a proxy with that memory comes:
// a newcomer (bug 287), or the home itself (bug 305). In the control it has as much as the others.
func smallHome(returns bool) func(*Run) {
	return func(r *Run) {
		c := r.start(size(3, 2, "--replicas", "3", "--placement", "pull", "--retire-after", "10m"))
		p := c.In("tokyo")[1]
		heavy := c.shelfAt(p).ID
		key := c.weighDown(p, 125, 200<<10)
		if returns {
			p.Terminate()
		} else {
			p.MayExit()
			c.admin("POST", "/v1/proxies/"+p.Name+"/leave", "")
			r.need(p.AwaitExit(recovery), "%s did not leave", p)
			p.Forget()
		}
		r.need(r.until(recovery, func() bool {
			s := c.shelfNumbered(heavy)
			return !slices.Contains(s.Voters, p.Name) && len(s.Healthy) == 3
		}), "%s was not replaced", p)
		if !returns {
			p = c.Add("tokyo")
		}
		if !r.Control {
			p.Memory = "512MiB"
		}
		c.startAll(p)
		r.need(r.until(patience, func() bool { return p.Do("GET", "/readyz", "").Status == 200 }), "%s did not join", p)
		given := r.until(patience/2, func() bool { return slices.Contains(c.shelfNumbered(heavy).Voters, p.Name) })
		r.Check("MEM-5", given == r.Control, "%s, with --memory %s, votes in a shelf of 125 MiB: %t", p, p.Memory, given)
		c.settle(patience)
		r.Check("MEM-5", r.until(failover, func() bool { return p.Do("GET", objects+key, "").Status == 200 }), "%s is not served", key)
		if !r.Control {
			r.Check("MEM-1", p.PeakMemory() <= leastMemory, "with --memory 512MiB, %s took %d MiB", p, p.PeakMemory()>>20)
		}
	}
}

// crowdedHome is bug 303. A region's only proxy votes in two shelves, its own and an older one, that together take over
// 70% of its share. Another with the same memory replaces it. In the control the shelves are nearly empty.
func crowdedHome(r *Run) {
	o := small(2, 2)
	o.Init = []string{"--replicas", "3", "--placement", "pull", "--retire-after", "10m"}
	c := r.launch(o)
	r.need(r.until(patience, func() bool { s, _ := c.first().Status(); return len(s.Proxies) == 4 }), "four proxies did not join")
	old := c.Add("seoul")
	c.startAll(old)
	c.mustSettle()
	shelves, own := c.steadyStatus().Shelves, c.shelfAt(old)
	i := slices.IndexFunc(shelves, func(s rig.Shelf) bool {
		return s.ID < own.ID && len(rig.Without(c.Named(own.Voters...), c.Named(s.Voters...)...)) > 0
	})
	r.need(i >= 0, "no older shelf has other voters")
	mebibytes := 54 // each object counts 250 bytes more, and a share is 160 MiB
	if r.Control {
		mebibytes = 1
	}
	key := c.weighDown(old, mebibytes, 3700)
	c.weighDown(c.Named(shelves[i].Holder)[0], mebibytes, 3700)
	r.sleep(3 * time.Second)
	destroy(old)
	r.sleep(12 * time.Second)
	p := c.Add("seoul")
	c.startAll(p)
	r.Check("LIVE-5", r.until(recovery, func() bool {
		s := c.shelfNumbered(own.ID)
		return slices.Contains(s.Healthy, p.Name) && !slices.Contains(s.Voters, old.Name)
	}), "%v after %s joined in place of %s, that one's shelf is %+v", recovery, p, old, c.shelfNumbered(own.ID))
	r.Check("LIVE-5", r.until(failover, func() bool { return p.Do("GET", objects+key, "").Status == 200 }), "%s is not served", key)
	c.staysWithinMemory("beside a replacement")
}

// tinyObjects is bug 281. Half a million objects of one byte are imported, and a proxy then retires.
func tinyObjects(r *Run) {
	const count = 520_000
	c, file := r.startEmpty(small(5, 1)), r.scratch("tiny.jsonl")
	var lines bytes.Buffer
	for n := range count {
		fmt.Fprintf(&lines, "{\"key\":\"t%d\",\"value\":%d}\n", n, n%10)
	}
	r.must(os.WriteFile(file, lines.Bytes(), 0o600))
	code, said := c.Command(c.first(), "restore", file)
	r.need(code == 0, "fletch restore: %s", said)
	c.staysWithinMemory("in an import of tiny objects")
	p := c.Members()[4]
	p.MayExit()
	c.admin("POST", "/v1/proxies/"+p.Name+"/leave?retire=true", "")
	left := p.AwaitExit(recovery)
	c.staysWithinMemory("in a retirement of tiny objects")
	r.need(left, "%s did not leave", p)
	p.Forget()
	for n := 0; n < count; n += 5003 {
		r.expect("BACKUP-4", "an imported object", c.first().Do("GET", fmt.Sprint(objects, "t", n), ""), 200, fmt.Sprint(`"value":`, n%10))
	}
}
