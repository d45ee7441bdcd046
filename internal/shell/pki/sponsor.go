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

// longestLineage keeps a handshake within largestChain.
const longestLineage = 8

// lineageExtension is in the arc that X.660 leaves for examples, since only proxies read it.
var lineageExtension = asn1.ObjectIdentifier{2, 999, 1}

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
	if a.Format.InUse < atlas.SponsorsSince || a.Version < atlas.FirstReplicated {
		return nil, nil
	}
	signature, err := ecdsa.SignASN1(rand.Reader, i.key.private, admissionDigest(key, int64(a.Version.Generation())))
	return &atlas.Sponsorship{By: i.id, Signature: signature}, err
}

// lineageOf is for a proxy's own certificate. It is empty if the proxy has no sponsor.
func lineageOf(a *atlas.Atlas, p *atlas.Proxy) ([]pkix.Extension, error) {
	var lineage []ancestor
	for len(lineage) < longestLineage && p.Sponsor != nil && a.Proxy(p.Sponsor.By) != nil {
		sponsor := a.Proxy(p.Sponsor.By)
		lineage = append(lineage, ancestor{sponsor.PublicKey, int64(p.Joined.Generation()), p.Sponsor.Signature})
		p = sponsor
	}
	if len(lineage) == 0 {
		return nil, nil
	}
	der, err := asn1.Marshal(lineage)
	return []pkix.Extension{{Id: lineageExtension, Value: der}}, err
}

func lineageIn(cert *x509.Certificate) (lineage []ancestor) {
	i := slices.IndexFunc(cert.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(lineageExtension) })
	if i < 0 {
		return nil
	}
	if _, err := asn1.Unmarshal(cert.Extensions[i].Value, &lineage); err != nil || len(lineage) > longestLineage {
		return nil
	}
	return lineage
}

// Sponsored reports whether the other end of a finished handshake proves that it joined, though an atlas lacks
// its key. A join from before the atlas's last recovery proves nothing, since the recovery has given it up.
func Sponsored(a *atlas.Atlas, state tls.ConnectionState) bool {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 || a.HasKey(state.PeerCertificates[0].RawSubjectPublicKeyInfo) {
		return false
	}
	self := state.PeerCertificates[0]
	lineage := lineageIn(self)
	known := slices.IndexFunc(lineage, func(step ancestor) bool { return a.HasKey(step.Key) })
	if known < 0 || pinned(a, lineage[known].Key).State == atlas.Removed {
		return false
	}
	for i := known; i >= 0; i-- { // from the known end, so that an intruder costs one verification
		signed := self.RawSubjectPublicKeyInfo
		if i > 0 {
			signed = lineage[i-1].Key
		}
		if lineage[i].Generation < int64(a.Version.Generation()) || !lineage[i].admitted(signed) {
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
