package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"time"

	"github.com/halden-market/fletch/internal/shell/pki"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

func (c *Config) ownCertificate() bool { return c.CertFile != "" || c.KeyFile != "" }

// clientTLS is how clients are served; nil means plain HTTP.
func (c *Config) clientTLS(identity *pki.Identity) (*tls.Config, error) {
	switch err := c.checkCertificate(); {
	case err != nil || c.PlainHTTP:
		return nil, err
	case c.ownCertificate():
		files := &certificateFiles{config: c}
		_, err := files.current(nil)
		return &tls.Config{GetCertificate: files.current, MinVersion: tls.VersionTLS12}, err
	}
	return identity.APIConfig(), nil
}

func (c *Config) checkCertificate() error {
	switch {
	case !c.ownCertificate():
		return nil
	case c.PlainHTTP:
		return errors.New("--plain-http and --tls-cert rule each other out")
	case c.CertFile == "" || c.KeyFile == "":
		return errors.New("--tls-cert and --tls-key go together")
	}
	if _, err := (&certificateFiles{config: c}).load(); err != nil {
		return fmt.Errorf("--tls-cert and --tls-key: %w", err)
	}
	return nil
}

// certifiedHosts are those under which the cluster's authority should let this proxy serve clients.
func (c *Config) certifiedHosts() ([]string, error) {
	if c.PlainHTTP || c.ownCertificate() {
		return nil, nil
	}
	u, err := url.Parse(c.Self.URL)
	if err != nil {
		return nil, err
	}
	return append([]string{u.Hostname(), "localhost", "127.0.0.1", "::1"}, c.TLSNames...), nil
}

const rereadEvery = 10 * time.Second

// certificateFiles rereads an operator's certificate, so that it can be renewed
// without a stop.
type certificateFiles struct {
	config *Config

	mu   sync.Mutex
	good *tls.Certificate
	read time.Time
}

func (f *certificateFiles) current(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.read) < rereadEvery {
		return f.good, nil
	}
	f.read = time.Now()
	certificate, err := f.load()
	switch {
	case err == nil:
		f.good = &certificate
	case f.good == nil:
		return nil, err
	default:
		f.config.Log.Warn("keeping the old certificate", "error", err)
	}
	return f.good, nil
}

func (f *certificateFiles) load() (tls.Certificate, error) {
	chain, noChain := plaintext.ReadPEM(f.config.CertFile)
	key, noKey := plaintext.ReadPEM(f.config.KeyFile)
	if err := errors.Join(noChain, noKey); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(chain, key)
}
