package origin

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

const censusSince format.Version = 4

// longestCensus is how long a page waits for a silent shelf, which may have none of its objects.
const longestCensus = time.Second

// takeCensus asks every shelf which of a page's objects rest there, and whether they have values. One message so does the work of
// thousands of reads. It only saves time: an entry of which no shelf has told is still lacking afterwards, and is read.
func (l *listing) takeCensus(entries []entry, then func()) {
	silent := l.shelves()
	ask := func(r *request) {
		for _, id := range silent {
			l.router.SendToShelf(&wire.NamesRequest{To: id, ReplyTo: l.requests.replyTo(r), Prefix: l.Prefix, After: l.After, Through: entries[len(entries)-1].key})
		}
	}
	settle := func(keys []object.Key, exists bool) {
		for _, key := range keys {
			if i, listed := slices.BinarySearchFunc(entries, key, func(e entry, key object.Key) int { return cmp.Compare(e.key, key) }); listed {
				entries[i].exists, entries[i].lacking = exists, false
			}
		}
	}
	l.requests.start(nil, min(longestCensus, (l.deadline-l.env.Now)/3), ask, func(reply wire.Message) (over bool) {
		if told, answered := reply.(*wire.NamesResponse); answered {
			settle(told.Keys, true)
			settle(told.Stubs, false)
			silent = slices.DeleteFunc(silent, func(id object.ShelfID) bool { return id == told.From })
			if len(silent) > 0 && slices.ContainsFunc(entries, func(e entry) bool { return e.lacking }) {
				return false
			}
		}
		then()
		return true
	})
}
