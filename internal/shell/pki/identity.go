package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
)

// The protocols of the peer port, as TLS negotiates them.
const (
	PeerProtocol = "fletch-peer/" + format.Layout
	JoinProtocol = "fletch-join/" + format.Layout
)

// Identity is what a proxy shows to others: its key, and what the authorities have signed for it.
type Identity struct {
	id  object.ProxyID
	key *Key
	// self is signed by the proxy itself. It is all that a link needs, so links never wait for a keeper.
	self      *x509.Certificate
	lineage   Lineage
	certified chan struct{} // closed once there is a certificate

	mu           sync.Mutex
	atlas        *atlas.Atlas
	certificates []Certificate // at most one from each authority; never changed in place
	now          time.Time     // the cluster's, when the Renewer last looked
}

// NewIdentity makes the identity of the proxy that has a key in an atlas. It has no certificates yet.
func NewIdentity(key *Key, a *atlas.Atlas) (*Identity, error) {
	proxy := pinned(a, key.public)
	if proxy == nil {
		return nil, errors.New("this proxy's key is not in its atlas: empty the data folder to join afresh")
	}
	lineage := lineageOf(a, proxy)
	extensions, err := lineage.extensions()
	if err != nil {
		return nil, err
	}
	template := proxyTemplate(proxy, forever)
	template.ExtraExtensions = extensions
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.private.Public(), key.private)
	if err != nil {
		return nil, err
	}
	self, err := x509.ParseCertificate(der)
	return &Identity{id: proxy.ID, key: key, self: self, lineage: lineage, certified: make(chan struct{}), atlas: a}, err
}

// proxyTemplate is of no use for serving clients.
func proxyTemplate(proxy *atlas.Proxy, expires time.Time) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: proxy.Name, SerialNumber: strconv.FormatUint(uint64(proxy.ID), 10)},
		NotBefore: dawn, NotAfter: expires,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
}

// SetAtlas tells the identity which authorities there are now. Older versions are ignored.
func (i *Identity) SetAtlas(a *atlas.Atlas) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if a.Version > i.atlas.Version {
		i.atlas = a
	}
}

func (i *Identity) state() (*atlas.Atlas, []Certificate) {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.atlas, i.certificates
}

// chain has the proxy's own certificate, and then each authority's and what that has signed for it.
func (i *Identity) chain() [][]byte {
	a, certificates := i.state()
	chain := [][]byte{i.self.Raw}
	for _, ca := range published(a) {
		chain = append(chain, ca.Certificate)
		if c := find(certificates, ca); c != nil {
			chain = append(chain, c.DER)
		}
	}
	return chain
}

// ID is the proxy's ID.
func (i *Identity) ID() object.ProxyID { return i.id }

// PeerConfig is the TLS configuration for either end of one connection between
// proxies. Its handshake proves only that the other end has the key that it
// shows: nothing may be said or believed before Recognize has named it.
func (i *Identity) PeerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: i.chain(), PrivateKey: i.key.private}},
		NextProtos:         peerPortProtocols(),
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection:   checkChainSize,

		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// MostHostBytes bounds the hosts of a proxy's certificate. A handshake has them twice during a rotation, and is bounded too.
const MostHostBytes = 6 << 10

// largestChain is more than a member with the longest lineage shows during a rotation, beside its hosts.
const largestChain = 4 << 10

// checkChainSize refuses what no member shows, and would take many times its size for as long as it is kept parsed.
func checkChainSize(state tls.ConnectionState) error {
	size, uris := 0, 0
	for _, cert := range state.PeerCertificates {
		size += len(cert.Raw) - HostBytes(cert.DNSNames)
		for _, ip := range cert.IPAddresses {
			size -= len(ip) + hostOverhead
		}
		uris += len(cert.URIs)
	}
	if size > largestChain || uris > 0 {
		return errors.New("its certificates are not like a proxy's")
	}
	return nil
}

const hostOverhead = 2

// HostBytes is about how much room some hosts take in a certificate.
func HostBytes(hosts []string) (size int) {
	for _, host := range hosts {
		size += len(host) + hostOverhead
	}
	return size
}

// Standing is what an atlas says of the other end of a connection.
type Standing uint8

// The standings. Only a Member may speak as a proxy.
const (
	Stranger Standing = iota
	Member
	Removed
	// Newcomer says that it joined after this atlas was made. Anybody can say so: it is
	// a reason to look for a newer atlas, and no more.
	Newcomer
)

// Recognize names the other end of a finished handshake.
func Recognize(a *atlas.Atlas, state tls.ConnectionState) (object.ProxyID, Standing) {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return 0, Stranger
	}
	cert := state.PeerCertificates[0]
	id := claimedID(cert)
	switch p := a.Proxy(id); {
	case id == 0:
		return 0, Stranger
	case p == nil:
		return id, Newcomer
	case !bytes.Equal(p.PublicKey, cert.RawSubjectPublicKeyInfo):
		return 0, Stranger
	case p.State == atlas.Removed:
		return id, Removed
	default:
		return id, Member
	}
}

// Certified reports whether one of an atlas's authorities has signed the key and the ID that the
// other end of a finished handshake shows. It goes by no date.
func Certified(a *atlas.Atlas, state tls.ConnectionState) bool {
	return slices.ContainsFunc(published(a), func(ca atlas.Authority) bool { return certifiedBy(ca.Certificate, state.PeerCertificates) })
}

// longestChain is what a proxy shows during a rotation.
const longestChain = 5

func certifiedBy(authority []byte, chain []*x509.Certificate) bool {
	return len(chain) <= longestChain && slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return certifies(authority, c, chain[0]) })
}

// certifies reports whether c is an authority's certificate for the proxy that has signed self.
func certifies(authority []byte, c, self *x509.Certificate) bool {
	if claimedID(c) == 0 || claimedID(c) != claimedID(self) || !bytes.Equal(c.RawSubjectPublicKeyInfo, self.RawSubjectPublicKeyInfo) {
		return false
	}
	parent, err := x509.ParseCertificate(authority)
	return err == nil && c.CheckSignatureFrom(parent) == nil
}

// claimedID is 0 for anything but a proxy's certificate.
func claimedID(cert *x509.Certificate) object.ProxyID {
	id, err := strconv.ParseUint(cert.Subject.SerialNumber, 10, 32)
	if err != nil {
		return 0
	}
	return object.ProxyID(id)
}

func pinned(a *atlas.Atlas, public []byte) *atlas.Proxy {
	i := slices.IndexFunc(a.Proxies, func(p atlas.Proxy) bool { return bytes.Equal(p.PublicKey, public) })
	if i < 0 {
		return nil
	}
	return &a.Proxies[i]
}
