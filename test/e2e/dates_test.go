package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/internal/shell/server"
)

// skewClocks sets every proxy's wall clock off, until its next start. It returns once the cluster's changes are dated so.
func (c *cluster) skewClocks(by time.Duration) {
	for _, p := range c.Processes() {
		if got := send(c.t, c.Token, http.MethodPut, p.URL+server.SwitchesPath, fmt.Sprintf(`{"skew_ms":%d}`, by.Milliseconds())); got.status >= 300 {
			c.t.Fatal(got.body)
		}
	}
	for _, p := range c.Processes() {
		eventually(c.t, func() error {
			if now, err := c.at(p.Name).FeedTime(within(c.t)); err != nil || (time.Until(now)-by).Abs() > 2*time.Second {
				return errors.Join(err, fmt.Errorf("%s tells %v", p.Name, now))
			}
			return nil
		})
	}
}

// outlast returns once the cluster's dates have advanced by some time.
func (c *cluster) outlast(d time.Duration) {
	api := c.at(c.Processes()[0].Name)
	began, err := api.FeedTime(within(c.t))
	check(c.t, err)
	eventually(c.t, func() error {
		if now, err := api.FeedTime(within(c.t)); err != nil || now.Sub(began) < d {
			return errors.Join(err, fmt.Errorf("it is only %v", now))
		}
		return nil
	})
}

// startFrom returns the gaps of a feed's first page.
func (c *cluster) startFrom(at time.Time) []client.FeedGap {
	page, err := c.at(c.Processes()[0].Name).ReadFeed(within(c.t), "all", client.FeedRead{FeedStart: client.FeedStart{From: at.Format(time.RFC3339Nano)}})
	check(c.t, err)
	return page.Gaps
}

// eraseToTheEnd returns once only the proxies' ledgers have the erasure.
func (c *cluster) eraseToTheEnd(key string) {
	c.admin().types("erase "+key+" --wait --no-restart --timeout 1m", 0, "")
	eventually(c.t, func() error {
		if all, err := c.at(c.Processes()[0].Name).Erasures(within(c.t)); err != nil || len(all.UnderWay) > 0 {
			return errors.Join(err, fmt.Errorf("the erasure does not end: %v", all))
		}
		return nil
	})
}

// Bug 1930.
func TestAnOldDiskServesNoErasedValueWhoseWrongDateNobodyKnows(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	admin := c.admin()
	admin.types("feed create all", 0, "")
	c.skewClocks(time.Hour)
	secret := c.spread("customer/77")
	c.skewClocks(2 * time.Hour) // so the receipts expire,
	c.eraseToTheEnd("other")    // and this takes the change out of the logs

	var restored *dev.Process
	old := t.TempDir()
	for _, p := range c.Processes() {
		p.Kill()
		if feeds := filepath.Join(p.Data, "feeds"); len(grep(feeds, secret)) > 0 {
			if restored == nil {
				restored = p
				check(t, os.CopyFS(old, os.DirFS(p.Data)))
			}
			check(t, os.RemoveAll(feeds))
		}
	}
	for _, p := range c.Processes() {
		check(t, p.Start())
	}
	c.settle()
	c.eraseToTheEnd("customer/77")

	c.skewClocks(2 * time.Hour)
	restored.Kill()
	check(t, errors.Join(os.RemoveAll(restored.Data), os.CopyFS(restored.Data, os.DirFS(old))))
	check(t, restored.Start())
	c.settle()
	eventually(t, func() error {
		history := c.terminal(restored.Name, c.Token).types("history customer/77", 0, "")
		if strings.Contains(history, secret) {
			t.Fatalf("%s tells %s", restored.Name, history)
		} else if found := grep(filepath.Join(restored.Data, "feeds"), secret); len(found) > 0 {
			return fmt.Errorf("it is still in %v", found)
		}
		return nil
	})
}

// Bug 1486.
func TestARevertGoesByTheClustersClock(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin := c.admin()
	admin.types("feed create all", 0, "")
	before := time.Now()
	admin.types("put price 100", 0, "")

	c.skewClocks(time.Hour) // as if slow clocks were repaired
	eventually(t, func() error {
		if len(c.startFrom(before)) == 0 {
			return errors.New("a start from before the step gets no gap")
		}
		return nil
	})
	admin.types("revert --key price --since 10m --until 1s", 1, "does not reach back")

	c.outlast(3 * time.Second) // this machine's clock is now an hour behind the cluster's
	since := time.Now()
	c.outlast(10 * time.Second)
	admin.types("put price 1", 0, "")
	c.outlast(3 * time.Second)
	admin.types("revert --key price --since "+since.Format(time.RFC3339)+" --until 1s", 1, "this machine's clock")
	admin.types(fmt.Sprintf("revert --key price --since %ds --until 1s", time.Since(since)/time.Second), 0, "1 of 1 keys are reverted")
	admin.types("get price", 0, "100")
}

// Bug 1486. Under clocks that are 8 s slow, a change bears a date from before the consumer's start.
func TestAStartFromATimeMissesNothingThatSlowClocksHaveDated(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	admin := c.admin()
	admin.types("feed create all", 0, "")
	c.skewClocks(-8 * time.Second)
	c.outlast(15 * time.Second) // so that no start precedes the feed
	since := time.Now()
	admin.types("put price 100", 0, "")
	admin.types("feed follow all --until-caught-up --from "+since.Format(time.RFC3339Nano), 0, `"price"`)

	for _, p := range c.Processes() { // which repairs their clocks
		p.Kill()
	}
	for _, p := range c.Processes() {
		check(t, p.Start())
	}
	c.settle()
	if len(c.startFrom(since)) == 0 {
		t.Error("the clocks were repaired while all proxies were stopped, and a start from before that gets no gap")
	}
}
