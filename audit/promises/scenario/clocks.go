package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// A shelf's time is promised to be off by 2 s at most.
const timeSlack = 2500 * time.Millisecond

const nowSource = "def now(objects, args, ctx):\n    objects[0].value = ctx.now\n    return ctx.now\n"

func withClocks(regions, each int) rig.Options {
	return rig.Options{Regions: regions, Each: each, Clocks: true}
}

// freeze stops a proxy with its monotonic clocks. Its wall clock runs on.
func (c *cluster) freeze(p *rig.Proxy) (thaw func()) { return p.Freeze(false) }

func frozen(wallToo bool) func(*cluster, *rig.Proxy) func() {
	return func(_ *cluster, p *rig.Proxy) func() { return p.Freeze(wallToo) }
}

// askTime calls nowSource, and says how far the answer lies outside the true time of its wait.
func askTime(p *rig.Proxy, key string) (off time.Duration, told bool) {
	var answer struct{ Result int64 }
	sent := time.Now()
	reply := call(p, "time.now", load.JSON(map[string][]string{"write": {key}}), withID(load.NewID()))
	if reply.Status != 200 || !reply.Into(&answer) {
		return 0, false
	}
	now := time.UnixMilli(answer.Result)
	return min(0, now.Sub(sent)) + max(0, time.Until(now)), true
}

// wrongClocks keeps stepping the wall clocks of two proxies, both ways and often together, under load and in bad weather.
func wrongClocks(r *Run) {
	c := r.start(withClocks(4, 2))
	c.deploy("time", nowSource)
	l := c.startLoad(40)
	c.blameFromNow("CLOCK-1")
	holder := c.holder(l.Hot)
	wrong := []*rig.Proxy{holder, rig.Any(rig.Without(c.Members(), holder))}
	open, stop := context.WithCancel(c.Ctx)
	o := &office{cluster: c, open: open}
	r.cleanup(o.staff.Wait)
	defer stop()
	o.staff.Go(func() {
		for c.Sleep(rand.N(6*time.Second)) && open.Err() == nil {
			ahead := rig.Any([]time.Duration{0, 3 * time.Second, 50 * time.Second, 10 * time.Minute, 72 * time.Hour}) * rig.Any([]time.Duration{-1, 1})
			for _, p := range shuffled(wrong)[:1+rand.IntN(2)] {
				p.SetClock(ahead)
			}
		}
	})
	o.everywhere(open, 300*time.Millisecond, func(p *rig.Proxy) {
		if off, told := askTime(p, "time@"+rig.Any(c.Members()).Region); told {
			r.Tally.Check("CLOCK-1", off.Abs() <= timeSlack, "at %v, with wrong clocks at %v, a call at %s was told a time that is off by %v", c.Record.Now(), wrong, p, off)
		}
	})
	c.weather(time.Duration(r.Rounds) * 60 * time.Second)
	stop()
	o.staff.Wait()
	for _, p := range wrong {
		p.SetClock(0)
	}
	c.becomesWhole("wrong clocks")
	c.mustFinish()
}

// clocksAhead puts all wall clocks an hour ahead for a short while. Clients whose clocks are right, or as wrong, write and retry.
func clocksAhead(r *Run) {
	c := r.start(withClocks(3, 2))
	c.Record.Change(func() { c.Record.Receipts = time.Second }) // they are said to expire early
	keys := c.spread(3)
	c.blameFromNow("CLOCK-2")
	var ops []*record.Op
	for _, ahead := range []time.Duration{0, time.Hour, 0} {
		for _, p := range c.Members() {
			p.SetClock(ahead)
		}
		left := c.Unserved(keys, func(key string) *record.Op {
			op := addOne(key)
			op.ID = load.IDAt(time.Now().Add(ahead))
			c.Record.Change(func() { ops = append(ops, op) })
			return op
		}, failover)
		if ahead == 0 {
			r.Check("CLOCK-2", len(left) == 0, "with right clocks, %d of %d objects cannot be written", len(left), len(keys))
		} else {
			r.need(len(left) == 0, "the cluster did not follow its clocks")
			r.sleep(15 * time.Second)
		}
		load.Each(ops, 16, func(op *record.Op) { c.Try(op, rig.Any(c.Members()), load.Timeout) })
	}
	c.mustFinish()
}

