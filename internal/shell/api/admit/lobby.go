package admit

import (
	"cmp"
	"container/list"
	"errors"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"github.com/halden-market/fletch/internal/shell/rawio"
	"github.com/halden-market/fletch/internal/shell/source"
)

const (
	// introduction is time enough for a handshake and a first request, from the other side of the world.
	introduction = 2 * time.Second
	// mostCalled is enough to keep the throttle's seats busy.
	mostCalled = 32
	// longestInLine is about when a browser gives up.
	longestInLine = 30 * time.Second
	// staleAfter is half of the time that other clients allow.
	staleAfter = DefaultTimeout / 2
	// suspectRank is behind any that a number of connections can give.
	suspectRank = 1 << 30
	// So many with a pass may be in the lobby at passRank. Whoever has overheard one thus leaves most calls to the others.
	passRank, mostPasses = -1, mostCalled / 4
)

// Lobby lets connections begin TLS only as fast as handshakes can be finished, so that none is begun in vain.
//
// A connection joins the line with its first byte. It costs little there, since its hello stays in the kernel. Once it is
// called, it passes the gate and takes its turn at the throttle. Only mostCalled do so at a time, so the later steps
// of a handshake never wait behind a crowd. From its call until it shows a token it has a place. Those are
// few, because a stranger can make TLS hold much memory. Nobody loses her place within her introduction.
//
// A flood's connections look like anybody's until they end, so only their addresses tell it from a rush:
//   - The line is in the order of rank, which is how many others from the same address were in the lobby on arrival.
//   - An address is a suspect from when it wastes a place that was wanted, until it shows a token. Suspects rank last.
//   - Suspects, and those beyond an ordinary share, leave a quarter of the places to the others.
//   - An operator, who may well have the crowd's address, goes first if the hello has a pass.
//
// Within a rank the oldest goes first, unless it is stale. Then more come than can be served, and the
// newest goes first, since its client is the least likely to give up during the handshake.
//
// Invariants:
//   - A visit is either in the line or placed, and present counts both kinds.
//   - While anybody is in line, mostCalled are being called, or the alarm is set for when the next can be.
type Lobby struct {
	places  int
	evicted atomic.Uint64

	mu       sync.Mutex
	line     *btree.BTreeG[*visit]
	tickets  uint64
	placed   list.List // of *visit, oldest first
	called   int
	passes   int
	present  map[netip.Prefix]int
	suspects source.Set
	alarm    *time.Timer
}

// visit is a connection's stay in the lobby, whose lock guards it.
type visit struct {
	conn   *Connection
	rank   int
	ticket uint64
	since  time.Time     // when it joined the line, and then when it got its place
	place  *list.Element // nil while it is in line
	call   chan struct{} // closed when it gets a place
}

func newLobby(places int) *Lobby {
	before := func(a, b *visit) bool {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.ticket, b.ticket)) < 0
	}
	return &Lobby{places: places, line: btree.NewBTreeGOptions(before, btree.Options{NoLocks: true}), present: map[netip.Prefix]int{}}
}

// ErrNoRoom means that a connection's turn for a handshake has not come in time.
var ErrNoRoom = errors.New("this proxy has more new connections than it can take")

// Enter returns when a connection that has input may begin its handshake.
func (l *Lobby) Enter(c *Connection, gate *Gatekeeper) (err error) {
	v := l.join(c)
	defer func() { l.endCall(v, err == nil) }()
	overdue := time.After(longestInLine)
	err = await(v.call, c, overdue)
	if err == nil && !rawio.HasHungUp(c.Socket.Conn) {
		err = await(gate.await(Handshake, HandshakeCost), c, overdue)
	}
	if err != nil {
		return err
	}
	if rawio.HasHungUp(c.Socket.Conn) {
		return net.ErrClosed
	}
	return c.Socket.Spend(SyscallCost)
}

