package feeds

import (
	"context"
	"errors"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/feedpage"
)

const roundTrip = 200 * time.Millisecond

type farShelf struct{ Proxy }

func (farShelf) Atlas() *atlas.Atlas {
	return &atlas.Atlas{
		Regions: []atlas.Region{{Name: "osaka"}},
		Proxies: []atlas.Proxy{{ID: 1}, {ID: 2}},
		Shelves: []atlas.Shelf{{ID: 1, Voters: []object.ProxyID{2}}},
	}
}

// quietService reads a feed in which nothing happens, from a keeper that is a round trip away.
func quietService() *Service {
	return &Service{room: newRoom(), Store: new(changefeed.Store), Config: Config{
		Erasures: masked{},
		Self:     1, Proxy: farShelf{}, Now: func() object.Millis { return object.Millis(time.Now().UnixMilli()) },
		Ask: func(context.Context, object.ProxyID, []byte) ([]byte, error) {
			time.Sleep(roundTrip)
			return encode(nil, &changefeed.Answer{Batches: []changefeed.Batch{{Status: changefeed.AtLeadersEnd}}}), nil
		},
	}}
}

func (s *Service) largestPage(wanted context.Context, token string, wait time.Duration) (release func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	wanted, stop := context.WithTimeout(wanted, time.Minute)
	defer stop()
	feed := &atlas.Feed{ID: 1}
	_, release, err = s.Page(ctx, Request{
		Feed: feed, Cursor: feedpage.NewCursor(feed, changefeed.Filter{}), Bytes: changefeed.MaxPageBytes, Wait: wait, Token: token, Wanted: wanted,
	})
	return release, err
}

func TestIdleConsumersKeepNobodyWaitingAndEndWhenUnwanted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector can crash when many timers of a bubble fire in parallel
	synctest.Test(t, func(t *testing.T) {
		s := quietService()
		wanted, hangUp := context.WithCancel(t.Context())
		for range 400 {
			go func() {
				release, _ := s.largestPage(wanted, "many", 30*time.Second)
				release()
			}()
		}
		time.Sleep(time.Second)
		for _, token := range []string{"one", "many"} {
			began := time.Now()
			release, err := s.largestPage(t.Context(), token, 0)
			release()
			if took := time.Since(began); err != nil || took < roundTrip || took > 3*roundTrip {
				t.Errorf("a page for %s took %v: %v", token, took, err)
			}
		}
		hangUp()
		time.Sleep(2 * roundTrip)
		synctest.Wait()
		if left := len(s.room.parts); left > 0 {
			t.Errorf("%d tokens still have requests", left)
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestAPageKeepsItsRoomUntilItIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := quietService()
		expect := func(token string, want error) (release func()) {
			t.Helper()
			release, err := s.largestPage(t.Context(), token, 0)
			if !errors.Is(err, want) {
				t.Errorf("%s got %v", token, err)
			}
			return release
		}
		s.Ask = func(context.Context, object.ProxyID, []byte) ([]byte, error) {
			return encode(nil, &changefeed.Answer{Batches: []changefeed.Batch{{Status: changefeed.More, Records: []byte("some")}}}), nil
		}
		release := expect("a", nil)
		expect("a", ErrBusy)
		expect("b", nil)
		expect("c", ErrBusy)
		release()
		expect("c", nil)
	})
}

func TestAPageIsEncodedInTheRoomThatItWasGiven(t *testing.T) {
	page := &feedpage.Page{Cursor: feedpage.NewCursor(&atlas.Feed{ID: 1}, changefeed.Filter{})}
	if _, err := EncodePage(page, true, func(int) bool { return false }); !errors.Is(err, ErrBusy) {
		t.Errorf("without room: %v", err)
	}
	given := 0
	encoded, err := EncodePage(page, true, func(bytes int) bool { given = bytes; return true })
	if err != nil || cap(encoded) != given || len(encoded) >= given {
		t.Errorf("it asked for %d bytes, and fills %d of %d: %v", given, len(encoded), cap(encoded), err)
	}
}