// clockStep is bug 224. Two of a shelf's voters are down, and its holder's wall clock steps ahead. In the control it does not.
func clockStep(r *Run) {
	c := r.start(withClocks(5, 1))
	c.deploy("time", nowSource)
	const key = "time@osaka"
	r.need(call(c.first(), "time.now", `{"write":["`+key+`"]}`).Status == 200, "the first call failed")
	_, voters := c.shelfOf(key)
	rig.Kill(voters[3:]...)
	r.sleep(4 * time.Second)
	served := func() bool {
		off, told := askTime(voters[0], key)
		// A wrong time has its own row, since the wait below is a known break of CLOCK-1.
		return told && r.Check("PROC-7", off.Abs() <= timeSlack, "a call was told a time that is off by %v", off)
	}
	r.need(r.until(failover, served), "no call is served by three voters")
	if !r.Control {
		voters[0].SetClock(10 * time.Second)
	}
	r.sleep(time.Second)
	r.Check("CLOCK-1", r.until(patience/2, served), "with two voters down and one clock 10 s ahead, no call with a ctx was served for %v", patience/2)
}

// frozenLoad freezes the busiest holder again and again, with or without its wall clock, and cut off or not. Then the weather has freezes.
func frozenLoad(r *Run) {
	c := r.start(withClocks(4, 2))
	l := c.startLoad(40)
	c.blameFromNow("BRIEF-7")
	for round := range 4 {
		p, mend := c.holder(l.Hot), func() {}
		thaw := p.Freeze(round%2 == 0)
		if round >= 2 {
			mend = c.Cut(p)
		}
		r.sleep(4 * time.Second)
		time.AfterFunc(300*time.Millisecond, thaw)
		c.crowd(10, 1500*time.Millisecond, func(int) { c.Try(load.Get(l.Hot), p, time.Second) })
		mend()
		p.SetClock(0)
		r.sleep(3 * time.Second)
	}
	c.freezes = true
	c.weather(time.Duration(r.Rounds) * 35 * time.Second)
	c.becomesWhole("freezes")
	c.mustFinish()
}

// frozenNow is bug 160. All proxies stop, and the holder's clocks do too. Calls wait for the thaw. In the control its clocks run on.
func frozenNow(wallToo bool) func(*Run) {
	return func(r *Run) {
		c := r.start(withClocks(3, 2))
		c.deploy("time", nowSource)
		const key = "time@osaka"
		r.need(call(c.first(), "time.now", `{"write":["`+key+`"]}`).Status == 200, "the first call failed")
		holder := c.holder(key)
		c.standStill(holder, wallToo)
		c.crowd(5, 5*time.Second, func(int) {
			if off, told := askTime(holder, key); told {
				for _, promise := range []string{"BRIEF-7", "PROC-7"} {
					r.Tally.Check(promise, off.Abs() <= timeSlack, "after a freeze, a call was told a time that is off by %v", off)
				}
			}
		})
	}
}

// frozenDated is frozenNow for the load's client, which dates half of its calls.
func frozenDated(r *Run) {
	c := r.start(withClocks(3, 2))
	c.write(seat, 0)
	holder := c.holder(seat)
	c.standStill(holder, true)
	c.crowd(16, 3*time.Second, func(int) { c.Insist(load.Schedule(seat, 2, 0, holder.Region), failover, holder) })
	c.mustFinish()
}

// standStill stops all proxies, and one with its clocks. It returns just before they wake.
func (c *cluster) standStill(frozen *rig.Proxy, wallToo bool) {
	others, thaw := rig.Without(c.Members(), frozen), frozen.Resume
	if c.run.Control {
		frozen.Pause()
	} else {
		thaw = frozen.Freeze(wallToo)
	}
	load.Each(others, len(others), (*rig.Proxy).Pause)
	c.run.sleep(8 * time.Second)
	time.AfterFunc(300*time.Millisecond, func() {
		thaw()
		time.Sleep(50 * time.Millisecond)
		load.Each(others, len(others), (*rig.Proxy).Resume)
	})
}

