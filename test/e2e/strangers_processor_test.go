//go:build quiet

package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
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

// withstandsOn gives the victim so many cores, or all for 0. The share is the flood's, by docs/security.md.
func withstandsOn(t *testing.T, machine int, share float64, secure bool, flood func(ctx context.Context, victim floodTarget) (sent int64)) {
	if clients, peers, sends := strings.Cut(os.Getenv(floodVariable), " "); sends {
		ctx, cancel := context.WithTimeout(t.Context(), floodTime)
		defer cancel()
		fmt.Println("flooding")
		fmt.Println("sent", flood(ctx, targetAt(clients, peers)))
		return
	}
	var dir string
	// A disk that stalls would show in the p99, and has nothing to do with a flood.
	if memory := new(syscall.Statfs_t); syscall.Statfs("/dev/shm", memory) == nil && memory.Bavail > 1<<18 {
		dir = folderIn(t, "/dev/shm")
	}
	c, victim := startVictim(t, dir, machine, secure)
	web, beside := neighbours(c)
	web.Timeout, beside.Timeout = 20*time.Second, 20*time.Second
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

func TestStrangersHandshakesAtThePeerPortLeaveAProxyToItsClients(t *testing.T) {
	hello := clientHello(t, tls.CurveP521)
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHello(ctx, victim, victim.peers, hello)
	})
}

func TestStrangersHandshakesOnADearCurveLeaveAProxyToItsClients(t *testing.T) {
	hello := clientHello(t, tls.CurveP521)
	withstandsOn(t, 2, 0.5, true, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHello(ctx, victim, victim.clients, hello)
	})
}

// The control for the test above.
func TestStrangersHandshakesOnTheUsualCurveLeaveAProxyToItsClients(t *testing.T) {
	hello := clientHello(t, tls.X25519)
	withstandsOn(t, 3, 4./3, true, func(ctx context.Context, victim floodTarget) int64 {
		return repeatHello(ctx, victim, victim.clients, hello)
	})
}

func TestRangesOfAConsoleFileLeaveAProxyToItsClients(t *testing.T) {
	request := consoleRequest("Range")
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatRequest(ctx, victim, request)
	})
}

// The control for the test above.
func TestAWholeConsoleFileLeavesAProxyToItsClients(t *testing.T) {
	request := consoleRequest("Other")
	withstands(t, false, func(ctx context.Context, victim floodTarget) int64 {
		return repeatRequest(ctx, victim, request)
	})
}

func TestSilentConnectionsLeaveAProxyToItsClients(t *testing.T) {
	withstandsOn(t, 2, 0.5, false, resetConnections)
}

// The three floods of new connections again, on the machine that a record sale's proxies have.
func TestNewConnectionsGetTwoCoresOfFour(t *testing.T) {
	for _, curve := range []tls.CurveID{tls.CurveP521, tls.X25519} {
		t.Run(curve.String(), func(t *testing.T) {
			hello := clientHello(t, curve)
			withstandsOn(t, 4, 2, true, func(ctx context.Context, victim floodTarget) int64 {
				return repeatHello(ctx, victim, victim.clients, hello)
			})
		})
	}
	t.Run("silent", func(t *testing.T) { withstandsOn(t, 4, 2, false, resetConnections) })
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
