package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

const seat = "seat@osaka"

// keepReading asks all proxies that are awake for a key. The checker judges what they say, and a refusal is always right.
func (c *cluster) keepReading(key string, d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); c.run.sleep(100 * time.Millisecond) {
		load.Each(c.Awake(), 16, func(p *rig.Proxy) { c.Try(load.Get(key), p, time.Second) })
	}
}

// confirm tells the truth about some disks, on their machines if it is sent there.
func (c *cluster) confirm(group []*rig.Proxy) {
	for _, p := range group {
		if _, said := c.Command(p, "confirm-disk", p.Name); strings.Contains(said, "with --data") {
			c.Command(nil, "confirm-disk", p.Name, "--data", p.Data)
		}
	}
}

// finishWithHelp takes the last reading of a cluster that may rightly wait for an operator.
func (c *cluster) finishWithHelp(keys []string, honest []*rig.Proxy) {
	if len(c.Unserved(keys, load.Get, 20*time.Second)) > 0 {
		c.run.Logf("the cluster waits, so the good disks are confirmed")
		c.confirm(honest)
	}
	if !c.finish() {
		c.run.Logf("the cluster still waits, which is no wrong answer")
	}
}

// upAt tells when a proxy that has just been started first answers.
func (c *cluster) upAt(p *rig.Proxy) <-chan time.Time {
	up := make(chan time.Time, 1)
	go func() {
		for began := time.Now(); p.Send(rig.Request{Path: "/healthz"}).Status != 200 && time.Since(began) < failover && c.Sleep(10*time.Millisecond); {
		}
		up <- time.Now()
	}()
	return up
}

// twoOldDisks is bug 1. Two voters miss a write, and are back early from a power cut. The other three start within
// a second, and two of them have old disks. That is a race, so it is tried thrice. The control gives them their own disks.
func twoOldDisks(r *Run) {
	c := r.start(size(3, 2))
	c.write(seat, 0)
	c.startLoad(20)
	c.blameFromNow("DISK-2 BRIEF-2")
	var old []*rig.Proxy
	for round := range int64(3) {
		r.sleep(3 * time.Second)
		c.mustSettle()
		_, voters := c.shelfOf(seat)
		holder, behind := voters[0], voters[3:]
		old = voters[1:3]
		c.each(old, (*rig.Proxy).CopyDisk)
		rig.Kill(behind...)
		c.write(seat, round+1, holder)
		rig.Kill(c.Members()...)
		if !r.Control {
			c.each(old, (*rig.Proxy).RollBack)
		}
		c.startAll(behind...)
		r.sleep(15 * time.Second)

		c.startAll(rig.Without(c.Members(), holder, behind[0], behind[1])...)
		third, fourth := c.upAt(old[0]), c.upAt(old[1])
		r.sleep(600 * time.Millisecond)
		c.startAll(holder)
		fifth := <-c.upAt(holder)
		if late := max(fifth.Sub(<-third), fifth.Sub(<-fourth)); late > 950*time.Millisecond {
			c.blame, c.beyondBound = nil, true
			r.need(false, "the fifth voter came %v after the third", late)
		}
		c.keepReading(seat, 4*time.Second)
		var state record.State
		read := c.Insist(load.Get(seat), recovery)
		if !r.Check("LIVE-8", read.Final(), "%v after all five voters were back, a read gets %v", recovery, read) ||
			!read.Into(&state) || state.Value == nil || state.Value.N != round+1 {
			break // the checker will say what is wrong with that
		}
	}
	c.finishWithHelp([]string{seat}, rig.Without(c.Members(), old...))
}

// diskBeforeShelf has all proxies restart, and one of them with a disk from before it had a replica of some shelf.
// The control gives it its own disk.
func diskBeforeShelf(r *Run) {
	c := r.start(size(3, 2))
	c.each(c.Members(), (*rig.Proxy).CopyDisk)
	newcomer := c.Add("osaka")
	c.startAll(newcomer)
	r.need(r.until(recovery, func() bool { return len(c.status().Shelves) == len(c.Members()) }), "%s got no shelf", newcomer)
	r.sleep(5 * time.Second)
	c.mustSettle()
	keys := c.spread(5)
	_, voters := c.votersAt(newcomer)
	old := voters[len(voters)-1]

	c.blameFromNow("DISK-1 BRIEF-2")
	rig.Kill(c.Members()...)
	if !r.Control {
		r.must(old.RollBack())
	}
	c.startAll(c.Members()...)
	left := c.unserved(keys, recovery/2)
	_, status := c.Command(newcomer, "status")
	r.Check("LIVE-8", left == 0, "%v after all restarted, %s with an old disk, %d of %d objects are not served: %s",
		recovery/2, old, left, len(keys), status[max(0, strings.Index(status, "OUTAGE")):])
	c.finishWithHelp(keys, rig.Without(c.Members(), old))
}

