package scenario

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/rig"
)

// frozenRegion is bug 256. One of three regions is lost and removed, and the holder's is then frozen with its wall clocks.
// In the control its clocks run on.
func frozenRegion(r *Run) {
	c := r.start(withClocks(3, 2))
	c.deploy("time", nowSource)
	const key = "time@osaka"
	r.need(call(c.first(), "time.now", `{"write":["`+key+`"]}`).Status == 200, "the first call failed")
	lost := c.In("tokyo")
	rig.Kill(lost...)
	for _, p := range lost {
		p.Forget()
	}
	r.sleep(8 * time.Second)
	for _, p := range lost {
		code, said := c.Command(c.first(), "remove", p.Name, "--force")
		r.need(code == 0, "fletch remove: %s", said)
	}
	r.sleep(3 * time.Second)
	holder := c.holder(key)
	r.need(r.until(failover, func() bool { _, told := askTime(holder, key); return told }), "two regions serve no call")
	var thaws []func()
	for _, p := range c.In(holder.Region) {
		if r.Control {
			p.Pause()
			thaws = append(thaws, p.Resume)
		} else {
			thaws = append(thaws, p.Freeze(true))
		}
	}
	r.sleep(20 * time.Second)
	for _, thaw := range thaws {
		thaw()
	}
	c.crowd(4, 15*time.Second, func(int) {
		if off, told := askTime(holder, key); told {
			r.Tally.Check("PROC-7", off.Abs() <= timeSlack, "after the freeze of a region, a call was told a time that is off by %v", off)
		}
	})
	for _, p := range c.Members() {
		p.SetClock(0)
	}
	r.Check("PROC-7", r.until(patience, func() bool {
		off, told := askTime(holder, key)
		return told && off.Abs() <= timeSlack
	}), "with all clocks put right, no call is told the time")
}

// timeWaiters is bug 257. As in clockStep no shelf can tell the time, and clients keep calling for it.
// Writes without a ctx need the same objects elsewhere. In the control no clock steps.
func timeWaiters(r *Run) { waitForTheTime(r, true) }

// timeWaitersApart is the same with callers at each object, who keep it where it is. It has its own cluster, since the calls do not wait for ever.
func timeWaitersApart(r *Run) { waitForTheTime(r, false) }

func waitForTheTime(r *Run, together bool) {
	c := r.start(withClocks(5, 1))
	c.deploy("time", nowSource)
	const key = "time@osaka"
	c.write(key, 0)
	_, voters := c.shelfOf(key)
	keys := []string{key, "other@" + voters[1].Region, "third@" + voters[2].Region}
	for i, key := range keys {
		r.need(voters[i].Do("PUT", objects+key, `{"n":0}`).Status == 200, "%s could not be written", key)
	}
	rig.Kill(voters[3:]...)
	r.sleep(4 * time.Second)
	r.need(c.holder(keys[1]) != c.holder(keys[2]), "%s holds both objects", c.holder(keys[1]))
	if !r.Control {
		voters[0].SetClock(10 * time.Second)
	}
	r.sleep(3 * time.Second)
	c.writeBesideWaiters(voters[:3], keys[1:], func(client int) rig.Reply {
		if together {
			return call(voters[0], "time.now", load.JSON(map[string][]string{"write": keys[1:], "read": keys[:1]}), withID(load.NewID()))
		}
		return call(voters[1+client%2], "time.now", load.JSON(map[string][]string{"write": {keys[1+client%2]}}), withID(load.NewID()))
	})
}

// writeBesideWaiters writes two keys at once while clients keep calling. It needs those calls to wait in vain.
func (c *cluster) writeBesideWaiters(at []*rig.Proxy, keys []string, ask func(client int) rig.Reply) {
	r := c.run
	var waited, ran atomic.Int64
	var callers sync.WaitGroup
	defer callers.Wait()
	callers.Go(func() {
		c.crowd(6, 25*time.Second, func(client int) {
			if reply := ask(client); reply.Final() {
				ran.Add(1)
			} else if reply.Took > time.Second {
				waited.Add(1)
			}
		})
	})
	r.sleep(3 * time.Second)
	for n := range 9 {
		p, id, began := at[n%3], withID(load.NewID()), time.Now()
		txn := load.JSON(map[string]any{"put": map[string]int{keys[0]: n, keys[1]: n}})
		served := r.until(failover, func() bool { return p.Do("POST", "/v1/txn", txn, id).Status == 200 }) && time.Since(began) < failover
		if !r.Check("CLOCK-1", served, "beside calls that wait for the time, a write without a ctx at %s was not served for %v", p, failover) {
			return
		}
	}
	callers.Wait()
	r.need(r.Control || waited.Load() >= 6 && ran.Load() == 0, "%d calls waited for the time, and %d ran", waited.Load(), ran.Load())
}

