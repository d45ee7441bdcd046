//go:build slow

package e2e

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
)

func TestAValueThatAnIndexRefusesIsNamed(t *testing.T) {
	t.Parallel()
	c, url, command := threeOrders(t)
	c.admin().types(command+"orders", 0, "")
	psql(t, url, `CREATE INDEX by_buyer ON orders ((value::jsonb ->> 'buyer'))`)
	c.admin().types(`txn --put order/4=4 --put order/5={"buyer":"bob","note":"\u0000\\u0000"} --put order/6=6`, 0, "")
	c.admin().types(command+"orders", 1, "the value of order/5")
	psql(t, url, "TRUNCATE orders") // so that it comes in a snapshot
	c.admin().types(command+"orders", 1, "the value of order/5")

	manual, err := os.ReadFile("../../docs/feeds.md")
	check(t, err)
	psql(t, url, "DROP INDEX by_buyer; "+regexp.MustCompile("CREATE INDEX[^`]*").FindString(string(manual)))
	c.admin().types(command+"orders", 0, "")
	expectRows(t, url, "orders", 6)
	expectRows(t, url, "pg_indexes WHERE tablename = 'orders'", 2)
}

// The trigger stands in for a pooler, after which a session has none of the statements that its client had named.
func TestAFollowerNeedsNoNamedStatements(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	table, err := follow.ToPostgres(url, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)
	psql(t, url, `CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE ''DEALLOCATE ALL''; RETURN NULL; END';
CREATE TRIGGER forget AFTER INSERT ON orders EXECUTE FUNCTION forget()`)
	for _, key := range []string{"a", "b"} {
		check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: key, Changes: []client.FeedChange{{Key: key, Version: 1, Value: []byte("1")}}}}))
	}
	expectRows(t, url, "orders", 2)
}

func TestAFollowerPassesOverAServerThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	standby, primary := postgres(t), postgres(t)
	psql(t, standby, "ALTER DATABASE postgres SET default_transaction_read_only = on")
	both := strings.Replace(primary, "host=", regexp.MustCompile(`host=[^&]*`).FindString(standby)+",", 1)
	table, err := follow.ToPostgres(both, "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)
	expectRows(t, primary, "orders_cursor", 1)
}
