package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// formerVoters has three of a shelf's five voters die in turn and be replaced. They return with their disks, while all its present voters are dead.
func formerVoters(r *Run) {
	c := r.start(size(5, 3))
	c.write(seat, 1, c.first())
	c.steadyStatus()
	c.blameFromNow("DISK-6")
	shelf, voters := c.shelfOf(seat)
	former := []*rig.Proxy{voters[0], voters[len(voters)-1], voters[1]}
	for _, p := range former {
		rig.Kill(p)
		r.need(c.rebuiltWithout(p, recovery), "%s is not replaced", p)
	}
	c.write(seat, 2)
	present := c.Named(c.shelfNumbered(shelf.ID).Voters...)
	r.need(len(present) == 5, "the shelf has the voters %v", present)
	rig.Kill(present...)
	c.startAll(former...)
	c.keepReading(seat, 10*time.Second)
	for _, p := range former {
		reply := c.Try(addOne(seat), p, load.Timeout)
		r.Check("DISK-6", !reply.Final(), "with all present voters dead, %s answers a write: %v", p, reply)
	}
	c.startAll(present...)
	r.Check("DISK-6", c.unserved([]string{seat}, recovery) == 0, "with all proxies back, the shelf is not served")
	c.mustFinish()
}

// restoredMove moves an object from Osaka to Frankfurt, and gives the voters of its old shelf their disks from before that.
// An operator recovers what the status calls stranded. The writes of all regions must then follow one another, from the last value on.
func restoredMove(r *Run) {
	const key = "moved@osaka"
	c := r.start(size(6, 2, "--placement", "pull"))
	c.steadyStatus()
	add := func(at *rig.Proxy) (n int64, reply rig.Reply) {
		var answer struct {
			Result struct {
				Seen map[string]struct{ Value struct{ N int64 } }
			}
		}
		request := load.Request(addOne(key))
		request.Headers = []string{"Fletch-Timeout: 3s"} // the proxy makes an ID of the present epoch
		reply = at.Ask(request)
		reply.Into(&answer)
		return answer.Result.Seen[key].Value.N + 1, reply
	}
	c.admin("PUT", objects+key, `{"n":1}`)
	_, voters := c.shelfOf(key)
	c.each(voters, (*rig.Proxy).CopyDisk)
	last, reply := add(c.In("frankfurt")[0])
	r.need(reply.Status == 200 && c.holder(key).Region == "frankfurt", "the object has not moved: %v", reply)
	rig.Kill(voters...)
	c.each(voters, (*rig.Proxy).RollBack)
	c.startAll(voters...)
	round := func() (served int) {
		load.Each(c.Members(), len(c.Members()), func(p *rig.Proxy) {
			var state struct{ Value struct{ N int64 } }
			if reply := p.Do("GET", objects+key, "", "Fletch-Timeout: 2s"); reply.Final() {
				r.Tally.Check("DISK-8", reply.Into(&state) && state.Value.N >= last, "after the value %d, %s reads %v", last, p, reply)
			}
		})
		for _, p := range c.Members() {
			if n, reply := add(p); reply.Status == 200 {
				r.Check("DISK-8", n > last, "after the value %d, a write at %s makes %d", last, p, n)
				last, served = n, served+1
			}
		}
		return served
	}
	r.sleep(5 * time.Second)
	round()
	outside := rig.Without(c.Members(), voters...)[0]
	r.need(r.until(2*recovery, func() bool {
		_, said := c.Command(outside, "status")
		if strings.Contains(said, "recover-atlas") {
			c.Command(outside, "recover-atlas")
		}
		status, _ := outside.Status()
		var stranded []string
		for _, shelf := range status.Shelves {
			if shelf.Stranded {
				stranded = append(stranded, fmt.Sprint(shelf.ID))
			}
		}
		if len(stranded) > 0 {
			code, said := c.Command(outside, slices.Concat([]string{"recover", "--accept-data-loss"}, stranded)...)
			r.Logf("fletch recover %v exits with %d: %.100s", stranded, code, said)
		}
		return round() == len(c.Members())
	}), "not all proxies serve the object after the recoveries")
}
