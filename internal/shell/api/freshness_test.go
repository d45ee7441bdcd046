package api

import (
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/node"
)

func TestNoRouteJudgesATokenByAnAtlasThatMayBeOld(t *testing.T) {
	forOutages := []string{"/v1/status", "/metrics", "/v1/atlas/recover"}
	for has, served := range map[node.Freshness][]string{
		node.Starting:    nil,
		node.Isolated:    forOutages,
		node.Outnumbered: slices.Concat(forOutages, []string{"/v1/proxies/{name}/confirm-disk"}),
	} {
		h := start(t, Config{})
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