func await[T any](event <-chan T, c *Connection, overdue <-chan time.Time) error {
	select {
	case <-event:
		return nil
	case <-c.Socket.closed:
		return net.ErrClosed
	case <-overdue:
		return ErrNoRoom
	}
}

func (l *Lobby) join(c *Connection) *visit {
	v := &visit{conn: c, since: time.Now(), call: make(chan struct{})}
	l.change(func() {
		l.tickets++
		v.rank, v.ticket = l.present[c.Address], l.tickets
		if l.suspects.Has(c.Address) {
			v.rank += suspectRank
		}
		if c.HasPass && l.passes < mostPasses {
			v.rank = passRank
			l.passes++
		}
		c.visit = v
		l.present[c.Address]++
		l.line.Set(v)
	})
	return v
}

// endCall lets the next be called. A visit that has got no further ends here, and counts against nobody.
func (l *Lobby) endCall(v *visit, begins bool) {
	l.change(func() {
		if v.place != nil {
			l.called--
		}
		if !begins {
			l.remove(v.conn)
		} else if v.conn.visit != nil { // its introduction is not for our delays
			v.since = time.Now()
			l.placed.MoveToBack(v.place)
		}
	})
}

// graduate ends the visit of a connection that has shown a token, if it is on one.
func (l *Lobby) graduate(c *Connection) {
	l.change(func() {
		l.suspects.Remove(c.Address)
		l.remove(c)
	})
}

// abandon ends the visit of a connection that has been closed, if it is on one.
func (l *Lobby) abandon(c *Connection) { l.change(func() { l.waste(c) }) }

// waste makes a suspect if places are short, or if it has left at once while others waited for the time of its
// handshake. So a health check in quiet times makes none, and nor does a browser's spare connection.
func (l *Lobby) waste(c *Connection) {
	if v := c.visit; v != nil && v.place != nil && (l.placed.Len() > l.places/2 || l.line.Len() > 0 && time.Since(v.since) < introduction) {
		l.suspects.Add(c.Address)
	}
	l.remove(c)
}

func (l *Lobby) remove(c *Connection) {
	switch v := c.visit; {
	case v == nil:
		return
	case v.place == nil:
		l.line.Delete(v)
	default:
		l.placed.Remove(v.place)
	}
	if c.visit.rank == passRank {
		l.passes--
	}
	c.visit = nil
	l.present[c.Address]--
	if l.present[c.Address] == 0 {
		delete(l.present, c.Address)
	}
}

// change does something under the lock, and then calls as many as it can.
func (l *Lobby) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	for l.called < mostCalled && l.line.Len() > 0 {
		v := l.next()
		if !l.makeRoomFor(v) {
			return
		}
		l.line.Delete(v)
		v.since, v.place = time.Now(), l.placed.PushBack(v)
		l.called++
		close(v.call)
	}
}

func (l *Lobby) next() *visit {
	next, _ := l.line.Min()
	if time.Since(next.since) >= staleAfter {
		l.line.Descend(&visit{rank: next.rank, ticket: math.MaxUint64}, func(newest *visit) bool {
			next = newest
			return false
		})
	}
	return next
}

// makeRoomFor closes those who have had their time, as far as their places are needed. If that is not enough, it sets the alarm.
func (l *Lobby) makeRoomFor(v *visit) bool {
	places := l.places
	if v.rank >= ordinaryShare {
		places -= places / 4
	}
	for l.placed.Len() >= places {
		oldest := l.placed.Front().Value.(*visit)
		if left := introduction - time.Since(oldest.since); left > 0 {
			l.wakeAfter(left)
			return false
		}
		l.waste(oldest.conn)
		l.evicted.Add(1)
		_ = oldest.conn.Socket.Close()
	}
	return true
}

// Waiting counts the connections in line.
func (l *Lobby) Waiting() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.line.Len()
}

func (l *Lobby) wakeAfter(wait time.Duration) {
	if l.alarm == nil {
		l.alarm = time.AfterFunc(wait, func() { l.change(func() {}) })
	} else {
		l.alarm.Reset(wait)
	}
}
