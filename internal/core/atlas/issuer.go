package atlas

import (
	"bytes"
	"fmt"
	"slices"
)

// Issuer is a service whose JWTs name users. Its keys are in the atlas, so that a proxy
// which restarts or joins has them without asking the issuer.
type Issuer struct {
	Name string
	// ID and Audiences are what a token must have as its "iss", and as one of its "aud".
	ID        string
	Audiences []string
	// Namespace sets its users apart from those of other issuers: see object.Subject.
	Namespace string
	// KeysURL is where Keys come from. It is empty if an admin has given them.
	KeysURL string
	Keys    []byte // a JWK set, of public keys only
	// Rate and Connections are those of each of its users, as in a Token.
	Rate, Connections int
	// Changed is the version in which this record last changed.
	Changed Version
}

// IssuerKeys are keys that have been fetched from an issuer.
type IssuerKeys struct {
	Name string
	Keys []byte
	// Replaces is the issuer's Changed from before the fetch.
	Replaces Version
}

// Issuer finds an issuer, or returns nil.
func (a *Atlas) Issuer(name string) *Issuer {
	return find(a.Issuers, func(i *Issuer) bool { return i.Name == name })
}

// checkNotOvertaken turns down a registration whose fetched keys may be older than the atlas's.
// A removed issuer leaves no record, so unless the name is this issuer's already, any change of the list counts.
func (a editor) checkNotOvertaken(fetched *Issuer) error {
	old := a.Issuer(fetched.Name)
	if (old == nil || old.ID != fetched.ID) && fetched.KeysURL != "" && a.Changed.Issuers > fetched.Changed {
		return fmt.Errorf("the issuers have changed while the keys of %s were being fetched: ask again", fetched.Name)
	}
	if old != nil && fetched.KeysURL != "" && old.Changed > fetched.Changed && !bytes.Equal(old.Keys, fetched.Keys) {
		return fmt.Errorf("the issuer %s has changed while its keys were being fetched: ask again", fetched.Name)
	}
	return nil
}

func (a editor) putIssuer(issuer Issuer) error {
	for _, other := range a.Issuers {
		switch {
		case other.Name == issuer.Name:
		case other.ID == issuer.ID:
			return fmt.Errorf("%q is registered already, as %s", issuer.ID, other.Name)
		case other.Namespace == issuer.Namespace:
			return fmt.Errorf("this issuer could pose as the users of %s: give it a namespace of its own", other.Name)
		}
	}
	issuer.Changed = a.Version
	if old := a.Issuer(issuer.Name); old != nil {
		*old = issuer
	} else {
		a.Issuers = append(a.Issuers, issuer)
	}
	return nil
}

// setKeys turns down a fetch that has been overtaken, which could bring back a withdrawn key.
func (a editor) setKeys(fetched *IssuerKeys) error {
	issuer := a.Issuer(fetched.Name)
	if issuer == nil || issuer.Changed != fetched.Replaces {
		return fmt.Errorf("the issuer %s has changed since these keys were fetched", fetched.Name)
	}
	issuer.Keys = fetched.Keys
	issuer.Changed = a.Version
	return nil
}

func (a editor) removeIssuer(name string) {
	if a.Issuer(name) != nil {
		a.Changed.Issuers = a.Version // Stamp comes too late for a registration in this same version
	}
	a.Issuers = slices.DeleteFunc(a.Issuers, func(i Issuer) bool { return i.Name == name })
}

// CORS says which web pages may call the API from a browser.
type CORS struct {
	Origins []string // like "https://shop.example", or "*" for all
}
