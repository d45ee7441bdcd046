//go:build slow

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

// docs/procedures.md: ctx.region is "the region of the proxy that the client asked". The holder hears of a new proxy
// by way of its hub, which stops for a moment.
func TestACallAtANewProxyIsToldItsRegionThoughAHubIsPaused(t *testing.T) {
	callAtNewProxies(t, true)
}

// This is the control.
func TestACallAtANewProxyIsToldItsRegion(t *testing.T) { callAtNewProxies(t, false) }

func callAtNewProxies(t *testing.T, pause bool) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 3, NoDelays: true})
	check(t, c.Deploy(within(t), "m", "def whence(objects, args, ctx):\n    objects[0].value = ctx.region\n    return ctx.region\n"))
	for round := range 12 { // it is a race
		c.settle()
		var key string
		var where client.Location
		var hub *dev.Process
		tries := 0
		eventually(t, func() (err error) { // finds a holder in Seoul that is not its hub
			tries++
			key = fmt.Sprintf("whence/%d/%d@seoul", round, tries)
			_, err = c.at(fmt.Sprint("seoul-", tries%3+1)).Put(within(t), key, 0)
			check(t, err)
			where, err = c.at("tokyo-1").Where(within(t), key)
			check(t, err)
			if hub = c.Process(where.Path[len(where.Path)-2]); !strings.HasPrefix(hub.Name, "seoul") {
				return fmt.Errorf("the path is %v", where.Path)
			}
			return nil
		})
		if pause {
			hub.Pause()
		}
		began := time.Now()
		newcomer, err := c.Join("tokyo")
		check(t, err)
		var result client.CallResult
		for deadline := began.Add(longestWait); result.Result == nil && time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
			if ready, err := http.Get(newcomer.URL + "/v1/objects/" + key); err == nil { // it listens
				_ = ready.Body.Close()
				a := send(t, c.Token, "POST", newcomer.URL+"/v1/call/m.whence", `{"write":["`+key+`"]}`)
				_ = json.Unmarshal([]byte(a.body), &result)
			}
		}
		hub.Resume()
		t.Logf("%v: the holder is %s, and its hub %s", time.Since(began), where.Holder, hub.Name)
		if string(result.Result) != `"tokyo"` {
			t.Fatalf("a call at %s was told %s", newcomer.Name, result.Result)
		}
	}
}
