package custody

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// Put is an object of the draft, and its next value.
type Put struct {
	Object *object.Object
	Value  []byte
}

// Publish makes one operation's writes to keys that are in change feeds. Unlike others,
// each stays in the entry by itself, so that every replica can record it.
func (p *pipeline) Publish(source shelf.Publication, puts []Put) {
	source.Writes = len(puts)
	p.Do(shelf.Change{Publish: &source})
	for _, put := range puts {
		p.keepWrite(put.Object.Key)
		p.Write(put.Object, put.Value)
		p.keepWrite(put.Object.Key)
	}
}

// logFeeds gives the shelf a stream for each feed of the atlas, unless its log has a later atlas's.
func (l *Leader) logFeeds() {
	view, logged := l.env.View, &l.Draft.Feeding
	same := func(f atlas.Feed, s shelf.Stream) bool { return f.ID == s.Feed }
	if view.Version <= logged.Atlas || slices.EqualFunc(view.Feeds, logged.Streams, same) {
		return
	}
	feeding := &shelf.Feeding{Atlas: view.Version}
	for _, f := range view.Feeds {
		feeding.Streams = append(feeding.Streams, shelf.Stream{Feed: f.ID, Prefix: f.Prefix})
	}
	l.Do(shelf.Change{Feed: feeding})
}
