//go:build slow

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

const marker = `"archived"`

// archivist is a shop with orders, and a database for their archive.
type archivist struct {
	terminal
	cluster *cluster
	api     *client.Client
	db      *database
	// to and from end the commands.
	to, from string
}

func newArchivist(t *testing.T, orders int, receipts time.Duration, settings ...string) *archivist {
	c, api := shopWithOrders(t, orders, receipts)
	db := startDatabase(t, settings...)
	return &archivist{c.operator(), c, api, db, " --table old --to " + db.url, " --table old --from " + db.url}
}

// query runs a statement on a connection of its own, and returns its first row's one column.
func (d *database) query(ctx context.Context, statement string, args ...any) (text string, _ error) {
	conn, err := pgx.Connect(ctx, d.url)
	if err != nil {
		return "", err
	}
	defer func() { _ = conn.Close(ctx) }()
	if err = conn.QueryRow(ctx, statement, args...).Scan(&text); errors.Is(err, pgx.ErrNoRows) {
		return "", nil
	}
	return text, err
}

func (a *archivist) sql(statement, want string, args ...any) {
	a.t.Helper()
	if got, err := a.db.query(within(a.t), statement, args...); err != nil || got != want {
		a.t.Errorf("%s gives %q, %v, and not %q", statement, got, err, want)
	}
}

func (a *archivist) expectRow(key, want string) {
	a.t.Helper()
	a.sql(`SELECT state || ' ' || coalesce(value::text, '') FROM old WHERE key = $1`, want, key)
}

func (a *archivist) put(key, value string, options ...client.Option) uint64 {
	a.t.Helper()
	version, err := a.api.Put(within(a.t), key, json.RawMessage(value), options...)
	check(a.t, err)
	return version
}

func TestValuesGoToAnArchiveAndComeBackAsTheyWere(t *testing.T) {
	t.Parallel()
	a := newArchivist(t, 1200, 0)
	const odd = `{"z":"\u0000 <é> \u2028 '\\","a":[1.50,12345678901234567890123,1e400]}`
	stored := send(t, a.cluster.Token, "PUT", a.cluster.Processes()[0].URL+"/v1/objects/order/7/odd", odd)
	expect(t, a.api, "order/7/odd", odd)
	a.put("order/70/1", "1")
	a.types(`call orders.remind -w clerk --args "order/7/0002"`, 0, "")

	a.types("archive order/7/ --dry-run"+a.to, 1, "dry run: 1200 moved, 0 had been, 1 left")
	a.sql(`SELECT count(*)::text FROM pg_tables WHERE tablename LIKE 'old%'`, "0")
	a.types("archive order/7"+a.to, 1, "A prefix ends in / or *")
	a.types("archive order/7/"+a.to, 1, "order/7/0002: left: a follow-up needs it")
	a.types("archive order/7/"+a.to, 1, "0 moved, 1200 had been, 1 left")
	a.expectRow("order/7/odd", "archived "+odd)
	expect(t, a.api, "order/70/1", "1")
	expect(t, a.api, "order/7/odd", marker)
	a.types("call orders.pay -w order/7/0001", 4, "") // it does not look new

	a.types("unarchive order/7/0001"+a.from, 0, "1 moved")
	a.types("unarchive order/7/0001"+a.from, 1, "the archive has no key")
	a.types("archive order/7/ --delete"+a.to, 1, "1200 moved, 0 had been, 1 left")
	a.types("list order/7/", 0, "order/7/0002")
	a.types("get order/7/odd", 1, "")
	a.types("unarchive order/7/ --dry-run"+a.from, 0, "dry run: 1200 moved")
	a.types("unarchive order/7/"+a.from, 0, "1200 moved, 0 had been, 0 left")
	a.sql(`SELECT count(*)::text FROM old`, "0")
	expect(t, a.api, orderKey(1199), `{"paid":0}`)
	if expect(t, a.api, "order/7/odd", odd); t.Failed() {
		t.Log(stored.body)
	}
}

