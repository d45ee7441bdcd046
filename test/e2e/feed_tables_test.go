//go:build slow

package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
	"github.com/halden-market/fletch/internal/dev"
)

func psql(t *testing.T, url, statements string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "psql", url, "-Atqc", statements).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", statements, err, output)
	}
	return strings.TrimSpace(string(output))
}

func expectRows(t *testing.T, url, table string, want int) {
	t.Helper()
	if got := psql(t, url, "SELECT count(*) FROM "+table); got != fmt.Sprint(want) {
		t.Errorf("%s has %s rows, and not %d", table, got, want)
	}
}

// threeOrders returns a command that follows them into the table whose name comes after it.
func threeOrders(t *testing.T) (c *cluster, url, command string) {
	c, url = start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true}), postgres(t)
	c.admin().types("feed create orders --prefix order/", 0, "")
	c.admin().types("txn --put order/1=1 --put order/2=2 --put order/3=3", 0, "")
	return c, url, "feed follow orders --until-caught-up --to " + url + " --table "
}

func TestAFollowerLeavesOthersTablesAlone(t *testing.T) {
	t.Parallel()
	c, url, command := threeOrders(t)
	for table, columns := range map[string]string{
		"a_deleted": "key text, at timestamptz",
		"b_deleted": "key text PRIMARY KEY, version bigint, at timestamptz",
		"c_loading": "key text, version bigint, value json",
		"d_cursor":  "source text, cursor text",
	} {
		psql(t, url, fmt.Sprintf("CREATE TABLE %s (%s); INSERT INTO %[1]s VALUES ('mine')", table, columns))
		c.admin().types(command+table[:1], 1, table)
		expectRows(t, url, table, 1)
	}
	expectRows(t, url, "pg_tables WHERE schemaname = 'public'", 4)

	c.admin().types(command+"orders", 0, "")
	psql(t, url, "INSERT INTO orders VALUES ('mine', 1, '1')")
	c.admin().types(command+"orders", 1, "no follower has put there")
	expectRows(t, url, "orders", 4)
}

func TestATableThatHasLostRowsIsAGap(t *testing.T) {
	t.Parallel()
	c, url, command := threeOrders(t)
	admin := c.admin()
	command += "orders"
	admin.types(command, 0, "")
	const asOfTheSecondRelease = "ALTER TABLE orders_cursor DROP objects, DROP whole, DROP counted_at;"
	for _, loss := range []string{"DROP TABLE orders", "TRUNCATE orders", "DELETE FROM orders WHERE key = 'order/1'", "DROP TABLE orders_deleted", asOfTheSecondRelease + "DROP TABLE orders"} {
		psql(t, url, loss)
		admin.types(command+" --on-gap stop", 1, "has lost rows")
		expectRows(t, url, "orders_cursor WHERE caught_up_at IS NULL", 1)
		admin.types(command, 0, "")
		expectRows(t, url, "orders", 3)
	}
	for i, harmless := range []string{"VACUUM FULL orders", asOfTheSecondRelease, "CREATE INDEX ON orders (version)"} {
		psql(t, url, harmless)
		admin.types(fmt.Sprintf("txn --delete order/%d --put order/%d=0 --put order/%d=0", i+1, i+3, i+4), 0, "")
		admin.types(command+" --on-gap stop", 0, "")
		expectRows(t, url, "orders", 3)
	}
	psql(t, url, "TRUNCATE orders")
	admin.types(command+" --on-gap continue", 0, "")
	admin.types(command+" --on-gap stop", 0, "")
	expectRows(t, url, "orders", 0)
}

func TestATableOutlastsAStepBackToTheSecondRelease(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	for _, asThatReleaseDoes := range []string{
		"INSERT INTO orders VALUES ('a', 1, '1'); UPDATE orders_cursor SET cursor = '1'",
		"DELETE FROM orders; UPDATE orders_cursor SET cursor = '2'",
	} {
		_, err = table.Resume(t.Context())
		check(t, err)
		psql(t, url, asThatReleaseDoes)
	}
	_, err = table.Resume(t.Context())
	check(t, err)
}

