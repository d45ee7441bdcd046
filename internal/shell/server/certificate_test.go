package server

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev/loopback"
	"github.com/halden-market/fletch/internal/shell/plaintext/saved"
)

const shopHost = "fletch.example.net"

// signed is a certificate that has nothing to do with a cluster's authority.
type signed struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// sign makes a certificate, which is its own issuer if there is no other.
func sign(t *testing.T, name string, issuer *signed) *signed {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour),
		IsCA: name != shopHost, BasicConstraintsValid: true,
	}
	issuer = cmp.Or(issuer, &signed{template, key})
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key.Public(), issuer.key)
	check(t, err)
	cert, err := x509.ParseCertificate(der)
	check(t, err)
	return &signed{cert, key}
}

func writeChain(t *testing.T, path string, chain ...*signed) {
	var text []byte
	for _, s := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.cert.Raw})...)
	}
	check(t, os.WriteFile(path, text, 0o600))
}

func writeKey(t *testing.T, path string, s *signed) {
	der, err := x509.MarshalPKCS8PrivateKey(s.key)
	check(t, err)
	check(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func withOwnCertificate(t *testing.T) Config {
	dir := t.TempDir()
	return Config{
		Dir: filepath.Join(dir, "data"), CertFile: filepath.Join(dir, "fullchain.pem"), KeyFile: filepath.Join(dir, "privkey.pem"),
		Log: slog.New(slog.DiscardHandler),
	}
}

func TestClientsAreServedTheOperatorsChain(t *testing.T) {
	config := withOwnCertificate(t)
	root := sign(t, "root", nil)
	intermediate := sign(t, "intermediate", root)
	leaf := sign(t, shopHost, intermediate)
	writeChain(t, config.CertFile, leaf, intermediate)
	writeKey(t, config.KeyFile, leaf)

	config.Listen, config.PeerListen = loopback.ForTest(t), "127.0.0.1:0"
	bootstrapConfig, err := NewBootstrapConfig(atlas.DefaultSettings(), time.Hour)
	check(t, err)
	check(t, Bootstrap(config.Dir, atlas.JoinRequest{Name: "a", Region: "north", Addr: "127.0.0.1:1", URL: "https://" + shopHost}, bootstrapConfig))
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, config); stop() }()
	defer func() { stop(); check(t, <-ended) }()

	outside := &tls.Config{ServerName: shopHost, RootCAs: x509.NewCertPool()}
	outside.RootCAs.AddCert(root.cert)
	c, err := client.New(client.Config{URLs: []string{"https://" + config.Listen}, Token: bootstrapConfig.AdminToken, TLS: outside})
	check(t, err)
	defer c.Close()
	_, err = c.ConfirmDisk(ctx, "a")
	check(t, err)
	if tokens, err := c.Tokens(ctx); len(tokens) != 2 {
		t.Fatalf("a client that trusts only the operator's root got %v, %v", tokens, err)
	}
	inside, err := bootstrapConfig.ClientTLS()
	check(t, err)
	_, err = tls.Dial("tcp", config.Listen, inside)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); !untrusted {
		t.Errorf("a client that trusts only the cluster's authority got %v", err)
	}
}

func TestARenewedCertificateIsServedOnceItsKeyIsThereToo(t *testing.T) {
	config := withOwnCertificate(t)
	files := &certificateFiles{config: &config}
	expect := func(when string, want *signed) {
		t.Helper()
		files.read = files.read.Add(-rereadEvery)
		if got, err := files.current(nil); err != nil || !got.Leaf.Equal(want.cert) {
			t.Errorf("%s, the wrong certificate is served, or none: %v", when, err)
		}
	}
	old, renewed := sign(t, shopHost, nil), sign(t, shopHost, nil)
	writeChain(t, config.CertFile, old)
	writeKey(t, config.KeyFile, old)
	expect("at first", old)
	writeChain(t, config.CertFile, renewed)
	expect("halfway through a renewal", old)
	writeKey(t, config.KeyFile, renewed)
	expect("after the renewal", renewed)
	check(t, os.Remove(config.CertFile))
	expect("without the file", renewed)
}

func TestACertificateAndItsKeyAreReadHoweverTheyWereSaved(t *testing.T) {
	config, issuer := withOwnCertificate(t), sign(t, "issuer", nil)
	leaf := sign(t, shopHost, issuer)
	writeChain(t, config.CertFile, leaf, issuer)
	writeKey(t, config.KeyFile, leaf)
	chain, noChain := os.ReadFile(config.CertFile)
	key, noKey := os.ReadFile(config.KeyFile)
	check(t, errors.Join(noChain, noKey))
	saved.Each(t, "both.pem", string(chain)+"\ufeff"+string(key), func(t *testing.T, path string) {
		files := &certificateFiles{config: &Config{CertFile: path, KeyFile: path}}
		if got, err := files.current(nil); err != nil || !got.Leaf.Equal(leaf.cert) || len(got.Certificate) != 2 {
			t.Errorf("the chain is not served whole: %v", err)
		}
	})
}

func TestAMistakeInTheCertificatesFlagsIsExplained(t *testing.T) {
	for want, config := range map[string]Config{
		"--tls-cert and --tls-key go together": {CertFile: "fullchain.pem"},
		"--tls-cert and --tls-key: open":       {CertFile: "missing.pem", KeyFile: "missing.pem"},
		"rule each other out":                  {CertFile: "fullchain.pem", KeyFile: "privkey.pem", PlainHTTP: true},
	} {
		if _, err := config.clientTLS(nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
