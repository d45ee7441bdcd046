package attack

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"
)

// These attacks go for the HTTP server of the first proxy.
func init() {
	register(Attack{
		Name: "healthz", About: "SIZE connections pipeline /healthz, with no token", Size: 4,
		Run: func(ctx context.Context, t *Target) error { return pipeline(ctx, t, get("/healthz", "")) },
	}, Attack{
		Name: "stalled-uploads", About: "SIZE uploads of the largest body stop after 16 KiB", Size: 64,
		Run: stallUploads,
	})
}

func get(path, token string) string {
	if token != "" {
		token = "Authorization: Bearer " + token + "\r\n"
	}
	return "GET " + path + " HTTP/1.1\r\nHost: fletch\r\n" + token + "\r\n"
}

// pipeline sends a request over and over on each connection, without waiting for the answers.
func pipeline(ctx context.Context, t *Target, request string) error {
	burst := bytes.Repeat([]byte(request), 1000)
	return Swarm(ctx, t.Size, func(ctx context.Context, _ int) error {
		c, err := t.Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		defer func() { _ = c.Close() }()
		go func() {
			for err := error(nil); err == nil; {
				_, err = c.Write(burst)
			}
		}()
		countAnswers(t, c)
		return nil
	})
}

// countAnswers reads a connection to its end, and counts the answers by their status. It
// does not parse them, so as to be cheaper than the proxy, and may miss one now and then.
func countAnswers(t *Target, c net.Conn) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := c.Read(buffer)
		counts := map[[3]byte]int{}
		for _, rest, found := bytes.Cut(buffer[:n], statusLine); found && len(rest) >= 3; _, rest, found = bytes.Cut(rest, statusLine) {
			counts[[3]byte(rest)]++
		}
		for status, count := range counts {
			t.Count(string(status[:]), count)
		}
		if err != nil {
			return
		}
	}
}

var statusLine = []byte("HTTP/1.1 ")

const largestBody = 4 << 20

func stallUploads(ctx context.Context, t *Target) error {
	return Swarm(ctx, t.Size, func(ctx context.Context, _ int) error {
		c, err := t.Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		defer func() { _ = c.Close() }()
		t.Count("uploads", 1)
		fmt.Fprintf(c, "POST /v1/txn HTTP/1.1\r\nHost: fletch\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", t.Token, largestBody)
		_, _ = io.WriteString(c, `{"put":`+string(bytes.Repeat([]byte(" "), 16<<10)))
		countAnswers(t, c)
		time.Sleep(10 * time.Millisecond)
		return nil
	})
}
