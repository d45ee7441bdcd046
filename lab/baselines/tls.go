package baselines

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"
)

// authority signs the certificates of a baseline's servers. They use TLS wherever Fletch's proxies do.
type authority struct {
	identity
	dir string
}

// identity is a certificate and its key, and the files that they are in.
type identity struct {
	certificate       *x509.Certificate
	key               *ecdsa.PrivateKey
	certFile, keyFile string
}

func newAuthority(dir string) (*authority, error) {
	a := &authority{dir: dir}
	var err error
	a.identity, err = a.issue("authority")
	return a, err
}

// issue makes an identity for a server or client on the loopback address. The first is the authority's own.
func (a *authority) issue(name string) (identity, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return identity{}, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour),
		KeyUsage: x509.KeyUsageDigitalSignature, BasicConstraintsValid: true,
	}
	signer := a.identity
	if signer.key == nil {
		template.IsCA = true
		template.KeyUsage |= x509.KeyUsageCertSign
		signer = identity{certificate: template, key: key}
	}
	certDER, err1 := x509.CreateCertificate(rand.Reader, template, signer.certificate, key.Public(), signer.key)
	keyDER, err2 := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(err1, err2); err != nil {
		return identity{}, err
	}
	id := identity{key: key, certFile: filepath.Join(a.dir, name+".crt"), keyFile: filepath.Join(a.dir, name+".key")}
	id.certificate, err = x509.ParseCertificate(certDER)
	return id, errors.Join(err,
		os.WriteFile(id.certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644),
		os.WriteFile(id.keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
}
