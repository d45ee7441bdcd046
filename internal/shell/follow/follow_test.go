package follow

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
)

// The link takes longer for a page of over 256 KiB than a snapshot waits.
func TestASnapshotThatKeepsExpiringIsReadInSmallerPages(t *testing.T) {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var read client.FeedRead
		_ = json.NewDecoder(r.Body).Decode(&read)
		switch {
		case read.Cursor == "":
			_, _ = io.WriteString(w, `{"cursor":"begun","snapshot":true}`)
		case read.MaxBytes == 0 || read.MaxBytes > 256<<10:
			http.Error(w, `{"outcome":"refused","code":"snapshot_expired"}`, http.StatusGone)
		default:
			_, _ = io.WriteString(w, `{"cursor":"whole","caught_up":true}`)
		}
	}))
	defer proxy.Close()
	c, err := client.New(client.Config{URLs: []string{proxy.URL}})
	if err != nil {
		t.Fatal(err)
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var out bytes.Buffer
	lines, _ := ToPipe(&out, "", "") // without a file it cannot fail
	notes := 0
	f := Follower{Cluster: c, Feed: "f", To: lines, UntilCaughtUp: true, Note: func(string, ...any) {
		if notes++; notes == 10 {
			giveUp()
		}
	}}
	if err := f.Run(ctx); err != nil || !bytes.Contains(out.Bytes(), []byte(`"end"`)) {
		t.Errorf("no snapshot is whole after %d have expired: %v", notes, err)
	}
}

func TestAFollowerWaitsForAServerThatItHasNeverReached(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	go func() {
		for conn, err := server.Accept(); err == nil; conn, err = server.Accept() {
			_ = conn.Close()
		}
	}()
	table, err := ToPostgres("postgres://me@"+server.Addr().String()+"/shop", "orders", "", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := table.Resume(t.Context()); !errors.As(err, new(Passing)) {
		t.Errorf("it ends with %v", err)
	}
}