// powerCutInAJoin is bug 259. All proxies restart when a newcomer has been admitted, and the answer is still on its way.
func powerCutInAJoin(r *Run) {
	c := r.start(size(3, 1))
	keys := c.spread(3)
	for _, region := range rig.Regions[:3] {
		old, newcomer := c.Members(), c.Add(region)
		mend := c.Slow(700*time.Millisecond, old, []*rig.Proxy{newcomer})
		c.startAll(newcomer)
		for end := time.Now().Add(patience); !strings.Contains(c.first().Send(rig.Request{Path: "/v1/status?local=true"}).Body, newcomer.Name); r.sleep(5 * time.Millisecond) {
			r.need(time.Now().Before(end), "%s was not admitted", newcomer)
		}
		r.sleep(200 * time.Millisecond)
		rig.Kill(c.All()...)
		mend()
		c.startAll(c.All()...)
		left := c.unserved(keys, recovery, old...)
		r.need(r.Check("LIVE-1", left == 0, "after a power cut in the join of %s, %d of %d objects are not served", newcomer, left, len(keys)), "the cluster did not come back")
		c.mustSettle()
	}
	c.mustFinish()
}

// joinsAfterRecovery is bug 260. A shelf is lost with the atlas, but for one voter. Proxies join just after recover-atlas.
func joinsAfterRecovery(r *Run) { joinsAroundRecovery(r, false) }

// joinsDuringRecovery is the same with two proxies that are already asking to join.
func joinsDuringRecovery(r *Run) { joinsAroundRecovery(r, true) }

func joinsAroundRecovery(r *Run, early bool) {
	c := r.start(size(5, 3))
	c.spread(3)
	status, founders := c.steadyStatus(), len(c.All())
	dead := c.Named(status.Shelves[0].Voters...)[:4]
	dead = append(dead, rig.Without(c.atlasMajority(), dead...)...) // seven at most, so most of the roll is left
	rig.Kill(dead...)
	for _, p := range dead {
		p.Forget()
	}
	r.sleep(3 * time.Second)
	via := c.first()
	var code int
	var said string
	if early {
		for _, region := range rig.Regions[3:5] {
			c.Add(region).Seed = via
		}
		c.startAll(c.All()[founders:]...)
	}
	r.need(r.until(patience, func() bool {
		code, said = c.Command(nil, "recover-atlas", "--data", via.Data, "--assume-stopped", strings.Join(rig.Names(dead), ","))
		return code == 0
	}), "the atlas was not recovered: %s", said)
	if !early {
		c.joinBeforeStranding(via)
	}
	r.sleep(12 * time.Second)
	after, _ := via.Status()
	r.need(len(after.Proxies) == len(c.All())-len(dead), "not all newcomers have joined")
	r.need(slices.ContainsFunc(after.Shelves, func(s rig.Shelf) bool { return s.Stranded }), "no shelf is stranded")
	for _, was := range status.Shelves {
		if len(c.awakeVoters(was)) >= 3 {
			continue // it has a leader, and may get other voters
		}
		i := slices.IndexFunc(after.Shelves, func(s rig.Shelf) bool { return s.ID == was.ID })
		r.need(i >= 0, "the status lacks shelf %d", was.ID)
		is := after.Shelves[i]
		r.Check("OPS-4", len(rig.Without(c.Named(is.Voters...), c.Named(was.Voters...)...)) == 0, "shelf %d was stranded with the voters %v, and the status says %v", was.ID, was.Voters, is.Voters)
		for _, survivor := range c.awakeVoters(was) {
			r.Check("OPS-4", slices.Contains(after.Shelves[i].Voters, survivor.Name), "the status hides %s among the voters of shelf %d: %v", survivor, was.ID, after.Shelves[i].Voters)
		}
	}
}

func (c *cluster) joinBeforeStranding(via *rig.Proxy) {
	r := c.run
	newcomers := []*rig.Proxy{c.Add(c.Members()[1].Region), c.Add(via.Region), c.Add("frankfurt"), c.Add("virginia")}
	for _, p := range newcomers {
		p.Seed = via
	}
	c.startAll(newcomers...)
	r.need(r.until(4*time.Second, func() bool { // the atlas calls a shelf stranded after six
		known := via.Send(rig.Request{Path: "/v1/status?local=true"}).Body
		return !slices.ContainsFunc(newcomers, func(p *rig.Proxy) bool { return !strings.Contains(known, p.Name) })
	}), "the newcomers did not join before the shelves were called stranded")
}

// withdraw takes a key out of the issuer's set.
func (i *issuer) withdraw(id string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	delete(i.keys, id)
}

func (i *issuer) answerAfter(delay time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.delay = delay
}

func (c *cluster) expectWithdrawn(what, token string) {
	for _, p := range c.Members() {
		c.run.expect("USER-3", what+" at "+p.Name, as(p, token, "GET", "/v1/caller", ""), 401)
	}
}

