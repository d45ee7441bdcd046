package feedpage

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
	"github.com/halden-market/fletch/internal/core/shelf"
)

var theStream = changefeed.StreamID{Feed: 7, Shelf: 1}

func newAtlas() *atlas.Atlas {
	return &atlas.Atlas{
		Version: 9, Feeds: []atlas.Feed{{ID: 7, Keep: time.Hour, MaxBytes: 1 << 20}},
		Shelves: []atlas.Shelf{{ID: 1, State: atlas.Open, Voters: []object.ProxyID{1, 2, 3}}},
	}
}

// noFiles is a folder that is never read.
type noFiles struct{ changefeed.Files }

func (noFiles) List() (map[string]int64, error) { return nil, nil }
func (noFiles) Append(string, []byte) error     { return nil }
func (noFiles) Rename(string, string) error     { return nil }
func (noFiles) Remove(string) error             { return nil }
func (noFiles) Sync([]string) error             { return nil }

// storeOf has some records of theStream. Number n is dated 1e12+n.
func storeOf(t *testing.T, held changefeed.Span) *changefeed.Store {
	store, err := changefeed.Open(noFiles{})
	if err != nil {
		t.Fatal(err)
	}
	gift := changefeed.Gift{Stream: theStream, First: held.First}
	for n := held.First; n < held.End; n++ {
		r := changefeed.Record{At: 1e12 + object.Millis(n), Changes: []changefeed.Change{{Key: []byte("k"), Version: object.Version(n + 1), Value: []byte("1")}}}
		gift.Records, _ = r.MarshalMsg(gift.Records)
	}
	changefeed.NewKeeper(1, store, nil).Answer(newAtlas(), 2, &changefeed.Question{Gifts: []changefeed.Gift{gift}}, 0)
	return store
}

// pageOf carries out a read among three keepers, of which the second leads.
func pageOf(t *testing.T, lengths [3]uint64, begin func(Reader) *Read) *Page {
	return pageOfSpans(t, [3]changefeed.Span{{End: lengths[0]}, {End: lengths[1]}, {End: lengths[2]}}, begin)
}

func pageOfSpans(t *testing.T, held [3]changefeed.Span, begin func(Reader) *Read) *Page {
	var keepers []*changefeed.Keeper
	a := newAtlas()
	for i, span := range held {
		store := storeOf(t, span)
		changefeed.NewRecorder(store).SetHeads([]recording.Head{{Feed: theStream.Feed, Shelf: theStream.Shelf, Length: span.End, InTouch: true, Leads: i == 1}}, 1e12, false)
		keepers = append(keepers, changefeed.NewKeeper(object.ProxyID(i+1), store, nil))
	}
	a.Regions, a.Proxies = make([]atlas.Region, 1), []atlas.Proxy{{ID: 1, State: atlas.Up}, {ID: 2, State: atlas.Up}, {ID: 3, State: atlas.Up}}
	read := begin(Reader{Atlas: a, Self: 1, Feed: &a.Feeds[0], Bytes: 1 << 20, FromLeaders: true, Silent: func(object.ProxyID) bool { return false }})
	for asks := read.Next(); len(asks) > 0; asks = read.Next() {
		for _, ask := range asks {
			read.Hear(ask, keepers[ask.To-1].Answer(a, 1, ask.Question, 1e12))
		}
	}
	return read.Page()
}

func TestAPageThatBeginsAtAFollowerEndsAtTheLeadersEnd(t *testing.T) {
	page := pageOf(t, [3]uint64{5, 8, 6}, func(r Reader) *Read { return r.Read(NewCursor(r.Feed, changefeed.Filter{})) })
	count := 0
	for _, records := range page.Records {
		_ = changefeed.Each(records, func(*changefeed.Record, []byte) bool { count++; return true })
	}
	if count != 8 || page.More || len(page.Unreached) > 0 {
		t.Errorf("the page has %d records, More is %v, and %v are unreached", count, page.More, page.Unreached)
	}
}

func TestAFeedWithoutABirthReachesBackAsFarAsItsRecordsShow(t *testing.T) {
	for since, gaps := range map[object.Millis]int{1e12 - 1: 1, 1e12 + 1: 0, changefeed.Oldest: 0} {
		if page := pageOf(t, [3]uint64{5, 5, 5}, func(r Reader) *Read { return r.Seek(changefeed.Filter{}, since) }); len(page.Gaps) != gaps {
			t.Errorf("since %d the gaps are %v", since, page.Gaps)
		}
	}
}

