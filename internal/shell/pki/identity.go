package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
	"strconv"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// The protocols of the peer port, as TLS negotiates them.
const (
	PeerProtocol = "fletch-peer/1"
	JoinProtocol = "fletch-join/1"
)

// Identity is what a proxy shows to others.
type Identity struct {
	id   object.ProxyID
	name string
	ca   *authority
	cert tls.Certificate
}

// NewIdentity makes the identity of the proxy that has a key in an atlas.
func NewIdentity(key *Key, a *atlas.Atlas) (*Identity, error) {
	self := pinned(a, key.public)
	if self == nil {
		return nil, errors.New("this proxy's key is not in its atlas: empty the data folder to join afresh")
	}
	ca, err := parseAuthority(a.Authority)
	if err != nil {
		return nil, err
	}
	der, err := ca.issue(&x509.Certificate{
		Subject:   pkix.Name{CommonName: self.Name, SerialNumber: strconv.FormatUint(uint64(self.ID), 10)},
		NotBefore: dawn, NotAfter: forever,
		// It never expires, so it must be of no use for serving clients.
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}, key)
	if err != nil {
		return nil, err
	}
	cert := tls.Certificate{Certificate: [][]byte{der, ca.cert.Raw}, PrivateKey: key.private}
	return &Identity{id: self.ID, name: self.Name, ca: ca, cert: cert}, nil
}

// ID is the proxy's ID.
func (i *Identity) ID() object.ProxyID { return i.id }

// PeerConfig is the TLS configuration for both ends of a connection between
// proxies. Its handshake proves only that the other end has the key that it
// shows: nothing may be said or believed before Recognize has named it.
func (i *Identity) PeerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{i.cert},
		NextProtos:         []string{PeerProtocol, JoinProtocol},
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,

		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// Standing is what an atlas says of the other end of a connection.
type Standing uint8

// The standings. Only a Member may speak as a proxy.
const (
	Stranger Standing = iota
	Member
	Removed
	// Newcomer has a certificate from the authority which says that it joined after this atlas was made.
	// That is a reason to look for a newer atlas but no proof, because a removed
	// proxy may have kept the authority's key.
	Newcomer
)

// Recognize names the other end of a finished handshake.
func (i *Identity) Recognize(a *atlas.Atlas, state tls.ConnectionState) (object.ProxyID, Standing) {
	if !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return 0, Stranger
	}
	cert := state.PeerCertificates[0]
	id := claimedID(cert)
	switch p := a.Proxy(id); {
	case id == 0:
		return 0, Stranger
	case p == nil && cert.CheckSignatureFrom(i.ca.cert) == nil:
		return id, Newcomer
	case p == nil || !bytes.Equal(p.PublicKey, cert.RawSubjectPublicKeyInfo):
		return 0, Stranger
	case p.State == atlas.Removed:
		return id, Removed
	default:
		return id, Member
	}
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