// lateIssuer is bug 261. The keys that a registration has fetched are held up, and another registration withdraws one of them.
func lateIssuer(r *Run) {
	c, login := r.start(size(3, 1)), r.startIssuer()
	for n, p := range c.Members() {
		key := fmt.Sprint("leaked", n)
		login.publish(key)
		c.admin("PUT", "/v1/issuers/login", login.spec())
		token := login.sign(key, "ann", nil)
		r.need(as(p, token, "GET", "/v1/caller", "").Status == 200, "the token does not work")
		login.answerAfter(2500 * time.Millisecond)
		late := make(chan rig.Reply, 1)
		go func() { late <- p.Do("PUT", "/v1/issuers/login", login.spec(), "Fletch-Timeout: 8s") }()
		r.sleep(500 * time.Millisecond)
		login.answerAfter(0)
		login.withdraw(key)
		c.admin("PUT", "/v1/issuers/login", login.spec())
		r.need(len(late) == 0, "the first registration was not overtaken")
		c.expectWithdrawn(fmt.Sprintf("after a late registration got %d, a withdrawn key's token", (<-late).Status), token)
	}
}

// lateIssuerRemoved is bugs 276 and 284. The keys that a registration has fetched are held up. Meanwhile their provider
// is registered without one of them, and removed: under the same name, and then under another while the name is somebody else's.
func lateIssuerRemoved(r *Run) {
	c, login, former := r.start(size(3, 1)), r.startIssuer(), r.startIssuer()
	for _, name := range []string{"login", "other"} {
		if name == "other" {
			c.admin("PUT", "/v1/issuers/login", former.spec())
		}
		login.publish(name)
		token := login.sign(name, "ann", nil)
		login.answerAfter(3 * time.Second)
		late := make(chan rig.Reply, 1)
		go func() { late <- c.first().Do("PUT", "/v1/issuers/login", login.spec(), "Fletch-Timeout: 8s") }()
		r.sleep(500 * time.Millisecond)
		login.answerAfter(0)
		login.withdraw(name)
		c.admin("PUT", "/v1/issuers/"+name, strings.Replace(login.spec(), "{", `{"namespace":"guests",`, 1))
		c.admin("DELETE", "/v1/issuers/"+name, "")
		r.need(len(late) == 0, "the first registration was not overtaken")
		c.expectWithdrawn(fmt.Sprintf("after a removal, and a late registration that got %d, a withdrawn key's token", (<-late).Status), token)
	}
}

// fullSetupKey is bugs 264 and 268. A key is withdrawn while the setup is full, and all proxies then restart.
func fullSetupKey(r *Run) {
	c, login := r.start(size(3, 2)), r.startIssuer()
	keys := c.spread(2)
	login.publish("leaked")
	c.admin("PUT", "/v1/issuers/login", login.spec())
	token := login.sign("leaked", "ann", nil)
	r.need(as(c.first(), token, "GET", "/v1/caller", "").Status == 200, "the token does not work")
	c.fillSetup()
	login.withdraw("leaked")
	reply := c.first().Do("PUT", "/v1/issuers/login", login.spec(), "Fletch-Timeout: 8s")
	r.need(reply.Status != 0 && reply.Status < 500, "the registration got no verdict: %v", reply)
	r.expect("USER-3", "the withdrawal of a key from a full setup", reply, 200)
	c.expectWithdrawn("with a full setup, a withdrawn key's token", token)
	login.Close()
	rig.Kill(c.All()...)
	c.startAll(c.All()...)
	left := c.unserved(keys, recovery)
	r.need(r.Check("LIVE-1", left == 0, "after a power cut with a full setup, %d of %d objects are not served", left, len(keys)), "the cluster did not come back")
	c.mustSettle()
	c.expectWithdrawn("after a power cut, a withdrawn key's token", token)
	c.mustFinish()
}

// silentRegionFirst has the first URLs of a command be those of a silent region. In the control they answer.
// With five of them, a long timeout and large values it is bug 263. With three, the default timeout must do.
func silentRegionFirst(each int, sizes []int, flags ...string) func(*Run) {
	return func(r *Run) {
		c := r.start(size(4, each))
		silent := c.In("frankfurt")
		var urls []string
		for _, p := range slices.Concat(silent, rig.Without(c.Members(), silent...)) {
			urls = append(urls, p.URL())
		}
		if !r.Control {
			load.Each(silent, len(silent), (*rig.Proxy).Pause)
		}
		r.sleep(6 * time.Second)
		load.Each(sizes, len(sizes), func(bytes int) {
			put := []string{"put", fmt.Sprint("sized/", bytes, "@osaka"), filler(bytes), "--url", strings.Join(urls, ",")}
			code, said := c.Command(c.first(), append(put, flags...)...)
			r.Tally.Check("CLIENT-3", code == 0, "with a silent region first, a put of %d bytes exits with %d: %.200s", bytes, code, said)
		})
	}
}
