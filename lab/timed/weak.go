package timed

import (
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

// Weakness is how some proxies fall short of the others. The zero value is not at all.
type Weakness struct {
	// Slowdown multiplies the costs of processor time in the first region once more, as a host that steals does.
	Slowdown float64
	// Bandwidth is the megabytes that a machine of the first region can send in a second.
	Bandwidth float64
	// Holder is Slowdown for whichever proxy holds the most popular event, so that no failover or move escapes it.
	Holder float64
}

// weakHolder is the proxy that Weakness.Holder slows at present, and the shelf on which it has the event.
type weakHolder struct {
	member *member
	shelf  object.ShelfID
}

// followHolder looks for the event again and again, since it may move to another shelf.
func (c *cluster) followHolder() {
	c.findHolder(object.Key(c.layout.CounterKey(0)), func(id object.ProxyID) {
		if record := c.atlas.Proxy(id); record != nil && c.identityOf(record).member != c.weak.member {
			c.weaken(weakHolder{c.identityOf(record).member, record.Shelf})
		}
		c.after(time.Second, c.followHolder)
	})
}

// noteLeader weakens a successor before it can work off any backlog.
func (c *cluster) noteLeader(n *member, shelf object.ShelfID) {
	if c.weak.member != nil && shelf == c.weak.shelf {
		c.weaken(weakHolder{n, shelf})
	}
}

func (c *cluster) weaken(next weakHolder) {
	if last := c.weak.member; last != nil && last.process != nil {
		last.process.processor.factor = last.machine.slowdown
	}
	if c.weak = next; next.member.process != nil {
		next.member.process.processor.factor = next.member.machine.slowdown * c.config.Weak.Holder
	}
	c.say("%s is the weak holder", next.member.name)
}
