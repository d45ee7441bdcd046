// Package pki decides who is who.
//
// A proxy is its key: only the key that the atlas pins may speak as it, until
// the atlas says that it was removed. No date takes part in that, so a wall
// clock that jumps cannot break a link. The certificate authority is for those
// who have no atlas to go by, which are clients and proxies that are joining.
// Its key is in the atlas, so every proxy renews its own certificates and needs
// nobody's help. An atlas is therefore a secret, and never shown to a client.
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
	"encoding/pem"
	"errors"
	"fmt"
	"time"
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

// authority is a decoded atlas.Authority: a certificate and its key, as PEM.
type authority struct {
	cert *x509.Certificate
	key  *Key
}

// NewAuthority makes the certificate authority of a new cluster, for atlas.Bootstrap.
func NewAuthority() ([]byte, error) {
	key, err := NewKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Fletch cluster " + rand.Text()[:8]},
		NotBefore: dawn, NotAfter: forever,
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.private.Public(), key.private)
	if err != nil {
		return nil, fmt.Errorf("making the certificate authority: %w", err)
	}
	return append(pem.EncodeToMemory(&pem.Block{Type: pemCertificate, Bytes: der}), key.pem...), nil
}

// CertificatePEM is the public half of an atlas.Authority, which clients trust.
func CertificatePEM(encoded []byte) ([]byte, error) {
	ca, err := parseAuthority(encoded)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: pemCertificate, Bytes: ca.cert.Raw}), nil
}

func parseAuthority(encoded []byte) (*authority, error) {
	block, rest := pem.Decode(encoded)
	if block == nil {
		return nil, errors.New("the atlas has no certificate authority")
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("the certificate authority: %w", err)
	}
	key, err := parseKey(rest)
	if err != nil {
		return nil, fmt.Errorf("the certificate authority's key: %w", err)
	}
	return &authority{cert, key}, nil
}

func (ca *authority) issue(template *x509.Certificate, to *Key) ([]byte, error) {
	template.KeyUsage = x509.KeyUsageDigitalSignature
	der, err := x509.CreateCertificate(rand.Reader, template, ca.cert, to.private.Public(), ca.key.private)
	if err != nil {
		return nil, fmt.Errorf("issuing a certificate: %w", err)
	}
	return der, nil
}

func fingerprint(ca *x509.Certificate) [sha256.Size]byte { return sha256.Sum256(ca.Raw) }

// generate uses P-256 because browsers, which show the console, refuse Ed25519.
func generate() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }
