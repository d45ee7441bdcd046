//go:build linux

package e2e

// These are the floods that strangers_counted_test.go and hellos_counted_test.go count, and strangers_processor_test.go measures.

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
)

// floodTarget is where a victim listens.
type floodTarget struct {
	clients, peers string
	// answered counts the hellos, the requests or the silent connections that it has answered so far.
	answered *atomic.Int64
}

func targetAt(clients, peers string) floodTarget {
	return floodTarget{clients, peers, new(atomic.Int64)}
}

// stranger dials from an address of its own, since a proxy cannot tell a client's new connection from a flood at its address.
var stranger = net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, KeepAlive: -1}

// firstCores lists the first few of the cores that this process may use.
func firstCores(t *testing.T, count int) string {
	status, err := os.ReadFile("/proc/self/status")
	check(t, err)
	var cores []string
	for span := range strings.SplitSeq(string(regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status)[1]), ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // a single core has no last
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return strings.Join(cores[:min(count, len(cores))], ",")
}

// clientHello is the first packet of a TLS 1.3 handshake on one curve. It can be sent any number of times.
func clientHello(t *testing.T, curve tls.CurveID) []byte {
	near, far := net.Pipe()
	defer func() { _, _ = near.Close(), far.Close() }()
	go func() {
		_ = tls.Client(near, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{curve}}).Handshake()
	}()
	hello := make([]byte, 4096)
	n, err := far.Read(hello)
	check(t, err)
	return hello[:n]
}

// repeatHello keeps 500 connections busy: each sends a hello, takes the first bytes of the answer and hangs up.
// That takes no cryptography, and so next to none of the sender's time.
func repeatHello(ctx context.Context, victim floodTarget, addr string, hello []byte) int64 {
	var sent atomic.Int64
	var senders sync.WaitGroup
	for range 500 {
		senders.Go(func() {
			for ctx.Err() == nil {
				conn, err := stranger.DialContext(ctx, "tcp", addr)
				if err != nil {
					time.Sleep(10 * time.Millisecond)
					continue
				}
				stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
				_, _ = conn.Write(hello)
				const handshakeRecord = 22
				var first [1]byte
				if _, _ = conn.Read(first[:]); first[0] == handshakeRecord {
					victim.answered.Add(1)
				}
				stop()
				_ = conn.(*net.TCPConn).SetLinger(0)
				_ = conn.Close()
				sent.Add(1)
			}
		})
	}
	senders.Wait()
	return sent.Load()
}

// repeatRequest repeats a request on each of 200 connections, and reads every answer.
func repeatRequest(ctx context.Context, victim floodTarget, request string) int64 {
	var senders sync.WaitGroup
	for range 200 {
		senders.Go(func() {
			conn, err := stranger.DialContext(ctx, "tcp", victim.clients)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			for answers := bufio.NewReaderSize(conn, 64<<10); ; victim.answered.Add(1) {
				_, _ = io.WriteString(conn, request)
				response, err := http.ReadResponse(answers, nil)
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, response.Body)
			}
		})
	}
	senders.Wait()
	return victim.answered.Load()
}

// resetConnections resets each connection as soon as it is made.
func resetConnections(ctx context.Context, victim floodTarget) int64 {
	var senders sync.WaitGroup
	for range 64 {
		senders.Go(func() {
			for ctx.Err() == nil {
				if conn, err := stranger.DialContext(ctx, "tcp", victim.clients); err == nil {
					_ = conn.(*net.TCPConn).SetLinger(0)
					_ = conn.Close()
					victim.answered.Add(1)
				}
			}
		})
	}
	senders.Wait()
	return victim.answered.Load()
}

// corkedConn lets many TLS records share a packet.
type corkedConn struct {
	net.Conn
	out *bufio.Writer
}

func (c corkedConn) Write(p []byte) (int, error) { return c.out.Write(p) }

func (c corkedConn) Read(p []byte) (int, error) {
	if err := c.out.Flush(); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// repeatHeads repeats a health check on each of 200 connections, with so many bytes in each TLS record.
// It begins with empty lines, which HTTP allows.
func repeatHeads(ctx context.Context, victim floodTarget, perRecord int) int64 {
	request := []byte(strings.Repeat("\n", 4000) + "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
	var senders sync.WaitGroup
	for range 200 {
		senders.Go(func() {
			raw, err := stranger.DialContext(ctx, "tcp", victim.clients)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = raw.Close() })
			secure := tls.Client(corkedConn{raw, bufio.NewWriterSize(raw, 128<<10)}, &tls.Config{InsecureSkipVerify: true})
			for answers := bufio.NewReader(secure); ; victim.answered.Add(1) {
				for piece := range slices.Chunk(request, perRecord) {
					_, _ = secure.Write(piece)
				}
				response, err := http.ReadResponse(answers, nil)
				if err != nil {
					return
				}
				_, _ = io.Copy(io.Discard, response.Body)
			}
		})
	}
	senders.Wait()
	return victim.answered.Load()
}

// floatsRequest has a made-up JWT with 400 numbers in its header. The cluster needs no issuer to parse it.
func floatsRequest(number string) string {
	header := `{"alg":"ES256","x":[` + strings.Repeat(number+",", 400) + `0]}`
	return "GET /v1/caller HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + base64.RawURLEncoding.EncodeToString([]byte(header)) + ".e30.AAAA\r\n\r\n"
}

// consoleRequest asks for a file of the console, with a thousand ranges in some header.
func consoleRequest(header string) string {
	return "GET /console/land.txt HTTP/1.1\r\nHost: a\r\n" + header + ": bytes=0-0" + strings.Repeat(",0-0", 999) + "\r\n\r\n"
}

// startVictim starts a cluster whose osaka-1 has so many cores, or all for 0.
func startVictim(t *testing.T, dir string, machine int, secure bool) (*cluster, *dev.Process) {
	options := dev.Options{Regions: 3, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), TLS: secure, Dir: dir}
	if machine > 0 {
		cores := map[string]string{"osaka-1": firstCores(t, machine)}
		options.Cores = func(proxy string) string { return cores[proxy] }
	}
	c := start(t, options)
	return c, c.Process("osaka-1")
}

// neighbours makes two clients that keep their connections open. The second has the flood's address, as behind a load balancer.
func neighbours(c *cluster) (apart, beside *http.Client) {
	trust, err := c.Site.ClientTLS()
	check(c.t, err)
	apart = &http.Client{Transport: &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 500}}
	beside = &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DialContext: stranger.DialContext, MaxConnsPerHost: 1}}
	c.t.Cleanup(apart.CloseIdleConnections)
	c.t.Cleanup(beside.CloseIdleConnections)
	return apart, beside
}
