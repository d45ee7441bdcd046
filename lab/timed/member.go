package timed

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/workload"
)

const (
	proxiesPerMachine = 10
	// startTime is from the order to start a proxy until it asks to join, or runs.
	startTime      = 200 * time.Millisecond
	commandTimeout = 10 * time.Second
)

// member is a name in a region, such as osaka-1. It outlives its processes and its disks.
type member struct {
	name    string
	index   int // in cluster.members
	region  *region
	machine *machine
	usage   usage

	// Only the control writes the rest, so every region may read it.
	identity *identity
	process  *process // nil while it is down or joining
	starts   int      // counts starts and stops, so that a start under way can tell that it is void
	// backup and backupDisk are what a rollback puts back.
	backup     *identity
	backupDisk disk
	benched    int  // faults in force that keep it from serving
	gone       bool // for good

	pauses    int
	island    int // 0 unless it is isolated
	slowBy    time.Duration
	stutter   time.Duration
	poorRelay bool          // as its process last said
	troubleAt time.Duration // when it last stopped, or was paused, isolated or slowed
}

// identity is one disk of a member, with the key on it.
type identity struct {
	member *member
	key    []byte // starts with a position in cluster.identities
	disk   disk   // has no atlas until the member has joined
}

// runsAt is the first time from t on at which a stutter lets the member run.
func (n *member) runsAt(t time.Duration) time.Duration {
	return max(t, t-t%workload.StutterPeriod+n.stutter)
}

// finishes is when some work ends that may begin at t.
func (n *member) finishes(t, work time.Duration) time.Duration {
	for n.stutter > 0 {
		t = n.runsAt(t)
		left := workload.StutterPeriod - t%workload.StutterPeriod
		if work <= left {
			break
		}
		t += left
		work -= left
	}
	return t + work
}

// addMember plans a member on the emptiest machine of a region.
func (c *cluster) addMember(r *region) *member {
	number := 1
	for _, other := range c.members {
		if other.region == r {
			number++
		}
	}
	n := &member{name: fmt.Sprintf("%s-%d", workload.RegionName(r.index), number), index: len(c.members), region: r}
	n.machine = slices.MinFunc(r.machines, func(a, b *machine) int { return a.members - b.members })
	n.machine.members++
	c.members = append(c.members, n)
	c.wipe(n)
	return n
}

func (c *cluster) wipe(n *member) {
	key := make([]byte, 32)
	binary.BigEndian.PutUint32(key, uint32(len(c.identities)))
	n.identity = &identity{member: n, key: key}
	c.identities = append(c.identities, n.identity)
}

func (c *cluster) identityOf(p *atlas.Proxy) *identity {
	return c.identities[binary.BigEndian.Uint32(p.PublicKey)]
}

func (n *member) joinRequest() *atlas.JoinRequest {
	return &atlas.JoinRequest{Name: n.name, Region: workload.RegionName(n.region.index), Addr: n.name, URL: "http://" + n.name, PublicKey: n.identity.key}
}

// idIn finds an identity in an atlas, or returns 0.
func (i *identity) idIn(a *atlas.Atlas) object.ProxyID {
	return object.ProxyID(1 + slices.IndexFunc(a.Proxies, func(p atlas.Proxy) bool { return slices.Equal(p.PublicKey, i.key) }))
}

func (c *cluster) removed(i *identity) bool {
	record := c.atlas.Proxy(i.idIn(c.atlas))
	return record != nil && record.State == atlas.Removed
}

// start runs a member from its disk. With an empty or an outlived one, it joins first.
func (c *cluster) start(n *member) {
	n.starts++
	start := n.starts
	var try func()
	try = func() {
		if n.starts != start {
			return
		}
		if c.removed(n.identity) {
			c.wipe(n)
		}
		if n.identity.disk.atlas != nil {
			c.launch(n)
			return
		}
		c.command(c.anyRunning(), atlas.Command{Join: n.joinRequest()}, func(a *atlas.Atlas) {
			if a != nil && n.starts == start {
				n.identity.disk.atlas = a
			}
			c.after(startTime/2, try)
		})
	}
	c.after(startTime, try)
}

func (c *cluster) stop(n *member) {
	n.starts++
	if n.process == nil {
		return
	}
	n.process.exit()
	n.process = nil
	n.troubleAt = c.now
	c.listStopped()
}

func (c *cluster) listStopped() {
	c.stopped = c.membersWhere(func(n *member) bool { return n.process == nil && n.troubleAt != 0 })
}

// stopRemoved ends the proxies that have left, once they can have heard so.
func (c *cluster) stopRemoved() bool {
	for _, n := range c.members {
		if p := n.process; p != nil && n.island == 0 && n.pauses == 0 && c.atlas.Proxy(p.id) != nil && c.atlas.Proxy(p.id).State == atlas.Removed {
			c.say("%s has left", n.name)
			c.stop(n)
		}
	}
	return true
}

func (c *cluster) membersWhere(wanted func(*member) bool) (found []*member) {
	for _, n := range c.members {
		if wanted(n) {
			found = append(found, n)
		}
	}
	return found
}

func (n *member) serving() bool { return !n.gone && n.benched == 0 }

func (n *member) ready() bool { return n.process != nil && n.process.stats.Ready }

// anyRunning draws a member that should be able to answer, if there is any.
func (c *cluster) anyRunning() *member {
	first := c.rand.IntN(len(c.members))
	for i := range c.members {
		if n := c.members[(first+i)%len(c.members)]; n.process != nil && n.serving() {
			return n
		}
	}
	return c.members[first]
}

// ask puts the control's question to a core. Done gets the zero value if no answer comes in time.
func ask[T any](c *cluster, n *member, timeout time.Duration, question func(*node.Node, func(T)), done func(T)) {
	answered := false
	once := func(answer T) {
		if !answered {
			answered = true
			done(answer)
		}
	}
	var none T
	if n.process == nil {
		timeout = 0
	} else {
		n.process.call(func(core *node.Node) {
			question(core, func(answer T) { n.region.tellControl(func() { c.after(0, func() { once(answer) }) }) })
		})
	}
	c.after(timeout+100*time.Millisecond, func() { once(none) })
}

// command asks for a change. Done gets the atlas that has it, or nil.
func (c *cluster) command(through *member, command atlas.Command, done func(*atlas.Atlas)) {
	ask(c, through, commandTimeout, func(core *node.Node, answer func(node.CommandResult)) {
		core.Command(command, commandTimeout, answer)
	}, func(v node.CommandResult) { done(v.Atlas) })
}

// survey asks how the cluster is. Done gets nil if nobody could say.
func (c *cluster) survey(done func(*atlas.ClusterStatus)) {
	const timeout = 3 * time.Second
	ask(c, c.anyRunning(), timeout, func(core *node.Node, answer func(*atlas.ClusterStatus)) { core.Status(timeout, answer) }, done)
}
