package changefeed

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/object"
)

func TestAStoreKeepsTheFutureDatesThatItDropsUntilTheyHaveCome(t *testing.T) {
	const date object.Millis = 1e12 + 86_400_000
	for name, lose := range map[string]func(*bench){
		"for its room":        func(b *bench) { b.atlas.Feeds[0].MaxBytes = 1 },
		"with a removed feed": func(b *bench) { b.atlas.Feeds = nil },
	} {
		b := newBench(t)
		maintain := func(past object.Millis) {
			b.setHeads(nil, past)
			b.now += flushEvery
			if err := b.Maintain(b.atlas, b.now, 1<<40); err != nil {
				t.Fatal(err)
			}
		}
		b.fill(0, 10)
		b.add(theStream, 10, &Record{At: date}, b.limit)
		maintain(b.now + 10)
		lose(b)
		maintain(b.now)
		b.restart()
		if got := b.DatesAhead(); !slices.Equal(got, []object.Span{{First: date, Last: date}}) {
			t.Errorf("%s: after a restart the dates are %v", name, got)
		}
		maintain(date)
		if b.restart(); len(b.DatesAhead()) > 0 {
			t.Errorf("%s: it still has %v", name, b.DatesAhead())
		}
	}
}
