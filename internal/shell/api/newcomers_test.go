package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
	monotonic "github.com/halden-market/fletch/internal/shell/clock"
)

func TestANewStreamGetsItsFirstStatesWithoutAPass(t *testing.T) {
	t.Parallel()
	h := start(t, Config{})
	ss := h.server.streams
	ss.mu.Lock()
	ss.writing = true // the test is the writer
	ss.mu.Unlock()
	w := &streamWriter{streams: ss, all: map[*stream]struct{}{}}
	l := h.listen(adminSecret, keyRange("", 0, 3))
	eventually(t, "the stream arrived", func() bool { w.takeNews(); return len(w.newcomers) == 1 })
	value := strings.Repeat("1", writeBytes)
	for i := range 3 {
		if len(w.newcomers) != 1 {
			t.Fatalf("with %d states it waits for a pass", i)
		}
		h.publish(object.Key(fmt.Sprint(i)), 1, value)
		w.newcomers[0].turnAt, w.newcomers[0].began = 0, monotonic.Mono()
		w.takeNews()
		w.welcome()
		l.expect(fmt.Sprintf(`object {"key":"%d","version":1,"value":%s}`, i, value))
	}
	if len(w.newcomers) > 0 {
		t.Error("it is still a newcomer")
	}
}
