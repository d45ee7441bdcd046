package follow

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/postgres"
)

// Table is a Destination that keeps a table in PostgreSQL equal to the feed's objects. Three more are named after it:
//
//   - T_cursor has one row, which changes in the same transaction as the rest. It shows that the tables are a follower's: see claim.
//   - T_deleted has the versions of recent deletes, since an earlier write to such a key may still come, from another shelf.
//   - T_loading has a snapshot until that is whole, and replaces the table's rows in one transaction.
//
// Values are of the type json, since jsonb refuses some, such as "\u0000".
type Table struct {
	// Patience is how long a step may take. It doubles with each in a row that takes longer, so a large one ends too.
	Patience time.Duration

	config *pgx.ConnConfig
	name   string
	source string
	// forgetAfter is how long a delete is remembered. Any change that it could still outrank has left the feed by then.
	forgetAfter time.Duration

	conn       *pgx.Conn
	timeouts   int // since the last step that was kept
	cursor     string
	inSnapshot bool
	whole      bool   // false from the discovery that rows are gone until the next step
	storage    string // as storageOfTables was when the rows were counted
	recountAt  time.Time
	forgot     time.Time
}

// ToPostgres connects when it is first used. Source is as for ToPipe, and keep is the feed's.
func ToPostgres(url, table, source string, keep time.Duration) (*Table, error) {
	if err := postgres.CheckName(table); err != nil {
		return nil, err
	}
	config, err := postgres.Config(url)
	if err != nil {
		return nil, err
	}
	return &Table{Patience: time.Minute, config: config, name: table, source: source, forgetAfter: 2*keep + time.Hour}, nil
}

// sql puts the tables' names into a statement.
func (t *Table) sql(statement string) string { return postgres.Named(t.name, statement) }

const (
	moveCursor = `UPDATE T_cursor SET cursor = $2, counted_at = $2, in_snapshot = $3, caught_up_at = CASE WHEN $4 THEN now() - $5::interval ELSE caught_up_at END WHERE cursor = $1`

	// An object without a value has been erased since the snapshot began, and its delete will follow.
	loadObjects = `
WITH loaded AS (
  INSERT INTO T_loading SELECT key, version, value::json FROM unnest($1::text[], $2::bigint[], $3::text[]) AS c (key, version, value)
  WHERE value IS NOT NULL RETURNING 1
)
UPDATE T_cursor SET objects = objects + (SELECT count(*) FROM loaded)`

	endSnapshot = `
ANALYZE T_loading;
DELETE FROM T AS t WHERE NOT EXISTS (SELECT FROM T_loading AS l WHERE l.key = t.key);
INSERT INTO T AS t (key, version, value) SELECT key, version, value FROM T_loading
  ON CONFLICT (key) DO UPDATE SET version = excluded.version, value = excluded.value
  WHERE t.version <> excluded.version OR t.value::text <> excluded.value::text;
TRUNCATE T_loading, T_deleted`

	// A change without a value is a delete. No two have one key.
	// Its parts have capitals in their names, so that they hide no table.
	applyChanges = `
WITH "Changes" AS (
  SELECT * FROM unnest($1::text[], $2::bigint[], $3::text[]) AS c (key, version, value)
  WHERE NOT EXISTS (SELECT FROM T_deleted AS d WHERE d.key = c.key AND d.version >= c.version)
), "Deleted" AS (
  DELETE FROM T AS t USING "Changes" AS c WHERE c.value IS NULL AND t.key = c.key AND t.version < c.version RETURNING 1
), "Remembered" AS (
  INSERT INTO T_deleted (key, version) SELECT key, version FROM "Changes" AS c WHERE value IS NULL
  ON CONFLICT (key) DO UPDATE SET version = excluded.version, at = now()
), "Counted" AS (
  UPDATE T_cursor SET objects = objects - (SELECT count(*) FROM "Deleted")
    + (SELECT count(*) FROM "Changes" AS c WHERE c.value IS NOT NULL AND NOT EXISTS (SELECT FROM T AS t WHERE t.key = c.key))
)
INSERT INTO T AS t (key, version, value) SELECT key, version, value::json FROM "Changes" AS c WHERE value IS NOT NULL
  ON CONFLICT (key) DO UPDATE SET version = excluded.version, value = excluded.value WHERE t.version < excluded.version`

	forgetDeletes = `DELETE FROM T_deleted WHERE at < now() - $1::interval`

	// The lock excludes nobody. It tells endAbandoned the transaction's table, and its patience in milliseconds.
	beginStep = `BEGIN; SET LOCAL idle_in_transaction_session_timeout = %[2]d; SELECT pg_advisory_xact_lock_shared(%[1]d, %[2]d)`

	// A session that waits for the rest of a statement is not idle, so no timeout ends it. Its follower's patience began a little before it.
	endAbandoned = `
SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
WHERE locktype = 'advisory' AND objsubid = 2 AND classid::bigint = $1 AND datname = current_database() AND usename = session_user
  AND xact_start < now() - objid::bigint * interval '0.9 ms'`
)

