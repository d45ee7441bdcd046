package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
)

// A running follower counts its rows again after recountEvery, or after so many times as long as the last count took.
const (
	recountEvery = 5 * time.Second
	recountRest  = 100
)

// ownTable is one of a follower's four.
type ownTable struct {
	name, definition string
	columns          []string // by which it is known
}

// The cursor's comes first, since it vouches for the others.
var ownTables = []ownTable{
	{"T_cursor", `only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row), source text NOT NULL, cursor text NOT NULL DEFAULT '',
  in_snapshot boolean NOT NULL DEFAULT false, caught_up_at timestamptz`, []string{"only_row", "source", "cursor", "in_snapshot", "caught_up_at"}},
	{"T_loading", `key text COLLATE "C" NOT NULL, version bigint NOT NULL, value json NOT NULL`, []string{"key", "version", "value"}},
	{"T_deleted", `key text COLLATE "C" PRIMARY KEY, version bigint NOT NULL, at timestamptz NOT NULL DEFAULT now()`, []string{"key", "version", "at"}},
	{"T", `key text COLLATE "C" PRIMARY KEY, version bigint NOT NULL, value json NOT NULL`, []string{"key", "version", "value"}},
}

const (
	describeTable = `SELECT to_regclass($1) IS NOT NULL,
  ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped)`

	rowsKept = `CASE WHEN in_snapshot THEN (SELECT count(*) FROM T_loading) ELSE (SELECT count(*) FROM T) END`
	recount  = `UPDATE T_cursor SET whole = true, objects = ` + rowsKept

	// The followers of 4fe11fcb kept no count, so their tables are taken as they are.
	addCount = `ALTER TABLE T_cursor ADD objects bigint NOT NULL DEFAULT 0, ADD whole boolean NOT NULL DEFAULT true, ADD counted_at text`
	// adoptRows also serves after a step back to that release, whose followers move the cursor and not counted_at.
	adoptRows = `UPDATE T_cursor SET counted_at = cursor, objects = ` + rowsKept + ` WHERE counted_at IS DISTINCT FROM cursor`

	claimTable = `INSERT INTO T_cursor (source) SELECT $1 WHERE NOT EXISTS (SELECT FROM T) ON CONFLICT DO NOTHING`

	// This changes when a table is truncated, made again or rewritten.
	storageOfTables = `SELECT concat_ws(' ', pg_relation_filenode(to_regclass('T')),
  pg_relation_filenode(to_regclass('T_loading')), pg_relation_filenode(to_regclass('T_deleted')))`
)

// claim makes sure that the tables are this follower's, and finds out whether they still have what it has put there.
//
// T_cursor is the record of both. It is made in one transaction with the side tables, so one that exists without it is
// somebody else's. T alone may have been made by the user, if it is empty. The record also counts the rows of the
// table that is being filled: fewer than that are a gap, and more are somebody else's.
func (t *Table) claim(ctx context.Context, tx pgx.Tx) error {
	madeAny, err := t.makeTables(ctx, tx)
	if err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, t.sql(claimTable), t.source); err != nil {
		return err
	}
	var source string
	// The lock waits for the commit of a follower that has just been killed.
	err = tx.QueryRow(ctx, t.sql(`SELECT source, cursor, in_snapshot, whole FROM T_cursor FOR UPDATE`)).Scan(&source, &t.cursor, &t.inSnapshot, &t.whole)
	if errors.Is(err, pgx.ErrNoRows) {
		return t.othersRows()
	} else if err != nil {
		return err
	}
	if err := checkSource("the table "+t.name, source, t.source); err != nil {
		return refusal{err}
	}
	if _, err := tx.Exec(ctx, t.sql(adoptRows)); err != nil {
		return err
	}
	lacksRows, err := t.countRows(ctx, tx)
	if err == nil && t.cursor != "" && (lacksRows || madeAny) {
		t.whole = false
		_, err = tx.Exec(ctx, t.sql(`UPDATE T_cursor SET whole = false, caught_up_at = NULL`))
	}
	return err
}

func (t *Table) othersRows() error {
	return refusal{fmt.Errorf("the table %s has rows that no follower has put there: choose another, or empty it", t.name)}
}

// makeTables creates those that are missing.
func (t *Table) makeTables(ctx context.Context, tx pgx.Tx) (madeAny bool, _ error) {
	var recordColumns []string
	for _, own := range ownTables {
		var exists bool
		var columns []string
		if err := tx.QueryRow(ctx, describeTable, t.sql(own.name)).Scan(&exists, &columns); err != nil {
			return false, err
		}
		if own.name == "T_cursor" {
			recordColumns = columns
		}
		vouchedFor := len(recordColumns) > 0 || own.name == "T"
		misshapen := slices.ContainsFunc(own.columns, func(c string) bool { return !slices.Contains(columns, c) })
		switch {
		case !exists:
			madeAny = true
			if _, err := tx.Exec(ctx, t.sql(fmt.Sprintf("CREATE TABLE %s (%s)", own.name, own.definition))); err != nil {
				return false, err
			}
		case misshapen || !vouchedFor:
			return false, refusal{fmt.Errorf("a follower of %s needs the name %s, and a table that is not known to be its own has that: choose another --table", t.name, t.sql(own.name))}
		}
	}
	if slices.Contains(recordColumns, "objects") {
		return madeAny, nil
	}
	_, err := tx.Exec(ctx, t.sql(addCount))
	return madeAny, err
}

// countRows compares the rows with the record.
func (t *Table) countRows(ctx context.Context, tx pgx.Tx) (lacksRows bool, _ error) {
	var surplus int64
	began := time.Now()
	if err := tx.QueryRow(ctx, t.sql(`SELECT `+rowsKept+` - objects, (`+storageOfTables+`) FROM T_cursor`)).Scan(&surplus, &t.storage); err != nil {
		return false, err
	}
	t.recountAt = time.Now().Add(max(recountEvery, recountRest*time.Since(began)))
	if surplus > 0 {
		return false, t.othersRows()
	}
	return surplus < 0, nil
}

// checkStorage notices rows that go under a running follower, without the cost of a count at every step.
func (t *Table) checkStorage(ctx context.Context, tx pgx.Tx) error {
	if _, err := tx.Exec(ctx, t.sql(`LOCK T, T_loading, T_deleted IN ACCESS SHARE MODE`)); err != nil {
		return err
	}
	var storage string
	if err := tx.QueryRow(ctx, t.sql(storageOfTables)).Scan(&storage); err != nil || storage == t.storage && time.Now().Before(t.recountAt) {
		return err
	}
	lacksRows, err := t.countRows(ctx, tx)
	if lacksRows && t.whole { // or else Resume has reported it, and this step sees to it
		return fmt.Errorf("the table %s has lost rows", t.name) // which judge lets pass, so that Resume sees to it
	}
	return err
}
