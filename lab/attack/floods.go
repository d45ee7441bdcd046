package attack

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// These attacks go for the HTTP server of the first proxy.
func init() {
	const withoutToken, withToken = false, true
	register(
		pipelining("healthz", 32, "/healthz", withoutToken),
		pipelining("healthz-crowd", 4000, "/healthz", withoutToken),
		pipelining("readyz", 4000, "/readyz", withoutToken),
		pipelining("console", 256, "/console/land.txt", withoutToken),
		pipelining("unauthorized", 256, "/v1/objects/a", withoutToken),
		pipelining("forbidden", 256, "/v1/objects/a", withToken),
		pipelining("metrics", 256, "/metrics", withToken),
		pipelining("status", 256, "/v1/status", withToken),
		pipelining("reads", 1000, "/v1/objects/"+Prefix+"a@osaka", withToken),
		pipelining("reads-crowd", 6000, "/v1/objects/"+Prefix+"a@osaka", withToken),
		Attack{Name: "connections", About: "SIZE clients connect, ask for /healthz and hang up", Size: 512, Run: reconnect},
		Attack{Name: "handshakes", About: "the same over TLS", Size: 512, TLS: true, Run: reconnect},
		Attack{
			Name: "stalled-uploads", About: "SIZE uploads of 4 MiB stop after 16 KiB, or just before their end", Size: 64,
			Run: stallUploads,
		},
		Attack{Name: "bad-uploads", About: "SIZE clients upload 4 MiB that turn out malformed at their end", Size: 16, Run: uploadRubbish},
		Attack{Name: "drip", About: "SIZE uploads arrive one byte at a time", Size: 256, Run: drip},
	)
}

func pipelining(name string, connections int, path string, hasToken bool) Attack {
	about := "SIZE connections pipeline GET " + path
	if !hasToken {
		about += ", with no token"
	}
	return Attack{Name: name, About: about, Size: connections, Run: func(ctx context.Context, t *Target) error {
		if hasToken {
			return pipeline(ctx, t, get(path, t.Token))
		}
		return pipeline(ctx, t, get(path, ""))
	}}
}

// connect calls do with one new connection after another, from each of Size goroutines.
func connect(ctx context.Context, t *Target, do func(c net.Conn, goroutine int)) error {
	return Swarm(ctx, t.Size, func(ctx context.Context, goroutine int) error {
		c, err := t.Dial(ctx, t.Proxies[0])
		if err != nil {
			return err
		}
		do(c, goroutine)
		_ = c.Close()
		return nil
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
	return connect(ctx, t, func(c net.Conn, _ int) {
		go func() {
			for err := error(nil); err == nil; {
				_, err = c.Write(burst)
			}
		}()
		countAnswers(t, c)
	})
}

func reconnect(ctx context.Context, t *Target) error {
	return connect(ctx, t, func(c net.Conn, _ int) {
		_, _ = io.WriteString(c, "GET /healthz HTTP/1.1\r\nHost: fletch\r\nConnection: close\r\n\r\n")
		countAnswers(t, c)
	})
}

// countAnswers reads a connection to its end, and counts the answers by their status. It
// does not parse them, so as to be cheaper than the proxy, and may miss one now and then.
func countAnswers(t *Target, c net.Conn) {
	buffer := make([]byte, 16<<10)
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

const largeBody = 4 << 20

// rubbish is a body that is costly to parse, and wrong only at its end.
func rubbish() []byte {
	const opening = `{"put":{"` + Prefix + `a":[`
	return append([]byte(opening), bytes.Repeat([]byte("1,"), largeBody/2)...)[:largeBody]
}

func beginUpload(t *Target, c net.Conn) {
	t.Count("uploads", 1)
	fmt.Fprintf(c, "POST /v1/txn HTTP/1.1\r\nHost: fletch\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", t.Token, largeBody)
}

func stallUploads(ctx context.Context, t *Target) error {
	body := rubbish()
	return connect(ctx, t, func(c net.Conn, goroutine int) {
		beginUpload(t, c)
		_, _ = c.Write(body[:[]int{16 << 10, largeBody - 1}[goroutine%2]])
		countAnswers(t, c)
	})
}

func uploadRubbish(ctx context.Context, t *Target) error {
	body := rubbish()
	return Swarm(ctx, t.Size, func(ctx context.Context, _ int) error {
		t.Hit(ctx, t.Proxies[0], http.MethodPost, "/v1/txn", body)
		return nil
	})
}

func drip(ctx context.Context, t *Target) error {
	return connect(ctx, t, func(c net.Conn, _ int) {
		beginUpload(t, c)
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = io.WriteString(c, " ")
		}
	})
}
