package admit

import (
	"errors"
	"math"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/shell/rawio"
)

// venue is a lobby with no server. Its handshakes take no time, and wait for nothing but a place.
type venue struct {
	*Registry
	t      *testing.T
	gate   *Gatekeeper
	guests sync.WaitGroup
}

func inVenue(t *testing.T, places int, play func(*testing.T, *venue)) {
	synctest.Test(t, func(t *testing.T) {
		v := &venue{Registry: NewRegistry(100_000, places), t: t, gate: openGate()}
		defer v.guests.Wait()
		defer v.CloseAll()
		play(t, v)
		synctest.Wait()
	})
}

// connect opens a connection from a numbered address.
func (v *venue) connect(address int) *Connection {
	ours, _ := net.Pipe()
	c := new(Connection)
	c.Open(ours, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(address >> 16), byte(address >> 8), byte(address)}), 32), NewShares(1))
	c.Socket.StopTiming()
	c.Socket.Credit = time.Hour
	v.Admit(c)
	return c
}

func (v *venue) hello(c *Connection) error {
	err := v.Lobby.Enter(c, v.gate)
	if err != nil {
		v.Close(c)
	}
	v.Lobby.change(func() {
		if taken := v.Lobby.placed.Len(); taken > v.Lobby.places {
			v.t.Errorf("%d strangers have places", taken)
		}
	})
	return err
}

// stall sends a hello, and nothing more.
func (v *venue) stall(address int) *Connection {
	c := v.connect(address)
	v.guests.Go(func() {
		_ = v.hello(c)
		<-c.Socket.closed
		v.Close(c)
	})
	synctest.Wait()
	return c
}

// shop shows a token half a second after its handshake has begun. It returns how long that had to wait, which is for ever if it was closed.
func (v *venue) shop(address int) time.Duration {
	c, came := v.connect(address), time.Now()
	_ = v.hello(c)
	waited := time.Since(came)
	select {
	case <-c.Socket.closed:
		return math.MaxInt64
	case <-time.After(time.Second / 2):
		v.Claim(c, Credential{Token: &atlas.Token{Name: "shop"}})
		return waited
	}
}

func TestNobodyInARushLosesHerHandshake(t *testing.T) {
	const places, crowd = 512, 16_000
	for _, addresses := range []int{crowd, 1} {
		inVenue(t, places, func(t *testing.T, v *venue) {
			var rush sync.WaitGroup
			var lost atomic.Int32
			for i := range crowd {
				rush.Go(func() {
					if v.shop(i%addresses) > crowd/(places*3/4)*time.Second/2 {
						lost.Add(1)
					}
				})
			}
			rush.Wait()
			if lost.Load() > 0 || len(v.Lobby.present)+v.Lobby.called > 0 {
				t.Errorf("from %d addresses, %d were closed or late, and %d are still counted", addresses, lost.Load(), len(v.Lobby.present))
			}
		})
	}
}

func TestOnlyAFewOfARushWaitAtTheThrottle(t *testing.T) {
	inVenue(t, 1000, func(t *testing.T, v *venue) {
		th := chokedFor(time.Second)
		for i := range 500 {
			c := v.connect(i)
			c.Socket.throttle, c.Socket.Credit = th, 0
			v.guests.Go(func() { must(t, v.hello(c)) })
		}
		synctest.Wait()
		if th.Waiting() != mostCalled {
			t.Errorf("a handshake that has begun would wait behind %d", th.Waiting())
		}
		v.guests.Wait()
	})
}

func TestAFewPassesGoBeforeACrowdFromTheirOwnAddress(t *testing.T) {
	inVenue(t, 1000, func(t *testing.T, v *venue) {
		const crowd, passes = 500, 3 * mostPasses
		th := chokedFor(time.Second)
		var all []*Connection
		for i := range crowd + passes {
			c := v.connect(1)
			c.Socket.throttle, c.Socket.Credit, c.HasPass = th, 0, i >= crowd
			all = append(all, c)
			v.guests.Go(func() { must(t, v.hello(c)) })
			synctest.Wait()
		}
		v.guests.Wait()
		before := 0
		for e := v.Lobby.placed.Front(); e.Value != all[crowd/2].visit; e = e.Next() {
			if e.Value.(*visit).conn.HasPass {
				before++
			}
		}
		if v.CloseAll(); before != mostPasses || v.Lobby.passes != 0 {
			t.Errorf("%d went before half of the crowd, and %d are still counted", before, v.Lobby.passes)
		}
	})
}

