// Package postgres has what the commands that write to PostgreSQL share: how they connect, how they name their tables,
// and which errors they wait out. It promises that no error of its own shows a password.
package postgres

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

var mayHavePassword = regexp.MustCompile(`(?is)//.*:.*@|password`)

// Config reads a URL. Its connections go only to a server that takes writes, and work behind a pooler.
func Config(url string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil && mayHavePassword.MatchString(url) { // pgx hides only one that is well formed, and before the host
		return nil, errors.New("PostgreSQL's URL cannot be used, and is not shown since it has a password. Percent-encode that, or put it in $PGPASSWORD to see what is wrong")
	} else if err != nil {
		return nil, err
	}
	config.RuntimeParams["client_encoding"] = "UTF8"                    // or the server would take our bytes for its own encoding
	if config.DefaultQueryExecMode == pgx.QueryExecModeCacheStatement { // a pooler gives each transaction any session, which lacks named statements or has them already
		config.DefaultQueryExecMode = pgx.QueryExecModeCacheDescribe
	}
	if config.ValidateConnect == nil { // a standby is passed over for the URL's next host
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, time.Minute)
	return config, nil
}

// A name leaves room for the longest suffix within PostgreSQL's 63 bytes.
var tableName = regexp.MustCompile(`^([a-z_][a-z0-9_]{0,62}\.)?[a-z_][a-z0-9_]{0,49}$`)

// CheckName refuses a name that other tables cannot be named after.
func CheckName(table string) error {
	if !tableName.MatchString(table) {
		return fmt.Errorf("a table's name has up to 50 of a-z 0-9 _, perhaps after a schema and a dot, unlike %q", table)
	}
	return nil
}

var tableInSQL = regexp.MustCompile(`\bT(_[a-z]+)?\b`)

// Named puts a table's name into a statement, in place of T, also where that has a suffix as in T_cursor.
func Named(table, statement string) string {
	return tableInSQL.ReplaceAllStringFunc(statement, func(name string) string {
		return pgx.Identifier(strings.Split(table+name[1:], ".")).Sanitize()
	})
}

// Passes reports whether a new connection may cure an error. Those are the errors of the network, and of the classes
// connection exception, transaction rollback, insufficient resources and operator intervention.
// A server that has become read-only is one that a failover has left behind.
func Passes(err error) bool {
	const readOnly, idleTooLong, lockTimeout = "25006", "25P03", "55P03"
	said, byServer := errors.AsType[*pgconn.PgError](err)
	return !byServer || slices.Contains([]string{readOnly, idleTooLong, lockTimeout}, said.Code) ||
		slices.Contains([]string{"08", "40", "53", "57"}, said.Code[:2])
}
