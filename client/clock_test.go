package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/client/allot"
)

// It is not parallel, since all clients of a process share one clock.
func TestADeviceWhoseClockIsWrongDatesItsIDsByTheClusters(t *testing.T) {
	var ahead atomic.Int64 // how far the cluster's clock is ahead of this one
	var lastID atomic.Value
	clusterTime := func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		lastID.Store(r.Header.Get("Idempotency-Key"))
		w.Header().Set("Fletch-Time", fmt.Sprint(clusterTime().UnixMilli()))
		succeed(w, r)
	}))
	defer server.Close()
	c, err := client.NewInformed(client.Config{URLs: []string{server.URL}, Token: "t"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	expectDate := func(what string, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		date := time.Unix(uuid.MustParse(lastID.Load().(string)).Time().UnixTime())
		if off := date.Sub(clusterTime()); off.Abs() > time.Minute {
			t.Errorf("the ID of %s is off by %v", what, off)
		}
	}
	for _, by := range []time.Duration{-time.Hour, time.Hour, 0} {
		ahead.Store(int64(by))
		if _, err := c.Get(t.Context(), "k"); err != nil {
			t.Fatal(err)
		}
		_, err = c.Put(t.Context(), "k", 1)
		expectDate("a put", err)
		_, err = allot.Buyer{Client: c, Cart: "cart/7@sydney"}.Hold(t.Context(), "event/0/block/1@osaka", 1)
		expectDate("a buyer's hold", err)
	}
	for what, write := range map[string]func() error{
		"a delete":  func() error { return c.Delete(t.Context(), "k") },
		"a command": func() error { return c.RemoveEndpoint(t.Context(), "e") },
	} {
		ahead.Store(int64(time.Hour))
		if _, err := c.Get(t.Context(), "k"); err != nil {
			t.Fatal(err)
		}
		ahead.Store(0)
		client.AgeCorrection()
		expectDate(what+" after a repair of the clocks", write())
	}
}
