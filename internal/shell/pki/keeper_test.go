package pki

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const day = 24 * time.Hour

// world is three proxies, of which the first is the keeper. A test plays the controller.
type world struct {
	t       *testing.T
	atlas   *atlas.Atlas
	now     time.Time
	proxies []*proxy
	first   Authority
}

type proxy struct {
	*world
	dir      string
	key      *Key
	identity *Identity
	keeper   *Keeper
	renewer  *Renewer
	stale    *atlas.Atlas // in place of the world's
	drift    time.Duration
	down     bool
}

func (p *proxy) Now() time.Time { return p.now.Add(p.drift) }

func (p *proxy) Atlas() *atlas.Atlas {
	if p.stale != nil {
		return p.stale
	}
	return p.atlas
}

func (p *proxy) Report(r *atlas.KeyReport) error {
	p.change(atlas.AuthorityChange{Report: r})
	return nil
}

func (p *proxy) Ask(_ context.Context, id object.ProxyID, question []byte) ([]byte, error) {
	if other := p.proxies[id-1]; !other.down {
		return other.keeper.Answer(other.Atlas(), p.identity.id, question), nil
	}
	return nil, errors.New("it is down")
}

func newWorld(t *testing.T) (w *world, first, second, third *proxy) {
	return newWorldAt(t, time.Now())
}

func newWorldAt(t *testing.T, now time.Time) (w *world, first, second, third *proxy) {
	w = &world{t: t, now: now, first: must(NewAuthority())}
	for i := range 3 {
		p := &proxy{world: w, dir: t.TempDir(), key: must(NewKey())}
		w.proxies = append(w.proxies, p)
		who := atlas.JoinRequest{Name: fmt.Sprint("p-", i), Region: "a", PublicKey: p.key.Public()}
		if i == 0 {
			w.atlas = atlas.Bootstrap(who, atlas.DefaultSettings(), w.first.Certificate)
			must(0, KeepFirstKey(p.dir, w.first))
		} else {
			w.edit(func(a *atlas.Atlas) { must(0, a.Do(atlas.Command{Join: &who})) })
		}
		p.restart("shop.example")
	}
	w.work()
	return w, w.proxies[0], w.proxies[1], w.proxies[2]
}

func (p *proxy) restart(hosts ...string) {
	p.identity = must(NewIdentity(p.key, p.Atlas()))
	p.keeper = must(NewKeeper(p.identity.id, p.dir, p, slog.New(slog.DiscardHandler)))
	p.renewer = NewRenewer(p.identity, p.keeper, hosts)
}

func (w *world) edit(change func(*atlas.Atlas)) {
	w.atlas = w.atlas.Edit()
	change(w.atlas)
}

func (w *world) change(c atlas.AuthorityChange) {
	w.edit(func(a *atlas.Atlas) { must(0, a.Do(atlas.Command{Authority: &c})) })
}

// plan sets a proxy's state as a keeper of the newest authority.
func (w *world) plan(p *proxy, state atlas.KeeperState) {
	w.edit(func(a *atlas.Atlas) {
		ca := &a.Authorities[len(a.Authorities)-1]
		others := slices.DeleteFunc(slices.Clone(ca.Keepers), func(k atlas.Keeper) bool { return k.Proxy == p.identity.id })
		ca.Keepers = append(others, atlas.Keeper{Proxy: p.identity.id, State: state})
	})
}

// work lets each proxy that is up do all that it can.
func (w *world) work() {
	for range 2 {
		for _, p := range w.proxies {
			if !p.down {
				_ = p.keeper.Tend(w.t.Context())
				_ = p.renewer.Renew(w.t.Context())
			}
		}
	}
}

func (p *proxy) keyFile() string {
	text, _ := os.ReadFile(filepath.Join(p.dir, AuthorityKeyFile))
	return strings.ReplaceAll(string(text), `\n`, "\n")
}

func (p *proxy) trustedBy(trustFile []byte, host string) bool {
	_, err := shake(p.t, clientOf(trustFile, host, p.now), p.identity.APIConfig())
	return err == nil
}

func TestOnlyKeepersGetTheKey(t *testing.T) {
	w, first, second, third := newWorld(t)
	if _, err := askKeepers(t.Context(), third, w.atlas, 3, question{Authority: atlas.FirstAuthority, WantsKey: true}); err == nil {
		t.Error("a proxy that is no keeper was given the key")
	}
	w.plan(second, atlas.Fetching)
	w.work()
	w.plan(first, atlas.Dismissed)
	if _, err := askKeepers(t.Context(), first, w.atlas, 1, question{Authority: atlas.FirstAuthority, WantsKey: true}); err == nil {
		t.Error("a dismissed keeper was given the key")
	}
	w.work()
	if keepers := w.atlas.Authorities[0].Keepers; !slices.Equal(keepers, []atlas.Keeper{{Proxy: 2, State: atlas.Keeping}}) {
		t.Errorf("the keepers are %v", keepers)
	}
	if first.keyFile() != "" || !strings.Contains(second.keyFile(), w.first.Key) || third.keyFile() != "" {
		t.Error("the key is not on the second proxy alone")
	}
	if bytes.Contains(wire.Append(nil, w.atlas), []byte(pemKey)) {
		t.Error("the key is in the atlas")
	}
}

