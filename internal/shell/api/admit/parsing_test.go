package admit

import (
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
		th, end := ofFirstCore(halfCore), time.Now().Add(lasts)
		for range 32 {
			all.Go(func() {
				a := &Account{throttle: th, caller: Caller{Name: "greedy"}, Deadline: end}
				for done, begun := p.Begin(a, SmallBody); begun && time.Now().Before(end); done, begun = p.Begin(a, SmallBody) {
					time.Sleep(takes)
					parsed.Add(int64(takes))
					done()
				}
			})
		}
		for other := (&Account{throttle: th, caller: Caller{Name: "other"}}); time.Now().Before(end); time.Sleep(takes + time.Millisecond) {
			began := time.Now()
			must(t, other.Spend(SyscallCost))
			done, _ := p.Begin(other, SmallBody)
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
