package undo

import (
	"testing"

	"github.com/halden-market/fletch/client"
)

func TestAChangeThatTheFeedLacksStillStopsARevert(t *testing.T) {
	for name, c := range map[string]struct {
		changes     []client.FeedChange
		interrupted bool
	}{
		"out of order":            {[]client.FeedChange{{Version: 6, Previous: 5}, {Version: 5, Previous: 4}}, false},
		"deleted and made again":  {[]client.FeedChange{{Version: 5, Previous: 4, Deleted: true}, {Version: 90}}, false},
		"with a write in between": {[]client.FeedChange{{Version: 5, Previous: 4}, {Version: 7, Previous: 6}}, true},
		"deleted in between":      {[]client.FeedChange{{Version: 5, Previous: 4}, {Version: 7}}, true},
	} {
		var k Key
		for i := range c.changes {
			k.note(&c.changes[i], true)
		}
		if got := k.interrupted(); got != c.interrupted {
			t.Errorf("%s: %v", name, got)
		}
	}
}
