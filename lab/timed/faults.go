package timed

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	// faultPatience bounds the waits for a target to be found, and for a recruit to be ready.
	faultPatience = time.Minute
	retryEvery    = 200 * time.Millisecond
)

// fault is one of the workload's faults, done as package fault does it.
type fault struct {
	*cluster
	workload.Timed
	number  int // from 1
	rand    *rand.Rand
	victims []*member
	doneAt  time.Duration // 0 until then
	over    bool          // nothing more will be done
	repair  *repair       // nil unless the fault costs replicas
}

func (c *cluster) planFaults() {
	for i, timed := range c.layout.Faults() {
		f := &fault{cluster: c, Timed: timed, number: i + 1, rand: rand.New(rand.NewPCG(c.layout.Seed, 3<<32|uint64(i)))}
		c.faults = append(c.faults, f)
		c.after(c.playAt+timed.When-c.now, f.choose)
	}
	if len(c.faults) > 0 {
		c.watchRepairs()
	}
}

func (f *fault) choose() {
	aim, _ := f.Target.Parse() // the workload has been checked
	found := func(id object.ProxyID) {
		switch record := f.atlas.Proxy(id); {
		case record != nil && f.identityOf(record).member.serving():
			f.do([]*member{f.identityOf(record).member})
		case f.now > f.playAt+f.When+faultPatience:
			f.do(nil)
		default:
			f.after(retryEvery, f.choose)
		}
	}
	switch {
	case aim.By == workload.Root:
		ask(f.cluster, f.anyRunning(), time.Second, func(core *node.Node, answer func(object.ProxyID)) { answer(rootOf(core.Parents())) }, found)
	case aim.By == workload.HolderOfEvent:
		f.findHolder(object.Key(f.layout.CounterKey(int(aim.Number))), found)
	case f.Do == workload.Join && aim.By == workload.Random:
		f.do(make([]*member, aim.Count(f.size())))
	default:
		f.do(f.draw(aim))
	}
}

func rootOf(parents map[object.ProxyID]object.ProxyID) (root object.ProxyID) {
	for _, parent := range parents {
		if parents[parent] == 0 {
			root = max(root, parent)
		}
	}
	return root
}

func (c *cluster) findHolder(key object.Key, found func(object.ProxyID)) {
	const timeout = 3 * time.Second
	ask(c, c.anyRunning(), timeout, func(core *node.Node, answer func(node.Location)) { core.Where(key, timeout, answer) }, func(l node.Location) {
		if len(l.Path) == 0 {
			found(0)
		} else {
			found(l.Path[len(l.Path)-1])
		}
	})
}

func (f *fault) draw(aim workload.Aim) []*member {
	serving := f.membersWhere((*member).serving)
	if len(serving) == 0 {
		return nil
	}
	f.rand.Shuffle(len(serving), func(i, j int) { serving[i], serving[j] = serving[j], serving[i] })
	region := serving[0].region.index
	switch aim.By {
	case workload.Random:
		return serving[:min(len(serving), aim.Count(f.size()))]
	case workload.RegionOfEvent:
		region = f.layout.Home(int(aim.Number))
	}
	return slices.DeleteFunc(serving, func(n *member) bool { return n.region.index != region })
}

// benches reports whether the fault keeps its victims from serving.
func (f *fault) benches() bool {
	return f.Do != workload.Join && f.Do != workload.Slow && f.Do != workload.Stutter
}

func (f *fault) do(victims []*member) {
	if len(victims) == 0 {
		f.fail(fmt.Errorf("could not %s %s at %v: no such proxy is serving", f.Do, f.Target, f.When))
		f.over = true
		return
	}
	lasts, ends := f.Lasts()
	f.victims = victims
	f.doneAt = f.now
	if f.benches() {
		f.repair = f.beginRepair(victims)
	}
	for i, n := range victims {
		if f.Do == workload.Join {
			victims[i] = f.recruit()
			continue
		}
		if f.benches() {
			n.benched++
			n.gone = f.Do == workload.Leave || !ends
		}
		f.hit(n)
	}
	f.say("%s %s", f.Do, strings.Join(f.names(), " "))
	if f.benches() && f.Do != workload.Leave {
		f.nameStranded()
	}
	f.over = !ends
	if ends {
		f.after(lasts, f.undo)
	}
}

// nameStranded tells which shelves have most of their planned voters benched, so that a wait can be told from a fault of the core.
func (c *cluster) nameStranded() {
	benched := map[object.ProxyID]bool{}
	for _, n := range c.members {
		benched[n.identity.idIn(c.atlas)] = n.benched > 0
	}
	for _, s := range c.atlas.Shelves {
		left := slices.DeleteFunc(slices.Clone(s.Voters), func(id object.ProxyID) bool { return benched[id] })
		if !s.Ended() && len(left) <= len(s.Voters)/2 {
			c.say("shelf %d of %s has %d voters of %d left", s.ID, c.atlas.Proxy(s.Home).Name, len(left), len(s.Voters))
		}
	}
}

func (f *fault) hit(n *member) {
	switch f.Do {
	case workload.Kill:
		f.stop(n)
	case workload.Wipe:
		f.stop(n)
		f.wipe(n)
	case workload.Rollback, workload.Restore:
		f.stop(n)
		n.identity = n.backup
		n.identity.disk = n.backupDisk.clone()
	case workload.Pause:
		n.pauses++
		n.troubleAt = f.now
	case workload.Isolate:
		n.island = f.number
		n.troubleAt = f.now
	case workload.Slow:
		n.slowBy = f.Delay()
		n.troubleAt = f.now
	case workload.Stutter:
		n.stutter = f.Delay()
	case workload.Leave:
		f.leave(n)
	}
}

