package scenario

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"time"

	"promisecheck/load"
	"promisecheck/record"
	"promisecheck/rig"
)

//go:embed tabs.html
var tabsPage string

const standSource = `
allow_read("stand/*/*")
allow_call("buy", write = ["tab/{sub}"])

def buy(objects, args):
    objects[0].value = (objects[0].value or 0) + 1
`

// browsing is what a browser's tabs have told their site.
type browsing struct {
	mu      sync.Mutex
	streams []*record.Stream
	bought  []bool
	buy     bool
}

// tabs has ten tabs of one browser watch keys at one proxy, which is more than its six connections. Holders and that proxy fail. Then all tabs buy.
func tabs(r *Run) {
	const count, each = 10, 20
	c, login := r.start(size(4, 2)), r.startIssuer()
	c.deploy("stand", standSource)
	c.admin("PUT", "/v1/issuers/login", login.spec())
	at, b := c.In("frankfurt")[0], &browsing{bought: make([]bool, count)}
	var keys []string
	for i := range count * each {
		keys = append(keys, fmt.Sprintf("stand/%d/%d@osaka", i/each, i))
	}
	r.need(c.Unserved(keys, addOne, patience) == nil, "the keys could not be written")
	for own := range slices.Chunk(keys, each) {
		b.streams = append(b.streams, &record.Stream{Proxy: at.Name, Keys: own, Sent: c.Record.Now(), Last: true})
	}
	site := httptest.NewServer(b.site(c, at, login.sign("first", "ann", nil)))
	r.cleanup(site.Close)
	code, said := c.Command(at, "cors", site.URL)
	r.need(code == 0, "fletch cors: %s", said)
	quit, err := rig.Browse(r.Browser, r.scratch("browser"), site.URL+"/?tab=0")
	r.must(err)
	r.cleanup(quit)
	tabsThat := func(have func(tab int) bool) (n int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		for tab := range count {
			if have(tab) {
				n++
			}
		}
		return n
	}
	shown := func(tab int) bool { return len(b.streams[tab].Events) >= each }
	r.need(r.until(recovery, func() bool { return tabsThat(shown) > 0 }), "the browser shows nothing")
	r.Check("WATCH-8", r.until(recovery, func() bool { return tabsThat(shown) == count }), "only %d of %d tabs are shown their keys", tabsThat(shown), count)

	c.blameFromNow("WATCH-8")
	stop := c.meanwhile(10*time.Millisecond, func() { c.Insist(addOne(rig.Any(keys)), patience) })
	for _, p := range []*rig.Proxy{c.holder(keys[0]), at} {
		mend := c.begin("kill", p)
		r.sleep(2 * time.Second)
		mend()
		r.sleep(5 * time.Second)
	}
	stop()
	c.mustSettle()
	b.mu.Lock()
	b.buy = true
	b.mu.Unlock()
	bought := func(tab int) bool { return b.bought[tab] }
	r.Check("WATCH-8", r.until(failover, func() bool { return tabsThat(bought) == count }), "beside their watches, %d of %d tabs could buy", tabsThat(bought), count)
	r.sleep(5 * time.Second)
	c.mustFinish()
	for _, stream := range b.streams {
		stream.Ended = c.Record.Now()
	}
	c.Record.Change(func() { c.Record.Streams = append(c.Record.Streams, b.streams...) })
}

// site serves tabs.html, and hears its news.
func (b *browsing) site(c *cluster, at *rig.Proxy, token string) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		tab, _ := strconv.Atoi(request.FormValue("tab"))
		switch request.URL.Path {
		case "/fletch.js":
			http.ServeFile(w, request, c.run.Bundle)
		case "/setup":
			_, _ = io.WriteString(w, load.JSON(map[string]any{"url": at.URL(), "token": token, "keys": b.streams[tab].Keys, "tabs": len(b.streams)}))
		case "/news":
			var news struct {
				Events []record.Event
				Bought bool
			}
			_ = json.NewDecoder(request.Body).Decode(&news)
			b.mu.Lock()
			for _, e := range news.Events {
				e.Got = c.Record.Now()
				b.streams[tab].Events = append(b.streams[tab].Events, e)
			}
			b.bought[tab] = news.Bought
			buy := b.buy
			b.mu.Unlock()
			time.Sleep(200 * time.Millisecond) // a tab in the background has no quick timers of its own
			_, _ = fmt.Fprint(w, buy)
		default:
			_, _ = io.WriteString(w, tabsPage)
		}
	}
}