func TestAnArchiveOverwritesNothingThatDiffers(t *testing.T) {
	t.Parallel()
	a := newArchivist(t, 4, 0)
	backup := filepath.Join(t.TempDir(), "backup")
	a.types("backup "+backup+" --cluster "+a.cluster.ManifestPath(), 0, "")
	a.types("call orders.pay -w "+orderKey(0), 0, "")
	a.types(`archive order/7/ --leave {"old":true}`+a.to, 0, "4 moved")
	a.types("archive order/7/ --leave 1"+a.to, 1, "cannot be changed")
	a.types("archive order/7/ --leave null --table other --to "+a.db.url, 1, "--leave")
	a.types(`archive order/7/ --leave {"old":true} --table other --to `+a.db.url, 1, "it has the marker, but the table has no value")

	a.put(orderKey(1), `"new"`)
	a.types("delete "+orderKey(2), 0, "")
	a.types("archive order/7/"+a.to, 1, "order/7/0001: left: the cluster and the table have different values")
	a.types("unarchive "+orderKey(1)+a.from, 1, "different values")
	a.types("unarchive "+orderKey(2)+a.from, 1, "its marker has been deleted")
	a.expectRow(orderKey(1), `archived {"paid":0}`)
	expect(t, a.api, orderKey(1), `"new"`)
	a.types("archive "+orderKey(1)+" --replace"+a.to, 0, "1 moved")
	a.expectRow(orderKey(1), `archived "new"`)

	// The backup has an older value, which gets a higher version.
	restored := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true}).operator()
	restored.types("procedures remove tally", 0, "")
	restored.types("restore "+backup, 0, "")
	restored.types("unarchive order/7/"+a.from, 1, "the archive of another cluster")
	restored.types("archive order/7/ --adopt"+a.to, 1, "order/7/0000: left: the cluster and the table have different values")
	a.expectRow(orderKey(0), `archived {"paid":1}`)
	restored.types("get "+orderKey(3), 0, `{"old":true}`)
	a.types("archive order/7/"+a.to, 1, "the archive of another cluster")

	a.sql(`CREATE TABLE customers (key text)`, "")
	a.types("archive order/7/ --table customers --to "+a.db.url, 1, "not an archive")
	a.sql(`ALTER TABLE old SET UNLOGGED`, "")
	restored.types("archive order/7/"+a.to, 1, "could lose rows")
}

// Each key has the row that a killed command has left, and its own story since.
func TestAnArchiveSettlesWhatAKilledCommandHasLeft(t *testing.T) {
	t.Parallel()
	a := newArchivist(t, 1, 5*time.Second)
	a.types("archive order/7/"+a.to, 0, "1 moved")
	leave := func(key string) (op string, version uint64) {
		op, version = a.api.NewID(), a.put(key, "1")
		a.sql(`INSERT INTO old VALUES ($1, '1', 'leaving', $2, $3, true)`, "", key, version, op)
		return op, version
	}
	mark := func(key string) string {
		op, version := leave(key)
		a.put(key, marker, client.WithID(op), client.IfVersion(version))
		return op
	}
	leave("late/unsent")
	leave("late/written")
	a.put("late/written", "2")
	leave("late/deleted")
	check(t, a.api.Delete(within(t), "late/deleted"))
	mark("late/overwritten")
	a.put("late/overwritten", "2")
	op := mark("late/marked")
	eventually(t, func() error {
		if _, err := a.api.Put(within(t), "late/marked", json.RawMessage(marker), client.WithID(op)); client.OutcomeOf(err) != client.Unknown {
			return fmt.Errorf("the receipt stays: %w", err)
		}
		return nil
	})
	a.types("archive late/"+a.to, 1, "late/overwritten: left: the cluster and the table have different values")
	for key, want := range map[string][2]string{
		"late/unsent": {marker, "archived 1"}, "late/marked": {marker, "archived 1"}, "late/written": {marker, "archived 2"}, "late/overwritten": {"2", "archived 1"},
	} {
		expect(t, a.api, key, want[0])
		a.expectRow(key, want[1])
	}
	a.types("get late/deleted", 1, "")

	leave("soon")
	a.put("soon", "2")
	a.types("archive soon"+a.to, 0, "1 moved")
	a.expectRow("soon", "archived 2")

	// The killed command's write is still on its way when its value is asked back.
	op, version := leave("slow")
	a.types("unarchive slow"+a.from, 0, "1 moved")
	_, _ = a.api.Put(within(t), "slow", json.RawMessage(marker), client.WithID(op), client.IfVersion(version))
	expect(t, a.api, "slow", "1")
}