func TestARunningFollowerNoticesThatItsTableIsEmptied(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)
	keep := func(key string) error {
		return table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: key, Changes: []client.FeedChange{{Key: key, Version: 1, Value: []byte("1")}}}})
	}
	check(t, keep("a"))
	psql(t, url, "VACUUM FULL orders")
	check(t, keep("b"))
	psql(t, url, "TRUNCATE orders")
	if err := keep("c"); err == nil {
		t.Error("the follower goes on with an empty table")
	}
}

func TestARunningFollowerTakesADeleteOrADropForAGap(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	for name, loss := range map[string]string{"a": "DELETE FROM a", "b": "DROP TABLE b"} {
		table, err := follow.ToPostgres(url, name, "the test", time.Hour)
		check(t, err)
		_, err = table.Resume(t.Context())
		check(t, err)
		check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "1", Changes: []client.FeedChange{{Key: "k", Version: 1, Value: []byte("1")}}}}))
		psql(t, url, loss)
		for end := time.Now().Add(time.Minute); err == nil && time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			err = table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "1"}})
		}
		if _, passing := errors.AsType[follow.Passing](err); !passing {
			t.Errorf("after %s a step ends with %v", loss, err)
		} else if _, err := table.Resume(t.Context()); !follow.IsGap(err) {
			t.Errorf("after %s it resumes with %v", loss, err)
		}
		check(t, table.Close())
	}
}

func TestATableHasTheSameTextInAnyEncoding(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	psql(t, url, "CREATE DATABASE western ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
	url += "&dbname=western"
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)
	check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "1", Changes: []client.FeedChange{{Key: "k", Version: 1, Value: []byte(`"Zoë"`)}}}}))
	if got := psql(t, url+"&client_encoding=UTF8", "SELECT value FROM orders"); got != `"Zoë"` {
		t.Errorf("the table has %s", got)
	}
}

func TestAStepThatGetsNoAnswerIsTriedAgainWithMorePatience(t *testing.T) {
	t.Parallel()
	c, url, command := threeOrders(t)
	c.admin().types(command+"orders", 0, "")
	psql(t, url, `CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3); RETURN NEW; END';
		CREATE TRIGGER slow BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION slow()`)
	c.admin().types("put order/4 4", 0, "")
	table, err := follow.ToPostgres(url, "orders", psql(t, url, "SELECT source FROM orders_cursor"), time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	table.Patience = time.Second
	notes := 0
	follower := follow.Follower{Cluster: c.at("osaka-1"), Feed: "orders", To: table, UntilCaughtUp: true, Note: func(string, ...any) { notes++ }}
	check(t, follower.Run(within(t)))
	expectRows(t, url, "orders", 4)
	if notes < 2 {
		t.Errorf("it has told of %d waits", notes)
	}
}

func TestATableMayBeNamedLikeAPartOfItsFollowersSQL(t *testing.T) {
	t.Parallel()
	c, url, command := threeOrders(t)
	for _, table := range []string{"c", "deleted", "remembered"} {
		for range 2 { // the second run checks the count of rows
			c.admin().types(command+table+" --from oldest", 0, "")
		}
		expectRows(t, url, table, 3)
	}
}

// Bug 1981.
func TestASnapshotMendsATableThoughItsFirstPageComesAfterTheNextCount(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)
	changes := []client.FeedChange{{Key: "k", Version: 1, Value: []byte("1")}}
	check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "1", Changes: changes}}))
	psql(t, url, "DELETE FROM orders")
	if _, err := table.Resume(t.Context()); !follow.IsGap(err) {
		t.Fatalf("it resumes with %v", err)
	}
	psql(t, url, "VACUUM FULL orders") // which makes a count due, as time does
	check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "2", Snapshot: true, Changes: changes}, BeginsSnapshot: true}))
	check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "3"}}))
	expectRows(t, url, "orders", 1)
}
