package scenario

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

// silentURLs take connections and never answer, as paused proxies do. In the control there are none.
func (r *Run) silentURLs(n int) (urls []string) {
	for ; n > 0 && !r.Control; n-- {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		r.must(err)
		r.cleanup(func() { _ = l.Close() })
		urls = append(urls, "http://"+l.Addr().String())
	}
	return urls
}

func urlList(before []string, url string, after ...string) string {
	return strings.Join(slices.Concat(before, []string{url}, after), ",")
}

// watchAmidSilence has bugs 280, 293, 304 and 307. A watch has one healthy URL, and must come to it, or back to it.
func watchAmidSilence(r *Run) {
	c := r.start(size(4, 2))
	c.write(seat, 0)
	code, said := c.CommandFor(20*time.Second, c.first(), "watch", seat, "--limit", "1", "--url", urlList(r.silentURLs(3), c.first().URL()))
	r.Check("CLIENT-4", code == 0, "behind three silent URLs, a watch has no state after 20 s: %s", said)

	stall := func(d time.Duration) func(*rig.Proxy, *httptest.Server) {
		return func(p *rig.Proxy, _ *httptest.Server) {
			p.Pause()
			time.AfterFunc(d, p.Resume)
		}
	}
	for i, fault := range []struct {
		name   string
		begin  func(*rig.Proxy, *httptest.Server)
		within time.Duration // each silent URL costs 3 s
	}{
		{"a broken connection", func(_ *rig.Proxy, link *httptest.Server) { link.CloseClientConnections() }, 12 * time.Second},
		{"a stall of 4 s", stall(4 * time.Second), 18 * time.Second},
		{"a stall of 10 s", stall(10 * time.Second), 45 * time.Second},
	} {
		p := c.In("frankfurt")[i%2]
		var streams atomic.Int32
		relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.Addr()})
		relay.ModifyResponse = func(*http.Response) error { streams.Add(1); return nil }
		relay.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		link := httptest.NewServer(relay)
		r.cleanup(link.Close)
		urls := urlList(nil, link.URL, r.silentURLs(9)...)
		var watcher sync.WaitGroup
		r.cleanup(watcher.Wait)
		const served = 4 * time.Second
		watcher.Go(func() {
			code, said = c.CommandFor(served+fault.within, p, "watch", seat, "--json", "--limit", "2", "--url", urls)
		})
		r.sleep(served)
		r.need(streams.Load() == 1, "the watch did not begin")
		fault.begin(p, link)
		c.write(seat, int64(i+1), c.first())
		watcher.Wait()
		r.Check("CLIENT-4", code == 0 && strings.Contains(said, fmt.Sprintf(`"n":%d`, i+1)), "%v after %s at its only healthy URL of ten, a watch has no news: %s", fault.within, fault.name, said)
		r.need(code != 0 || streams.Load() > 1 || r.Control, "%s did not end the stream", fault.name)
		r.need(r.until(patience, p.Awake), "%s is still paused", p)
	}
}

