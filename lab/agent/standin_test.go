package agent

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/halden-market/fletch/examples/shop"
)

const (
	standInVariable = "FLETCH_LAB_STAND_IN"
	standInPorts    = 8
	// eventEvery is the pace at which a proxy with many watchers writes to each.
	eventEvery = 100 * time.Millisecond
)

var (
	someBlock = shop.NewBlock(1, 1, 1000)
	saleBlock = shop.NewBlock(1, 1, 28000)
)

// TestMain lets tests run this program as a generator, or as a stand-in whose time is not counted as theirs.
func TestMain(m *testing.M) {
	switch {
	case os.Getenv(childSecretVariable) != "":
		panic(ServeParent(context.Background(), os.Args[1], os.Stdout))
	case os.Getenv(standInVariable) != "":
		serveStandIn()
	}
	os.Exit(m.Run())
}

func serveStandIn() {
	signed := httptest.NewTLSServer(nil)
	told := standIn{Authority: signed.Certificate().Raw}
	for range standInPorts {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			panic(err)
		}
		told.URLs = append(told.URLs, "https://"+l.Addr().String())
		go func() {
			panic(fasthttp.Serve(tls.NewListener(l, &tls.Config{Certificates: signed.TLS.Certificates}), answer))
		}()
	}
	_ = json.NewEncoder(os.Stdout).Encode(told)
	select {}
}

// standIn looks like some proxies to a generator. Its answers have the usual shapes, sizes and waits, and no meaning.
type standIn struct {
	URLs      []string
	Authority []byte
}

func answer(ctx *fasthttp.RequestCtx) {
	ctx.SetContentType("application/json")
	ctx.Response.Header.Set("Fletch-Time", fmt.Sprint(time.Now().UnixMilli()))
	switch path := string(ctx.Path()); {
	case path == "/v1/watch":
		keys := ctx.QueryArgs().PeekMulti("key")
		block, prices := string(keys[0]), string(keys[1])
		ctx.SetBodyStreamWriter(func(w *bufio.Writer) { stream(w, block, prices) })
	case ctx.IsGet():
		time.Sleep(30 * time.Millisecond)
		_, _ = fmt.Fprintf(ctx, `{"key":%q,"version":7,"value":%s}`, strings.TrimPrefix(path, "/v1/objects/"), someBlock)
	default:
		time.Sleep(60 * time.Millisecond)
		ctx.SetBody(callAnswer(path, ctx.PostBody()))
	}
}

func callAnswer(path string, body []byte) []byte {
	var call struct{ Write, Read []string }
	_ = json.Unmarshal(body, &call)
	result := `{"edits":1}`
	if strings.HasSuffix(path, shop.Hold) {
		result = `{"block":"event/1/block/1@osaka","count":2,"seats":[5,6],"at":1800000000000,"until":1800000020000,"timer":"01a3185c-9e20-7000-8000-000000000000"}`
	} else if strings.HasSuffix(path, shop.Checkout) {
		result = `{"total":18000,"lines":[{"block":"event/1/block/1@osaka","count":2,"price":9000,"seats":[5,6]}],"at":1800000000000}`
	}
	text := fmt.Appendf(nil, `{"result":%s,"versions":{`, result)
	for _, key := range append(call.Write, call.Read...) {
		text = fmt.Appendf(text, `%q:7,`, key)
	}
	return append(bytes.TrimSuffix(text, []byte(",")), "}}"...)
}

func stream(w *bufio.Writer, block, prices string) {
	const event = "event: object\ndata: {\"key\":%q,\"version\":%d,\"value\":%s}\n\n"
	began, ticks := time.Now(), time.Tick(eventEvery)
	_, _ = fmt.Fprintf(w, event, prices, 1, shop.NewPrices(1))
	for n := 1; w.Flush() == nil; n++ {
		now := <-ticks
		_, _ = fmt.Fprintf(w, event, block, now.UnixMilli()/eventEvery.Milliseconds(), saleBlock)
		if n%10 == 0 {
			_, _ = fmt.Fprintf(w, ": %d\n\n", time.Since(began).Milliseconds())
		}
	}
}
