package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
)

func TestARotationThroughTheAPI(t *testing.T) {
	h := start(t, Config{})
	admin := h.client(adminSecret)
	h.expect(h.send("PUT /v1/authority/keepers", `{}`), 400, "name the keepers")
	h.expect(h.send("PUT /v1/authority/keepers", `{"proxies":["nobody"]}`), 400, "no proxy named")
	h.expect(h.send("PUT /v1/authority/keepers", `{"proxies":[]}`), 200, "current")
	h.expect(h.send("POST /v1/authority/rotation/next/finish", ""), 400, "the id")

	cancelled, err := admin.BeginRotation(t.Context())
	must(t, err)
	h.expect(h.send(fmt.Sprint("DELETE /v1/authority/rotation/", cancelled.Next.ID), ""), 200, "current")
	begun, err := admin.BeginRotation(t.Context())
	must(t, err)
	h.expect(h.send(fmt.Sprintf("POST /v1/authority/rotation/%d/finish", cancelled.Next.ID), ""), 400, "cancelled")
	finish := fmt.Sprintf("POST /v1/authority/rotation/%d/finish", begun.Next.ID)
	h.expect(h.send(finish, ""), 400, "has not reached its keepers")

	h.edit(func(a *atlas.Atlas) {
		a.NextAuthority().Certificate = []byte("next")
		a.NextAuthority().Keepers = []atlas.Keeper{{Proxy: 1, State: atlas.Keeping}}
	})
	both, err := admin.Authorities(t.Context())
	must(t, err)
	h.expect(h.send("GET /ca.pem", "", "Authorization: "), 200, strings.TrimSpace(both.TrustFile()))
	h.expect(h.send("POST /v1/join-tokens", ""), 200, both.Next.Fingerprint)
	h.expect(h.send(finish, ""), 200, `"key":"keeping"`)
	if r := h.send("GET /ca.pem", ""); r.body != strings.TrimSpace(both.Next.Certificate) {
		t.Errorf("clients are told to trust %s", r.body)
	}
	h.expect(h.send("GET /metrics", ""), 200, "fletch_authority_keepers 1")
}

func TestAProxyThatIsCutOffTellsNobodyWhatToTrust(t *testing.T) {
	h := start(t, Config{})
	h.play(script{notReady: "cut off"})
	h.expect(h.send("GET /ca.pem", ""), 200, "CERTIFICATE") // the first proxy of a new cluster
	h.edit(func(a *atlas.Atlas) { a.Version = atlas.FirstReplicated })
	h.expect(h.send("GET /ca.pem", ""), 503, "cut off")
	h.expect(h.send("GET /v1/authority", ""), 503, "cut off")
}
