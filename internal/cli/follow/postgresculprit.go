package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// tryEachRow always fails, so that nothing of it stays. Its error has the code culpritCode, and the first key that the table refuses, or "".
const (
	culpritCode = "FL001"
	tryEachRow  = `
DO $$ DECLARE r record; BEGIN
  BEGIN
    FOR r IN SELECT key, version, value FROM T_loading LOOP
      INSERT INTO T (key, version, value) VALUES (r.key, r.version, r.value) ON CONFLICT (key) DO UPDATE SET value = excluded.value;
    END LOOP;
  EXCEPTION WHEN OTHERS THEN RAISE '%', r.key USING ERRCODE = '` + culpritCode + `';
  END;
  RAISE '' USING ERRCODE = '` + culpritCode + `';
END $$`
)

// nameCulprit adds the key to an error that one value has caused in a user's index, constraint or generated column. PostgreSQL does not name it.
// Those are of the classes data exception, integrity constraint violation and program limit exceeded.
func (t *Table) nameCulprit(ctx context.Context, step *Step, err error) error {
	if said, ok := errors.AsType[*pgconn.PgError](err); !ok || !slices.Contains([]string{"22", "23", "54"}, said.Code[:2]) {
		return err
	}
	trial := t.transact(ctx, func(ctx context.Context, tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, t.sql(loadObjects), columns(step.Changes)...); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, t.sql(tryEachRow))
		return err
	})
	if said, ok := errors.AsType[*pgconn.PgError](trial); ok && said.Code == culpritCode && said.Message != "" {
		return fmt.Errorf("the table %s refuses the value of %s, so change its index or constraint: %w", t.name, said.Message, err)
	}
	return err
}
