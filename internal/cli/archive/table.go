package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

// state says where a row's value is.
type state string

const (
	leaving   state = "leaving"   // its write of the marker may or may not have run
	archived  state = "archived"  // no write can still take a value of its key from the cluster
	returning state = "returning" // its write of the value may or may not have run
	erased    state = "erased"    // it has no value, and only stops writers who read one earlier
)

// row is what the table has of a key.
type row struct {
	key   string
	value json.RawMessage
	state state
	// op is the ID of the row's last write to the cluster, and version that write's condition.
	// With its state, op also tells a row from all that its key has had before.
	op      string
	version uint64
	// marked says that the cluster should have a marker, and not nothing, in the value's place.
	marked bool
}

func (r *row) hasValue() bool { return r != nil && r.state != erased }

func (r *row) unsettled() bool { return r != nil && (r.state == leaving || r.state == returning) }

// table is an archive in PostgreSQL. One more is named after it: T_owner has the cluster's ID and the marker.
// Values are of the type json, since jsonb refuses some and respells others. It is safe for concurrent use.
type table struct {
	*session
	marker json.RawMessage
}

const (
	// Nothing is made if a table of either name exists, so that no other table is taken for an archive.
	createTables = `
CREATE TABLE T (
  key text COLLATE "C" PRIMARY KEY, value json, state text NOT NULL, version bigint NOT NULL,
  op text NOT NULL, marked boolean NOT NULL, changed_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON T (key) WHERE state IN ('leaving', 'returning');
CREATE TABLE T_owner (cluster text NOT NULL, marker json NOT NULL)`

	describeTables = `
SELECT to_regclass($1) IS NOT NULL, to_regclass($2) IS NOT NULL,
  current_setting('fsync') = 'on' AND NOT EXISTS (SELECT FROM pg_class WHERE oid = to_regclass($1) AND relpersistence <> 'p')`

	// Versions and IDs of the old cluster mean nothing in the new one.
	adoptRows = `UPDATE T SET state = 'archived', op = '' WHERE state IN ('leaving', 'returning')`

	readRow   = `SELECT value::text, state, op, version, marked FROM T WHERE key = $1`
	insertRow = `INSERT INTO T (key, value, state, op, version, marked) VALUES ($1, $2::text::json, $3, $4, $5, $6) ON CONFLICT (key) DO NOTHING RETURNING 1`
	updateRow = `
UPDATE T SET value = CASE WHEN $9 THEN value ELSE $2::text::json END, state = $3, op = $4, version = $5, marked = $6, changed_at = now()
WHERE key = $1 AND state = $7 AND op = $8 RETURNING 1`
	deleteRow = `DELETE FROM T WHERE key = $1 AND state = $2 AND op = $3 RETURNING 1`

	listUnsettled = `SELECT key FROM T WHERE key > $1 AND key BETWEEN $2 AND $3 AND state IN ('leaving', 'returning') ORDER BY key LIMIT 1000`
	listValues    = `SELECT key FROM T WHERE key > $1 AND key BETWEEN $2 AND $3 AND state <> 'erased' ORDER BY key LIMIT 1000`
	countValues   = `SELECT count(*) FROM T WHERE key BETWEEN $1 AND $2 AND state <> 'erased'`
)

// DefaultMarker is what a key has in place of an archived value, unless its table was made with another.
const DefaultMarker = `"archived"`

// Place says which table to open.
type Place struct {
	URL, Name string
	// Create makes the table if there is none. Marker, if it is set, is what the table's must be.
	Create bool
	Marker json.RawMessage
	// Adopt gives the table to this cluster, which has been restored from a backup of the table's own.
	Adopt bool

	dryRun bool
}

var errWouldCreate = errors.New("a dry run makes no table")

// openTable connects, and checks that the table is an archive of some cluster, and as durable as its server can make it.
// Patience is how long a later outage of the server is waited out.
func openTable(ctx context.Context, p Place, cluster string, patience time.Duration) (*table, error) {
	s, err := connect(ctx, p.URL, p.Name, patience)
	if err != nil {
		return nil, err
	}
	t := &table{session: s}
	if err := pgx.BeginFunc(ctx, s.conn, func(tx pgx.Tx) error { return t.claim(ctx, tx, p, cluster) }); err != nil {
		s.hangUp()
		return nil, err
	}
	go s.serve()
	return t, nil
}

