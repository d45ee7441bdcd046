package client

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// echo starts a server with an authority of its own, which sends each request's body back as it arrives.
func echo(t *testing.T) (url, authority string) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: rand.Text()}, NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	der, _ := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		_ = control.EnableFullDuplex()
		for control.Flush() == nil {
			if _, err := io.CopyN(w, r.Body, 1); err != nil {
				return
			}
		}
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}

func TestEveryAuthorityOfAFileSavedOnWindowsIsTrusted(t *testing.T) {
	firstURL, first := echo(t)
	secondURL, second := echo(t)
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(first+second, "\n", "\r\n"))
	for form, text := range map[string]string{"a mark": "\ufeff" + first + second, "a mark on each": "\ufeff" + first + "\ufeff" + second, "UTF-16": utf16} {
		path, transport := filepath.Join(t.TempDir(), "ca.pem"), newTransport(nil)
		if err := errors.Join(os.WriteFile(path, []byte(text), 0o600), followTrustFile(transport, path, time.Second)); err != nil {
			t.Fatalf("%s: %v", form, err)
		}
		for _, url := range []string{firstURL, secondURL} {
			if response, err := (&http.Client{Transport: transport}).Get(url); err != nil {
				t.Errorf("%s: %v", form, err)
			} else {
				_ = response.Body.Close()
			}
		}
		transport.CloseIdleConnections()
	}
}

func TestConnectionsFollowTheTrustFile(t *testing.T) {
	oldURL, oldAuthority := echo(t)
	newURL, newAuthority := echo(t)
	path, transport := filepath.Join(t.TempDir(), "ca.pem"), newTransport(nil)
	trust := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	trust(oldAuthority)
	if err := followTrustFile(transport, path, time.Millisecond); err != nil {
		t.Fatal(err)
	}
	// open returns a function that tells whether a stream still works.
	open := func(url string) func() bool {
		body, feed := io.Pipe()
		t.Cleanup(func() { _ = feed.Close() })
		response, err := (&http.Client{Transport: transport}).Post(url, "", body)
		if err != nil {
			return func() bool { return false }
		}
		return func() bool {
			_, _ = feed.Write([]byte{1})
			_, err := response.Body.Read(make([]byte, 1))
			return err == nil
		}
	}

	oldWorks := open(oldURL)
	if open(newURL)() {
		t.Error("an authority that is not in the file was trusted")
	}
	trust("") // as while it is being copied
	if !open(oldURL)() {
		t.Error("an empty file was believed")
	}
	trust(oldAuthority + newAuthority)
	newWorks := open(newURL)
	if !oldWorks() || !newWorks() {
		t.Fatal("with both authorities in the file, a connection does not work")
	}
	trust(newAuthority)
	for deadline := time.Now().Add(20 * time.Second); oldWorks(); {
		if time.Now().After(deadline) {
			t.Fatal("a connection has outlived its authority")
		}
	}
	if !newWorks() || open(oldURL)() {
		t.Error("the new authority's connection was closed too, or the old is still trusted")
	}
}