func TestAnErasureReachesTheArchive(t *testing.T) {
	t.Parallel()
	a := newArchivist(t, 3, 0)
	a.types("archive order/7/"+a.to, 0, "3 moved")
	a.types("archive "+orderKey(1)+" --delete"+a.to, 0, "1 moved")
	keys := orderKey(0) + " " + orderKey(1)
	a.types("erase "+keys, 1, "is in an archive")
	a.types("erase "+keys+" --table mistyped --archive "+a.db.url, 1, "nothing is erased: there is no archive mistyped")
	a.types("erase "+keys+" --table old --archive "+a.db.url, 0, "order/7/0001 is erased in the archive")
	a.expectRow(orderKey(0), "erased ")
	a.expectRow(orderKey(1), "erased ")
	a.types("unarchive order/7/"+a.from, 0, "1 moved, 0 had been, 0 left")
	a.types("get "+orderKey(0), 1, "")
	a.put(orderKey(0), "2")
	a.types("archive "+orderKey(0)+a.to, 0, "1 moved")
	a.expectRow(orderKey(0), "archived 2")
}

// A trigger leaves the row of `archive --delete` and a killed `unarchive`, had they run just after the erasure's first step.
func TestAnErasureFailsIfItsValueIsArchivedAndBroughtBackMeanwhile(t *testing.T) {
	t.Parallel()
	a := newArchivist(t, 1, 0)
	a.types("archive order/7/ --delete"+a.to, 0, "1 moved")
	a.sql(`CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		NEW = OLD; NEW.state = 'returning'; NEW.version = 0; NEW.op = TG_ARGV[0]; RETURN NEW; END $$`, "")
	a.sql(fmt.Sprintf(`CREATE TRIGGER once BEFORE UPDATE ON old FOR EACH ROW WHEN (OLD.state = 'archived') EXECUTE FUNCTION meddle('%s')`, a.api.NewID()), "")
	erase := "erase " + orderKey(0) + " --table old --archive " + a.db.url
	a.types(erase, 1, "erase it again")
	a.types(erase, 0, "is deleted")
	a.types("get "+orderKey(0), 1, "")
	a.expectRow(orderKey(0), "erased ")
}

func TestASlowArchiveSeesAFollowUpThatIsMadeWhileItRuns(t *testing.T) {
	t.Parallel()
	a := newArchivist(t, 7, 0)
	a.types("archive "+orderKey(0)+a.to, 0, "1 moved")
	conn, err := pgx.Connect(within(t), a.db.url)
	check(t, err)
	_, err = conn.Exec(within(t), `BEGIN; LOCK old IN SHARE MODE`)
	check(t, err)
	job, output := a.begins(within(t), "archive order/7/ --delete --rate 1 --parallel 1"+a.to)
	eventually(t, func() error {
		if waiting, _ := a.db.query(within(t), `SELECT 'yes' FROM pg_locks WHERE NOT granted`); waiting == "" {
			return errors.New("the job has not come to its first key")
		}
		return nil
	})
	a.types(`call orders.remind -w clerk --args "`+orderKey(6)+`"`, 0, "")
	check(t, conn.Close(within(t)))
	if _ = job.Wait(); !strings.Contains(output.String(), orderKey(6)+": left: a follow-up needs it") {
		t.Errorf("%v: %s", job.ProcessState, output)
	}
	expect(t, a.api, orderKey(6), `{"paid":0}`)
}
