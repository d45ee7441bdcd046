// Package pki decides who is who.
//
// A proxy is its key: only the key that the atlas pins may speak as it, until
// the atlas says that it was removed. No date and no authority takes part in that,
// so neither a clock that jumps nor a rotation can break a link.
//
// The certificate authority is for those who have no atlas to go by, which are
// clients and proxies that are joining. The atlas has only its certificate. Its key
// is with a few proxies (Keeper), from which the others get their certificates (Renewer).
//
// Clients and joining proxies prove themselves with tokens, which the atlas
// knows only by their hashes.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// The span of certificates whose dates should never matter. The end is RFC
// 5280's "no well-defined expiration".
var (
	dawn    = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)
	forever = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

const (
	pemCertificate = "CERTIFICATE"
	pemKey         = "PRIVATE KEY"
)

// certificateLife is how long clients accept a proxy's certificate.
const certificateLife = 30 * 24 * time.Hour

// Authority is a certificate authority with its key.
type Authority struct {
	Certificate []byte `json:"certificate"` // DER
	Key         string `json:"key"`         // PEM
}

// NewAuthority makes a certificate authority.
func NewAuthority() (Authority, error) {
	key, err := NewKey()
	if err != nil {
		return Authority{}, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Fletch cluster " + rand.Text()[:8]},
		NotBefore: dawn, NotAfter: forever,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.private.Public(), key.private)
	if err != nil {
		return Authority{}, fmt.Errorf("making the certificate authority: %w", err)
	}
	return Authority{der, string(key.pem)}, nil
}

func (ca Authority) parse() (*x509.Certificate, *Key, error) {
	cert, err := x509.ParseCertificate(ca.Certificate)
	if err != nil {
		return nil, nil, fmt.Errorf("the certificate authority: %w", err)
	}
	key, err := parseKey([]byte(ca.Key))
	if err != nil {
		return nil, nil, fmt.Errorf("the certificate authority's key: %w", err)
	}
	if !slices.Equal(key.public, cert.RawSubjectPublicKeyInfo) {
		return nil, nil, errors.New("that key is not the certificate authority's")
	}
	return cert, key, nil
}

// Certify signs a proxy's ID and pinned key, and the host names or addresses under which it
// serves clients. The certificate is valid from dawn, so that a client's slow clock does no harm.
func (ca Authority) Certify(proxy *atlas.Proxy, hosts []string, now time.Time) (Certificate, error) {
	parent, key, err := ca.parse()
	if err != nil {
		return Certificate{}, err
	}
	public, err := x509.ParsePKIXPublicKey(proxy.PublicKey)
	if err != nil {
		return Certificate{}, err
	}
	template := proxyTemplate(proxy, now.Add(certificateLife))
	for _, host := range hosts {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, public, key.private)
	if err != nil {
		return Certificate{}, fmt.Errorf("issuing a certificate: %w", err)
	}
	return Certificate{Authority: ca.Certificate, DER: der, Hosts: hosts}, nil
}

// PEM is a certificate as clients' files have it.
func PEM(der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: pemCertificate, Bytes: der}) }

// TrustFile is what clients should trust: the authority, and during a rotation also the next.
func TrustFile(a *atlas.Atlas) (file []byte) {
	for _, ca := range published(a) {
		file = append(file, PEM(ca.Certificate)...)
	}
	return file
}

// published leaves out a next authority whose key has not been made yet.
func published(a *atlas.Atlas) []atlas.Authority {
	if next := a.NextAuthority(); next != nil && len(next.Certificate) == 0 {
		return a.Authorities[:1]
	}
	return a.Authorities
}

// Fingerprint is the SHA-256 of a certificate, in hexadecimal.
func Fingerprint(der []byte) string {
	sum := sha256.Sum256(der)
	return hex.EncodeToString(sum[:])
}

// generate uses P-256 because browsers, which show the console, refuse Ed25519.
func generate() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }
