package changefeed

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func TestAnImageDoesNotOutliveItsPart(t *testing.T) {
	a := &atlas.Atlas{Feeds: []atlas.Feed{{ID: 1}}, Cuts: []atlas.Cut{{Number: 2}}}
	part := &backup.Part{Fed: &backup.Fed{Contents: &shelf.Contents{Feeding: shelf.Feeding{Streams: []shelf.Stream{{Feed: 1}}}}}}
	k := NewKeeper(1, nil, func(atlas.Version, object.ShelfID) *backup.Part { return part })
	k.image(imageID{StreamID{Feed: 1, Shelf: 1}, 2})
	for _, want := range []int{1, 0} {
		if k.dropImages(a); len(k.images) != want {
			t.Errorf("%d images are kept, and not %d", len(k.images), want)
		}
		part = nil
	}
}
