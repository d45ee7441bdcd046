package api

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Bug 1046.
func TestTheBodyOfARestoreMayOutlastItsTimeout(t *testing.T) {
	h := start(t, Config{Limits: Limits{Read: time.Minute}})
	begun, rest := `{"key":"a","value":"`+strings.Repeat("x", 100_000), `"}`
	w := h.dial(t).say(head("POST /v1/restores/r/objects", "Fletch-Timeout: 2s", fmt.Sprint("Content-Length: ", len(begun+rest))) + begun)
	time.Sleep(2500 * time.Millisecond)
	h.expect(w.say(rest).reply(), 200, `"objects":1`)
}
