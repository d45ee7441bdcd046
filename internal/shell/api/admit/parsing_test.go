package admit

import (
	"bytes"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestATokenPaysForSlowBodiesWithoutKeepingOthersWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes, lasts = 50 * time.Millisecond, 10 * time.Second
		var (
			p      Parsing
			parsed atomic.Int64
			all    sync.WaitGroup
		)
		body := make([]byte, 2*SmallBody)
		th, end := ofFirstCore(halfCore), time.Now().Add(lasts)
		for range 32 {
			all.Go(func() {
				a := &Account{throttle: th, caller: Caller{Name: "greedy"}, Deadline: end}
				for done, begun := p.Begin(a, body); begun && time.Now().Before(end); done, begun = p.Begin(a, body) {
					time.Sleep(takes)
					parsed.Add(int64(takes))
					done()
				}
			})
		}
		for other := (&Account{throttle: th, caller: Caller{Name: "other"}}); time.Now().Before(end); time.Sleep(takes + time.Millisecond) {
			began := time.Now()
			must(t, other.Spend(SyscallCost))
			done, _ := p.Begin(other, body)
			done()
			if wait := time.Since(began); wait > 3*Burst {
				t.Errorf("another token waited %v", wait)
			}
		}
		all.Wait()
		if cores := float64(parsed.Load()) / float64(lasts); cores > 1.05*halfCore || cores < halfCore/2 {
			t.Errorf("parsing took %.2f cores", cores)
		}
		time.Sleep(time.Second)
	})
}

func TestNewTokensOnOldConnectionsUseTheShareWhereFewerWait(t *testing.T) {
	for _, full := range []string{"arrivals", "other"} {
		synctest.Test(t, func(t *testing.T) {
			shares, balancer := NewShares(4), new(Connection)
			choked := map[string]*Throttle{"arrivals": shares.Arrivals, "other": shares.Other}[full]
			choked.Choke(time.Second)
			go func() { _ = choked.Wait(Caller{}, RequestCost, nil) }()
			synctest.Wait()
			balancer.Open(nil, netip.Prefix{}, shares)
			a, began := &balancer.Socket.Account, time.Now()
			a.CountFor(Caller{Group: anyUser, Name: "first"})
			must(t, a.SpendOnToken(HandshakeCost))
			a.CountFor(Caller{Group: anyUser, Name: "second"})
			if wait := time.Since(began); wait > 0 || a.throttle != shares.Other {
				t.Errorf("with the share %q full, a token waited %v, or its connection went on arriving", full, wait)
			}
			time.Sleep(2 * time.Second)
		})
	}
}

func TestACrowdsIntricateArgsWaitForEachOtherAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, values = 100, 1000
		var all sync.WaitGroup
		th, began := ofFirstCore(halfCore), time.Now()
		user := func(name any) *Account {
			return &Account{throttle: th, caller: Caller{Group: anyUser, Name: fmt.Sprint(name)}}
		}
		for i := range crowd {
			all.Go(func() { new(Parsing).Begin(user(i), bytes.Repeat([]byte("0,"), FreeValues+values)) })
		}
		synctest.Wait()
		new(Parsing).Begin(user("honest"), make([]byte, SmallBody))
		must(t, user("honest").Spend(RequestCost))
		if wait := time.Since(began); wait > 2*Burst {
			t.Errorf("an honest user waited %v", wait)
		}
		all.Wait()
		if took := time.Since(began); took < crowd*values*valueCost {
			t.Errorf("the crowd was through in %v", took)
		}
	})
}