func TestAPageFromLeadersHasWhatOnlyADistantFollowerKeeps(t *testing.T) {
	page := pageOfSpans(t, [3]changefeed.Span{{First: 5, End: 8}, {First: 5, End: 8}, {First: 0, End: 8}}, func(r Reader) *Read { return r.Read(NewCursor(r.Feed, changefeed.Filter{})) })
	if at := page.Cursor.Shelves[0].At.Next; at != 8 || !page.More || len(page.Unreached)+len(page.Gaps) > 0 {
		t.Errorf("the page ends at %d, More is %v, %v are unreached, and the gaps are %v", at, page.More, page.Unreached, page.Gaps)
	}
}

func TestAStartWhileNoKeeperAnswersBringsNoEarlierChanges(t *testing.T) {
	for _, since := range []object.Millis{1e12 + 5, changefeed.Now} {
		page := pageOf(t, [3]uint64{8, 8, 8}, func(r Reader) *Read {
			r.Past = 1e12 + 5 + datedBeforePast
			return r.Read(r.Seek(changefeed.Filter{}, since).Page().Cursor)
		})
		var dates []object.Millis
		_ = changefeed.Each(slices.Concat(page.Records...), func(r *changefeed.Record, _ []byte) bool { dates = append(dates, r.At-1e12); return true })
		if !slices.Equal(dates, []object.Millis{5, 6, 7}) {
			t.Errorf("since %d it gets the changes of %v", since, dates)
		}
	}
}

func TestAStartWhileNoKeeperAnswersHidesNoChangeThatSlowClocksDate(t *testing.T) {
	page := pageOf(t, [3]uint64{1, 1, 1}, func(r Reader) *Read {
		r.Past = 1e12 + shelf.SlowClocks
		return r.Read(r.Seek(changefeed.Filter{}, changefeed.Now).Page().Cursor)
	})
	if len(page.Records) == 0 {
		t.Error("it misses a change that may have been made after its start")
	}
}

func TestAStartWhileNoKeeperAnswersHasNoGapForEarlierChanges(t *testing.T) {
	page := pageOfSpans(t, [3]changefeed.Span{{First: 2, End: 8}, {First: 2, End: 8}, {First: 2, End: 8}}, func(r Reader) *Read {
		return r.Read(r.Seek(changefeed.Filter{}, 1e12+5).Page().Cursor)
	})
	if len(page.Gaps) > 0 {
		t.Errorf("it has missed nothing, and gets the gaps %v", page.Gaps)
	}
	if at := page.Cursor.Shelves[0].At.Next; at != 5 || !page.More {
		t.Errorf("it goes on from %d, and More is %v", at, page.More)
	}
}

func TestAStartWhileNoKeeperAnswersHasAGapForLaterChanges(t *testing.T) {
	page := pageOfSpans(t, [3]changefeed.Span{{First: 6, End: 8}, {First: 6, End: 8}, {First: 6, End: 8}}, func(r Reader) *Read {
		return r.Read(r.Seek(changefeed.Filter{}, 1e12-1).Page().Cursor)
	})
	if len(page.Gaps) != 1 {
		t.Errorf("it gets the gaps %v", page.Gaps)
	}
}

func TestAStartFromTheOldestWaitsForARetiredShelfsSilentVoters(t *testing.T) {
	left := &atlas.FeedRemains{Lengths: []atlas.FeedLength{{Feed: theStream.Feed, Records: 20}}, Voters: []object.ProxyID{4}}
	page := pageOf(t, [3]uint64{}, func(r Reader) *Read {
		r.Atlas.Proxies = append(r.Atlas.Proxies, atlas.Proxy{ID: 4, State: atlas.Up})
		r.Atlas.Shelves = append(r.Atlas.Shelves[:1], atlas.Shelf{ID: 2, State: atlas.Retired, Successor: 1, Remains: left})
		r.Silent = func(id object.ProxyID) bool { return id == 4 }
		return r.Seek(changefeed.Filter{}, changefeed.Oldest)
	})
	if p := page.Cursor.Shelves[1]; p.Over || p.At.Next > 0 {
		t.Errorf("it starts at %+v, with the gaps %v", p, page.Gaps)
	}
}
