package api

import (
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/shell/api/admit"
)

func TestLargeReadsSucceedWhileStrangersHaveAllTheirRoom(t *testing.T) {
	h := start(t, Config{Limits: Limits{AnswerBytes: 4 << 20}})
	h.expect(h.send("PUT /v1/objects/seats", `"`+strings.Repeat("x", 200_000)+`"`), 200, "")
	neverSlow := time.Now().Add(time.Hour)
	for fits := true; fits; {
		fits = h.server.answers.Admit(new(admit.Connection), admit.ForStranger, len(openAPI), neverSlow)
	}
	h.expect(h.dial(t).say("GET /openapi.yaml HTTP/1.1\r\nHost: a\r\n\r\n").reply(), 429, "")
	h.expect(h.send("GET /v1/objects/seats", ""), 200, "xxx")
}