// Resume implements Destination.
func (t *Table) Resume(ctx context.Context) (_ string, err error) {
	_ = t.Close() // it has failed, if there is one
	if t.conn, err = pgx.ConnectConfig(ctx, t.config); err != nil {
		return "", t.judge(err)
	}
	if err = t.endAbandoned(ctx); err == nil {
		err = t.transact(ctx, t.claim)
	}
	if err != nil {
		return "", t.judge(err)
	}
	if !t.whole {
		return t.cursor, fmt.Errorf("the table %s %w", t.name, ErrIncomplete)
	}
	return t.cursor, nil
}

// endAbandoned ends the sessions that a follower of this table has given up, unless the server forbids that.
func (t *Table) endAbandoned(ctx context.Context) error {
	const forbidden = "42501"
	err := t.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		_, err := tx.Exec(ctx, endAbandoned, t.mark())
		return err
	})
	if said, ok := errors.AsType[*pgconn.PgError](err); ok && said.Code == forbidden {
		return nil
	}
	return err
}

// mark stands for the table in an advisory lock.
func (t *Table) mark() uint32 { return crc32.ChecksumIEEE([]byte("fletch "+t.name)) >> 1 }

// transact gives up on a connection that has gone silent. So must the server, or that session's locks would stop the next.
func (t *Table) transact(ctx context.Context, do func(context.Context, pgx.Tx) error) error {
	patience := t.Patience << t.timeouts
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errSilent)
	defer cancel()
	begin := fmt.Sprintf(beginStep, t.mark(), patience.Milliseconds())
	err := pgx.BeginTxFunc(ctx, t.conn, pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) error { return do(ctx, tx) })
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		t.timeouts++
		return fmt.Errorf("%w within %v", errSilent, patience)
	}
	return err
}

// refusal marks an error of the follower's own, which no new connection cures.
type refusal struct{ error }

// judge marks the errors that a new connection may cure.
func (t *Table) judge(err error) error {
	if _, final := errors.AsType[refusal](err); final {
		return err
	}
	if err = fmt.Errorf("PostgreSQL: %w", err); postgres.Passes(err) {
		return Passing{err}
	}
	return err
}

var errOvertaken = refusal{errors.New("another follower is writing to this table")}

// Keep implements Destination.
func (t *Table) Keep(ctx context.Context, step Step) error {
	const noSuchTable = "42P01"
	err := t.transact(ctx, func(ctx context.Context, tx pgx.Tx) error { return t.keep(ctx, tx, &step) })
	if said, ok := errors.AsType[*pgconn.PgError](err); ok && said.Code == noSuchTable {
		return Passing{t.judge(err)} // Resume sees to it
	} else if err != nil {
		return t.judge(t.nameCulprit(ctx, &step, err))
	}
	t.cursor, t.inSnapshot, t.whole, t.timeouts = step.Cursor, step.Snapshot, true, 0
	return nil
}

func (t *Table) keep(ctx context.Context, tx pgx.Tx, step *Step) error {
	if err := t.checkStorage(ctx, tx); err != nil {
		return err
	}
	moved, err := tx.Exec(ctx, t.sql(moveCursor), t.cursor, step.Cursor, step.Snapshot, step.CaughtUp, age(step.Asked))
	if err != nil {
		return err
	} else if moved.RowsAffected() == 0 {
		return errOvertaken
	}
	for _, s := range t.statements(step) {
		if _, err := tx.Exec(ctx, t.sql(s.text), s.args...); err != nil {
			return err
		}
	}
	return tx.QueryRow(ctx, t.sql(storageOfTables)).Scan(&t.storage) // a snapshot's steps truncate
}

// age must be taken after the transaction has begun, since that is the server's now(). The monotonic clock may miss a suspension.
func age(asked time.Time) time.Duration { return max(time.Since(asked), time.Since(asked.Round(0))) }

type statement struct {
	text string
	args []any
}

func (t *Table) statements(step *Step) (all []statement) {
	switch {
	case step.BeginsSnapshot:
		all = append(all, statement{text: `TRUNCATE T_loading`}, statement{text: recount})
	case t.inSnapshot && !step.Snapshot:
		all = append(all, statement{text: endSnapshot}, statement{text: recount})
	case !t.whole: // the follower has been told to go on without the rows
		all = append(all, statement{text: recount})
	}
	if len(step.Changes) > 0 && step.Snapshot {
		all = append(all, statement{loadObjects, columns(step.Changes)})
	} else if len(step.Changes) > 0 {
		all = append(all, statement{applyChanges, columns(step.Changes)})
	}
	if step.CaughtUp && time.Since(t.forgot) > time.Hour {
		t.forgot = time.Now()
		all = append(all, statement{forgetDeletes, []any{t.forgetAfter}})
	}
	return all
}

// columns has the keys, versions and values of the newest change to each key.
func columns(changes []client.FeedChange) []any {
	var keys []string
	var versions []int64
	var values []*string
	rows := make(map[string]int, len(changes))
	for i := range changes {
		if row, seen := rows[changes[i].Key]; !seen || changes[row].Version < changes[i].Version {
			rows[changes[i].Key] = i
		}
	}
	for i := range changes {
		c := &changes[i]
		if rows[c.Key] != i {
			continue
		}
		var value *string // an erased value has been deleted since
		if c.Value != nil {
			value = new(string(c.Value))
		}
		keys, versions, values = append(keys, c.Key), append(versions, int64(c.Version)), append(values, value)
	}
	return []any{keys, versions, values}
}

// Close implements Destination.
func (t *Table) Close() error {
	if t.conn == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return t.conn.Close(ctx)
}
