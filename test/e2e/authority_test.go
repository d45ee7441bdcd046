package e2e

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/pki"
)

// rotation is a cluster whose operator and clients share one trust file.
type rotation struct {
	*cluster
	file       string
	admin      terminal
	handshakes atomic.Int64
	// faulty excuses connections that fail for want of a proxy. Nothing excuses a bad certificate.
	faulty atomic.Bool
}

// startRotation makes every other client shake hands for each request, so that a bad moment cannot hide
// behind an open connection or a retry. The others keep their connections, and follow the file.
func startRotation(t *testing.T, regions int) *rotation {
	r := &rotation{cluster: start(t, dev.Options{Regions: regions, Proxies: 2, TLS: true, NoDelays: true}), file: filepath.Join(t.TempDir(), "ca.pem")}
	check(t, os.WriteFile(r.file, pki.PEM(r.Site.Bundle.Authority.Certificate), 0o600))
	r.admin = terminal{t: t, env: []string{"FLETCH_URL=" + r.Processes()[0].URL, "FLETCH_TOKEN=" + r.Token, "FLETCH_CA=" + r.file}}
	made := 0
	r.trust = func(config *client.Config) {
		made++
		config.CAFile = r.file
		if made%2 == 0 {
			config.Transport = r
		}
	}
	return r
}

func (r *rotation) RoundTrip(request *http.Request) (*http.Response, error) {
	text, _ := os.ReadFile(r.file)
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: trustOnly(text)}).RoundTrip(request)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if err != nil && request.Context().Err() == nil && (untrusted || !r.faulty.Load()) {
		r.t.Errorf("an attempt at %s failed: %v", request.URL, err)
	}
	r.handshakes.Add(1)
	return response, err
}

func trustOnly(authorities []byte) *tls.Config {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorities)
	return &tls.Config{RootCAs: roots}
}

func (r *rotation) run(command, says string) string {
	r.t.Helper()
	return r.admin.types(command+" --timeout "+longestWait.String(), 0, says)
}

func (r *rotation) authorities() (all client.Authorities) {
	r.t.Helper()
	check(r.t, json.Unmarshal([]byte(r.run("authority status --json", "current")), &all))
	return all
}

// adopt makes the lab's own requests and joins go by an authority.
func (r *rotation) adopt(ca client.Authority) {
	block, _ := pem.Decode([]byte(ca.Certificate))
	r.Site.Bundle.Authority = pki.Authority{Certificate: block.Bytes}
}

func (r *rotation) join(region string) *dev.Process {
	r.t.Helper()
	p, err := r.Join(region)
	check(r.t, err)
	return p
}

// awaitShown waits until some proxies show clients a certificate from an authority, and have that in their trust files.
func (r *rotation) awaitShown(ca client.Authority, proxies ...*dev.Process) {
	r.t.Helper()
	for _, p := range proxies {
		eventually(r.t, func() error {
			if text, _ := os.ReadFile(filepath.Join(p.Data, "ca.pem")); !strings.Contains(string(text), ca.Certificate) {
				return fmt.Errorf("the trust file of %s lacks the authority", p.Name)
			}
			return shows(p, ca)
		})
	}
}

func shows(p *dev.Process, ca client.Authority) error {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(p.URL, "https://"), trustOnly([]byte(ca.Certificate)))
	if err != nil {
		return fmt.Errorf("%s: %w", p.Name, err)
	}
	return conn.Close()
}

// key takes an authority's key from its first keeper's disk.
func (r *rotation) key(ca client.Authority) string {
	r.t.Helper()
	text, err := os.ReadFile(filepath.Join(r.Process(ca.Keepers[0].Name).Data, pki.AuthorityKeyFile))
	check(r.t, err)
	var kept []pki.Authority
	check(r.t, json.Unmarshal(text, &kept))
	return kept[slices.IndexFunc(kept, func(k pki.Authority) bool { return pki.Fingerprint(k.Certificate) == ca.Fingerprint })].Key
}

