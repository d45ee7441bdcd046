//go:build quiet

package e2e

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
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
)

const floodTime = 15 * time.Second

// neighbourWaits is what a neighbour saw.
type neighbourWaits struct {
	waits  []time.Duration
	failed int
}

func (w neighbourWaits) at(share float64) time.Duration {
	slices.Sort(w.waits)
	return w.waits[int(share*float64(len(w.waits)-1))].Round(time.Millisecond)
}

func (w neighbourWaits) String() string {
	return fmt.Sprintf("%d writes, %d failed, median %v, p99 %v", len(w.waits), w.failed, w.at(.5), w.at(.99))
}

// playNeighbour writes an object of Osaka 20 times a second, on connections that it keeps open, and tries each write once.
func playNeighbour(c *cluster, web *http.Client, via string, lasts time.Duration) (seen neighbourWaits) {
	var mu sync.Mutex
	var writes sync.WaitGroup
	for range lasts / (50 * time.Millisecond) {
		writes.Go(func() {
			request, _ := http.NewRequest(http.MethodPut, c.Process(via).URL+"/v1/objects/neighbour@osaka", strings.NewReader("1"))
			request.Header.Set("Authorization", "Bearer "+c.Token)
			began := time.Now()
			response, err := web.Do(request)
			if err == nil {
				_, _ = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
			mu.Lock()
			defer mu.Unlock()
			seen.waits = append(seen.waits, time.Since(began))
			if err != nil || response.StatusCode != http.StatusOK {
				seen.failed++
			}
		})
		time.Sleep(50 * time.Millisecond)
	}
	writes.Wait()
	return seen
}

var floodCounters = regexp.MustCompile(`(?m)^fletch_(elections|handovers|throttled)_total (\d+)$`)

// readFloodCounters counts the elections, the handovers and the waits for the throttle so far.
func readFloodCounters(c *cluster, web *http.Client) map[string]int {
	counts := map[string]int{}
	for _, p := range c.Processes() {
		request, _ := http.NewRequest(http.MethodGet, p.URL+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := web.Do(request)
		check(c.t, err)
		text, _ := io.ReadAll(response.Body)
		_ = response.Body.Close()
		for _, match := range floodCounters.FindAllStringSubmatch(string(text), -1) {
			n, _ := strconv.Atoi(match[2])
			counts[match[1]] += n
		}
	}
	return counts
}

// floodTarget is where a victim listens.
type floodTarget struct{ clients, peers string }

// stranger dials from an address of its own, since a proxy cannot tell a client's new connection from a flood at its address.
var stranger = net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, KeepAlive: -1}

// sendFlood runs a test's flood in a process of its own, so that it does not delay the neighbour's goroutines.
// It returns once the flood has begun, with a function that waits for its end.
func sendFlood(t *testing.T, victim *dev.Process) (wait func() (sent int64)) {
	program, err := os.Executable()
	check(t, err)
	_, clients, _ := strings.Cut(victim.URL, "://")
	sender := exec.CommandContext(t.Context(), program, "-test.run=^"+t.Name()+"$")
	sender.Env = append(os.Environ(), floodVariable+"="+clients+" "+victim.PeerAddr())
	output, err := sender.StdoutPipe()
	check(t, err)
	check(t, sender.Start())
	t.Cleanup(func() { _ = sender.Wait() })
	lines := bufio.NewReader(output)
	_, err = fmt.Fscanf(lines, "flooding\n")
	check(t, err)
	return func() (sent int64) {
		_, err := fmt.Fscanf(lines, "sent %d\n", &sent)
		check(t, err)
		_, _ = io.Copy(io.Discard, lines)
		return sent
	}
}

// withstands holds a flood of osaka-1 to the marks of `fletch-lab attack`: no election, no failed operation
// of the neighbour's, and a p99 within 100 ms of what it was. It adds that of SECURITY.md: the flood gets little more than its share of the cores.
// That is half of one, unless it makes new connections at the clients' port.
func withstands(t *testing.T, secure bool, flood func(ctx context.Context, victim floodTarget) (sent int64)) {
	withstandsOn(t, 0, 0.5, secure, flood)
}

// firstCores lists the first few of the cores that this process may use.
func firstCores(t *testing.T, count int) string {
	status, err := os.ReadFile("/proc/self/status")
	check(t, err)
	first, err := strconv.Atoi(string(regexp.MustCompile(`Cpus_allowed_list:\s*(\d+)`).FindSubmatch(status)[1]))
	check(t, err)
	return fmt.Sprintf("%d-%d", first, first+count-1)
}

// withstandsOn gives the victim so many cores, or all for 0. The share is the flood's, by docs/security.md.
func withstandsOn(t *testing.T, machine int, share float64, secure bool, flood func(ctx context.Context, victim floodTarget) (sent int64)) {
	if clients, peers, sends := strings.Cut(os.Getenv(floodVariable), " "); sends {
		ctx, cancel := context.WithTimeout(t.Context(), floodTime)
		defer cancel()
		fmt.Println("flooding")
		fmt.Println("sent", flood(ctx, floodTarget{clients, peers}))
		return
	}
	options := dev.Options{Regions: 3, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), TLS: secure}
	// A disk that stalls would show in the p99, and has nothing to do with a flood.
	if memory := new(syscall.Statfs_t); syscall.Statfs("/dev/shm", memory) == nil && memory.Bavail > 1<<18 {
		options.Dir = folderIn(t, "/dev/shm")
	}
	if machine > 0 {
		cores := map[string]string{"osaka-1": firstCores(t, machine)}
		options.Cores = func(proxy string) string { return cores[proxy] }
	}
	c := start(t, options)
	trust, err := c.Site.ClientTLS()
	check(t, err)
	web := &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 500}}
	defer web.CloseIdleConnections()
	// A second neighbour has the flood's address, as behind a load balancer, and a connection from before it.
	beside := &http.Client{Timeout: web.Timeout, Transport: &http.Transport{TLSClientConfig: trust, DialContext: stranger.DialContext, MaxConnsPerHost: 1}}
	defer beside.CloseIdleConnections()
	victim := c.Process("osaka-1")
	if cores := os.Getenv("FLETCH_VICTIM_CORES"); cores != "" { // so that neither the flood's sender nor other proxies share them
		check(t, exec.Command("taskset", "-a", "-cp", cores, strconv.Itoa(victim.PID())).Run())
	}
	playNeighbour(c, beside, victim.Name, 200*time.Millisecond)
	alone := playNeighbour(c, web, victim.Name, 3*time.Second)
	before := readFloodCounters(c, web)

	wait := sendFlood(t, victim)
	used := victim.Usage().CPU
	var flooding sync.WaitGroup
	var flooded, shared neighbourWaits
	flooding.Go(func() { flooded = playNeighbour(c, web, victim.Name, floodTime) })
	flooding.Go(func() { shared = playNeighbour(c, beside, victim.Name, floodTime) })
	defer flooding.Wait()
	sent := wait()
	cores := float64(victim.Usage().CPU-used) / float64(floodTime)
	flooding.Wait()
	after := readFloodCounters(c, web)
	elections, handovers := after["elections"]-before["elections"], after["handovers"]-before["handovers"]
	t.Logf("alone:   %v", alone)
	t.Logf("flooded: %v", flooded)
	t.Logf("at the flood's address: %v", shared)
	t.Logf("the flood sent %d a second; the proxy used %.2f processors; %d elections, %d handovers", sent/int64(floodTime.Seconds()), cores, elections, handovers)
	if throttled := after["throttled"] - before["throttled"]; throttled < 100 && sent < 500 {
		t.Errorf("the flood was too weak to show anything: it waited %d times for the throttle", throttled)
	}
	if elections > 0 || flooded.failed+shared.failed > 0 || max(flooded.at(.99), shared.at(.99)) > alone.at(.99)+100*time.Millisecond || cores > share+0.4 {
		t.Error("a stranger without any token has taken the proxy from its clients")
	}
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
func repeatHello(ctx context.Context, addr string, hello []byte) int64 {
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
				_, _ = conn.Read(make([]byte, 1))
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

func TestStrangersHandshakesAtThePeerPortLeaveAProxyToItsClients(t *testing.T) {
	hello := clientHello(t, tls.CurveP521)
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHello(ctx, victim.peers, hello)
	})
}