func TestStrangersHaveFewConnectionsAndShutNoOtherAddressOut(t *testing.T) {
	inVenue(t, 12, func(t *testing.T, v *venue) {
		for range 20 {
			v.stall(1)
		}
		if wait := v.shop(2); wait > 0 {
			t.Errorf("another address waited %v", wait)
		}
		if v.Evicted() > 0 {
			t.Error("the first were not left to finish")
		}
		time.Sleep(introduction)
		if v.Evicted() == 0 {
			t.Error("connections that have had their time keep their places")
		}
	})
}

// keptWaitingByFlood knocks 2,000 times a second. After 3 s, 50 clients come from other addresses, one each half second.
// It returns how many of those were closed, or waited for longer than some patience.
func keptWaitingByFlood(t *testing.T, connections, places int, patience time.Duration, knock func(v *venue, i int)) int {
	const perSecond, firstHonest = 2000, 1 << 20
	var lost atomic.Int32
	inVenue(t, places, func(_ *testing.T, v *venue) {
		v.Limit = connections
		var honest sync.WaitGroup
		for i := range 28 * perSecond {
			time.Sleep(time.Second / perSecond)
			knock(v, i)
			if i >= 3*perSecond && i%(perSecond/2) == 0 {
				honest.Go(func() {
					if v.shop(firstHonest+i) > patience {
						lost.Add(1)
					}
				})
			}
		}
		honest.Wait()
	})
	return int(lost.Load())
}

func TestAFloodFromManyAddressesShutsNoNewcomerOut(t *testing.T) {
	for _, addresses := range []int{1, 128, 250, 1000, 2000} {
		if lost := keptWaitingByFlood(t, 4096, 512, introduction, func(v *venue, i int) { v.stall(i % addresses) }); lost > 0 {
			t.Errorf("a flood from %d addresses shut out %d of 50 clients", addresses, lost)
		}
	}
}

func TestAFloodFromEverNewAddressesShutsNoNewcomerOut(t *testing.T) {
	if lost := keptWaitingByFlood(t, 4096, 512, 0, func(v *venue, i int) { v.connect(i) }); lost > 0 {
		t.Errorf("the flood shut out %d of 50 clients", lost)
	}
}

// Hellos from ever new addresses cannot be told from shoppers' until their time is up, so this is a bound.
func TestHellosFromEverNewAddressesHarmNobodyWhileEachCanHaveItsIntroduction(t *testing.T) {
	if lost := keptWaitingByFlood(t, 32768, 4096, 0, func(v *venue, i int) { v.stall(i) }); lost > 0 {
		t.Errorf("the flood kept %d of 50 clients waiting", lost)
	}
}

func TestANewcomerGoesAheadOfAStaleLine(t *testing.T) {
	inVenue(t, 4, func(t *testing.T, v *venue) {
		for i := range 100 {
			v.stall(i)
		}
		time.Sleep(staleAfter)
		if wait := v.shop(100); wait > introduction {
			t.Errorf("she waited %v", wait)
		}
	})
}

func TestAnAddressIsSuspectFromAWastedConnectionUntilItShowsAToken(t *testing.T) {
	inVenue(t, 8, func(t *testing.T, v *venue) {
		c := v.stall(1)
		suspected := func() (is bool) {
			v.Lobby.change(func() { is = v.Lobby.suspects.Has(c.Address) })
			return is
		}
		if v.Close(c); suspected() {
			t.Error("it is suspect though there was plenty of room")
		}
		for i := range 4 {
			v.stall(2 + i)
		}
		if v.Close(v.stall(1)); !suspected() {
			t.Error("it is not suspect")
		}
		if v.shop(1); suspected() {
			t.Error("it is still suspect")
		}
	})
}

func TestSuspectsLeavePlacesToOthers(t *testing.T) {
	inVenue(t, 8, func(t *testing.T, v *venue) {
		for i := range 8 {
			address := v.connect(i).Address
			v.Lobby.change(func() { v.Lobby.suspects.Add(address) })
			v.stall(i)
		}
		if wait := v.shop(100); wait > 0 {
			t.Errorf("she waited %v", wait)
		}
	})
}

func TestNoHandshakeIsBegunForAClientThatHasLeft(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer func() { _ = l.Close() }()
	for _, want := range []error{nil, net.ErrClosed} {
		far, err := net.Dial("tcp", l.Addr().String())
		must(t, err)
		near, err := l.Accept()
		must(t, err)
		_, err = far.Write([]byte("hello"))
		must(t, err)
		if want != nil {
			must(t, far.Close())
			for !rawio.HasHungUp(near) {
				time.Sleep(time.Millisecond)
			}
		}
		c := new(Connection)
		c.Open(near, netip.Prefix{}, NewShares(1))
		if err := newLobby(1).Enter(c, openGate()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
		_, _ = near.Close(), far.Close()
	}
}
