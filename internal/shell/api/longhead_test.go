package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/shell/api/admit"
)

var longHeader = "Baggage: " + strings.Repeat("x", 5<<10)

func TestALongHeadNeverCutsOffAnOperation(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	entered, proceed := make(chan bool, maxLongHeads+1), make(chan bool)
	h.play(script{before: func() { entered <- true; <-proceed }})
	put := func(i int) *wire {
		return h.dial(t).say(request(fmt.Sprint("PUT /v1/objects/a", i), longHeader+"\r\n", "1"))
	}
	var underWay []*wire
	for i := range maxLongHeads {
		underWay = append(underWay, put(i))
		<-entered
	}
	h.play(script{})
	refusal := put(maxLongHeads).reply()
	close(proceed)
	if h.expect(refusal, 429, admit.LargeRequests); refusal.problem.Outcome != client.Unknown || refusal.Header.Get("Retry-After") == "" {
		t.Errorf("a write whose headers were not read is %q, and is asked back after %q", refusal.problem.Outcome, refusal.Header.Get("Retry-After"))
	}
	for _, w := range underWay {
		h.expect(w.reply(), 200, "")
	}
	h.expect(put(maxLongHeads).reply(), 200, "")
}

func TestALongHeadMayArriveWithTheRequestBeforeIt(t *testing.T) {
	h := start(t, Config{})
	for name, before := range map[string]string{
		"a read":       head("GET /v1/caller"),
		"a write":      request("PUT /v1/objects/a", "", "1"),
		"a spare line": request("PUT /v1/objects/a", "", "1") + "\r\n",
		"empty lines":  request("PUT /v1/objects/a", "", "[\r\n\r\n1]"),
		"a large body": request("PUT /v1/objects/a", "", strings.Repeat("1", 3*headBytes)),
	} {
		t.Run(name, func(t *testing.T) {
			w := h.dial(t).say(before + head("GET /v1/caller", longHeader))
			h.expect(w.reply(), 200, "")
			h.expect(w.reply(), 200, "admin")
		})
	}
}
