package controller

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// withAuthority gives the first proxy the key of an authority, and lets the other keepers get it.
func (f *fixture) withAuthority() *fixture {
	f.machine.Atlas.Authorities = atlas.Bootstrap(atlas.JoinRequest{}, atlas.Settings{}, []byte("first")).Authorities
	for i := range f.machine.Atlas.Proxies {
		f.machine.Atlas.Proxies[i].Name = fmt.Sprint("proxy-", i+1)
	}
	f.settleKeepers()
	return f
}

func (f *fixture) change(c atlas.AuthorityChange) (err error) {
	f.agree(func(p *plan) { err = p.next.Do(atlas.Command{Authority: &c}) })
	return err
}

// obey has one proxy do what the atlas says about each key.
func (f *fixture) obey(id object.ProxyID) {
	a := f.machine.Atlas
	for _, ca := range a.Authorities {
		report := &atlas.KeyReport{Authority: ca.Began, Proxy: id}
		switch k := ca.Keeper(id); {
		case k == nil, k.State == atlas.Keeping:
			continue
		case k.State == atlas.Dismissed:
		case len(ca.Certificate) == 0:
			report.Certificate = fmt.Append(nil, "made by ", id)
		case len(ca.Keeping(a.Roster(), atlas.Leaving)) > 0:
			report.Certificate = ca.Certificate
		}
		_ = f.change(atlas.AuthorityChange{Report: report})
	}
}

func (f *fixture) settleKeepers() {
	for range 3 {
		for _, p := range f.agree(planKeepers).Proxies {
			if p.State == atlas.Up || p.State == atlas.Leaving {
				f.obey(p.ID)
			}
		}
	}
}

func (f *fixture) expectKeepers(t *testing.T, when, want string) {
	t.Helper()
	if got := fmt.Sprint(f.machine.Atlas.Authorities[0].Keepers); got != want {
		t.Errorf("%s the keepers are %s, not %s", when, got, want)
	}
}

func TestKeepersAreReplacedWhenTheyGo(t *testing.T) {
	f := newFixture().withAuthority()
	f.expectKeepers(t, "at first", "[{1 keeping} {3 keeping} {5 keeping}]")
	for _, step := range []struct {
		state atlas.ProxyState
		want  string
	}{
		{atlas.Down, "[{1 keeping} {3 keeping} {5 keeping}]"},
		{atlas.Absent, "[{1 keeping} {3 keeping} {5 keeping} {4 keeping}]"},
		{atlas.Up, "[{1 keeping} {3 keeping} {5 keeping}]"},
		{atlas.Removed, "[{1 keeping} {3 dismissed} {5 keeping} {4 keeping}]"},
	} {
		f.machine.Atlas.Proxy(3).State = step.state
		f.settleKeepers()
		f.expectKeepers(t, "with one "+step.state.String(), step.want)
	}
}

func TestOnlyFiveRegionsHaveAKeeper(t *testing.T) {
	f := newFixture()
	f.machine.Atlas = cluster(5, 2, 2, 2, 2, 2, 2, 2)
	f.withAuthority().expectKeepers(t, "in seven regions", "[{1 keeping} {3 keeping} {5 keeping} {7 keeping} {9 keeping}]")
}

func TestALeavingKeeperStaysUntilItHasPassedTheKeyOnAndErasedIt(t *testing.T) {
	f := newFixture().withAuthority()
	f.machine.Atlas.Voters = nil
	f.machine.Atlas.Proxy(3).State = atlas.Leaving
	for _, obeys := range []object.ProxyID{0, 0, 3, 4, 3} {
		f.env.Now += minDrainTime + time.Second
		f.allReport()
		f.agree(planKeepers)
		if state := f.agree(updateProxies).Proxy(3).State; state != atlas.Leaving {
			t.Fatalf("it is %v while the keepers are %v", state, f.machine.Atlas.Authorities[0].Keepers)
		}
		f.obey(obeys)
	}
	if state := f.agree(updateProxies).Proxy(3).State; state != atlas.Removed {
		t.Errorf("without the key it is %v", state)
	}
}

func TestNamedKeepersAloneHaveTheKey(t *testing.T) {
	f := newFixture().withAuthority()
	name := f.machine.Atlas.Proxy(2).Name
	if f.change(atlas.AuthorityChange{NameKeepers: &atlas.KeeperNames{"nobody"}}) == nil {
		t.Error("a name that no proxy has was accepted")
	}
	_ = f.change(atlas.AuthorityChange{NameKeepers: &atlas.KeeperNames{name}})
	f.settleKeepers()
	f.expectKeepers(t, "once one is named", "[{2 keeping}]")
	if f.machine.Atlas.Edit().Do(atlas.Command{Leave: []string{name}}) == nil {
		t.Error("the only keeper may leave")
	}
}

