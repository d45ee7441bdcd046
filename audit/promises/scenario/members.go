package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"promisecheck/rig"
)

// servesAndDeploys checks that the shelves and the atlas work, with no operator.
func (c *cluster) servesAndDeploys(promise, after string) {
	why := c.settle(recovery)
	left := c.unserved(c.load.Keys(), patience)
	deploys := c.run.until(patience, func() bool {
		return rig.Any(c.Awake()).Do("PUT", "/v1/procedures/after", fmt.Sprintf(editionSource, rand.Int32())).Status == 200
	})
	ok := c.run.Check(promise, why == "" && left == 0 && deploys, "after %s, %d objects are not served, and a deploy succeeds: %v. %s", after, left, deploys, why)
	c.run.need(ok, "the cluster did not get over %s", after)
}

// usedNames has bugs 152 and 198. New proxies start at once under the names of running voters of the atlas:
// first three, and then two while a third voter restarts.
func usedNames(r *Run) {
	c := r.start(size(4, 3))
	c.startLoad(40)
	c.blameFromNow("OPS-1")
	for _, joiners := range []int{3, 2} {
		voters := shuffled(c.Named(c.status().AtlasVoters...))
		r.need(len(voters) == 5, "the atlas has the voters %v", voters)
		restarted := voters[joiners:3]
		rig.Kill(restarted...)
		for _, p := range voters[:joiners] {
			p.MayExit()
			p.Forget()
			c.startAll(c.AddNamed(p.Name, p.Region))
		}
		r.sleep(time.Second)
		c.startAll(restarted...)
		c.servesAndDeploys("OPS-1", fmt.Sprint("joins under the names ", voters[:joiners]))
	}
	c.mustFinish()
}

// removeLeavers is bug 101. An impatient operator lets three voters of a shelf leave, and keeps trying to remove them.
func removeLeavers(r *Run) {
	c := r.start(size(4, 3))
	l := c.startLoad(40)
	c.blameFromNow("LIVE-6")
	_, voters := c.votersAt(c.holder(l.Hot))
	leavers := voters[:3]
	for _, p := range leavers {
		p.MayExit()
		p.Forget()
		c.admin("POST", "/v1/proxies/"+p.Name+"/leave", "")
	}
	r.Check("LIVE-6", r.until(recovery, func() bool {
		for _, p := range leavers {
			c.first().Do("POST", "/v1/proxies/"+p.Name+"/remove", "")
		}
		return !slices.ContainsFunc(leavers, (*rig.Proxy).Running)
	}), "%v have not all left after %v", leavers, recovery)
	c.servesAndDeploys("LIVE-1", "the removal of proxies that were leaving")
	c.mustFinish()
}

// stutter has bugs 166 and 172. A busy holder runs for only a moment in each second.
func stutter(r *Run) {
	c := r.start(size(3, 2))
	l := c.startLoad(60)
	c.blameFromNow("BRIEF-1")
	p := c.holder(l.Hot)
	for range 30 {
		p.Pause()
		r.sleep(1050 * time.Millisecond)
		p.Resume()
		r.sleep(rand.N(time.Millisecond))
	}
	c.becomesWhole("thirty pauses")
	c.mustFinish()
}

// upgrade goes from an earlier program to this one under load, and back, and forth.
func upgrade(r *Run) {
	o := size(3, 2)
	o.Fletch = r.Earlier
	c := r.start(o)
	l := c.startLoad(60)
	c.blameFromNow("OPS-9")
	for _, program := range []string{r.Fletch, r.Earlier, r.Fletch} {
		for _, p := range shuffled(c.Members()) {
			p.Terminate()
			p.Program = program
			c.startAll(p)
			why := c.settle(recovery)
			r.need(r.Check("OPS-9", why == "" && p.Running(), "after %s changed to %s: %s. %s", p, program, why, p.LastWords()), "the upgrade stopped")
		}
		c.servesAndDeploys("OPS-9", "the change to "+program)
	}
	c.mustFinish()
	r.Check("OPS-9", l.Starved.Load() == 0, "%d writes never got a final answer", l.Starved.Load())
}