// undo ends a fault. Those who joined leave, and those who left are replaced.
func (f *fault) undo() {
	f.say("undo %s %s", f.Do, strings.Join(f.names(), " "))
	f.over = true
	for _, n := range f.victims {
		f.heal(n)
	}
	if f.benches() && f.Do != workload.Leave {
		f.repair.backAt = f.now
		for _, n := range f.victims {
			n.benched--
		}
	}
}

func (f *fault) heal(n *member) {
	switch f.Do {
	case workload.Kill, workload.Wipe, workload.Rollback, workload.Restore:
		f.start(n)
	case workload.Pause:
		n.pauses--
		if n.process != nil {
			n.process.nudge()
		}
	case workload.Isolate:
		n.island = 0
	case workload.Slow:
		n.slowBy = 0
	case workload.Stutter:
		n.stutter = 0
	case workload.Leave:
		f.recruit()
	case workload.Join:
		n.gone = true
		f.leave(n)
	}
}

func (c *cluster) leave(n *member) {
	c.command(n, atlas.Command{Leave: []string{n.name}}, func(a *atlas.Atlas) {
		if a == nil && !c.removed(n.identity) {
			c.after(retryEvery, func() { c.leave(n) })
		}
	})
}

// recruit starts a member in the region that is shortest of them. Once it is ready, it takes
// over the shoppers of one that is gone, if there is one.
func (c *cluster) recruit() *member {
	inRegion := make([]int, len(c.regions))
	for _, n := range c.membersWhere(func(n *member) bool { return !n.gone }) {
		inRegion[n.region.index]++
	}
	n := c.addMember(c.regions[slices.Index(inRegion, slices.Min(inRegion))])
	n.benched = 1
	c.start(n)
	c.joining++
	deadline := c.now + faultPatience
	c.every(retryEvery, func() bool {
		if !n.ready() && c.now < deadline {
			return true
		}
		c.joining--
		if n.ready() || n.gone {
			c.seat(n)
		} else {
			c.fail(fmt.Errorf("%s was not ready %v after it began to join", n.name, faultPatience))
		}
		return false
	})
	return n
}

func (c *cluster) seat(n *member) {
	n.benched--
	n.backUp()
	seats := &c.seats[n.region.index]
	if i := slices.IndexFunc(*seats, func(old *member) bool { return old.gone }); i >= 0 {
		(*seats)[i] = n
	} else {
		*seats = append(*seats, n)
	}
}

func (n *member) backUp() {
	n.backup = n.identity
	n.backupDisk = n.identity.disk.clone()
}

func (f *fault) names() (names []string) {
	for _, n := range f.victims {
		names = append(names, n.name)
	}
	return names
}

func (f *fault) report(samples []report.Sample) report.Fault {
	at := f.doneAt - f.playAt
	r := report.Fault{Do: string(f.Do), Target: strings.Join(f.names(), ","), Aim: string(f.Target), AtMs: report.Ms(at), StallMs: report.Stall(samples, at)}
	switch {
	case f.repair == nil:
	case f.repair.doneAt == 0:
		r.RedundancyRestoredMs = report.Never()
	default:
		r.RedundancyRestoredMs = report.Ms(f.repair.doneAt - f.doneAt)
	}
	return r
}

// repair is the return of redundancy to the shelves that one fault touched.
type repair struct {
	victims        []object.ProxyID
	shelves        map[object.ShelfID]bool // that have yet to be seen whole
	backAt, doneAt time.Duration
}

// hearsay is how old the news in a survey may be.
const hearsay = 2 * time.Second

func (c *cluster) beginRepair(victims []*member) *repair {
	r := &repair{shelves: map[object.ShelfID]bool{}}
	for _, n := range victims {
		r.victims = append(r.victims, n.identity.idIn(c.atlas))
	}
	for _, s := range c.atlas.Shelves {
		if !s.Ended() && r.involves(s.Voters) {
			r.shelves[s.ID] = true
		}
	}
	return r
}

func (r *repair) involves(ids []object.ProxyID) bool {
	return slices.ContainsFunc(ids, func(id object.ProxyID) bool { return slices.Contains(r.victims, id) })
}

func (c *cluster) watchRepairs() {
	asked := c.now
	c.survey(func(survey *atlas.ClusterStatus) {
		for _, f := range c.faults {
			if survey != nil && f.repairing() && asked > f.doneAt {
				f.repair.review(survey, c.atlas, c.now)
			}
		}
		c.after(250*time.Millisecond, c.watchRepairs)
	})
}

func (f *fault) repairing() bool { return f.repair != nil && f.repair.doneAt == 0 }

func (r *repair) review(survey *atlas.ClusterStatus, a *atlas.Atlas, now time.Duration) {
	out := r.backAt == 0 || now-r.backAt < hearsay
	wanting := map[object.ShelfID]bool{}
	for _, s := range survey.Shelves {
		wanting[s.ID] = s.Short || s.Holder == 0 || out && (r.involves(s.Healthy) || r.involves(a.Shelf(s.ID).Voters))
	}
	maps.DeleteFunc(r.shelves, func(id object.ShelfID, _ bool) bool { return !wanting[id] })
	if len(r.shelves) == 0 {
		r.doneAt = now
	}
}