func TestKeepersWaitForEveryNamedSuccessor(t *testing.T) {
	f := newFixture().withAuthority()
	f.machine.Atlas.Proxy(4).State = atlas.Absent
	_ = f.change(atlas.AuthorityChange{NameKeepers: &atlas.KeeperNames{"proxy-2", "proxy-4"}})
	f.settleKeepers()
	f.expectKeepers(t, "while one that is named is absent", "[{1 keeping} {3 keeping} {5 keeping} {2 keeping}]")
	f.machine.Atlas.Proxy(4).State = atlas.Up
	f.settleKeepers()
	f.expectKeepers(t, "once it is back", "[{2 keeping} {4 keeping}]")
}

// A proxy that has been removed erases its keys.
func TestTheLastCopyOfAKeyDoesNotLeave(t *testing.T) {
	for name, silent := range map[string]object.ProxyID{"however long it waits": 0, "though it falls silent": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFixture().withAuthority()
			f.machine.Atlas.Voters = nil
			_ = f.change(atlas.AuthorityChange{NameKeepers: &atlas.KeeperNames{"proxy-2"}})
			f.settleKeepers()
			_ = f.change(atlas.AuthorityChange{NameKeepers: &atlas.KeeperNames{"proxy-4"}})
			f.machine.Atlas.Proxy(2).State = atlas.Leaving
			wait := func() *atlas.Atlas {
				f.env.Now += f.machine.Atlas.Settings.RetireAfter + time.Second
				f.allReportBut(silent)
				f.agree(planKeepers)
				return f.agree(func(p *plan) { updateProxy(p, p.next.Proxy(2)) })
			}
			wait()
			if a := wait(); a.Authorities[0].KeyLost(a.Roster()) {
				t.Fatal("the key has left before its successor could fetch it")
			}
			f.settleKeepers()
			if state := wait().Proxy(2).State; state != atlas.Removed {
				t.Errorf("having passed the key on, it is %v", state)
			}
		})
	}
}

func TestARotationFinishesOnlyOnceItsKeyIsKept(t *testing.T) {
	f := newFixture().withAuthority()
	_ = f.change(atlas.AuthorityChange{Begin: 1})
	next := f.agree(planKeepers).NextAuthority().Began
	f.machine.Atlas.Tokens = []atlas.Token{{Name: "admin"}, {Name: "old", Pins: atlas.FirstAuthority}, {Name: "new", Pins: next}}
	for _, keeper := range []object.ProxyID{1, 3, 5} {
		_ = f.change(atlas.AuthorityChange{Begin: 1}) // a repeat changes nothing
		if f.change(atlas.AuthorityChange{Finish: next}) == nil {
			t.Fatalf("it finished before proxy %d had the key", keeper)
		}
		f.obey(keeper)
	}
	for range 2 {
		if err := f.change(atlas.AuthorityChange{Finish: next}); err != nil {
			t.Fatal(err)
		}
	}
	if f.change(atlas.AuthorityChange{Cancel: next}) == nil {
		t.Error("a finished rotation was cancelled")
	}
	a := f.machine.Atlas
	if len(a.Authorities) != 1 || string(a.Authorities[0].Certificate) != "made by 1" || len(a.Tokens) != 2 || a.Tokens[1].Name != "new" {
		t.Errorf("the authorities are %v and the tokens %v", a.Authorities, a.Tokens)
	}
}

// Proxies fall silent, return and obey at random, while an operator names keepers and rotates.
func TestNoChangeOfKeepersLosesTheKey(t *testing.T) {
	for seed := range uint64(50) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture().withAuthority()
		for range 300 {
			a := f.agree(planKeepers)
			switch p := &a.Proxies[random.IntN(len(a.Proxies))]; random.IntN(10) {
			case 0, 1, 2:
				p.State = []atlas.ProxyState{atlas.Up, atlas.Up, atlas.Down, atlas.Absent}[random.IntN(4)]
			case 3:
				_ = f.change(atlas.AuthorityChange{NameKeepers: new(atlas.KeeperNames{p.Name}[:random.IntN(2)])})
			case 4:
				_ = f.change(atlas.AuthorityChange{Begin: 1})
				_ = f.change(atlas.AuthorityChange{Finish: f.machine.Atlas.NextAuthority().Began})
			default:
				f.obey(p.ID)
			}
			if a = f.machine.Atlas; slices.ContainsFunc(a.Authorities, func(ca atlas.Authority) bool { return ca.KeyLost(a.Roster()) }) {
				t.Fatalf("seed %d lost a key: %v", seed, a.Authorities)
			}
		}
	}
}
