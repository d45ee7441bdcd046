package api

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admin"
)

func TestEveryGetRouteAnswersHead(t *testing.T) {
	h := start(t, Config{})
	h.send("PUT /v1/objects/7", "1")
	for _, r := range h.server.routes {
		if r.method != http.MethodGet || r.pattern == "/v1/watch" {
			continue
		}
		path := regexp.MustCompile(`{.*}`).ReplaceAllString(r.pattern, "7")
		get, head := h.send("GET "+path, ""), h.send("HEAD "+path, "")
		if head.StatusCode != get.StatusCode || head.Header.Get("ETag") != get.Header.Get("ETag") {
			t.Errorf("%s: GET gives %d, and HEAD %d", path, get.StatusCode, head.StatusCode)
		}
	}
	h.expect(h.send("HEAD /v1/watch?key=a", ""), 200, "")
	h.awaitWatchers("a", 0)

	w := h.dial(t).say(head("HEAD /openapi.yaml") + head("GET /healthz"))
	_, err := http.ReadResponse(w.reader, &http.Request{Method: http.MethodHead})
	must(t, err)
	h.expect(w.reply(), 200, `{"ok":true}`) // no body came between the two
}

func TestAnETagThatWasChangedByCompressionStillNamesItsVersion(t *testing.T) {
	h := start(t, Config{})
	h.send("PUT /v1/objects/a", "1")
	for i, tag := range []string{`W/"%d"`, `"%d-gzip"`, `W/"%d-br"`} {
		h.expect(h.send("PUT /v1/objects/a", "1", "If-Match: "+fmt.Sprintf(tag, 9)), 412, "rejected")
		h.expect(h.send("PUT /v1/objects/a", "1", "If-Match: "+fmt.Sprintf(tag, i+1)), 200, fmt.Sprint(`"version":`, i+2))
	}
	h.expect(h.send("PUT /v1/objects/a", "1", `If-Match: "4-5"`), 400, "If-Match")
}

func TestALargeTokenWorksAndAPageCanReadWhyALargerOneDoesNot(t *testing.T) {
	h := start(t, Config{})
	l := h.login(admin.MaxLimit, 0)
	const origin = "Origin: https://shop.example"
	h.expect(h.send("PUT /v1/cors", `{"origins":["https://shop.example"]}`), 200, "")
	withGroups := func(n int) string {
		token, err := l.key.Token("ann", time.Hour, map[string]any{"groups": strings.Fields(strings.Repeat("0190a6e0-7b1c-7abc-8def-0123456789ab ", n))})
		must(t, err)
		return "Authorization: Bearer " + token
	}
	for groups, status := range map[int]int{1: 200, 70: 200, 200: 200, 400: 401, 2000: 413} {
		r := h.expect(h.send("POST /v1/call/wallet.add", `{"write":["wallet/ann"]}`, withGroups(groups), origin), status, "")
		if r.Header.Get("Access-Control-Allow-Origin") == "" {
			t.Errorf("a page cannot read the answer to a token with %d groups", groups)
		}
	}
}

func TestAnAnswerThatLeavesChunksUnreadSaysThatItIsTheLast(t *testing.T) {
	h := start(t, Config{})
	w := h.dial(t).say(strings.Replace(head("PUT /v1/objects/a", "Transfer-Encoding: chunked"), adminSecret, "wrong", 1))
	go func() {
		_, _ = io.WriteString(w, fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", 300_000, strings.Repeat("1", 300_000)))
	}()
	if r := h.expect(w.reply(), 401, "unauthorized"); !r.Close {
		t.Error("it has no Connection: close")
	}
}

// HAProxy's "option httpchk /readyz" asks with OPTIONS, in HTTP/1.0.
func TestAHealthCheckMayAskWithOptions(t *testing.T) {
	h := start(t, Config{})
	for _, path := range []string{"/healthz", "/readyz"} {
		h.expect(h.dial(t).say("OPTIONS "+path+" HTTP/1.0\r\n\r\n").reply(), 200, `{"ok":true}`)
	}
	h.expect(h.send("OPTIONS /v1/objects/a", ""), 405, "")
	h.play(script{diverts: true})
	h.expect(h.dial(t).say("OPTIONS /readyz HTTP/1.0\r\n\r\n").reply(), 503, "not ready")
}
