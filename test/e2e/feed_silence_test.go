//go:build slow

package e2e

import (
	"bytes"
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/cli/follow"
)

// losingCommit returns another URL for a database. Once armed, it loses one commit and all that follows it.
func losingCommit(t *testing.T, database string, armed *atomic.Bool) string {
	return relayedDatabase(t, database, func(data []byte) int {
		if bytes.Contains(data, []byte("commit")) && armed.Swap(false) {
			return 0
		}
		return len(data)
	})
}

// relayedDatabase returns another URL for a database, which gets as many of a client's bytes as pass says.
// If those are not all, the connection goes silent, and nothing is closed.
func relayedDatabase(t *testing.T, database string, pass func([]byte) int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	u, err := url.Parse(database)
	check(t, err)
	query := u.Query()
	socket := query.Get("host") + "/.s.PGSQL.5432"
	relay := func(near net.Conn) {
		defer func() { _ = near.Close() }()
		far, err := net.Dial("unix", socket)
		if err != nil {
			return
		}
		defer func() { _ = far.Close() }()
		go func() { _, _ = io.Copy(near, far) }()
		for data := make([]byte, 1<<16); ; {
			n, err := near.Read(data)
			if err != nil {
				return
			}
			passed := pass(data[:n])
			_, _ = far.Write(data[:passed])
			if passed < n {
				<-t.Context().Done()
				return
			}
		}
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	query.Del("host")
	u.Host, u.RawQuery = listener.Addr().String(), query.Encode()
	return u.String()
}

func TestASilentSessionDoesNotKeepAFollowersTableLocked(t *testing.T) {
	t.Parallel()
	database := postgres(t)
	var armed atomic.Bool
	table, err := follow.ToPostgres(losingCommit(t, database, &armed), "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)

	armed.Store(true)
	table.Patience = time.Second
	if table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "1"}}) == nil {
		t.Fatal("a step was kept without its commit")
	}
	armed.Store(false)
	table.Patience = 15 * time.Second
	_, err = table.Resume(t.Context())
	check(t, err)
}

func TestASessionThatLosesASyncDoesNotKeepAFollowersTableLocked(t *testing.T) {
	t.Parallel()
	const syncBytes = 5
	var armed atomic.Bool
	table, err := follow.ToPostgres(relayedDatabase(t, postgres(t), func(data []byte) int {
		if bytes.Contains(data, []byte("the cursor")) && armed.Swap(false) {
			return len(data) - syncBytes
		}
		return len(data)
	}), "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)

	armed.Store(true)
	table.Patience = 4 * time.Second
	if table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "the cursor"}}) == nil {
		t.Fatal("a step was kept without its commit")
	}
	if _, err = table.Resume(t.Context()); err != nil {
		t.Errorf("the next session ends with %v", err)
	}
}

func TestAPauseBeforeAStepMakesATableNoFresher(t *testing.T) {
	t.Parallel()
	database := postgres(t)
	var armed atomic.Bool
	table, err := follow.ToPostgres(relayedDatabase(t, database, func(data []byte) int {
		if armed.Swap(false) {
			time.Sleep(6 * time.Second)
		}
		return len(data)
	}), "orders", "the test", time.Hour)
	check(t, err)
	defer func() { _ = table.Close() }()
	_, err = table.Resume(t.Context())
	check(t, err)

	read := psql(t, database, "SELECT now()")
	armed.Store(true)
	check(t, table.Keep(t.Context(), follow.Step{FeedPage: client.FeedPage{Cursor: "1", CaughtUp: true, Asked: time.Now()}}))
	if psql(t, database, "SELECT count(*) FROM orders_cursor WHERE caught_up_at - interval '5 s' > '"+read+"'") == "1" {
		t.Error("caught_up_at is over 5 s later than its page")
	}
}