func TestStrangersHandshakesOnADearCurveLeaveAProxyToItsClients(t *testing.T) {
	hello := clientHello(t, tls.CurveP521)
	withstandsOn(t, 2, 0.5, true, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHello(ctx, victim.clients, hello)
	})
}

// The control for the test above.
func TestStrangersHandshakesOnTheUsualCurveLeaveAProxyToItsClients(t *testing.T) {
	hello := clientHello(t, tls.X25519)
	withstandsOn(t, 3, 4./3, true, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHello(ctx, victim.clients, hello)
	})
}

// repeatRequest repeats a request on each of 200 connections, and reads every answer.
func repeatRequest(ctx context.Context, victim floodTarget, request string) int64 {
	var sent atomic.Int64
	var senders sync.WaitGroup
	for range 200 {
		senders.Go(func() {
			conn, err := stranger.DialContext(ctx, "tcp", victim.clients)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			for answers := bufio.NewReaderSize(conn, 64<<10); ; sent.Add(1) {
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
	return sent.Load()
}

func TestRangesOfAConsoleFileLeaveAProxyToItsClients(t *testing.T) {
	request := "GET /console/land.txt HTTP/1.1\r\nHost: a\r\nRange: bytes=0-0" + strings.Repeat(",0-0", 999) + "\r\n\r\n"
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatRequest(ctx, victim, request)
	})
}

// The control for the test above.
func TestAWholeConsoleFileLeavesAProxyToItsClients(t *testing.T) {
	request := "GET /console/land.txt HTTP/1.1\r\nHost: a\r\nOther: bytes=0-0" + strings.Repeat(",0-0", 999) + "\r\n\r\n"
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatRequest(ctx, victim, request)
	})
}

