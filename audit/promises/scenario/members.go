package scenario

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"promisecheck/record"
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

// usedNamesOfAShelf is bug 210. Two such proxies take the names of a shelf's voters, not of the atlas's, while a third restarts.
func usedNamesOfAShelf(r *Run) {
	c := r.start(size(4, 3))
	c.startLoad(40)
	c.blameFromNow("OPS-1")
	status := c.status()
	var voters []*rig.Proxy
	for _, shelf := range status.Shelves {
		if others := rig.Without(c.Named(shelf.Voters...), c.Named(status.AtlasVoters...)...); len(others) >= 3 {
			voters = shuffled(others)
		}
	}
	r.need(voters != nil, "no shelf has three voters that the atlas has not")
	rig.Kill(voters[2])
	for _, p := range voters[:2] {
		p.MayExit()
		p.Forget()
		c.startAll(c.AddNamed(p.Name, p.Region))
	}
	r.sleep(time.Second)
	c.startAll(voters[2])
	c.servesAndDeploys("OPS-1", fmt.Sprint("joins under the names ", voters[:2]))
	c.mustFinish()
}

// orphans is bug 211. Two proxies are down while all others are replaced at new addresses.
func orphans(r *Run) {
	c := r.start(size(3, 2, "--replace-after", "3s"))
	keys := c.spread(2)
	c.blameFromNow("BRIEF-1")
	away := []*rig.Proxy{c.In("osaka")[1], c.In("tokyo")[1]}
	leavers := rig.Without(c.Members(), away...)
	rig.Kill(away...)
	for _, region := range rig.Regions[:3] {
		c.startAll(c.Add(region), c.Add(region))
	}
	r.sleep(5 * time.Second)
	for _, p := range leavers {
		p.MayExit()
		p.Forget()
		c.admin("POST", "/v1/proxies/"+p.Name+"/leave", "")
		r.need(p.AwaitExit(recovery), "%s did not leave", p)
	}
	c.startAll(away...)
	for _, p := range away {
		left := c.unserved(keys, patience, p)
		r.Check("LIVE-1", left == 0, "%v after its return among new proxies, %s does not serve %d objects", patience, p, left)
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
		c.install(program, shuffled(c.Members())...)
		c.servesAndDeploys("OPS-9", "the change to "+program)
	}
	c.mustFinish()
	r.Check("OPS-9", l.Starved.Load() == 0, "%d writes never got a final answer", l.Starved.Load())
}

func (c *cluster) install(program string, on ...*rig.Proxy) {
	for _, p := range on {
		p.Terminate()
		p.Program = program
		c.startAll(p)
		why := c.settle(recovery)
		c.run.need(c.run.Check("OPS-9", why == "" && p.Running(), "after %s changed to %s: %s. %s", p, program, why, p.LastWords()), "the upgrade stopped")
	}
}

// newestVersion is the highest cluster version of the program that is checked.
func (c *cluster) newestVersion() int {
	var program struct {
		Newest int `json:"newest_cluster_version"`
	}
	said, err := exec.Command(c.run.Fletch, "version", "--json").Output()
	c.run.need(err == nil && json.Unmarshal(said, &program) == nil, "the program does not tell its version: %s (%v)", said, err)
	return program.Newest
}

// raiseVersion ends an upgrade under load, and kills the atlas's leader as the version rises.
func raiseVersion(r *Run) {
	o := size(3, 2)
	o.Fletch = r.Earlier
	c := r.start(o)
	l := c.startLoad(100)
	c.blameFromNow("OPS-16")
	was, newest := c.status().ClusterVersion, c.newestVersion()
	r.need(was < newest, "the earlier program has no earlier cluster version")
	raise := fmt.Sprintf("/v1/cluster-versions/%d/raise", newest)
	proxies := shuffled(c.Members())
	last, upgraded := proxies[0], proxies[1]
	c.install(r.Fletch, proxies[1:]...)
	reply := upgraded.Do("POST", raise, "")
	c.demand("OPS-16", "a raise beside an old proxy", reply.Answer, 400, last.Name)
	c.install(r.Fletch, last)
	now := c.status().ClusterVersion
	r.Check("OPS-16", now == was, "the version went from %d to %d with no command", was, now)

	r.until(patience, func() bool {
		reply = upgraded.Do("POST", raise, "")
		return reply.Status == 200
	})
	c.demand("OPS-16", "the raise", reply.Answer, 200)
	leader := c.Named(c.status().AtlasLeader)
	rig.Kill(leader...)
	c.startAll(leader...)
	c.weather(15 * time.Second)
	c.becomesWhole("the raise")
	r.Check("OPS-16", r.until(patience, func() bool { return c.status().ClusterVersion == newest }), "the version has not risen to %d", newest)

	last.Terminate()
	last.Program, last.Doomed = r.Earlier, true
	c.startAll(last)
	var log []byte
	if last.AwaitExit(failover) {
		log, _ = os.ReadFile(last.Log)
	}
	c.demand("OPS-16", "the old program's last words", record.Answer{Body: string(log[max(0, len(log)-500):])}, 0, "too old")
	last.Doomed = false
	c.install(r.Fletch, last)
	c.mustFinish()
	r.Check("OPS-9", l.Starved.Load() == 0, "%d writes never got a final answer", l.Starved.Load())
}
