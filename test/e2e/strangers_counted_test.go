//go:build linux

package e2e

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
)

// bystander is an honest client with an open connection and one request at a time, which it tries once.
type bystander struct {
	c      *cluster
	web    *http.Client
	victim *dev.Process
}

// ask ends the test unless the request succeeds.
func (b bystander) ask(method, path, body string) string {
	t := b.c.t
	t.Helper()
	request, err := http.NewRequestWithContext(within(t), method, b.victim.URL+path, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Authorization", "Bearer "+b.c.Token)
	request.Header.Set("Fletch-Timeout", "60s")
	response, err := b.web.Do(request)
	check(t, err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	if response.StatusCode != http.StatusOK {
		t.Fatalf("a bystander's %s %s got %s: %s", method, path, response.Status, text)
	}
	return string(text)
}

var throttledTotal = regexp.MustCompile(`(?m)^fletch_throttled_total (\S+)$`)

// throttled is how often the victim has made work wait for its share.
func (b bystander) throttled() float64 {
	count, err := strconv.ParseFloat(throttledTotal.FindStringSubmatch(b.ask(http.MethodGet, "/metrics", ""))[1], 64)
	check(b.c.t, err)
	return count
}

// countedFlood is a flood, and the victim that it goes to.
type countedFlood struct {
	secure  bool
	machine int // the victim's cores, or 0 for all
	send    func(context.Context, floodTarget) int64
}

// outlast floods a victim until all of this has come about, however slowly:
//   - the victim has answered the flood so many times, and has made work wait so many times. Nothing is promised to
//     the flood, and a starved victim answers little of it, so after ten seconds one answer will do;
//   - each of two bystanders has made 20 reads that overtook the flood. One that queued behind its
//     connections, of which there are at least 200, would see each of them answered first.
//
// Meanwhile every read and write of the bystanders must succeed. It returns how often the flood was answered, and in what time.
func (f countedFlood) outlast(t *testing.T, answers int64, waits float64) (answered int64, elapsed time.Duration) {
	c, victim := startVictim(t, folder(t), f.machine, f.secure)
	apart, beside := neighbours(c)
	bystanders := [2]bystander{{c, apart, victim}, {c, beside, victim}}
	const object = "/v1/objects/neighbour@osaka"
	for _, b := range bystanders {
		b.ask(http.MethodPut, object, "1")
	}
	_, clients, _ := strings.Cut(victim.URL, "://")
	target, before := targetAt(clients, victim.PeerAddr()), bystanders[0].throttled()

	ctx, stop := context.WithTimeout(t.Context(), longestWait)
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	began := time.Now()
	flooding.Go(func() {
		for ctx.Err() == nil { // it returns once all its connections have been closed
			f.send(ctx, target)
		}
	})

	var overtook [2]int
	for waited := 0.0; answered < answers || waited < waits || min(overtook[0], overtook[1]) < 20; answered = target.answered.Load() {
		if ctx.Err() != nil {
			t.Fatalf("the flood had %d answers and %.0f waits, and %v reads overtook it", answered, waited, overtook)
		}
		if time.Since(began) > 10*time.Second {
			answers = min(answers, 1)
		}
		for i, b := range bystanders {
			b.ask(http.MethodPut, object, "1")
			ahead := target.answered.Load()
			b.ask(http.MethodGet, object, "")
			if inFullSwing := answered >= answers/2 && waited >= waits; inFullSwing && target.answered.Load()-ahead < 100 {
				overtook[i]++
			}
		}
		if waited < waits {
			waited = bystanders[0].throttled() - before
		}
		time.Sleep(10 * time.Millisecond) // so that the bystanders are no flood themselves
	}
	return answered, time.Since(began)
}

func TestAFloodWaitsForItsShareAndBystandersOvertakeIt(t *testing.T) {
	requests := func(request string) countedFlood {
		return countedFlood{send: func(ctx context.Context, victim floodTarget) int64 { return repeatRequest(ctx, victim, request) }}
	}
	heads := func(perRecord int) countedFlood {
		return countedFlood{secure: true, send: func(ctx context.Context, victim floodTarget) int64 { return repeatHeads(ctx, victim, perRecord) }}
	}
	for name, c := range map[string]struct {
		countedFlood
		answers int64
		waits   float64
	}{
		"ranges":           {requests(consoleRequest("Range")), 1000, 100},
		"whole files":      {requests(consoleRequest("Other")), 1000, 100},
		"tiny floats":      {requests(floatsRequest("5e-324")), 50, 100},
		"ordinary numbers": {requests(floatsRequest("123456")), 1000, 100},
		"tiny records":     {heads(1), 0, 100}, // so slowly are they read that most time out
		"whole records":    {heads(16 << 10), 1000, 100},
		"silence":          {countedFlood{machine: 2, send: resetConnections}, 5000, 100},
		"silence on four":  {countedFlood{machine: 4, send: resetConnections}, 5000, 0}, // a slow sender cannot use up two cores
	} {
		t.Run(name, func(t *testing.T) { c.outlast(t, c.answers, c.waits) })
	}
}
