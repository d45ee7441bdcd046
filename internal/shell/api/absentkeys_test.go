package api

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestAUserWhoWatchesAbsentKeysAgainPaysOnceForTheirLingering(t *testing.T) {
	t.Parallel()
	const rate, keys, streams = 40, 20, 8 // one stream's end takes half of her burst
	h := start(t, Config{})
	l := h.login(rate, 0)
	var all []*listener
	for range streams {
		all = append(all, h.listen(l.token("ann"), keyRange("public/", 1000, keys)))
	}
	for i := range keys {
		h.publish(object.Key(fmt.Sprint("public/", 1000+i)), 1, "")
	}
	for _, stream := range all {
		must(t, stream.body.Close())
	}
	h.awaitWatchers("public/1000", 0)
	h.expect(h.send("GET /v1/caller", "", l.as("ann")), 200, "")
}

func TestShortStreamsPayForAllTheTimeThatTheirKeyLingers(t *testing.T) {
	var prepaid prepaidKeys
	var paid time.Duration
	now := time.Now()
	for range 101 {
		now = now.Add(100 * time.Millisecond)
		paid += prepaid.linger(usersKey{"ann", "k"}, 1, now)
	}
	if others := prepaid.linger(usersKey{"eve", "k"}, 1, now); paid != 15*time.Second || others != 5*time.Second {
		t.Errorf("she pays for %v, and another user for %v", paid, others)
	}
}

func TestWhatAUserHasPaidOutlastsAProxysLastStream(t *testing.T) {
	t.Parallel()
	const rate, keys, streams = 40, 20, 4 // one stream's end takes half of her burst
	h := start(t, Config{})
	l := h.login(rate, 0)
	for range streams {
		stream := h.listen(l.token("ann"), keyRange("public/", 1000, keys))
		for i := range keys {
			h.publish(object.Key(fmt.Sprint("public/", 1000+i)), 1, "")
		}
		must(t, stream.body.Close())
		h.awaitWatchers("public/1000", 0)
		eventually(t, "the writer had ended", func() bool {
			h.server.streams.mu.Lock()
			defer h.server.streams.mu.Unlock()
			return !h.server.streams.writing
		})
	}
	h.expect(h.send("GET /v1/caller", "", l.as("ann")), 200, "")
}
