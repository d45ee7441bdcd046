package pki

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// A proxy that is restored from a copy has never heard of those that joined since, and they may be the
// only ones that remember a write. It must be able to tell them from intruders. The authority's signature
// would not do, since a removed keeper's disk can make that for any key.
//
// So the member that admits a proxy signs its key, and each proxy's own certificate has its lineage: its
// sponsor, that one's sponsor, and so on. Whoever admitted the first newcomer after a copy was a member
// in that copy. So each later lineage leads to a key that the copy trusts, and a removed key leads nowhere.

// longestLineage keeps a handshake within largestChain. A longer one is sent on request: see ReadLineage.
const longestLineage = 8

// These are in the arc that X.660 leaves for examples, since only proxies read them.
var (
	lineageExtension = asn1.ObjectIdentifier{2, 999, 1}
	// shortenedExtension says that the lineage goes on, and that the proxy's build can send all of it.
	shortenedExtension = asn1.ObjectIdentifier{2, 999, 2}
)

// Lineage is a proxy's sponsors, the latest first.
type Lineage []ancestor

// ancestor is a step in a lineage: a sponsor's key, and its signature of the step before.
type ancestor struct {
	Key        []byte
	Generation int64 // of the atlas, at that join
	Signature  []byte
}

func admissionDigest(key []byte, generation int64) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "fletch admits %x in generation %d", key, generation))
	return sum[:]
}

// Sponsor signs the key of a proxy that joins through this one. The result is nil until
// the cluster has formed, since the joins before that may be forgotten.
func (i *Identity) Sponsor(key []byte) (*atlas.Sponsorship, error) {
	a, _ := i.state()
	if a.Version < atlas.FirstReplicated {
		return nil, nil
	}
	signature, err := ecdsa.SignASN1(rand.Reader, i.key.private, admissionDigest(key, int64(a.Version.Generation())))
	return &atlas.Sponsorship{By: i.id, Signature: signature}, err
}

// lineageOf is empty if the proxy has no sponsor.
func lineageOf(a *atlas.Atlas, p *atlas.Proxy) (lineage Lineage) {
	for p.Sponsor != nil && p.Sponsor.By < p.ID && a.Proxy(p.Sponsor.By) != nil {
		sponsor := a.Proxy(p.Sponsor.By)
		lineage = append(lineage, ancestor{sponsor.PublicKey, int64(p.Joined.Generation()), p.Sponsor.Signature})
		p = sponsor
	}
	return lineage
}

// extensions is for a proxy's own certificate.
func (l Lineage) extensions() ([]pkix.Extension, error) {
	if len(l) == 0 {
		return nil, nil
	}
	der, err := asn1.Marshal(l[:min(len(l), longestLineage)])
	extensions := []pkix.Extension{{Id: lineageExtension, Value: der}}
	if len(l) > longestLineage {
		extensions = append(extensions, pkix.Extension{Id: shortenedExtension, Value: asn1.NullBytes})
	}
	return extensions, err
}

func extensionOf(state tls.ConnectionState, id asn1.ObjectIdentifier) []byte {
	if len(state.PeerCertificates) > 0 {
		for _, e := range state.PeerCertificates[0].Extensions {
			if e.Id.Equal(id) {
				return e.Value
			}
		}
	}
	return nil
}

// lineageIn is as much of the other end's lineage as a handshake shows.
func lineageIn(state tls.ConnectionState) (lineage Lineage) {
	if _, err := asn1.Unmarshal(extensionOf(state, lineageExtension), &lineage); err != nil || len(lineage) > longestLineage {
		return nil
	}
	return lineage
}

// unknownKey is the key of the other end of a finished handshake, or nil if an atlas has it.
func unknownKey(a *atlas.Atlas, state tls.ConnectionState) []byte {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 || a.Roster().HasKey(state.PeerCertificates[0].RawSubjectPublicKeyInfo) {
		return nil
	}
	return state.PeerCertificates[0].RawSubjectPublicKeyInfo
}

// latestKnown finds the first step whose key an atlas has, or returns -1.
func (l Lineage) latestKnown(a *atlas.Atlas) int {
	return slices.IndexFunc(l, func(step ancestor) bool { return a.Roster().HasKey(step.Key) })
}

// Sponsored reports whether the other end of a finished handshake proves there that it joined, though an atlas lacks its key.
func Sponsored(a *atlas.Atlas, state tls.ConnectionState) bool {
	return lineageIn(state).Proves(a, state)
}

// Proves is Sponsored, by this lineage. A join from before the atlas's last recovery
// proves nothing, since the recovery has given it up.
func (l Lineage) Proves(a *atlas.Atlas, state tls.ConnectionState) bool {
	key := unknownKey(a, state)
	if key == nil {
		return false
	}
	known := l.latestKnown(a)
	if known < 0 || pinned(a, l[known].Key).State == atlas.Removed {
		return false
	}
	for i := known; i >= 0; i-- { // from the known end, so that an intruder costs one verification
		signed := key
		if i > 0 {
			signed = l[i-1].Key
		}
		if l[i].Generation < int64(a.Version.Generation()) || !l[i].admitted(signed) {
			return false
		}
	}
	return true
}

func (s ancestor) admitted(key []byte) bool {
	parsed, _ := x509.ParsePKIXPublicKey(s.Key)
	public, isECDSA := parsed.(*ecdsa.PublicKey)
	return isECDSA && ecdsa.VerifyASN1(public, admissionDigest(key, s.Generation), s.Signature)
}
