package undo

import (
	"fmt"
	"strings"
	"testing"
	"time"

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

func TestARevertFailsIfNoChangeCouldMeetItsConditions(t *testing.T) {
	for want, r := range map[string]*Revert{
		"no module is called prizes": {Module: "prizes"},
		"has no version 3":           {Module: "prices", ModuleVersion: 3},
		"is in the future":           {Module: "prices", Scope: Scope{Since: time.Now().Add(time.Hour)}},
		"<nil>":                      {Module: "prices", ModuleVersion: 2},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			r.Cluster = twoFeeds(t, client.FeedPage{}, client.FeedPage{})
			if _, err := r.Run(t.Context()); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("it ends with %v", err)
			}
		})
	}
}
