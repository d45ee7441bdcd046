package feeds

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

// masked is the erasures of a proxy that has caught up, and masks only gifts.
type masked struct{ mask changefeed.Mask }

func (masked) Owed(a *atlas.Atlas) *atlas.Atlas               { return a }
func (m masked) Mask(records []byte) []byte                   { return m.mask.Apply(records) }
func (masked) MaskPage(context.Context, *feedpage.Page) error { return nil }

type oneFeed struct{ Proxy }

func (oneFeed) AwaitWitness(object.ShelfID, time.Duration) bool { return true }

func (oneFeed) Atlas() *atlas.Atlas {
	return &atlas.Atlas{Version: 9, Feeds: []atlas.Feed{{ID: 7, Keep: time.Hour, MaxBytes: 1 << 20}}, Shelves: []atlas.Shelf{{ID: 1, Voters: []object.ProxyID{1}}}}
}

func TestAGiftFromAnOldDiskBringsNoErasedValue(t *testing.T) {
	erasures := masked{changefeed.NewMask([]atlas.Erasure{{Key: "erased", Through: 2}})}
	s, err := Open(t.TempDir(), Config{Self: 1, Proxy: oneFeed{}, Erasures: erasures, Now: func() object.Millis { return 1e12 }})
	if err != nil {
		t.Fatal(err)
	}
	record := encode(nil, &changefeed.Record{At: 1e12, Changes: []changefeed.Change{
		{Key: []byte("erased"), Version: 1, Value: []byte(`"SECRET"`)}, {Key: []byte("other"), Version: 1, Value: []byte(`"PLAIN"`)},
	}})
	s.Answer(2, encode(nil, &changefeed.Question{Gifts: []changefeed.Gift{{Stream: changefeed.StreamID{Feed: 7, Shelf: 1}, Records: record}}}))
	held := s.Answer(2, encode(nil, &changefeed.Question{Feed: 7, Wants: []changefeed.Want{{Shelf: 1, Bytes: 1000}}}))
	if bytes.Contains(held, []byte("SECRET")) || !bytes.Contains(held, []byte("PLAIN")) {
		t.Errorf("the store has %q", held)
	}
}

var errBehind = errors.New("it may have missed an erasure")

type behind struct{ masked }

func (behind) MaskPage(context.Context, *feedpage.Page) error { return errBehind }

func TestNoPageLeavesWithoutItsMask(t *testing.T) {
	s := quietService()
	s.Erasures = behind{}
	release, err := s.largestPage(t.Context(), "reports", 0)
	release()
	if !errors.Is(err, errBehind) {
		t.Errorf("the page ends with %v", err)
	}
}