// commandsAmidSilence has bugs 282 and 283: the only healthy URL fails at first. It also has bugs 279 and 291.
func commandsAmidSilence(r *Run) {
	c := r.start(size(3, 2))
	p := c.first()
	failingFor := func(d time.Duration) string {
		first := sync.OnceValue(time.Now)
		return r.front(p, func(_ rig.Request, pass func() rig.Reply) rig.Reply {
			if time.Since(first()) < d {
				return rig.Reply{}
			}
			return pass()
		}).URL
	}
	code, said := c.Command(p, "status", "--url", urlList(nil, failingFor(2*time.Second), r.silentURLs(3)...))
	r.Check("CLIENT-3", code == 0, "with a URL that fails for 2 s before three silent ones, fletch status exits with %d: %.200s", code, said)
	code, said = c.Command(p, "put", "k", "1", "--timeout", "30s", "--url", urlList(r.silentURLs(6), failingFor(50*time.Millisecond)))
	r.Check("CLIENT-3", code == 0, "with six silent URLs before one that fails once, fletch put exits with %d: %.200s", code, said)

	var state record.State
	for state.Version < 8 {
		r.need(c.admin("PUT", objects+"counted", `{"n":1}`).Into(&state) && state.Version > 0, "a put tells no version")
	}
	octal := fmt.Sprintf("0%o", state.Version)
	code, said = c.Command(p, "put", "counted", "2", "--if-version", octal)
	r.Check("ORDER-4", code != 0, "--if-version %s overwrote version %d: %s", octal, state.Version, said)

	behind := []*rig.Proxy{c.Add("osaka"), c.Add("tokyo")}
	p = behind[0]
	balancer := r.front(p, func(_ rig.Request, pass func() rig.Reply) rig.Reply { return pass() })
	c.Serve = []string{"--advertise-url", balancer.URL}
	c.startAll(behind...)
	r.need(r.until(patience, func() bool {
		code, said = c.Command(p, "safe-to-stop", p.Name, "--url", balancer.URL)
		return code == 0 && strings.Count(p.Do("GET", "/v1/status", "").Body, balancer.URL) == 2
	}), "two proxies do not advertise one URL, or it is not safe to stop one: %s", said)
	code, said = c.Command(p, "safe-to-stop", "--url", balancer.URL)
	r.Check("OPS-5", code != 0, "at a URL that two proxies advertise, fletch safe-to-stop answers for either: %s", said)
}

// silentS3 is bug 296. Once a restore has checked its source and closed the cluster, the service goes silent in the middle of a file.
// In the control it does not.
func silentS3(r *Run) {
	old := r.start(size(3, 1))
	keys := old.spread(20)
	storage := &bucket{files: map[string][]byte{}}
	var target atomic.Pointer[rig.Proxy]
	var stalls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		p := target.Load()
		if p == nil || request.Method != "GET" || !strings.Contains(request.URL.Path, "objects-") || p.Send(load.Request(load.Get(seat))).Final() {
			storage.ServeHTTP(w, request)
			return
		}
		whole := httptest.NewRecorder()
		storage.ServeHTTP(whole, request)
		for name, values := range whole.Header() {
			w.Header()[name] = values
		}
		w.WriteHeader(whole.Code)
		_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
		_ = http.NewResponseController(w).Flush()
		stalls.Add(1)
		<-request.Context().Done()
	}))
	r.cleanup(server.Close)
	env := []string{"AWS_ENDPOINT_URL=" + server.URL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=none", "AWS_SECRET_ACCESS_KEY=none"}
	const place = "s3://backups/monday"
	code, said := old.CommandWith(env, old.first(), "backup", place)
	r.need(code == 0, "fletch backup: %s", said)
	old.close()

	c := r.startEmpty(size(3, 1))
	if !r.Control {
		target.Store(c.first())
		giveUp := time.AfterFunc(patience, func() { target.Store(nil); server.CloseClientConnections() })
		code, said = c.CommandWith(env, c.first(), "restore", place, "--no-endpoints", "--patience", "5s")
		r.need(stalls.Load() > 0, "no file was read while the cluster was closed: %s", said)
		r.Check("BACKUP-8", giveUp.Stop() && code != 0, "with --patience 5s, a restore waited %v for a silent service, or called that a success: %d %s", patience, code, said)
		r.Check("BACKUP-8", code == 0 || !c.first().Do("GET", objects+keys[0], "").Final(), "a half-restored cluster serves")
		target.Store(nil)
	}
	code, said = c.CommandWith(env, c.first(), "restore", place, "--no-endpoints")
	r.Check("BACKUP-8", code == 0, "once the service answers, the same restore exits with %d: %s", code, said)
	for _, key := range keys {
		r.expect("BACKUP-8", "a restored object", c.first().Do("GET", objects+key, ""), 200, `"n":1`)
	}
}
