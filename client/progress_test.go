package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/client"
)

// stalled is a cluster that has answered one write, and keeps all others waiting for 10 s.
type stalled struct {
	*client.Client
	probes        atomic.Int32
	answersProbes atomic.Bool
	mu            sync.Mutex
	copies        []time.Duration // when each came
}

func newStalled(t *testing.T, answersProbes bool) *stalled {
	s, began := new(stalled), time.Now()
	s.answersProbes.Store(answersProbes)
	proxy := func(w http.ResponseWriter, r *http.Request) {
		defer succeed(w, r)
		switch {
		case strings.Contains(r.URL.String(), "first"):
			return
		case r.URL.Path == "/v1/progress":
			if s.probes.Add(1); s.answersProbes.Load() {
				return
			}
		default:
			s.mu.Lock()
			s.copies = append(s.copies, time.Since(began))
			s.mu.Unlock()
		}
		select {
		case <-r.Context().Done():
		case <-time.After(10 * time.Second):
		}
	}
	var err error
	s.Client, err = client.NewInformed(client.Config{URLs: strings.Fields("http://a http://b http://c http://d http://e"), Token: "t", Transport: inMemory(proxy)})
	if err == nil {
		_, err = s.Put(t.Context(), "first", 1)
	}
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestOnlySilenceEarnsEarlierAndMoreCopies(t *testing.T) {
	const ms = time.Millisecond
	for answersProbes, want := range map[bool][]time.Duration{
		true:  {0, 3000 * ms, 4000 * ms}, // the second has never been heard, and is not probed
		false: {0, 500 * ms, 1500 * ms, 2500 * ms, 3500 * ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newStalled(t, answersProbes)
			if _, err := s.Put(t.Context(), "k", 1); err != nil || !slices.Equal(s.copies, want) {
				t.Errorf("that proxies answer probes is %t, and copies came at %v: %v", answersProbes, s.copies, err)
			}
		})
	}
}

func TestAProxyThatFallsSilentAfterAProbeIsLeftWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastSign = 300 * time.Millisecond
		s := newStalled(t, true)
		time.AfterFunc(lastSign+time.Millisecond, func() { s.answersProbes.Store(false) })
		if _, err := s.Put(t.Context(), "k", 1); err != nil || s.copies[1] != lastSign+time.Second {
			t.Errorf("copies came at %v: %v", s.copies, err)
		}
	})
}

func TestOperationsThatWaitTogetherShareTheirProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStalled(t, true)
		var all sync.WaitGroup
		for range 100 {
			all.Go(func() { _, _ = s.Put(t.Context(), "k", 1) })
		}
		time.Sleep(time.Second)
		if s.probes.Load() != 1 {
			t.Errorf("their proxy got %d probes in a second", s.probes.Load())
		}
		if all.Wait(); s.probes.Load() > 30 { // one a second, for each of three attempts
			t.Errorf("the proxies got %d probes in 10 s", s.probes.Load())
		}
	})
}

func TestTheWatchersOfAProxyDoNotAllComeBackTogether(t *testing.T) {
	var stale []time.Duration
	for range 40 {
		synctest.Test(t, func(t *testing.T) {
			c, err := client.NewInformed(client.Config{URLs: []string{"http://up"}, Token: "t", Transport: new(streams)})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			var since time.Time
			for e, err := range c.Watch(ctx, "k", "j") {
				if err == nil && e.Kind == client.Live {
					stale = append(stale, time.Since(since))
					break
				}
				since = time.Now()
			}
		})
	}
	if slices.Max(stale)-slices.Min(stale) < 250*time.Millisecond || slices.Max(stale) > 550*time.Millisecond {
		t.Errorf("they came back after %v to %v", slices.Min(stale), slices.Max(stale))
	}
}

func TestAHandshakeEndsWithItsRequest(t *testing.T) {
	lobby, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = lobby.Close() }()
	c, err := client.New(client.Config{URLs: []string{"https://" + lobby.Addr().String()}, Token: "t"})
	if err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	go func() { _, _ = c.Get(ctx, "k") }()
	waiting, err := lobby.Accept()
	if giveUp(); err != nil {
		t.Fatal(err)
	}
	_ = waiting.SetDeadline(time.Now().Add(8 * time.Second)) // before the handshake's own timeout
	if _, err := io.ReadAll(waiting); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the client still waits for its handshake")
	}
}