func (t *table) claim(ctx context.Context, tx pgx.Tx, p Place, cluster string) error {
	if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('fletch archive'))`); err != nil { // two commands may both find no table
		return err
	}
	var hasRows, hasOwner, durable bool
	if err := tx.QueryRow(ctx, describeTables, t.sql("T"), t.sql("T_owner")).Scan(&hasRows, &hasOwner, &durable); err != nil {
		return err
	}
	switch {
	case !durable:
		return fmt.Errorf("a crash of PostgreSQL could lose rows of %s, since the table is unlogged or the server has fsync off", p.Name)
	case hasRows != hasOwner:
		return fmt.Errorf("%[1]s is not an archive: of the tables %[1]s and %[1]s_owner, only one exists", p.Name)
	case !hasRows && !p.Create:
		return fmt.Errorf("there is no archive %s in this database", p.Name)
	case !hasRows && p.dryRun:
		return errWouldCreate
	case !hasRows:
		return t.create(ctx, tx, p, cluster)
	}
	var owner string
	if err := tx.QueryRow(ctx, t.sql(`SELECT cluster, marker::text FROM T_owner`)).Scan(&owner, (*[]byte)(&t.marker)); err != nil {
		return fmt.Errorf("%s is not an archive: %w", p.Name, err)
	}
	switch {
	case p.Marker != nil && !same(p.Marker, t.marker):
		return fmt.Errorf("the marker of %s is %s, and cannot be changed", p.Name, t.marker)
	case owner == cluster || p.Adopt && p.dryRun:
		return nil
	case !p.Adopt:
		return fmt.Errorf("%s is the archive of another cluster. If that is gone, and this one was restored from its backup, say --adopt", p.Name)
	}
	_, err := tx.Exec(ctx, t.sql(`UPDATE T_owner SET cluster = $1`), cluster)
	if err == nil {
		_, err = tx.Exec(ctx, t.sql(adoptRows))
	}
	return err
}

func (t *table) create(ctx context.Context, tx pgx.Tx, p Place, cluster string) error {
	if t.marker = p.Marker; t.marker == nil {
		t.marker = json.RawMessage(DefaultMarker)
	}
	_, err := tx.Exec(ctx, t.sql(createTables))
	if err == nil {
		_, err = tx.Exec(ctx, t.sql(`INSERT INTO T_owner VALUES ($1, $2::text::json)`), cluster, string(t.marker))
	}
	return err
}

// read returns nil if a key has no row.
func (t *table) read(ctx context.Context, key string) (found *row, _ error) {
	err := t.do(ctx, key, readRow, []any{key}, func(rows pgx.Rows) error {
		r := &row{key: key}
		if found = nil; !rows.Next() {
			return nil
		}
		found = r
		return rows.Scan((*[]byte)(&r.value), &r.state, &r.op, &r.version, &r.marked)
	})
	return found, err
}

// errOvertaken says that a row is not as it was read. Another command has changed it, or this one's own change was repeated after a lost answer.
var errOvertaken = errors.New("its row keeps changing")

// swap replaces one row of a key by another, where nil is none. Once it has returned, that is durable.
func (t *table) swap(ctx context.Context, old, next *row) error {
	var statement string
	var args []any
	switch {
	case next == nil:
		statement, args = deleteRow, []any{old.key, old.state, old.op}
	case old == nil:
		statement, args = insertRow, next.columns(true)
	default:
		kept := string(old.value) == string(next.value)
		statement, args = updateRow, append(next.columns(!kept), old.state, old.op, kept)
	}
	swapped := false
	err := t.do(ctx, args[0].(string), statement, args, func(rows pgx.Rows) error {
		swapped = rows.Next()
		return nil
	})
	if err == nil && !swapped {
		return errOvertaken
	}
	return err
}

func (r *row) columns(withValue bool) []any {
	var value *string
	if withValue && r.value != nil {
		value = new(string(r.value))
	}
	return []any{r.key, value, r.state, r.op, r.version, r.marked}
}

// countValues counts the rows from first to last that have one.
func (t *table) countValues(ctx context.Context, first, last string) (n int64, _ error) {
	err := t.do(ctx, "", countValues, []any{first, last}, func(rows pgx.Rows) (err error) {
		n, err = pgx.CollectOneRow(rows, pgx.RowTo[int64])
		return err
	})
	return n, err
}

// eachKey calls visit for the keys from first to last that a statement lists.
func (t *table) eachKey(ctx context.Context, statement, first, last string, visit func(key string) error) error {
	for after := ""; ; {
		var keys []string
		err := t.do(ctx, "", statement, []any{after, first, last}, func(rows pgx.Rows) (err error) {
			keys, err = pgx.CollectRows(rows, pgx.RowTo[string])
			return err
		})
		if err != nil || len(keys) == 0 {
			return err
		}
		for _, after = range keys {
			if err := visit(after); err != nil {
				return err
			}
		}
	}
}
