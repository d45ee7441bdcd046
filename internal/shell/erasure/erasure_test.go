package erasure

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/feedpage"
)

const (
	secret                  = `"12 Rose Lane"`
	kept, day object.Millis = 300_000, 86_400_000
)

// cluster is three services that share an atlas and a clock. Each has the replica of a shelf of its own.
type cluster struct {
	t       *testing.T
	atlas   *atlas.Atlas
	now     object.Millis
	through object.Version // of the next erasures
	last    object.Version // of every key, or 0 while no holder answers
	proxies []*proxy
}

type proxy struct {
	Proxy
	cluster *cluster
	service *Service
	state   *shelf.State
	file    string
	silent  bool
	env     env.Env
}

func (p *proxy) Atlas() *atlas.Atlas       { return p.cluster.atlas }
func (p *proxy) Freshness() node.Freshness { return node.CaughtUp }

func (p *proxy) LastVersion(object.Key, time.Duration) (object.Version, bool) {
	return p.cluster.last, p.cluster.last != 0
}

func (p *proxy) Remnants() ([]node.Remnants, bool) {
	return []node.Remnants{{Remnants: p.state.Remnants(), InTouch: true}, {Remnants: shelf.RemnantsOfMoved(p.env.Moved), InTouch: true}}, true
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, now: 1e12, through: 6, last: 6, atlas: &atlas.Atlas{Version: 1, Settings: atlas.Settings{Receipts: time.Duration(kept) * time.Millisecond}}}
	for i := range 3 {
		c.atlas.Proxies = append(c.atlas.Proxies, atlas.Proxy{ID: object.ProxyID(i + 1), State: atlas.Up})
		c.proxies = append(c.proxies, &proxy{cluster: c, state: shelf.New(1), file: filepath.Join(t.TempDir(), "erasures")})
		c.start(i).catchUp(t.Context())
	}
	return c
}

func (c *cluster) start(i int) *Service {
	p := c.proxies[i]
	p.service = New(Config{
		Self: object.ProxyID(i + 1), Proxy: p, Feeds: new(changefeed.Store), Ledger: p.file, Log: slog.New(slog.DiscardHandler),
		Now: func() object.Millis { return c.now },
		Ask: func(_ context.Context, to object.ProxyID, question []byte) ([]byte, error) {
			if c.proxies[to-1].silent {
				return nil, errors.New("no answer")
			}
			return c.proxies[to-1].service.Reply(bytes.TrimPrefix(question, []byte(QuestionPrefix))), nil
		},
	})
	return p.service
}

func (c *cluster) do(command atlas.Command) atlas.Version {
	next := c.atlas.Edit()
	if err := next.DoAt(command, c.now); err != nil {
		c.t.Fatal(err)
	}
	next.Stamp(c.atlas)
	c.atlas = next
	return next.Version
}

// begin has every proxy take its first look at a new erasure.
func (c *cluster) begin(key object.Key) atlas.Version {
	id := c.do(atlas.Command{Erase: &atlas.Erasure{Key: key, Through: c.through}})
	c.look()
	return id
}

// look returns the last erasure that is ready at each proxy.
func (c *cluster) look() (ready [3]atlas.Version) {
	for i, p := range c.proxies {
		ready[i] = p.service.readyErasure(c.atlas)
		p.service.tellOfFutureReceipts(c.t.Context())
	}
	return ready
}

func (c *cluster) expectReady(want ...atlas.Version) {
	c.t.Helper()
	if got := c.look(); got != [3]atlas.Version(want) {
		c.t.Fatalf("the erasures that are ready are %v, and not %v", got, want)
	}
}

// erase takes an erasure from its beginning until the atlas has dropped it.
func (c *cluster) erase(key object.Key) atlas.Version {
	id := c.begin(key)
	c.now += kept
	c.expectReady(id, id, id)
	for _, p := range c.proxies {
		entries, _ := p.service.entriesFor(c.atlas, id)
		if err := p.service.finish(entries, id); err != nil {
			c.t.Fatal(err)
		}
	}
	c.do(atlas.Command{EndErasures: id})
	return id
}

// hold leaves a replica with only the receipts of some dates, each of which tells the secret.
func (p *proxy) hold(dates ...object.Millis) { p.take(nil, dates) }

// receive is hold for receipts that the core sees arrive.
func (p *proxy) receive(dates ...object.Millis) {
	p.env.WallAtZero = p.cluster.now
	p.take(p.env.NoteMoved, dates)
}

