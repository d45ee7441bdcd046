package scenario

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/url"
	"slices"
	"sync/atomic"
	"time"
)

// manyHosts is bug 298. Each proxy has 35 more hosts, and all links are made anew at each stage of a rotation. The control has none.
func manyHosts(r *Run) {
	o := size(5, 1)
	o.TLS = true
	for n := 0; n < 35 && !r.Control; n++ {
		o.Serve = append(o.Serve, "--tls-name", fmt.Sprintf("tickets-%02d.storefronts.halden-market.example.net", n))
	}
	c := r.start(o)
	keys := c.spread(3)
	relink := func(stage string) {
		for _, p := range c.Members() {
			p.Terminate()
			c.startAll(p)
			why := c.settle(patience)
			r.need(r.Check("AUTH-7", why == "", "%s a rotation with many hosts, after the restart of %s: %s", stage, p, why), "the links did not come back")
		}
		left := c.unserved(keys, failover)
		r.Check("AUTH-7", left == 0, "%s a rotation with many hosts, %d objects are not served", stage, left)
	}
	var all struct {
		Current, Next struct {
			ID          int
			Certificate string
		}
	}
	c.admin("POST", "/v1/authority/rotation", "")
	r.need(r.until(patience, func() bool { return c.admin("GET", "/v1/authority", "").Into(&all) && all.Next.Certificate != "" }), "there is no next authority")
	r.must(c.Trust([]byte(all.Current.Certificate + all.Next.Certificate)))
	r.sleep(5 * time.Second)
	relink("in")
	r.Check("AUTH-7", r.until(patience, func() bool {
		return c.first().Do("POST", fmt.Sprintf("/v1/authority/rotation/%d/finish", all.Next.ID), "").Status == 200
	}), "a rotation with many hosts cannot be finished")
	relink("after")
	c.mustFinish()
}

// joinProtocols has the name that a joining proxy asks for, of any layout.
func joinProtocols() (names []string) {
	for layout := range 32 {
		names = append(names, fmt.Sprint("fletch-join/", layout))
	}
	return names
}

// swellingCertificates is bug 288. Strangers at the port for peers show a certificate that is small to send and large
// to keep, and then wait. In the control it has no names.
func swellingCertificates(r *Run) {
	c := r.start(small(3, 1))
	c.write(seat, 1)
	public, key, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	if !r.Control {
		template.URIs = slices.Repeat([]*url.URL{{}}, 8500)
	}
	der, err := x509.CreateCertificate(nil, template, template, public, key)
	r.must(err)
	var shown atomic.Int64
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: joinProtocols(), GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		shown.Add(1)
		return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
	}}
	c.crowd(500, 8*time.Second, func(client int) {
		dialer := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 9, byte(client/200), byte(1+client%200))}}
		if conn, err := dialer.Dial("tcp", c.first().PeerAddr()); err == nil {
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(12 * time.Second))
			_, _ = io.Copy(io.Discard, tls.Client(conn, config))
			c.Sleep(3 * time.Second)
		}
	})
	r.Logf("%d certificates; %d MiB", shown.Load(), c.first().PeakMemory()>>20)
	r.need(shown.Load() >= 400, "only %d certificates were asked for", shown.Load())
	r.Check("LOAD-5", c.unserved([]string{seat}, failover, c.first()) == 0, "after strangers' certificates, an object is not served")
	const share = 160 << 20 // of data, which this proxy does not use
	r.Tally.Check("LOAD-5", c.first().PeakMemory() <= leastMemory-share, "strangers' certificates took an empty proxy with --memory 512MiB to %d MiB", c.first().PeakMemory()>>20)
	c.staysWithinMemory("under strangers' certificates")
}
