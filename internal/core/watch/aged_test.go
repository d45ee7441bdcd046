package watch_test

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/watch"
	"github.com/halden-market/fletch/internal/watchcursor"
)

// A short freeze has dated the copy back to before the watch began. It is still live.
func TestAWatcherGetsNewStatesOfACopyThatAFreezeHasAged(t *testing.T) {
	const began = time.Minute
	cursor := watchcursor.New(began)
	for _, latest := range []watch.Copy{
		{Version: 1, Value: []byte("1"), AsOf: began},
		{Version: 2, Value: []byte("2"), AsOf: began - time.Second},
	} {
		if event := cursor.Next(&latest, began); event != watchcursor.Object {
			t.Errorf("the event for version %d is %d", latest.Version, event)
		}
	}
}