// frozenWatch is bug 161. A watcher's proxy is frozen and cut off while her key is written. After the thaw it must
// say stale at once, unless its wall clock stood still too. Her lease must have ended in any case. In the control its clocks run on.
// A key that is busy is written up to the freeze, so that the first write which she lacks comes as soon after her lease began as any can.
func frozenWatch(wallToo, busy bool) func(*Run) {
	return func(r *Run) {
		c := r.start(withClocks(4, 2))
		c.write(seat, 0)
		p := c.In("frankfurt")[1]
		asked := time.Now()
		conn := r.hold(p, rig.Request{Path: "/v1/watch?lease=true&key=" + seat})
		var mu sync.Mutex
		var text []byte
		var began time.Time // she counts her leases from the arrival of the answer's head
		heard := func() string {
			mu.Lock()
			defer mu.Unlock()
			return string(text)
		}
		go func() {
			buffer := make([]byte, 4096)
			for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
				mu.Lock()
				if text = append(text, buffer[:n]...); began.IsZero() && bytes.Contains(text, []byte("\r\n\r\n")) {
					began = time.Now()
				}
				mu.Unlock()
			}
		}()
		r.need(r.until(failover, func() bool { return strings.Contains(heard(), "event: object") }), "the watch did not begin")
		var acknowledged []time.Time // of the values from 1 on
		write := func(at ...*rig.Proxy) {
			c.write(seat, int64(len(acknowledged)+1), at...)
			acknowledged = append(acknowledged, time.Now())
		}
		until := time.Now().Add(time.Second)
		for busy && time.Now().Before(until) {
			write(c.first())
		}
		r.sleep(time.Until(until))
		thaw := p.Resume
		if r.Control {
			p.Pause()
		} else {
			thaw = p.Freeze(wallToo)
		}
		c.Cut(p)
		write()
		r.sleep(5 * time.Second)
		r.need(!strings.Contains(heard(), "event: stale"), "the key was stale before the thaw")
		thaw()
		thawed := time.Now()
		r.until(failover, func() bool { return strings.Contains(heard(), "event: stale") })
		late := time.Since(thawed)
		liveText, _, _ := strings.Cut(heard(), "event: stale")
		values := regexp.MustCompile(`"n":(\d+)`).FindAllStringSubmatch(liveText, -1)
		shown, _ := strconv.Atoi(values[len(values)-1][1])
		r.need(shown < len(acknowledged), "the stream has the last write")
		outlasts := began.Add(longestLease(liveText)).Sub(acknowledged[shown])
		r.Logf("the head came after %v, and the lease outlasts the write by %v", began.Sub(asked), outlasts)
		for _, promise := range []string{"WATCH-4", "BRIEF-7"} {
			r.need(outlasts <= 2*time.Second || !r.machineWasSlow(), "the machine was too slow to judge %s", promise)
			r.Check(promise, outlasts <= 2*time.Second, "a lease kept a key live for %v after a write that it lacked", outlasts)
			if wallToo && !r.Control {
				continue
			}
			r.need(late < 900*time.Millisecond || !r.machineWasSlow(), "the machine was too slow to judge %s", promise)
			r.Check(promise, late < 900*time.Millisecond, "for %v after a thaw, a key was live that lacked a write of 5 s before", late)
		}
	}
}

// longestLease is the latest age of a stream until which its heartbeats let a key be live. One that names none sets no limit.
func longestLease(stream string) time.Duration {
	longest := 2 * time.Second
	for _, heartbeat := range regexp.MustCompile(`(?m)^: \d+(?: (\d+))?$`).FindAllStringSubmatch(stream, -1) {
		ms, err := strconv.Atoi(heartbeat[1])
		if err != nil {
			return time.Hour
		}
		longest = max(longest, time.Duration(ms)*time.Millisecond)
	}
	return longest
}

// tokenExpires is bug 219. A token expires while a proxy is paused, and its replicas are replaced.
func tokenExpires(r *Run) {
	c := r.start(size(4, 2, "--replace-after", "3s"))
	p := c.In("tokyo")[1]
	code, said := c.Command(c.first(), "token", "create", "brief", "--scope", "read,write", "--ttl", "5s", "--json")
	var made struct{ Secret string }
	r.need(code == 0 && json.NewDecoder(strings.NewReader(said)).Decode(&made) == nil, "token create: %s", said)
	theft := rig.Request{Method: "PUT", Path: objects + "stolen@osaka", Body: "1", Token: made.Secret}
	r.need(p.Ask(theft).Status == 200, "the token does not work")
	p.Pause()
	r.sleep(12 * time.Second)
	before := c.stolenVersion()
	time.AfterFunc(300*time.Millisecond, p.Resume)
	c.crowd(20, 4*time.Second, func(int) { p.Ask(theft) })
	taken := c.stolenVersion() - before
	r.Check("AUTH-2", taken == 0, "after a pause, %s carried out %d writes with a token that had expired 7 s before", p, taken)
}
