package api

import (
	"regexp"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestEveryActOfAnAdminIsLoggedOnceWithHerName(t *testing.T) {
	h := start(t, Config{})
	_, ann := h.mint(client.TokenSpec{Name: "ann", Scopes: []string{"admin"}})
	_, shop := h.mint(client.TokenSpec{Name: "shop", Scopes: []string{"write"}})
	logged := func(line string, header string) string {
		before := len(h.log.String())
		h.send(line, "{}", header)
		return h.log.String()[before:]
	}
	oneLine := regexp.MustCompile(`^.* msg=command .* by=ann from=127.0.0.1:\d+ result=\w+\n$`)
	for _, r := range h.server.routes {
		if !r.administers() || r.method == "GET" {
			continue
		}
		line := r.method + " " + regexp.MustCompile(`{.*}`).ReplaceAllString(r.pattern, "7")
		if log := logged(line, ann); !oneLine.MatchString(log) {
			t.Errorf("%s has logged %q", line, log)
		}
		if log := logged(line, shop); log != "" {
			t.Errorf("a stranger's %s has logged %q", line, log)
		}
	}
	id := failedCall.ID.String()
	if log := logged("DELETE /v1/follow-ups/"+id+"?carrier=k", ann); !strings.Contains(log, `do="drop follow-up" subject=`+id) {
		t.Errorf("a drop has logged %q", log)
	}
	if log := logged("PUT /v1/objects/k", ann) + logged("GET /v1/tokens", ann); log != "" {
		t.Errorf("ordinary requests have logged %q", log)
	}
}
