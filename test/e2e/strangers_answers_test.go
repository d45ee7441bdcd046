//go:build quiet

package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/dev"
)

// A stranger asks for /openapi.yaml on 1,500 new connections a second, and announces a body that never comes.
// Each answer keeps its room while the proxy waits for that body.
func TestStrangersDoNotTakeTheRoomForLargeAnswers(t *testing.T) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, FirstPort: firstTestPort(), Args: []string{"--memory", "1GiB"}})
	victim := c.Process("osaka-1")
	_, err := c.at(victim.Name).Put(within(t), "seats@osaka", strings.Repeat("x", 200_000))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	var strangers sync.WaitGroup
	defer strangers.Wait()
	defer cancel()
	strangers.Go(func() {
		for tick := time.Tick(2 * time.Millisecond); ctx.Err() == nil; <-tick {
			for range 3 {
				strangers.Go(func() {
					if conn, err := net.Dial("tcp", strings.TrimPrefix(victim.URL, "http://")); err == nil {
						_, _ = io.WriteString(conn, "GET /openapi.yaml HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n")
						_ = conn.SetDeadline(time.Now().Add(1500 * time.Millisecond))
						_, _ = io.Copy(io.Discard, conn)
						_ = conn.(*net.TCPConn).SetLinger(0)
						_ = conn.Close()
					}
				})
			}
		}
	})
	time.Sleep(2 * time.Second)
	reads, refused, why := 0, 0, ""
	for ; ctx.Err() == nil; time.Sleep(47 * time.Millisecond) {
		reads++
		if a := send(t, c.Token, "GET", victim.URL+"/v1/objects/seats@osaka", ""); a.status != http.StatusOK {
			refused, why = refused+1, a.Detail
		}
	}
	if refused > 0 {
		t.Errorf("%d of %d reads were refused: %s", refused, reads, why)
	}
}