func TestAnOldAtlasErasesNoKey(t *testing.T) {
	w, first, second, _ := newWorld(t)
	old := w.atlas
	w.plan(second, atlas.Fetching)
	w.work()
	w.plan(first, atlas.Dismissed)
	w.work()
	second.stale = old
	second.restart()
	w.work()
	if second.keyFile() == "" {
		t.Error("the last copy of the key was erased")
	}
}

func TestADamagedKeyIsFetchedAgain(t *testing.T) {
	w, _, second, _ := newWorld(t)
	w.plan(second, atlas.Fetching)
	w.work()
	must(0, os.Truncate(filepath.Join(second.dir, AuthorityKeyFile), 300))
	second.restart()
	must(0, second.keeper.Tend(t.Context()))
	if state := w.atlas.Authorities[0].Keeper(2).State; state != atlas.Fetching {
		t.Errorf("the atlas has it as %v", state)
	}
	w.work()
	if !strings.Contains(second.keyFile(), w.first.Key) || w.atlas.Authorities[0].Keeper(2).State != atlas.Keeping {
		t.Error("it does not have the key again")
	}
}

func TestClientsSeeTheNextAuthorityOnlyOnceTheRotationIsFinished(t *testing.T) {
	w, first, second, third := newWorld(t)
	old := TrustFile(w.atlas)
	w.change(atlas.AuthorityChange{Begin: 1})
	w.plan(first, atlas.Fetching)
	w.plan(second, atlas.Fetching)
	second.stale = w.atlas // so that both make a key
	third.down = true
	w.work()
	second.stale = nil
	w.work()
	next := w.atlas.NextAuthority()
	both, fresh := TrustFile(w.atlas), PEM(next.Certificate)
	if len(next.Keeping(w.atlas.Roster(), atlas.Up)) != 2 || !second.trustedBy(old, "shop.example") {
		t.Fatalf("the keepers are %v, or the old authority is no longer shown", next.Keepers)
	}

	w.change(atlas.AuthorityChange{Finish: next.Began})
	for _, p := range w.proxies {
		p.identity.SetAtlas(w.atlas)
		if !p.trustedBy(both, "shop.example") || p != third && !p.trustedBy(fresh, "shop.example") {
			t.Errorf("at the instant of finishing, proxy %d is not trusted", p.identity.id)
		}
	}
	w.work()
	first.down, third.down = true, false
	w.work()
	if !third.trustedBy(fresh, "shop.example") || third.trustedBy(old, "shop.example") {
		t.Error("a proxy that missed the rotation has not caught up")
	}
	if strings.Contains(first.keyFile(), w.first.Key) || strings.Count(second.keyFile(), "BEGIN") != 1 {
		t.Error("the old key, or the one that lost, is still on a disk")
	}
}

func TestCertificatesRenewThemselvesWhateverOneClockSays(t *testing.T) {
	w, first, second, _ := newWorld(t)
	for week := range 20 {
		w.now = w.now.Add(7 * day)
		first.drift = map[int]time.Duration{5: -year, 6: -year}[week]
		second.drift = map[int]time.Duration{10: -year, 15: year}[week]
		w.work()
		if !second.trustedBy(TrustFile(w.atlas), "shop.example") {
			t.Fatalf("in week %d it is not trusted", week)
		}
	}
}

func TestAJumpOfAllClocksLeavesCertificatesOfTheUsualLife(t *testing.T) {
	for name, jumps := range map[string][]time.Duration{"ahead and back": {10 * year, 0}, "twice ahead and back": {year, 10 * year, 0}, "behind": {-year}, "ahead and then behind": {10 * year, 0, -year}} {
		w, _, second, _ := newWorld(t)
		w.now = w.now.Add(11 * day)
		w.work()
		for _, jump := range jumps {
			for _, p := range w.proxies {
				p.drift = jump
			}
			w.work()
			second.restart("shop.example")
		}
		for _, p := range w.proxies {
			if left := p.identity.serving().leaf.NotAfter.Sub(w.now); left > certificateLife || left < renewBefore {
				t.Errorf("%s: the certificate of proxy %d lasts %d days", name, p.identity.id, left/day)
			}
		}
	}
}

// The cluster's time is 25 days behind the machine's. By that, its current certificate has ended and the next has not.
func TestAFastClockDoesNotShowTheNextAuthority(t *testing.T) {
	w, first, second, _ := newWorldAt(t, time.Now().Add(-34*day))
	old := TrustFile(w.atlas)
	w.now = w.now.Add(9 * day)
	w.change(atlas.AuthorityChange{Begin: 1})
	w.plan(first, atlas.Fetching)
	w.work()
	if !second.trustedBy(old, "shop.example") {
		t.Error("a client that has only the current authority is locked out")
	}
}

func TestARestartNeedsNoKeeperUnlessForNewNames(t *testing.T) {
	w, first, second, _ := newWorld(t)
	first.down = true
	w.now = w.now.Add(renewBefore)
	second.restart("shop.example", "new.example")
	if err := second.renewer.Renew(t.Context()); err == nil || !second.trustedBy(TrustFile(w.atlas), "shop.example") {
		t.Errorf("it has lost its certificate, or got one from nobody (%v)", err)
	}
	first.down = false
	w.work()
	if !second.trustedBy(TrustFile(w.atlas), "new.example") {
		t.Error("it has no certificate for its new name")
	}
}