// awaitKeyOn waits until a key, as text or as bytes, is in the data folders and logs of just these proxies.
func (r *rotation) awaitKeyOn(key string, want ...string) {
	r.t.Helper()
	block, _ := pem.Decode([]byte(key))
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	check(r.t, err)
	raw, err := parsed.(*ecdsa.PrivateKey).Bytes()
	check(r.t, err)
	line := []byte(strings.Split(key, "\n")[2])
	eventually(r.t, func() error {
		var got []string
		for _, p := range r.Processes() {
			found := false
			search := func(path string, _ fs.DirEntry, _ error) error {
				text, _ := os.ReadFile(path)
				found = found || bytes.Contains(text, raw) || bytes.Contains(text, line)
				return nil
			}
			_ = errors.Join(filepath.WalkDir(p.Data, search), search(p.Log, nil, nil))
			if found {
				got = append(got, p.Name)
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			return fmt.Errorf("the key is on %v, not on %v", got, want)
		}
		return nil
	})
}

func TestARotationUnderLoadFailsNoOperation(t *testing.T) {
	t.Parallel()
	r := startRotation(t, 3)
	l := r.load()
	keepers := []string{"osaka-2", "tokyo-2"}
	old, oldKey := r.authorities().Current, r.Site.Bundle.Authority.Key
	r.run("authority keepers "+strings.Join(keepers, " "), "on its way")
	r.awaitKeyOn(oldKey, keepers...)

	r.admin.types("authority finish", 1, "no rotation is under way")
	r.run("authority rotate", "fletch authority finish")
	r.admin.types("authority finish", 1, "lock you out")
	next := *r.authorities().Next
	r.awaitKeyOn(r.key(next), keepers...)
	early := r.join("osaka") // with the old join token
	r.Site.Bundle.JoinToken = r.run("join-token", next.Fingerprint)
	r.awaitShown(old, early)
	l.progress()

	r.run("authority export "+r.file, next.Fingerprint)
	r.run("authority finish", next.Fingerprint)
	r.adopt(next)
	late := r.join("tokyo")
	r.awaitShown(next, r.Processes()...)
	l.progress()
	r.run("authority export "+r.file, "trusts "+next.Fingerprint+"\n")
	r.awaitKeyOn(oldKey)
	if tokens := r.run("token list", "admin"); strings.Contains(tokens, "first-join") || shows(late, old) == nil {
		t.Errorf("the old authority or its join token still counts:\n%s", tokens)
	}
	r.settle()
	l.finish()
	t.Logf("%d checked writes, as many reads, and %d handshakes", l.highest.Load(), r.handshakes.Load())
}

func briefly(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	t.Cleanup(cancel)
	return ctx
}

// slowRotation skips a test unless make rotation runs it.
func slowRotation(t *testing.T) {
	if os.Getenv("FLETCH_ROTATION") == "" {
		t.Skip("make rotation runs this")
	}
	t.Parallel()
}

func TestProxiesThatMissARotationCatchUp(t *testing.T) {
	slowRotation(t)
	r := startRotation(t, 5)
	r.faulty.Store(true)
	l, oldKey := r.load(), r.Site.Bundle.Authority.Key
	keepers := r.authorities().Current.Keepers
	dead, cutOff := r.Process(keepers[1].Name), r.Process(keepers[len(keepers)-1].Name)
	dead.Kill()
	check(t, r.Isolate(within(t), cutOff))

	r.run("authority rotate", "began")
	next := *r.authorities().Next
	r.run("authority export "+r.file, next.Fingerprint)
	r.run("authority finish", next.Fingerprint)
	l.progress()
	eventually(t, func() error {
		if _, err := r.at(cutOff.Name).Authorities(briefly(t)); err == nil || !strings.Contains(err.Error(), "may be behind") {
			return fmt.Errorf("asked what to trust, the proxy that is cut off says %v", err)
		}
		return nil
	})

	check(t, dead.Start())
	check(t, r.Heal(within(t), cutOff))
	r.adopt(next)
	r.awaitShown(next, r.Processes()...)
	r.awaitKeyOn(oldKey)
	r.run("authority export "+r.file, next.Fingerprint)
	r.settle()
	l.finish()
}

// The only keeper is broken into. So the key is both stolen and, once that proxy is shut out, lost.
func TestAStolenAndLostKeyIsReplaced(t *testing.T) {
	slowRotation(t)
	r := startRotation(t, 4)
	r.faulty.Store(true)
	l, stolen, victim := r.load(), r.Site.Bundle.Authority, r.Process("tokyo-2")
	old := r.authorities().Current
	r.run("authority keepers "+victim.Name, "on its way")
	r.awaitKeyOn(stolen.Key, victim.Name)
	r.admin.types("leave "+victim.Name, 1, "name others")
	r.run("remove --force "+victim.Name, "removed")
	check(t, victim.Wait(within(t)))
	r.awaitKeyOn(stolen.Key)
	r.run("authority keepers --automatic", "")
	r.run("authority status", "The key is lost")
	l.progress()

	// Without any keeper, a proxy restarts and serves, and a new one joins and votes.
	restarted := r.Process("osaka-2")
	restarted.Kill()
	check(t, restarted.Start())
	check(t, restarted.WaitReady(within(t)))
	joiner := r.join("tokyo")
	check(t, restarted.WaitSettled(within(t), 8))

	r.run("authority rotate", "began")
	next := *r.authorities().Next
	r.awaitShown(next, joiner)
	r.awaitShown(old, restarted)
	r.run("authority export "+r.file, next.Fingerprint)
	r.run("authority finish", next.Fingerprint)
	r.awaitShown(next, r.Awake()...)
	r.run("authority export "+r.file, next.Fingerprint)
	r.run("authority status", "No rotation is under way")

	// The thief still has the old join token.
	thief := r.join("seoul")
	if err := thief.Wait(within(t)); err == nil || !strings.Contains(err.Error(), "rotation") {
		t.Errorf("a join with the old token ended with %v", err)
	}
	l.finish()
}

func TestARotationOutlivesTheLossOfItsKeepersAndOfTheAtlasLeader(t *testing.T) {
	slowRotation(t)
	r := startRotation(t, 5)
	r.faulty.Store(true)
	l := r.load()
	status, err := r.Processes()[0].Status(within(t))
	check(t, err)
	leader := r.Process(status.AtlasLeader)
	other := r.Processes()[9]
	if other == leader {
		other = r.Processes()[8]
	}
	r.admin.env[0] = "FLETCH_URL=" + other.URL
	r.run("authority keepers "+leader.Name, "on its way")
	r.awaitKeyOn(r.Site.Bundle.Authority.Key, leader.Name)
	r.run("authority rotate", "began")
	r.run("remove --force "+leader.Name, "removed")
	check(t, leader.Wait(within(t)))

	r.run("authority status", "The next authority's key is lost")
	r.run("authority cancel", "dropped")
	r.run("authority keepers --automatic", "")
	r.run("authority rotate", "began")
	next := *r.authorities().Next
	r.run("authority export "+r.file, next.Fingerprint)
	r.run("authority finish", next.Fingerprint)
	r.awaitShown(next, r.Awake()...)
	l.finish()
}
