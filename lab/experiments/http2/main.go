// Command http2 measures what a shopper who watches and calls costs a bare server: over HTTP/2 from
// net/http on one connection, or over HTTP/1.1 from fasthttp on two. See journal/tabs.md. It needs Linux.
package main

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/internal/shell/clock"
)

const shoppers, period = 4000, 300 * time.Millisecond

var (
	two    = flag.Bool("http2", false, "use HTTP/2")
	serves = flag.Bool("serve", false, "be the server")
	event  = make([]byte, 2000)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	flag.Parse()
	if *serves {
		serve()
		return
	}
	server := exec.Command(os.Args[0], "-serve", fmt.Sprint("-http2=", *two))
	server.Env = []string{"GOMAXPROCS=2", "GOGC=200"}
	ask, told := must(server.StdinPipe()), bufio.NewReader(must(server.StdoutPipe()))
	must(0, server.Start())
	var url string
	must(fmt.Fscan(told, &url))
	var used, heap int
	measure := func(name string, count int, do func()) {
		do()
		before := used
		must(fmt.Fprintln(ask))
		var after int
		must(fmt.Fscan(told, &after, &heap, &used))
		fmt.Printf("%s: %.1f µs each; %.1f KiB live a shopper\n", name, float64(after-before)/float64(count)/1e3, float64(heap)/shoppers/1024)
	}
	clients := make([]*http.Client, shoppers)
	each := func(gap time.Duration, do func(i int)) {
		var all sync.WaitGroup
		began := time.Now()
		for i := range clients {
			time.Sleep(time.Until(began.Add(time.Duration(i) * gap)))
			all.Go(func() { do(i) })
		}
		all.Wait()
	}
	drain := func(r *http.Response) { _, _ = io.Copy(io.Discard, r.Body) }
	call := func(i int) {
		r := must(http.NewRequest(http.MethodPost, url+"/call", strings.NewReader(strings.Repeat("b", 150))))
		r.Header.Set("Authorization", "Bearer "+strings.Repeat("t", 600))
		r.Header.Set("Idempotency-Key", rand.Text())
		drain(must(clients[i].Do(r)))
	}
	measure("arriving", shoppers, func() {
		each(2*time.Millisecond, func(i int) {
			clients[i] = &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: *two, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
			go drain(must(clients[i].Get(url + "/watch")))
			call(i)
		})
	})
	measure("a call", 3*shoppers, func() {
		for range 3 {
			each(time.Millisecond/2, call)
		}
	})
	measure("a write to a watcher", 20*shoppers, func() {
		for range 20 {
			drain(must(clients[0].Get(url + "/send")))
			time.Sleep(period)
		}
	})
}

// serve answers each line of its input with its processor time, its live memory, and its time after finding that out.
func serve() {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	certificate := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, &key.PublicKey, key))
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, NextProtos: []string{"h2", "http/1.1"}}
	listener := must(tls.Listen("tcp", "127.0.0.1:0", config))
	var streams sync.Map
	send := func() {
		for _, write := range streams.Range {
			write.(func())()
		}
	}
	if *two {
		go func() { must(0, http.Serve(listener, handler(&streams, send))) }()
	} else {
		server := fasthttp.Server{KeepHijackedConns: true, Handler: func(x *fasthttp.RequestCtx) {
			switch string(x.Path()) {
			case "/watch":
				x.HijackSetNoResponse(true)
				x.Hijack(func(c net.Conn) {
					must(io.WriteString(c, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"))
					streams.Store(c, func() { _, _ = c.Write(event) })
				})
			case "/send":
				send()
			default:
				x.SetBody(x.PostBody())
			}
		}}
		go func() { must(0, server.Serve(listener)) }()
	}
	fmt.Println("https://" + listener.Addr().String())
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		used := clock.ProcessTime()
		runtime.GC()
		runtime.GC()
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		fmt.Println(int64(used), memory.HeapAlloc+memory.StackInuse, int64(clock.ProcessTime()))
	}
}

// handler gives each stream a goroutine, since a write waits for the client's window.
func handler(streams *sync.Map, send func()) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/watch":
			news := make(chan bool, 1)
			streams.Store(news, func() { news <- true })
			for http.NewResponseController(w).Flush() == nil && <-news {
				_, _ = w.Write(event)
			}
		case "/send":
			send()
		default:
			_, _ = w.Write(must(io.ReadAll(r.Body)))
		}
	}
}