func (p *proxy) take(tell func([]*object.Object), dates []object.Millis) {
	o := &object.Object{Key: "order"}
	outcome, _ := (&object.Outcome{Result: []byte(secret)}).MarshalMsg(nil)
	for _, date := range dates {
		o.Receipts = append(o.Receipts, object.Receipt{ID: object.NewOpID(date, 1, 2), Outcome: outcome})
	}
	p.state = shelf.New(1)
	p.state.OnMove(tell)
	p.state.Apply(&shelf.Change{Take: &shelf.Parcel{Giver: 2, Taker: 1, Number: 1, Objects: []*object.Object{o}}})
}

// shows reports whether a page of a snapshot from before all erasures leaves a proxy with a key's value.
func shows(ctx context.Context, s *Service, key string) (bool, error) {
	record, _ := (&changefeed.Record{Changes: []changefeed.Change{{Key: []byte(key), Version: 5, Value: []byte(secret)}}}).MarshalMsg(nil)
	page := &feedpage.Page{Snapshot: true, Records: [][]byte{record}, Cursor: &changefeed.Cursor{Snapshot: &changefeed.Snapshot{Cut: 1}}}
	err := s.MaskPage(ctx, page)
	return err == nil && bytes.Contains(page.Records[0], []byte(secret)), err
}

func TestAnErasureThatHasEndedStillHidesItsValues(t *testing.T) {
	c := newCluster(t)
	c.erase("k")
	for i := range c.proxies { // all at once, so only the files can tell
		c.start(i)
	}
	s := c.proxies[0].service
	s.catchUp(t.Context())
	for key, want := range map[string]bool{"k": false, "other": true} {
		if got, err := shows(t.Context(), s, key); got != want || err != nil {
			t.Errorf("%s is shown: %v, %v", key, got, err)
		}
	}
	if owed := s.Owed(c.atlas).Erasures; len(owed) > 0 {
		t.Errorf("a restart has the feeds searched again, for %v", owed)
	}
}

// An earlier release takes any version, so an erasure may name some that the key has yet to reach.
func TestAnErasureThatHasEndedHidesNoLaterValue(t *testing.T) {
	c := newCluster(t)
	c.last = 4
	c.erase("k")
	for name, page := range map[string]*feedpage.Page{
		"a change":   {Cursor: &changefeed.Cursor{}},
		"a snapshot": {Snapshot: true, Cursor: &changefeed.Cursor{Snapshot: &changefeed.Snapshot{Cut: c.atlas.Version}}},
	} {
		r := changefeed.Record{Changes: []changefeed.Change{{Key: []byte("k"), Version: 5, Value: []byte(secret)}}}
		if !page.Snapshot {
			r.At = c.now + 1
		}
		record, _ := r.MarshalMsg(nil)
		page.Records = [][]byte{record}
		if err := c.proxies[0].service.MaskPage(t.Context(), page); err != nil || !bytes.Equal(page.Records[0], record) {
			t.Errorf("%s has lost its value, with %v", name, err)
		}
	}
}

// Once feeds have dropped a key's delete, nobody knows its version.
func TestASnapshotExpiresRatherThanShowWhatMayBeErased(t *testing.T) {
	c := newCluster(t)
	c.through = 0
	c.erase("k")
	if _, err := shows(t.Context(), c.proxies[0].service, "k"); !errors.Is(err, feedpage.ErrExpired) {
		t.Errorf("the page with the key ends with %v", err)
	}
	if shown, err := shows(t.Context(), c.proxies[0].service, "other"); !shown {
		t.Errorf("another page ends with %v", err)
	}
}