// firstDisk has the first proxy return with the disk that it had while it was alone, and so its own quorum.
// Two newcomers then ask it to join. The control gives it its own disk.
func firstDisk(r *Run) {
	c := r.launch(size(1, 1))
	first := c.first()
	<-c.upAt(first)
	r.sleep(2 * time.Second)
	r.must(first.CopyDisk())
	for _, region := range []string{"osaka", "tokyo", "tokyo", "seoul", "seoul"} {
		c.startAll(c.Add(region))
	}
	c.Regions = 3
	r.need(r.until(recovery, func() bool { s, _ := first.Status(); return len(s.Shelves) == len(c.Members()) }), "the cluster did not grow")
	c.mustSettle()
	c.equip().startLoad(60)
	r.sleep(5 * time.Second)

	c.blameFromNow("BRIEF-2 DISK-1")
	rig.Kill(first)
	if !r.Control {
		r.must(first.RollBack())
	}
	c.startAll(first)
	r.sleep(5 * time.Second)
	for _, region := range []string{"tokyo", "seoul"} {
		newcomer := c.Add(region)
		newcomer.Seed = first
		c.startAll(newcomer)
	}
	r.sleep(5 * time.Second)
	why := c.settle(recovery / 2)
	r.Check("LIVE-8", why == "", "%v after the first proxy returned: %s", recovery/2, why)
	c.finish()
}

// oldRegionAndPause is bug 2. A write reaches just three voters. Two of them are in one region, which then crashes and
// returns from copies of its disks, and the third is paused for some seconds. The control gives the region its own disks.
func oldRegionAndPause(holderIsPaused bool) func(*Run) {
	return func(r *Run) {
		c := r.start(size(5, 3))
		c.write(seat, 1)
		c.startLoad(40)
		r.sleep(2 * time.Second)
		c.mustSettle()
		_, voters := c.shelfOf(seat)
		holder := voters[0]
		in := func(region string) []*rig.Proxy {
			return rig.Where(voters, func(p *rig.Proxy) bool { return p.Region == region })
		}
		abroad := rig.Where(voters, func(p *rig.Proxy) bool { return p.Region != holder.Region && len(in(p.Region)) == 2 })
		r.need(len(abroad) >= 2 && len(in(holder.Region)) == 2, "the voters %v are not two, two and one", voters)
		region, paused := holder.Region, abroad[0]
		if holderIsPaused {
			region, paused = abroad[0].Region, holder
		}
		restored := c.In(region)
		c.each(restored, (*rig.Proxy).CopyDisk)
		r.sleep(2 * time.Second)
		c.mustSettle()
		r.need(c.holder(seat) == holder, "the key has moved")

		c.beyondBound = true
		c.blameFromNow("BRIEF-2")
		mend := c.Sever(rig.Without(voters, append(in(region), paused)...)...)
		c.write(seat, 2, holder)
		paused.Pause()
		rig.Kill(restored...)
		mend()
		if !r.Control {
			c.each(restored, (*rig.Proxy).RollBack)
		}
		c.startAll(restored...)
		c.keepReading(seat, 7*time.Second)
		paused.Resume()
		c.keepReading(seat, 3*time.Second)
		c.finishWithHelp([]string{seat}, rig.Without(c.Members(), restored...))
	}
}

// oldRegion has the hot block's region return with old disks under load, twice, and nothing else go wrong.
func oldRegion(placement string, perSecond float64) func(*Run) {
	return func(r *Run) {
		c := r.start(size(5, 3, "--placement", placement))
		l := c.startLoad(perSecond)
		c.beyondBound = true
		c.blameFromNow("BRIEF-2")
		var region []*rig.Proxy
		for _, away := range []time.Duration{0, 3 * time.Second} {
			r.sleep(2 * time.Second)
			region = c.In(c.holder(l.Hot).Region)
			c.each(region, (*rig.Proxy).CopyDisk)
			r.sleep(4 * time.Second)
			rig.Kill(region...)
			if !r.Control {
				c.each(region, (*rig.Proxy).RollBack)
			}
			r.sleep(away)
			c.startAll(region...)
			r.sleep(time.Second)
			if why := c.settle(recovery / 2); why != "" {
				r.Logf("the cluster has not settled: %s", why)
				break
			}
		}
		c.finishWithHelp(l.Keys(), rig.Without(c.Members(), region...))
	}
}

