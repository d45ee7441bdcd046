package e2e

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/cli/backup"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/shell/server"
)

const (
	centsSource = `
def start(objects, args, ctx):
    objects[0].value = {"cents": 500}
    ctx.later(3600, "till.total", write=[objects[0].key])

def total(objects, args):
    return objects[0].value["cents"]
`
	eurosSource = `
def total(objects, args):
    return 100 * objects[0].value["euros"]
`
)

// One shelf is slow to answer. Meanwhile, after the cut, the data is migrated and then the new code is deployed.
func TestABackupHasTheProceduresOfItsOwnMoment(t *testing.T) {
	t.Parallel()
	old, dir, ctx := sixProxies(t), filepath.Join(t.TempDir(), "backup"), within(t)
	api := old.at(old.Processes()[0].Name)
	_, err := api.Deploy(ctx, "till", centsSource)
	check(t, err)
	old.admin().types("call till.start -w till", 0, "")
	dest, err := backup.Open(dir)
	check(t, err)
	_, err = backup.Take(ctx, api, dest, backup.TakeOptions{Progress: func(stage string, done, total int64) {
		if stage == "cutting" && done == total {
			old.admin().types(`put till {"euros":5}`, 0, "")
			_, err := api.Deploy(ctx, "till", eurosSource)
			check(t, err)
		}
	}})
	check(t, err)
	old.admin().types("call till.total -w till", 0, "500")
	old.Stop()

	c := sixProxies(t)
	c.admin().types("restore "+dir, 0, "are restored")
	c.admin().types("call till.total -w till", 0, "500") // as it was at every moment of the old cluster
}

// The control for the next one.
func TestABackupOfRealProxiesIsOneMomentWithRightClocks(t *testing.T) {
	if !backsUpWithSlowClock(t, 0) {
		t.Error("there is no backup")
	}
}

func TestABackupOfRealProxiesIsOneMomentThoughAClockIsSlow(t *testing.T) {
	backsUpWithSlowClock(t, time.Second)
}

// backsUpWithSlowClock has one client count up: it pays, and issues the ticket once the payment is answered.
func backsUpWithSlowClock(t *testing.T, slow time.Duration) bool {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	const payment, ticket = "payment@osaka", "ticket@seoul"
	switches := fmt.Sprintf(`{"skew_ms":%d}`, -slow.Milliseconds())
	if got := send(t, c.Token, http.MethodPut, c.Process("seoul-1").URL+server.SwitchesPath, switches); got.status >= 300 {
		t.Fatal(got.body)
	}
	osaka, seoul := c.at("osaka-1"), c.at("seoul-1")
	ctx, stop := context.WithTimeout(within(t), time.Minute)
	var shopper sync.WaitGroup
	shopper.Go(func() {
		for n := 1; ctx.Err() == nil; n++ {
			if _, err := osaka.Put(ctx, payment, n); err == nil {
				_, _ = seoul.Put(ctx, ticket, n)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
	dir := filepath.Join(t.TempDir(), "backup")
	ended := endsWell(c.admin(), "backup "+dir)
	stop()
	shopper.Wait()
	if !ended {
		return false
	}
	source, err := backup.Verify(within(t), dir, nil)
	check(t, err)
	counts := map[string]int{}
	check(t, source.Each(within(t), func(o *jsonl.Object) error {
		counts[string(o.Key)], _ = strconv.Atoi(string(o.Value))
		return nil
	}))
	if paid, issued := counts[payment], counts[ticket]; paid == 0 || issued > paid || issued < paid-1 {
		t.Errorf("the backup has %d payments and %d tickets", paid, issued)
	}
	return true
}