func TestADiskCatchesUpOnErasuresBeforeItsProxyMakesAPage(t *testing.T) {
	for name, spoil := range map[string]func(old, newest []byte) []byte{
		"an old copy": func(old, _ []byte) []byte { return old },
		"a wrong digit": func(_, newest []byte) []byte {
			return bytes.ReplaceAll(newest, []byte(`"through":6`), []byte(`"through":4`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.erase("earlier")
			old, _ := os.ReadFile(c.proxies[0].file)
			id := c.erase("k")
			newest, _ := os.ReadFile(c.proxies[0].file)
			if err := os.WriteFile(c.proxies[0].file, spoil(old, newest), 0o600); err != nil {
				t.Fatal(err)
			}
			s := c.start(0)

			c.proxies[1].silent, c.proxies[2].silent = true, true
			impatient, cancel := context.WithCancel(t.Context())
			cancel()
			s.catchUp(impatient)
			if _, err := shows(impatient, s, "k"); !errors.Is(err, ErrBehind) {
				t.Fatalf("by itself it makes a page, with %v", err)
			}
			c.proxies[2].silent = false
			s.catchUp(t.Context())
			if shown, err := shows(t.Context(), s, "k"); shown || err != nil {
				t.Errorf("the value is shown: %v, %v", shown, err)
			}
			if owed, ready := s.Owed(c.atlas).LastErasure(), s.readyErasure(c.atlas); owed != id || ready != id {
				t.Errorf("its feeds are searched for %d and its logs scrubbed for %d, and not for %d", owed, ready, id)
			}
		})
	}
}

func TestASnapshotExpiresBeforeItsErasuresAreForgotten(t *testing.T) {
	s := newCluster(t).proxies[0].service
	var entries []entry
	for i := range remembered + 1 {
		entries = append(entries, entry{ID: atlas.Version(2 + i), Key: object.Key(fmt.Sprint(i)), Through: 6})
	}
	s.ledger.Store(s.ledger.Load().with(entries, 0))
	if _, err := shows(t.Context(), s, "0"); !errors.Is(err, feedpage.ErrExpired) || len(s.ledger.Load().Entries) != remembered {
		t.Errorf("the page ends with %v, and the ledger has %d", err, len(s.ledger.Load().Entries))
	}
}

// Other builds read these, so they may only gain members.
func TestTheLedgerAndTheQuestionsKeepTheirForm(t *testing.T) {
	c := newCluster(t)
	c.erase("k")
	file, _ := os.ReadFile(c.proxies[0].file)
	asked := question{After: new(atlas.Version), Ahead: map[int64]atlas.Version{7: 2}}.encode()
	const want = `{"ledger":{"forgotten":0,"erasures":[{"id":2,"key":"k","through":6,"done_at":9223372036854775807,"done_in":2}],"done":2},"crc32":1431418779}
erasures:{"after":0,"ahead":{"7":2}}
{"last":2,"forgotten":0,"erasures":[{"id":2,"key":"k","through":6,"done_at":9223372036854775807,"done_in":2}],"clear_of":0}`
	if got := fmt.Sprintf("%s%s\n%s", file, asked, c.proxies[0].service.Reply(asked[len(QuestionPrefix):])); got != want {
		t.Errorf("they are\n%s", got)
	}
}

func TestAnErasureWaitsForAnOlderBackupButNotForASnapshot(t *testing.T) {
	c := newCluster(t)
	c.do(atlas.Command{KeepCut: &atlas.Cut{ID: "nightly"}})
	c.do(atlas.Command{KeepCut: &atlas.Cut{ID: atlas.SnapshotCutID("ABCDEFGHIJKLMNOPQRSTUVWXYZ")}})
	id := c.begin("k")
	c.now += kept
	c.expectReady(0, 0, 0)
	c.do(atlas.Command{EndCut: "nightly"})
	c.do(atlas.Command{KeepCut: &atlas.Cut{ID: "later"}})
	c.expectReady(id, id, id)
}

func TestAnErasureWaitsForTheReceiptsFromBeforeItWhateverTheirDates(t *testing.T) {
	for _, lead := range []object.Millis{0, object.MaxLead + 5000, day} {
		c := newCluster(t)
		date := c.now + lead
		c.proxies[0].hold(date)
		id := c.begin("k")
		c.now += kept
		c.expectReady(0, id, id)
		c.proxies[0].hold(c.now) // one that has run since
		c.expectReady(id, id, id)
	}
}

func TestAnErasureWaitsForAReceiptThatArrivesIfItMayHaveRunBefore(t *testing.T) {
	c := newCluster(t)
	id := c.begin("k")
	c.proxies[0].hold(c.now + object.MaxLead)
	c.proxies[1].hold(c.now + object.MaxLead + 1000)
	c.now += kept
	c.expectReady(0, id, id)
}

func TestAnErasureWaitsForAReceiptOfTheFutureThatHasMoved(t *testing.T) {
	c := newCluster(t)
	date := c.now + 200_000
	c.proxies[0].hold(date)
	id := c.begin("k")
	c.now += kept
	c.proxies[0].hold()
	c.proxies[1].hold(date)
	c.expectReady(id, 0, id)
}

func TestAnErasureUnderClocksThatWereAheadHoldsUpNone(t *testing.T) {
	c := newCluster(t)
	c.now += day
	c.begin("earlier")
	c.now -= day
	id := c.begin("k")
	c.now += kept
	c.proxies[0].hold(c.now)
	c.expectReady(id, id, id)
}

// anyScrubs has all proxies look a few times, and reports whether one would complete an erasure.
func (c *cluster) anyScrubs() (scrubs bool) {
	for range 3 {
		for _, p := range c.proxies {
			scrubs = p.service.agreedErasure(c.t.Context(), c.atlas) != 0 || scrubs
		}
	}
	return scrubs
}

func TestNoProxyScrubsWhileAReceiptCouldStillComeToIt(t *testing.T) {
	for _, lead := range []object.Millis{50_000, wrongLead} {
		c := newCluster(t)
		date := c.now + lead
		c.proxies[0].hold(date)
		c.begin("k")
		c.now += kept
		c.proxies[0].hold()
		if c.anyScrubs() {
			t.Error("one scrubs while the receipt is between shelves")
		}
		c.now += kept
		c.proxies[0].hold(date)
		if c.anyScrubs() {
			t.Error("one scrubs while another's shelf has failed to expire the receipt")
		}
		c.proxies[0].hold()
		if !c.anyScrubs() {
			t.Error("none scrubs, though the receipt is gone")
		}
	}
}

func TestAnErasureWaitsForAReceiptThatMovesBetweenFirstLooks(t *testing.T) {
	c := newCluster(t)
	c.begin("k") // the second proxy has looked before the move, and the first after it
	c.proxies[1].receive(c.now + 200_000)
	c.now += kept
	if c.anyScrubs() {
		t.Error("one scrubs, though the receipt is there")
	}
}

// The new shelf's proxies may have restarted, or been sent a snapshot.
func TestAnErasureWaitsForAReceiptThatOnlyItsOldShelfSawMove(t *testing.T) {
	c := newCluster(t)
	c.proxies[0].env.Moved = []int64{secondOf(c.now + 200_000)}
	c.begin("k")
	c.proxies[1].hold(c.now + 200_000)
	c.now += kept
	if c.anyScrubs() {
		t.Error("one scrubs, though the receipt is there")
	}
}

func TestReceiptsOfAFastClockThatKeepMovingHoldUpNoErasureForGood(t *testing.T) {
	c := newCluster(t)
	c.begin("k")
	for range 4 {
		c.now += kept
		c.proxies[1].receive(c.now + object.MaxLead/2)
		if c.anyScrubs() {
			return
		}
	}
	t.Error("none scrubs")
}

func TestAnErasureHidesItsChangesFromItsBeginning(t *testing.T) {
	c := newCluster(t)
	c.begin("k")
	record, _ := (&changefeed.Record{Changes: []changefeed.Change{{Key: []byte("k"), Version: 5, Value: []byte(secret)}}}).MarshalMsg(nil)
	page := &feedpage.Page{Records: [][]byte{record}, Cursor: &changefeed.Cursor{}}
	if err := c.proxies[0].service.MaskPage(t.Context(), page); err != nil || bytes.Contains(page.Records[0], []byte(secret)) {
		t.Errorf("the page has the value, or fails with %v", err)
	}
}

func TestAnErasureHidesItsObjectsInEarlierSnapshotsFromItsBeginning(t *testing.T) {
	c := newCluster(t)
	id := c.begin("k")
	for cut, want := range map[atlas.Version]bool{id - 1: false, id: false, id + 1: true} {
		record, _ := (&changefeed.Record{Changes: []changefeed.Change{{Key: []byte("k"), Version: 5, Value: []byte(secret)}}}).MarshalMsg(nil)
		page := &feedpage.Page{Snapshot: true, Records: [][]byte{record}, Cursor: &changefeed.Cursor{Snapshot: &changefeed.Snapshot{Cut: cut}}}
		err := c.proxies[0].service.MaskPage(t.Context(), page)
		if got := bytes.Contains(page.Records[0], []byte(secret)); got != want || err != nil {
			t.Errorf("during erasure %d, whether cut %d has the value is %v, with %v", id, cut, got, err)
		}
	}
}
