package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"sync"
	"time"
)

const (
	servingLife = 30 * 24 * time.Hour
	renewBefore = 20 * 24 * time.Hour
)

// APIConfig is the TLS configuration for serving clients under some host names
// or addresses. Its certificate renews itself, with a fresh key, for as long as
// it is used. Clients verify it against CertificatePEM.
func (i *Identity) APIConfig(hosts ...string) *tls.Config {
	r := &renewer{identity: i, hosts: hosts, now: time.Now}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: r.certificate}
}

// renewer keeps a serving certificate fresh. Certificates are valid from dawn
// and replaced only by ones that last longer, so a jump of this proxy's clock
// in either direction leaves clients with one that they accept.
type renewer struct {
	identity *Identity
	hosts    []string
	now      func() time.Time

	mu      sync.Mutex
	current *tls.Certificate
	expires time.Time
}

func (r *renewer) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// Round drops the monotonic reading: expiry is a matter of wall time.
	if now := r.now().Round(0); now.Add(renewBefore).After(r.expires) {
		if err := r.renew(now.Add(servingLife)); err != nil {
			return nil, err
		}
	}
	return r.current, nil
}

func (r *renewer) renew(expires time.Time) error {
	key, err := NewKey()
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: r.identity.name},
		NotBefore: dawn, NotAfter: expires,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range r.hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := r.identity.ca.issue(template, key)
	if err != nil {
		return err
	}
	r.current, r.expires = &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key.private}, expires
	return nil
}
