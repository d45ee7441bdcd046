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
	"github.com/halden-market/fletch/internal/shell/follow"
)

// losingCommit returns another URL for a database. Once armed, it loses one commit and all that follows it, and closes nothing.
func losingCommit(t *testing.T, database string, armed *atomic.Bool) string {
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
			} else if bytes.Contains(data[:n], []byte("commit")) && armed.Swap(false) {
				<-t.Context().Done()
				return
			}
			_, _ = far.Write(data[:n])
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
