package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
)

// firstCertificateWait is how long a client's handshake waits for a proxy that has just joined.
const firstCertificateWait = 3 * time.Second

// Certificate is what an authority has signed for a proxy.
type Certificate struct {
	Authority []byte   `json:"authority"`
	DER       []byte   `json:"der"`
	Hosts     []string `json:"hosts"`

	leaf *x509.Certificate // set by Identity.Accept
}

// Accept checks a certificate, and from then on shows it in place of any other from its authority.
func (i *Identity) Accept(c Certificate) (err error) {
	if c.leaf, err = i.check(c); err != nil {
		return err
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	if len(i.certificates) == 0 {
		close(i.certified)
	}
	// One from a former authority stays until the current has signed, for clients that still trust it.
	hasCurrent := len(i.atlas.Authorities) > 0 && (c.from(i.atlas.Authorities[0]) || find(i.certificates, i.atlas.Authorities[0]) != nil)
	outdated := func(old Certificate) bool {
		return bytes.Equal(old.Authority, c.Authority) || hasCurrent && !slices.ContainsFunc(i.atlas.Authorities, old.from)
	}
	i.certificates = append(slices.DeleteFunc(slices.Clone(i.certificates), outdated), c)
	return nil
}

func (i *Identity) check(c Certificate) (*x509.Certificate, error) {
	leaf, err := x509.ParseCertificate(c.DER)
	if err != nil {
		return nil, err
	}
	if !certifies(c.Authority, leaf, i.self) {
		return nil, errors.New("that is not the authority's certificate for this proxy")
	}
	return leaf, nil
}

func (c Certificate) from(ca atlas.Authority) bool { return bytes.Equal(c.Authority, ca.Certificate) }

func find(certificates []Certificate, ca atlas.Authority) *Certificate {
	at := slices.IndexFunc(certificates, func(c Certificate) bool { return c.from(ca) })
	if at < 0 {
		return nil
	}
	return &certificates[at]
}

func (i *Identity) setTime(now time.Time) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.now = now
}

// serving picks the certificate for clients, or returns nil. They may not know the next authority
// before its rotation is finished, so that one's is shown only for want of a better.
func (i *Identity) serving() *Certificate {
	i.mu.Lock()
	a, certificates, now := i.atlas, i.certificates, i.now
	i.mu.Unlock()
	var expired *Certificate
	for _, ca := range published(a) {
		switch c := find(certificates, ca); {
		case c == nil:
		case now.Before(c.leaf.NotAfter):
			return c
		case expired == nil:
			expired = c
		}
	}
	if expired == nil && len(certificates) > 0 {
		return &certificates[len(certificates)-1]
	}
	return expired
}

// APIConfig is the TLS configuration for serving clients, who verify it against TrustFile.
// Each handshake gets the certificate that is right at that moment.
func (i *Identity) APIConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		select {
		case <-i.certified:
		case <-time.After(firstCertificateWait):
			return nil, errors.New("no keeper has given this proxy a certificate yet")
		}
		c := i.serving()
		return &tls.Certificate{Certificate: [][]byte{c.DER}, Leaf: c.leaf, PrivateKey: i.key.private}, nil
	}}
}