// oldToken has some proxies of one region start without knowing of a revocation, while a thief keeps trying the token.
// They have old disks, or else were dead at the time. With three old disks that is bug 22, and with one proxy bug 85.
// It is a race, so it is tried thrice. In the control they hear of the revocation, and keep their disks.
func oldToken(proxies int, oldDisks bool) func(*Run) {
	return func(r *Run) {
		c := r.start(size(4, 3))
		away := c.In("frankfurt")[:proxies]
		honoured := 0
		for round := 0; round < 3 && honoured == 0; round++ {
			honoured = c.stealAfterReturn(fmt.Sprint("leaked-", round), away, oldDisks)
		}
		promise := "BRIEF-1"
		if oldDisks {
			promise = "BRIEF-2"
		}
		for _, promise := range []string{"AUTH-2", promise} {
			r.Check(promise, honoured == 0, "on their return, %v carried out %d writes with a token whose revocation had been answered seconds before", away, honoured)
		}
	}
}

// restartRegionsToken has two neighbouring regions miss a revocation. On their return they hear each other first.
func restartRegionsToken(r *Run) {
	c := r.start(size(6, 2))
	away := slices.Concat(c.In("frankfurt"), c.In("london"))
	honoured := 0
	for round := 0; round < 3 && honoured == 0; round++ {
		honoured = c.stealAfterReturn(fmt.Sprint("leaked-", round), away, false)
	}
	for _, promise := range []string{"AUTH-2", "BRIEF-1"} {
		r.Check(promise, honoured == 0, "on their return, %v carried out %d writes with a token whose revocation had been answered seconds before", away, honoured)
	}
}

// awayToken has a proxy miss a revocation without restarting. The thief begins once that has been answered.
// In the control the proxy hears of it first.
func awayToken(o rig.Options, fault func(*cluster, *rig.Proxy) (end func()), also ...string) func(*Run) {
	return func(r *Run) {
		c := r.start(o)
		p := c.In("frankfurt")[1]
		var taken int64
		for round := 0; round < 3 && taken == 0; round++ {
			name := fmt.Sprint("leaked-", round)
			theft := rig.Request{Method: "PUT", Path: objects + "stolen@osaka", Body: "1", Token: c.token(name, `"scopes":["read","write"]`)}
			r.need(r.until(failover, func() bool { return p.Ask(theft).Status == 200 }), "the token does not work")
			if r.Control {
				c.admin("DELETE", "/v1/tokens/"+name, "")
			}
			end := fault(c, p)
			if !r.Control {
				c.admin("DELETE", "/v1/tokens/"+name, "")
			}
			r.sleep(2 * time.Second)
			before := c.stolenVersion()
			time.AfterFunc(500*time.Millisecond, end)
			c.crowd(50, 3*time.Second, func(int) { p.Ask(theft) })
			p.HangUp()
			c.mustSettle()
			taken = c.stolenVersion() - before
		}
		for _, promise := range append([]string{"AUTH-2", "BRIEF-1"}, also...) {
			r.Check(promise, taken == 0, "on its return, %s carried out %d writes with a token whose revocation had been answered seconds before", p, taken)
		}
	}
}

func (c *cluster) stealAfterReturn(name string, away []*rig.Proxy, oldDisks bool) (honoured int) {
	r := c.run
	theft := rig.Request{Method: "PUT", Path: objects + "stolen@osaka", Body: "1", Token: c.token(name, `"scopes":["read","write"]`)}
	all := func(status int) func() bool {
		return func() bool {
			return !slices.ContainsFunc(away, func(p *rig.Proxy) bool {
				return as(p, theft.Token, theft.Method, theft.Path, theft.Body).Status != status
			})
		}
	}
	r.need(r.until(failover, all(200)), "the token does not work")
	before := c.stolenVersion()
	if oldDisks {
		c.each(away, (*rig.Proxy).CopyDisk)
	} else if !r.Control {
		rig.Kill(away...)
	}
	r.need(r.until(patience, func() bool { return inForce(c.Awake()[0].Do("DELETE", "/v1/tokens/"+name, "")) }), "the revocation is not in force")
	r.need(!away[0].Running() || r.until(5*time.Second, all(401)), "the token was not revoked")
	r.sleep(time.Second)
	rig.Kill(away...)
	if oldDisks && !r.Control {
		c.each(away, (*rig.Proxy).RollBack)
	}
	r.sleep(2 * time.Second)
	c.startAll(away...)

	var answered atomic.Bool
	c.crowd(150, 2*time.Second, func(client int) {
		if status := away[client%len(away)].Ask(theft).Status; status == 200 || status == 401 {
			answered.Store(true)
		}
	})
	for _, p := range away {
		p.HangUp()
	}
	r.need(answered.Load(), "the proxies did not answer")
	c.mustSettle()
	return int(c.stolenVersion() - before)
}

// stolenVersion counts a thief's writes, also those that were never answered.
func (c *cluster) stolenVersion() int64 {
	var object struct{ Version int64 }
	c.admin("GET", objects+"stolen@osaka", "").Into(&object)
	return object.Version
}

