package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestIdleConnectionsThatWereForgottenFailOneCallAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var forgettings atomic.Int32
		transport := newTransport(nil)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			known := forgettings.Load()
			go func() {
				for in := bufio.NewReader(far); ; {
					r, err := http.ReadRequest(in)
					if err != nil {
						return
					}
					_, _ = io.Copy(io.Discard, r.Body)
					time.Sleep(time.Millisecond)
					if forgettings.Load() == known {
						_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\nContent-Length: 13\r\n\r\n{\"version\":7}")
					}
				}
			}()
			return near, nil
		}
		c, err := New(Config{URLs: []string{"http://balancer"}, Token: "t", Transport: transport})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		var burst sync.WaitGroup
		for range 50 {
			burst.Go(func() { _, _ = c.Put(t.Context(), "k", 1) })
		}
		burst.Wait()

		forgettings.Add(1)
		_, _ = c.Put(t.Context(), "k", 1)
		if _, err := c.Put(t.Context(), "k", 1); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second) // for the last answers
	})
}
