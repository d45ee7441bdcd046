package api

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

func TestAnAttemptTakesItsDateAndItsAtlasToTheCore(t *testing.T) {
	h := start(t, Config{})
	want := object.Attempt{Sent: 1_800_000_000_123, Judged: uint64(h.fake.Atlas().Version)}
	h.expect(h.send("PUT /v1/objects/a", "1", "Fletch-Sent: 1800000000123"), http.StatusOK, "")
	h.expect(h.send("PUT /v1/objects/a", "1"), http.StatusOK, "")
	if ops, _ := h.fake.seen(); ops[0].Attempt != want || ops[1].Attempt != (object.Attempt{Judged: want.Judged}) {
		t.Errorf("the writes come with %+v and %+v", ops[0].Attempt, ops[1].Attempt)
	}
	h.expect(h.send("GET /v1/objects/a", "", "Fletch-Sent: 1800000000123"), http.StatusOK, "")
	if got := h.fake.attempt.Load(); *got != want {
		t.Errorf("the read comes with %+v", *got)
	}
	for _, bad := range []string{"0", "-5", "+5", "1.5", "yesterday", "99999999999999999999"} {
		h.expect(h.send("PUT /v1/objects/a", "2", "Fletch-Sent: "+bad), http.StatusBadRequest, "Fletch-Sent is the cluster's time")
	}
}

// A thawed proxy's time is old, and it can give no answer of a shelf.
func TestAServiceIsToldTheTimeOnlyWithAShelfsAnswer(t *testing.T) {
	h := start(t, Config{})
	for _, line := range []string{"PUT /v1/objects/a", "GET /v1/objects/a"} {
		before := time.Now().UnixMilli()
		told, _ := strconv.ParseInt(h.send(line, map[bool]string{true: "1"}[line[0] == 'P']).Header.Get("Fletch-Time"), 10, 64)
		if told < before-2 || told > time.Now().UnixMilli() {
			t.Errorf("%s at %d is told %d", line, before, told)
		}
	}
	ahead := fmt.Sprint("Fletch-Sent: ", time.Now().Add(20*time.Second).UnixMilli())
	if told := h.send("GET /v1/objects/a", "", ahead).Header.Get("Fletch-Time"); told != "" {
		t.Errorf("a client whose clock has run for 20 s longer is put back to %s", told)
	}
	h.fake.play(script{fail: object.Unavailable})
	if told := h.send("GET /v1/objects/a", "").Header.Get("Fletch-Time"); told != "" {
		t.Errorf("a refusal tells the time %s", told)
	}
}

// provedRoutes are all that take a token, but for operations and the repairs that most proxies check.
func provedRoutes(h *harness) (lines []string) {
	others := []string{"/v1/objects/{key}", "/v1/txn", "/v1/call/{procedure}", "/v1/atlas/recover", "/v1/proxies/{name}/confirm-disk"}
	for _, r := range h.server.routes {
		if r.scopes != public && !slices.Contains(others, r.pattern) {
			lines = append(lines, r.method+" "+strings.NewReplacer("{", "", "}", "").Replace(r.pattern))
		}
	}
	return lines
}

func TestWithoutAProofAProxyTellsOnlyWhatAilsIt(t *testing.T) {
	h := start(t, Config{})
	h.fake.prove.Store(new(func() bool { return false }))
	for _, line := range provedRoutes(h) {
		want := http.StatusServiceUnavailable
		if line == "GET /v1/status" || line == "GET /metrics" {
			want = http.StatusOK
		}
		if got := h.send(line, "").StatusCode; got != want {
			t.Errorf("%s gets %d", line, got)
		}
	}
	h.expect(h.send("PUT /v1/objects/a", "1"), http.StatusOK, "")
	h.expect(h.send("GET /v1/objects/a", ""), http.StatusOK, "")
	h.fake.play(script{fail: object.NoProcedure})
	h.expect(h.send("POST /v1/call/counter.absent", `{"read":["a"]}`), http.StatusServiceUnavailable, "too few proxies")
}

// The proof brings the atlas that a thawed proxy has missed.
func TestATokenIsJudgedByTheAtlasThatWasProved(t *testing.T) {
	h := start(t, Config{})
	h.fake.prove.Store(new(func() bool {
		h.fake.edit(func(a *atlas.Atlas) {
			a.Tokens = slices.DeleteFunc(a.Tokens, func(token atlas.Token) bool { return token.Name == "leaked" })
		})
		return true
	}))
	for _, line := range provedRoutes(h) {
		_, leaked := h.mint(client.TokenSpec{Name: "leaked", Scopes: []string{"admin"}})
		if got := h.send(line, "", leaked).StatusCode; got != http.StatusUnauthorized {
			t.Errorf("%s gets %d", line, got)
		}
	}
}

func TestARevocationSaysWhatItHasNotReached(t *testing.T) {
	h := start(t, Config{})
	h.fake.play(script{unreached: []object.ShelfID{4, 7}})
	h.expect(h.send("DELETE /v1/tokens/leaked", ""), http.StatusGatewayTimeout, `"unreached_shelves":[4,7]`)
	h.fake.play(script{})
	h.fake.edit(func(a *atlas.Atlas) { a.Proxies[2].State = atlas.Down })
	h.expect(h.send("DELETE /v1/tokens/leaked", ""), http.StatusOK, "frankfurt-1")
}

func TestAServiceWhoseDatesAreWrongIsToldTheTime(t *testing.T) {
	h := start(t, Config{})
	for status, off := range map[object.Status]time.Duration{object.Invalid: time.Hour, object.Unavailable: time.Hour, object.TooOld: -time.Hour} {
		h.fake.play(script{fail: status})
		date := object.Millis(time.Now().Add(off).UnixMilli())
		r := h.send("PUT /v1/objects/a", "1", "Idempotency-Key: "+object.NewOpID(date, 1, 2).String(), fmt.Sprint("Fletch-Sent: ", int64(date)))
		if r.Header.Get("Fletch-Time") == "" {
			t.Errorf("a %d for an ID that is off by %v tells no time", r.StatusCode, off)
		}
	}
	h.fake.play(script{})
	if h.send("GET /v1/caller", "").Header.Get("Fletch-Time") == "" {
		t.Error("a service cannot ask for the time")
	}
}
