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
	"sync/atomic"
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

// stuck is a destination whose first steps fail.
type stuck struct {
	*Pipe
	failures int
}

func (s *stuck) Keep(ctx context.Context, step Step) error {
	if s.failures > 0 {
		s.failures--
		return Passing{errSilent}
	}
	return s.Pipe.Keep(ctx, step)
}

func TestAFollowerThatIsStuckTakesOneSnapshot(t *testing.T) {
	var snapshots atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var read client.FeedRead
		if err := json.NewDecoder(r.Body).Decode(&read); err == nil && read.From == client.FromSnapshot {
			snapshots.Add(1)
			_, _ = io.WriteString(w, `{"cursor":"begun","snapshot":true}`)
		} else {
			_, _ = io.WriteString(w, `{"cursor":"whole","caught_up":true}`)
		}
	}))
	defer proxy.Close()
	c, err := client.New(client.Config{URLs: []string{proxy.URL}})
	must(t, err)
	var out bytes.Buffer
	lines, _ := ToPipe(&out, "", "") // without a file it cannot fail
	f := Follower{Cluster: c, Feed: "f", To: &stuck{lines, 2}, UntilCaughtUp: true, Note: t.Logf}
	f.Read.From = client.FromSnapshot
	must(t, f.Run(t.Context()))
	if snapshots.Load() != 1 || out.String() != `{"snapshot":"begin"}`+"\n"+`{"snapshot":"end"}`+"\n" {
		t.Errorf("it takes %d, and writes %s", snapshots.Load(), &out)
	}
}
