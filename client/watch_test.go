package client_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

func TestAWatchGoesOnAtTheNextProxy(t *testing.T) {
	object := func(version int) string {
		return fmt.Sprintf("event: object\ndata: {\"key\":\"k\",\"version\":%d,\"value\":%[1]d}\n\n", version)
	}
	ends := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, text) }
	}
	sends := func(text, beat string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			for next := text; r.Context().Err() == nil; next = beat {
				_, _ = io.WriteString(w, next)
				_ = http.NewResponseController(w).Flush()
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
	// crawls sends heartbeats far more slowly than they were written, and then the rest.
	crawls := func(first, rest string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, first)
			for age := range 8 {
				_, _ = fmt.Fprintf(w, ": %d\n\n", age)
				_ = http.NewResponseController(w).Flush()
				time.Sleep(500 * time.Millisecond)
			}
			sends(rest, ": 9\n\n")(w, r)
		}
	}
	refuses := func(status int, code string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"outcome":"refused","code":"`+code+`","detail":"`+code+`"}`, status)
		}
	}
	// balances stands for one URL with a proxy for each request.
	balances := func(proxies ...http.HandlerFunc) http.HandlerFunc {
		var asked atomic.Int32
		return func(w http.ResponseWriter, r *http.Request) { proxies[min(int(asked.Add(1)), len(proxies))-1](w, r) }
	}
	ownPage := func(status int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", status) }
	}
	cutOff := sends(object(1)+"event: stale\ndata: {\"key\":\"k\"}\n\n", ": 600000 1200000\n\n") // its lease outlasts the test
	for name, c := range map[string]struct {
		proxies []http.HandlerFunc
		want    string
	}{
		"when the stream ends":     {[]http.HandlerFunc{ends(object(1)), sends(object(1)+object(2), "")}, "1 stale live 2"},
		"also in another cluster":  {[]http.HandlerFunc{ends(object(1)), sends(strings.Replace(object(1), ":1}", ":250}", 1), "")}, "1 stale 250 live"},
		"when it ends in an event": {[]http.HandlerFunc{ends(object(1) + object(9)[:30]), sends(object(2), "")}, "1 stale 2 live"},
		"when it is silent":        {[]http.HandlerFunc{sends(object(1), ""), sends(object(2), "")}, "1 stale 2 live"},
		"when a key stays stale":   {[]http.HandlerFunc{cutOff, sends(object(2), "")}, "1 stale 2 live"},
		"also behind a balancer":   {[]http.HandlerFunc{balances(cutOff, sends(object(2), ""))}, "1 stale 2 live"},
		"when its URL is too long": {[]http.HandlerFunc{ends(object(1)), ownPage(414), sends(object(2), "")}, "1 stale 2 live"},
		"unless it is so for all":  {[]http.HandlerFunc{balances(ends(object(1)), ownPage(502), ownPage(414))}, "1 stale refused: \"414 Request URI Too Long\" is not an answer of Fletch; the watch's keys may be too long for a server on the way"},
		"when it stays behind":     {[]http.HandlerFunc{crawls(object(1), object(2)), sends(object(3), "")}, "1 stale 2 3"},
		"but not if it catches up": {[]http.HandlerFunc{crawls(object(1), object(2)+": 60000\n\n")}, "1 stale 2 live"},
		"but not without a token":  {[]http.HandlerFunc{ends(object(1)), refuses(503, "unavailable"), refuses(401, "unauthorized")}, "1 stale refused: unauthorized"},
	} {
		t.Run(name, func(t *testing.T) {
			withStreams(t, c.proxies, func(t *testing.T, fletch *client.Client) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var got []string
				for e, err := range fletch.Watch(ctx, "k") {
					switch {
					case err != nil:
						got = append(got, err.Error())
					case e.Kind == client.Changed:
						got = append(got, string(e.Value))
					default:
						got = append(got, string(e.Kind))
					}
					if len(got) == 4 {
						break
					}
				}
				if strings.Join(got, " ") != c.want {
					t.Errorf("got %q, want %s", got, c.want)
				}
			})
		})
	}
}

func TestLateHeartbeatsMakeAWatchStaleUnlessItsCallerHeldThemUp(t *testing.T) {
	for name, c := range map[string]struct {
		slowdown, pause time.Duration
		want            string
	}{
		"a slow link":   {slowdown: 100, want: "1 stale live 2"},
		"a slow caller": {slowdown: 1, pause: 4 * time.Second, want: "1 2"},
	} {
		t.Run(name, func(t *testing.T) {
			proxy := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				const object = "event: object\ndata: {\"key\":\"k\",\"version\":%d,\"value\":%[1]d}\n\n"
				began := time.Now()
				_, _ = fmt.Fprintf(w, object, 1)
				for range 10 {
					_, _ = fmt.Fprintf(w, ": %d\n\n", (time.Since(began) / c.slowdown).Milliseconds())
					_ = http.NewResponseController(w).Flush()
					time.Sleep(500 * time.Millisecond)
				}
				_, _ = fmt.Fprintf(w, ": 60000\n\n"+object, 2)
			})
			withStreams(t, []http.HandlerFunc{proxy}, func(t *testing.T, fletch *client.Client) {
				var got []string
				for e, err := range fletch.Watch(t.Context(), "k") {
					if err != nil {
						t.Fatal(err)
					}
					got = append(got, cmp.Or(string(e.Value), string(e.Kind)))
					if e.Version == 2 {
						break
					}
					time.Sleep(c.pause)
				}
				if strings.Join(got, " ") != c.want {
					t.Errorf("got %q, want %s", got, c.want)
				}
			})
		})
	}
}

func TestAWatchIsStaleWhileAnEventTricklesIn(t *testing.T) {
	var stale atomic.Bool
	proxy := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		send := func(text string) {
			_, _ = io.WriteString(w, text)
			_ = http.NewResponseController(w).Flush()
		}
		send("event: object\ndata: {\"key\":\"k\",\"version\":1,\"value\":1}\n\nevent: object\ndata: {\"key\":\"k\",")
		for r.Context().Err() == nil {
			time.Sleep(50 * time.Millisecond)
			if stale.Load() {
				send("\"version\":2,\"value\":2}\n\n: 60000\n\n")
				return
			}
			send(" ")
		}
	})
	withStreams(t, []http.HandlerFunc{proxy}, func(t *testing.T, fletch *client.Client) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var got []string
		for e, err := range fletch.Watch(ctx, "k") {
			if err != nil {
				t.Fatal(err)
			}
			if got = append(got, string(e.Kind)+string(e.Value)); len(got) == 2 {
				stale.Store(true)
			} else if len(got) == 4 {
				break
			}
		}
		if want := "object1 stale object2 live"; strings.Join(got, " ") != want {
			t.Errorf("got %q, want %s", got, want)
		}
	})
}

func TestAWatchStaysWhileItsFirstStatesComeSlowly(t *testing.T) {
	keys := strings.Split("abcdefghijklmnopqrst", "")
	var streams atomic.Int32
	proxy := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		streams.Add(1)
		for _, key := range keys {
			_, _ = fmt.Fprintf(w, "event: object\ndata: {\"key\":%q,\"version\":1,\"value\":1}\n\n", key)
			if http.NewResponseController(w).Flush() != nil {
				return
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
	withStreams(t, []http.HandlerFunc{proxy}, func(t *testing.T, fletch *client.Client) {
		for e, err := range fletch.Watch(t.Context(), keys...) {
			if err != nil || streams.Load() > 1 {
				t.Fatalf("it has left the stream before its last key, with the error %v", err)
			} else if e.Kind == client.Changed && e.Key == keys[len(keys)-1] {
				break
			}
		}
	})
}

// Its proxy stands still for a while, and then counts on as if nothing had happened.
func TestAWatchIsLiveOnlyUnderALease(t *testing.T) {
	for name, freeze := range map[string]time.Duration{
		"a freeze that outlasts every lease": 2500 * time.Millisecond,
		"one that leaves them too short":     1100 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			const object = "event: object\ndata: {\"key\":\"k\",\"version\":%d,\"value\":%[1]d}\n\n"
			var streams atomic.Int32
			proxy := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				say := func(pause time.Duration, format string, args ...any) {
					_, _ = fmt.Fprintf(w, format, args...)
					_ = http.NewResponseController(w).Flush()
					time.Sleep(pause)
				}
				if streams.Add(1) > 1 || r.URL.Query().Get("lease") != "true" {
					say(0, object, 3)
					return
				}
				say(freeze, object+": 0 500\n\n", 1)
				say(0, object, 2)
				for thawed := time.Now(); r.Context().Err() == nil; {
					age := time.Since(thawed).Milliseconds()
					say(time.Second, ": %d %d\n\n", age, age+1600)
				}
			})
			withStreams(t, []http.HandlerFunc{proxy}, func(t *testing.T, fletch *client.Client) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var got []string
				for e, err := range fletch.Watch(ctx, "k") {
					if err != nil {
						t.Fatal(err)
					}
					got = append(got, cmp.Or(string(e.Value), string(e.Kind)))
					if streams.Load() > 1 && e.Kind == client.Live {
						break
					}
				}
				if all := strings.Join(got, " "); all != "1 stale 2 3 live" {
					t.Errorf("got %s, want it stale until a new stream", all)
				}
			})
		})
	}
}