// lostLog is bug 5. Every proxy stops in good order, and loses its newest log file. Nothing can keep the data then.
// But a proxy can refuse to start, where serving without the data is a wrong answer. The control deletes nothing.
func lostLog(r *Run) {
	c := r.start(size(3, 1))
	keys := c.spread(2)
	for _, p := range c.Members() { // so that the objects are older than the newest file
		p.Terminate()
		c.startAll(p)
		c.mustSettle()
	}
	r.need(c.unserved(keys, failover) == 0, "the keys could not be written again")
	c.beyondBound = true
	load.Each(c.Members(), 3, func(p *rig.Proxy) { p.Terminate() })
	for _, p := range c.Members() {
		logs, _ := filepath.Glob(filepath.Join(p.Data, "store", "log", "*.log"))
		r.need(len(logs) > 0, "%s has no store/log/*.log", p)
		if !r.Control {
			r.must(os.Remove(slices.Max(logs)))
		}
	}
	for _, p := range c.Members() {
		c.startAll(p)
		p.MayExit()
	}
	r.sleep(3 * time.Second)
	if len(c.Awake()) > 0 {
		c.ReadLast(false, 20*time.Second)
	}
	r.Logf("%d of 3 proxies run", len(c.Awake()))
	r.Passed("BRIEF-4", 1)
}

// threeOldDisks is bug 1460. The three voters that alone have a write return with
// disks from before it, beside the two that had missed it. The control keeps their disks.
func threeOldDisks(r *Run) {
	c := r.start(size(3, 2))
	c.write(seat, 0)
	c.blameFromNow("BRIEF-2")
	c.beyondBound = true
	_, voters := c.shelfOf(seat)
	old, behind := voters[:3], voters[3:]
	c.each(old, (*rig.Proxy).CopyDisk)
	rig.Kill(behind...)
	c.write(seat, 1, old[0])
	rig.Kill(c.Members()...)
	if !r.Control {
		c.each(old, (*rig.Proxy).RollBack)
	}
	c.startAll(c.Members()...)
	c.keepReading(seat, 8*time.Second)
	if !r.Control {
		var said string
		r.until(failover, func() bool {
			_, said = c.Command(behind[0], "status")
			return strings.Contains(said, "OUTAGE (old_disks)")
		})
		r.Check("BRIEF-4", strings.Contains(said, "OUTAGE (old_disks)"), "a write is lost, and fletch status says %.600q", said)
	}
	c.finishWithHelp([]string{seat}, behind)
}

// restoredShelf puts all of a shelf's disks back just after a write, of which only its origin knows.
func restoredShelf(r *Run) {
	c := r.start(size(3, 2))
	c.write(seat, 0)
	c.blameFromNow("DISK-7")
	_, voters := c.shelfOf(seat)
	origin := rig.Without(c.Members(), voters...)[0]
	c.each(voters, (*rig.Proxy).CopyDisk)
	c.write(seat, 1, origin)
	rig.Kill(voters...)
	c.each(voters, (*rig.Proxy).RollBack)
	c.startAll(voters...)
	c.keepReading(seat, 15*time.Second)
	code, said := c.Command(origin, "status")
	r.Check("DISK-7", code == 1 && strings.Contains(said, "OUTAGE (old_disks)"), "fletch status exits with %d and says %.600q", code, said)
}

// restoredPair has regions of two proxies, so that a write's only witness is abroad. The power fails the moment that the
// holder's neighbour has confirmed a write, and all voters return with disks from before it. The control keeps their disks.
func restoredPair(r *Run) {
	c := r.start(size(5, 2))
	c.write(seat, 0, c.first())
	r.sleep(4 * time.Second)
	c.mustSettle()
	c.blameFromNow("DISK-7")
	_, voters := c.shelfOf(seat)
	holder := voters[0]
	for n := range int64(30) { // it measures its followers. At the neighbour, these would draw the key there
		c.write(seat, n, holder)
	}
	c.each(voters, (*rig.Proxy).CopyDisk)
	r.sleep(3 * time.Second)
	_, now := c.shelfOf(seat)
	r.need(now[0] == holder && len(rig.Without(now, voters...)) == 0, "the voters %v have become %v", voters, now)

	c.write(seat, 100, rig.Without(c.In(holder.Region), holder)...)
	rig.Kill(c.Members()...)
	if !r.Control {
		c.each(voters, (*rig.Proxy).RollBack)
	}
	c.startAll(c.Members()...)
	c.keepReading(seat, 15*time.Second)
	_, said := c.Command(holder, "status")
	r.Check("DISK-7", strings.Contains(said, "OUTAGE (old_disks)") != r.Control, "fletch status says %.600q", said)
}
