package atlas

import (
	"errors"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/object"
)

// Authority is the public half of a certificate authority. Its key is never in the atlas:
// only its keepers have that, in a file.
type Authority struct {
	// Began is the version that asked for it, which also serves as its ID.
	Began   Version
	BeganAt object.Millis
	// Certificate is in DER, and opaque to the core. It is empty until a keeper has made the key.
	Certificate []byte
	// Keepers has every proxy on whose disk the key may be. A proxy is listed before it is
	// given the key, and until it says that it has erased it.
	Keepers []Keeper
}

// FirstAuthority is the ID of the authority with which a cluster is created.
const FirstAuthority Version = 1

// Keeper is a proxy that may have an authority's key.
type Keeper struct {
	Proxy object.ProxyID
	State KeeperState
}

// KeeperState is how far a keeper has got.
type KeeperState uint8

// The states of a keeper. A dismissed one never becomes anything else, so a proxy can erase
// the key on the word of any atlas, however old, without others counting on its copy.
const (
	Fetching  KeeperState = iota // it should get the key, or make it if there is none yet
	Keeping                      // it has said that the key is on its disk
	Dismissed                    // it should erase the key
)

func (s KeeperState) String() string {
	return [...]string{"fetching", "keeping", "dismissed"}[min(s, Dismissed)]
}

// AuthorityChange is a command about the certificate authorities. Exactly one field is set.
type AuthorityChange struct {
	// Begin, the time now, asks for a next authority unless there is one.
	Begin object.Millis
	// Finish names the next authority, which becomes the only one. Cancel drops it.
	Finish, Cancel Version
	// NameKeepers replaces Atlas.KeeperNames.
	NameKeepers *KeeperNames
	Report      *KeyReport
}

// KeeperNames are the proxies that an operator wants as keepers. None leaves the choice to the controller.
type KeeperNames []string

// KeyReport is a keeper's word on what its disk has.
type KeyReport struct {
	Authority Version
	Proxy     object.ProxyID
	// Certificate is the one whose key it has, or empty.
	Certificate []byte
}

// Authority finds an authority by its ID, or returns nil.
func (a *Atlas) Authority(began Version) *Authority {
	return find(a.Authorities, func(ca *Authority) bool { return ca.Began == began })
}

// NextAuthority is the one to which the cluster is rotating, or nil.
func (a *Atlas) NextAuthority() *Authority {
	if len(a.Authorities) < 2 {
		return nil
	}
	return &a.Authorities[1]
}

// Keeper finds a proxy among the keepers, or returns nil.
func (ca *Authority) Keeper(id object.ProxyID) *Keeper {
	return find(ca.Keepers, func(k *Keeper) bool { return k.Proxy == id })
}

// Entrusts reports whether a proxy should have the key.
func (ca *Authority) Entrusts(id object.ProxyID) bool {
	k := ca.Keeper(id)
	return k != nil && k.State != Dismissed
}

// Keeping lists the proxies that have the key and are in no worse a state than worst.
func (ca *Authority) Keeping(roster Roster, worst ProxyState) (ids []object.ProxyID) {
	for _, k := range ca.Keepers {
		if k.State == Keeping && roster.proxy(k.Proxy).State <= worst {
			ids = append(ids, k.Proxy)
		}
	}
	return ids
}

// KeyLost reports whether it has a key, but no member of the cluster is known to have it.
func (ca *Authority) KeyLost(roster Roster) bool {
	return len(ca.Certificate) > 0 && len(ca.Keeping(roster, Leaving)) == 0
}

func (a editor) changeAuthority(c *AuthorityChange) error {
	switch {
	case len(a.Authorities) == 0:
		return errors.New("this cluster has no certificate authority")
	case c.Begin != 0:
		if a.NextAuthority() == nil {
			a.Authorities = append(a.Authorities, Authority{Began: a.Version, BeganAt: c.Begin})
		}
	case c.Finish != 0:
		return a.finishRotation(c.Finish)
	case c.Cancel != 0:
		return a.cancelRotation(c.Cancel)
	case c.NameKeepers != nil:
		return a.nameKeepers(*c.NameKeepers)
	case c.Report != nil:
		a.hearKeeper(c.Report)
	}
	return nil
}

func (a editor) finishRotation(began Version) error {
	next := a.NextAuthority()
	switch {
	case a.Authorities[0].Began == began:
		return nil
	case next == nil || next.Began != began:
		return errors.New("that rotation has been cancelled")
	case !a.keptSafely(next):
		return errors.New("the next authority's key has not reached its keepers yet")
	}
	a.dropAuthority(0)
	return nil
}

// keptSafely reports whether a keeper that is up has the key, and no other that is up still lacks it.
func (a editor) keptSafely(ca *Authority) bool {
	lacks := func(k Keeper) bool { return k.State == Fetching && a.Proxy(k.Proxy).State == Up }
	return len(ca.Keeping(a.Roster(), Up)) > 0 && !slices.ContainsFunc(ca.Keepers, lacks)
}

func (a editor) cancelRotation(began Version) error {
	if a.Authorities[0].Began == began {
		return errors.New("that rotation has been finished")
	}
	if a.Authority(began) != nil {
		a.dropAuthority(1)
	}
	return nil
}

// dropAuthority also revokes the join tokens that pin it. Whoever has its key could have
// posed as the cluster, and been shown them.
func (a editor) dropAuthority(i int) {
	began := a.Authorities[i].Began
	a.Authorities = slices.Delete(a.Authorities, i, i+1)
	a.Tokens = slices.DeleteFunc(a.Tokens, func(t Token) bool { return t.Pins == began })
}

func (a editor) nameKeepers(names KeeperNames) error {
	for _, name := range names {
		if p := a.ProxyNamed(name); p == nil || p.State == Leaving {
			return fmt.Errorf("there is no proxy named %q, or it is leaving", name)
		}
	}
	a.KeeperNames = names
	return nil
}

// checkKeepersStay refuses to let the last of the keepers that an operator has named leave with the key.
func (a editor) checkKeepersStay(leaving []string) error {
	goes := func(name string) bool { return slices.Contains(leaving, name) }
	stays := func(name string) bool {
		p := a.ProxyNamed(name)
		return p != nil && p.State <= Down && !goes(name)
	}
	if slices.ContainsFunc(a.KeeperNames, goes) && !slices.ContainsFunc(a.KeeperNames, stays) {
		return errors.New("that would leave none of the named keepers of the certificate authority's key: first name others with fletch authority keepers")
	}
	return nil
}

// hearKeeper notes what a keeper has. Each keeper of a new authority makes a key, and the first to report wins.
func (a editor) hearKeeper(r *KeyReport) {
	ca := a.Authority(r.Authority)
	if ca == nil || ca.Keeper(r.Proxy) == nil {
		return
	}
	ca.Keepers = slices.Clone(ca.Keepers)
	switch k, has := ca.Keeper(r.Proxy), len(r.Certificate) > 0; {
	case k.State == Dismissed && !has:
		ca.Keepers = slices.DeleteFunc(ca.Keepers, func(k Keeper) bool { return k.Proxy == r.Proxy })
	case k.State == Dismissed:
	case !has:
		k.State = Fetching
	case len(ca.Certificate) == 0 || slices.Equal(ca.Certificate, r.Certificate):
		ca.Certificate = r.Certificate
		k.State = Keeping
	}
}
