package api

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/shell/api/admit"
	"github.com/halden-market/fletch/internal/shell/pki"
)

func TestNoRouteJudgesATokenByAnAtlasThatMayBeOld(t *testing.T) {
	forOutages := []string{"/v1/status", "/metrics", "/v1/atlas/recover"}
	for has, served := range map[node.Freshness][]string{
		node.Starting:    nil,
		node.Isolated:    forOutages,
		node.Outnumbered: slices.Concat(forOutages, []string{"/v1/proxies/{name}/confirm-disk"}),
	} {
		h := start(t, Config{})
		h.edit(func(a *atlas.Atlas) { a.Version = atlas.FirstReplicated })
		h.play(script{behind: node.CaughtUp - has})
		for _, r := range h.server.routes {
			line := r.method + " " + regexp.MustCompile(`\{.*\}`).ReplaceAllString(r.pattern, "x")
			switch {
			case r.scopes == public:
			case slices.Contains(served, r.pattern):
				h.expect(h.send(line, "", "Authorization: Bearer unknown"), http.StatusUnauthorized, "unknown")
			default:
				h.expect(h.send(line, ""), http.StatusServiceUnavailable, "catching up")
				// A token that was made meanwhile must not be called unknown.
				h.expect(h.send(line, "", "Authorization: Bearer unknown"), http.StatusServiceUnavailable, "catching up")
			}
		}
		h.expectUntouched()
	}
}

func TestATokenIsJudgedAgainOnceItsBodyHasCome(t *testing.T) {
	t.Parallel()
	small, large := `{"put":{"loot":1}}`, `{"put":{"loot":"`+strings.Repeat("x", 2*admit.SmallBody)+`"}}`
	bodies := map[string]struct{ header, early, late string }{
		"chunked": {"Transfer-Encoding: chunked", "", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(small), small)},
		"small":   {fmt.Sprint("Content-Length: ", len(small)), small[:1], small[1:]},
		"large":   {fmt.Sprint("Content-Length: ", len(large)), large[:admit.SmallBody+100], large[admit.SmallBody+100:]},
	}
	changes := map[string]struct {
		do     func(*harness)
		status int
	}{
		"nothing": {func(*harness) {}, http.StatusOK},
		"revoked": {func(h *harness) { h.edit(func(a *atlas.Atlas) { a.Tokens = a.Tokens[:1] }) }, http.StatusUnauthorized},
		"cut off": {func(h *harness) { h.play(script{behind: node.CaughtUp - node.Isolated}) }, http.StatusServiceUnavailable},
	}
	for kind, body := range bodies {
		for name, change := range changes {
			t.Run(kind+", "+name, func(t *testing.T) {
				t.Parallel()
				h := start(t, Config{})
				h.edit(func(a *atlas.Atlas) {
					a.Tokens = append(a.Tokens, atlas.Token{Name: "stolen", Hash: pki.Hash("stolen"), Scopes: atlas.ScopeWrite})
				})
				w := h.dial(t).say(strings.Replace(head("POST /v1/txn", body.header), adminSecret, "stolen", 1) + body.early)
				time.Sleep(200 * time.Millisecond) // for the head to be read
				change.do(h)
				h.expect(w.say(body.late).reply(), change.status, "")
				if change.status != http.StatusOK {
					h.expectUntouched()
				}
			})
		}
	}
}

func TestOnlyACompleteAtlasCallsATokenUnknown(t *testing.T) {
	h := start(t, Config{})
	h.play(script{incomplete: true})
	h.expect(h.send("GET /v1/caller", "", "Authorization: Bearer new"), http.StatusServiceUnavailable, "whether it is new")
	h.expect(h.send("GET /v1/caller", ""), http.StatusOK, "admin")
}
