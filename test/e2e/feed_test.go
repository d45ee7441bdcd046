package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

// changesIn reads JSON lines, and leaves out those that are no changes.
func changesIn(t *testing.T, lines string) (changes []client.FeedChange) {
	t.Helper()
	for line := range strings.Lines(lines) {
		var change client.FeedChange
		check(t, json.Unmarshal([]byte(line), &change))
		if change.Key != "" {
			changes = append(changes, change)
		}
	}
	return changes
}

func TestAFeedAtTheCommandLine(t *testing.T) {
	t.Parallel()
	c := sixProxies(t)
	admin := c.admin()
	admin.types("put order/old 1", 0, "")
	for _, p := range c.Processes() {
		if _, err := os.Stat(filepath.Join(p.Data, "feeds")); err == nil {
			t.Errorf("%s has a folder for feeds, and there is none", p.Name)
		}
	}
	admin.types("feed create orders --prefix order/ --keep 7d", 0, "order/* for 7d")
	admin.types("feed create orders --prefix cart/", 1, "cannot change")
	admin.types("feed create orders --prefix order/ --max-disk 2GiB", 0, "for 7d, in up to 2.0 GiB")
	admin.types("feed list", 0, "orders")
	id := client.NewID()
	admin.types("call tally.add -w order/a -w order/b -w unfed --id "+id, 0, "")
	admin.types("put order/a 5 --if-version 99", 2, "rejected")
	admin.types("delete order/old", 0, "")

	eventually(t, func() error {
		if !regexp.MustCompile(`fletch_feed_disk_bytes{feed="orders"} [1-9](?s:.*)fletch_feed_disk_limit_bytes{feed="orders"} 2.147`).MatchString(c.metrics()) {
			return errors.New("the metrics do not tell of the feed's disk")
		}
		return nil
	})

	path := filepath.Join(t.TempDir(), "orders.jsonl")
	follow := "feed follow orders --until-caught-up --previous-values --to " + path
	admin.types(follow, 0, "")
	torn, err := os.OpenFile(path, os.O_APPEND|os.O_WRONLY, 0)
	check(t, err)
	fmt.Fprint(torn, `{"key":"order/half of a li`)
	check(t, torn.Close())

	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Processes() {
		check(t, p.Start())
	}
	c.settle()
	admin.types("txn --put order/a=7", 0, "")
	admin.types(follow, 0, "")
	admin.types(follow+" --share 0/2", 1, "follows share 0/1")
	lines, err := os.ReadFile(path)
	check(t, err)
	var got []string
	for _, c := range changesIn(t, string(lines)) {
		got = append(got, fmt.Sprintf("%s %s>%s %v %d %s@%d", c.Key, c.PreviousValue, c.Value, c.Operation == id, c.Parts, c.Procedure, c.ModuleVersion))
	}
	slices.Sort(got)
	if want := []string{"order/a 1>7 false 1 @0", "order/a >1 true 2 tally.add@1", "order/b >1 true 2 tally.add@1", "order/old 1> false 1 @0"}; !slices.Equal(got, want) {
		t.Errorf("the file has %q, and not %q", got, want)
	}

	shared := 0
	for share := range 2 {
		shared += len(changesIn(t, admin.types(fmt.Sprintf("feed follow orders --until-caught-up --share %d/2", share), 0, "")))
	}
	snapshot := changesIn(t, admin.types("feed follow orders --until-caught-up --from snapshot", 0, `{"snapshot":"end"}`))
	if later := admin.types("feed follow orders --until-caught-up --from now", 0, ""); shared != 4 || len(snapshot) != 2 || later != "" {
		t.Errorf("the shares have %d changes, a snapshot %d objects, and from now there is %q", shared, len(snapshot), later)
	}

	reader := c.admin("FLETCH_TOKEN=" + admin.types("token create reader --scope read --prefix order/b", 0, ""))
	reader.types("feed follow orders --until-caught-up", 1, "may read only within")
	reader.types("feed follow orders --prefix order/b --from snapshot", 1, "admin's token")
	if own := changesIn(t, reader.types("feed follow orders --until-caught-up --prefix order/b", 0, "")); len(own) != 1 {
		t.Errorf("the reader gets %v", own)
	}
	for body, says := range map[string]string{`{}`: "give a cursor", `{"cursor":"abcdefgh"}`: "not a cursor", `{"from":"now","share":2,"shares":2}`: "numbered from 0", `{"form":"now"}`: "malformed"} {
		if a := send(t, c.Token, "POST", c.Processes()[0].URL+"/v1/feeds/orders/read", body); a.status != 400 || !strings.Contains(a.body, says) {
			t.Errorf("%s gets %d %s", body, a.status, a.body)
		}
	}

	admin.types("feed remove orders", 0, "removed")
	admin.types("feed create orders --prefix order/", 0, "")
	admin.types(follow, 1, "an earlier one of this name")
}
