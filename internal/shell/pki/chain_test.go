package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"strings"
	"testing"
)

func TestAChainMayHaveManyHosts(t *testing.T) {
	key, err := generate()
	if err != nil {
		t.Fatal(err)
	}
	template := &x509.Certificate{DNSNames: slices.Repeat([]string{strings.Repeat("a", 38)}, MostHostBytes/40)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		t.Fatal(err)
	}
	if err := checkChainSize(tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert, cert}}); err != nil {
		t.Error(err)
	}
}

func TestAChainMayHaveManyAddresses(t *testing.T) {
	key := must(generate())
	template := &x509.Certificate{IPAddresses: slices.Repeat([]net.IP{net.ParseIP("2001:db8::1")}, 150)}
	cert := must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))))
	if err := checkChainSize(tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert, cert}}); err != nil {
		t.Error(err)
	}
}

func TestAChainMayNotBeLargeInOtherWays(t *testing.T) {
	cert := &x509.Certificate{Raw: make([]byte, largestChain/2+1)}
	if checkChainSize(tls.ConnectionState{PeerCertificates: []*x509.Certificate{cert, cert}}) == nil {
		t.Error("it is kept")
	}
}
