package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// trustFile makes TLS connections that go by what a file of authorities says now. It reads the
// file for each new connection, and periodically while any is open. A connection whose
// authority has left the file is closed, since it may lead to whoever stole that authority's key.
type trustFile struct {
	path   string
	base   *tls.Config
	every  time.Duration
	dialer net.Dialer

	mu       sync.Mutex
	text     string
	roots    *x509.CertPool
	open     map[*trustedConn]*x509.Certificate // the authority by which each was accepted
	watching bool
}

// trustedConn lies beneath TLS, to notice the end of a connection.
type trustedConn struct {
	net.Conn
	file *trustFile
}

func (c *trustedConn) Close() error {
	c.file.mu.Lock()
	delete(c.file.open, c)
	c.file.mu.Unlock()
	return c.Conn.Close()
}

// followTrustFile makes a transport's connections go by a file.
func followTrustFile(transport *http.Transport, path string, every time.Duration) error {
	f := &trustFile{path: path, base: &tls.Config{}, every: every, open: map[*trustedConn]*x509.Certificate{}}
	if transport.TLSClientConfig != nil {
		f.base = transport.TLSClientConfig
	}
	transport.DialTLSContext = whileWanted(f.dial)
	_, err := f.read()
	return err
}

// read returns the authorities to trust. A file that is missing or has none, as while it
// is being written, changes nothing.
func (f *trustFile) read() (*x509.CertPool, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	text, err := os.ReadFile(f.path)
	if err != nil || f.roots != nil && string(text) == f.text {
		return f.roots, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(withoutMarks(text)) {
		return f.roots, fmt.Errorf("%s has no certificate", f.path)
	}
	f.text = string(text)
	f.roots = roots
	for conn, authority := range f.open {
		if !f.trusts(authority) {
			_ = conn.Conn.Close()
		}
	}
	return roots, nil
}

// withoutMarks gives PEM as plain UTF-8. A byte order mark at the start of the file, or of any
// that was appended to it, would make the next certificate be skipped without an error.
func withoutMarks(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // these decoders never fail
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil)
}

func (f *trustFile) trusts(authority *x509.Certificate) bool {
	_, err := authority.Verify(x509.VerifyOptions{Roots: f.roots})
	return err == nil
}

func (f *trustFile) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	config := f.base.Clone()
	config.RootCAs, _ = f.read()
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	tcp, err := f.dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	conn := &trustedConn{tcp, f}
	secure := tls.Client(conn, config)
	if err = secure.HandshakeContext(ctx); err == nil {
		err = f.track(conn, secure.ConnectionState().VerifiedChains)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secure, nil
}

func (f *trustFile) track(conn *trustedConn, chains [][]*x509.Certificate) error {
	if len(chains) == 0 {
		return nil // Config.TLS has switched verification off
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	authority := chains[0][len(chains[0])-1]
	if !f.trusts(authority) {
		return fmt.Errorf("the proxy's certificate authority has just left %s", f.path)
	}
	f.open[conn] = authority
	if !f.watching {
		f.watching = true
		time.AfterFunc(f.every, f.watch)
	}
	return nil
}

func (f *trustFile) watch() {
	_, _ = f.read()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watching = len(f.open) > 0
	if f.watching {
		time.AfterFunc(f.every, f.watch)
	}
}