// Each connection is reset as soon as it is made.
func TestSilentConnectionsLeaveAProxyToItsClients(t *testing.T) {
	withstandsOn(t, 2, 0.5, false, resetConnections)
}

func resetConnections(ctx context.Context, victim floodTarget) int64 {
	var sent atomic.Int64
	var senders sync.WaitGroup
	for range 64 {
		senders.Go(func() {
			for ctx.Err() == nil {
				if conn, err := stranger.DialContext(ctx, "tcp", victim.clients); err == nil {
					_ = conn.(*net.TCPConn).SetLinger(0)
					_ = conn.Close()
					sent.Add(1)
				}
			}
		})
	}
	senders.Wait()
	return sent.Load()
}

// The three floods of new connections again, on the machine that a record sale's proxies have.
func TestNewConnectionsGetTwoCoresOfFour(t *testing.T) {
	for _, curve := range []tls.CurveID{tls.CurveP521, tls.X25519} {
		t.Run(curve.String(), func(t *testing.T) {
			hello := clientHello(t, curve)
			withstandsOn(t, 4, 2, true, func(ctx context.Context, victim floodTarget) int64 { return repeatHello(ctx, victim.clients, hello) })
		})
	}
	t.Run("silent", func(t *testing.T) { withstandsOn(t, 4, 2, false, resetConnections) })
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
	var sent atomic.Int64
	var senders sync.WaitGroup
	for range 200 {
		senders.Go(func() {
			raw, err := stranger.DialContext(ctx, "tcp", victim.clients)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { _ = raw.Close() })
			secure := tls.Client(corkedConn{raw, bufio.NewWriterSize(raw, 128<<10)}, &tls.Config{InsecureSkipVerify: true})
			for answers := bufio.NewReader(secure); ; sent.Add(1) {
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
	return sent.Load()
}

func TestHeadsInTinyRecordsLeaveAProxyToItsClients(t *testing.T) {
	withstands(t, true, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHeads(ctx, victim, 1)
	})
}

// The control for the test above.
func TestHeadsInWholeRecordsLeaveAProxyToItsClients(t *testing.T) {
	withstands(t, true, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHeads(ctx, victim, 16<<10)
	})
}

// floatsRequest has a made-up JWT with 400 numbers in its header. The cluster needs no issuer to parse it.
func floatsRequest(number string) string {
	header := `{"alg":"ES256","x":[` + strings.Repeat(number+",", 400) + `0]}`
	return "GET /v1/caller HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + base64.RawURLEncoding.EncodeToString([]byte(header)) + ".e30.AAAA\r\n\r\n"
}

func TestTinyFloatsInAMadeUpJWTLeaveAProxyToItsClients(t *testing.T) {
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatRequest(ctx, victim, floatsRequest("5e-324"))
	})
}

// The control for the test above.
func TestOrdinaryNumbersInAMadeUpJWTLeaveAProxyToItsClients(t *testing.T) {
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatRequest(ctx, victim, floatsRequest("123456"))
	})
}
