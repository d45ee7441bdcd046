package changefeed

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// memory implements Files. Once it has made so many changes as it has power for, all others fail.
type memory struct {
	sync.Mutex
	data   map[string][]byte
	synced map[string]int
	power  int
}

func newMemory() *memory {
	return &memory{data: map[string][]byte{}, synced: map[string]int{}, power: 1 << 30}
}

func (m *memory) change(do func()) error {
	m.Lock()
	defer m.Unlock()
	if m.power == 0 {
		return errors.New("no power")
	}
	m.power--
	do()
	return nil
}

func (m *memory) List() (map[string]int64, error) {
	sizes := map[string]int64{}
	for name, data := range m.data {
		sizes[name] = int64(len(data))
	}
	return sizes, nil
}

func (m *memory) ReadAt(name string, into []byte, offset int64) error {
	m.Lock()
	defer m.Unlock()
	if m.data[name] == nil {
		return ErrNoFile
	}
	if int(offset)+len(into) > len(m.data[name]) {
		return ErrDamaged
	}
	copy(into, m.data[name][offset:])
	return nil
}

func (m *memory) Append(name string, data []byte) error {
	return m.change(func() { m.data[name] = append(m.data[name], data...) })
}

func (m *memory) Rename(from, to string) error {
	return m.change(func() {
		m.data[to], m.synced[to] = m.data[from], m.synced[from]
		delete(m.data, from)
		delete(m.synced, from)
	})
}

func (m *memory) Remove(name string) error {
	return m.change(func() { delete(m.data, name); delete(m.synced, name) })
}

func (m *memory) Sync(names []string) error {
	return m.change(func() {
		for _, name := range names {
			m.synced[name] = len(m.data[name])
		}
	})
}

// bench is a store with one stream, whose record number n has a value that follows from n.
type bench struct {
	*Store
	t     testing.TB
	files *memory
	atlas *atlas.Atlas
	now   object.Millis
	limit int
}

var theStream = StreamID{7, 1}

func newBench(t testing.TB) *bench {
	b := &bench{t: t, files: newMemory(), now: 1e12, limit: maxUnwritten, atlas: &atlas.Atlas{Version: 9, Feeds: []atlas.Feed{{ID: 7, Keep: time.Hour, MaxBytes: 1 << 20}}}}
	b.atlas.Shelves = []atlas.Shelf{{ID: 1, State: atlas.Open, Voters: []object.ProxyID{1, 2, 3}}}
	b.restart()
	return b
}

func (b *bench) restart() {
	var err error
	if b.Store, err = Open(b.files); err != nil {
		b.t.Fatal(err)
	}
}

func valueOf(n uint64) []byte {
	return fmt.Appendf(nil, `"%x%s"`, rand.NewPCG(n, 1).Uint64(), strings.Repeat("x", 100))
}

func (b *bench) fill(first, end uint64) {
	for n := first; n < end; n++ {
		b.add(theStream, n, &Record{At: 1e12 + object.Millis(n), Changes: []Change{{Key: fmt.Append(nil, "k", n%10), Version: object.Version(n + 1), Value: valueOf(n)}}}, b.limit)
	}
}

func (b *bench) maintain(spare int64) error {
	b.now += flushEvery
	b.locked(func() { b.past = b.now })
	return b.Maintain(b.atlas, b.now, spare)
}

// offered is the store's reply to an offer of all that its replica has made.
func (b *bench) offered(length uint64) Reply {
	b.setHeads([]recording.Head{{Feed: theStream.Feed, Shelf: theStream.Shelf, Length: length}}, b.now, false)
	return b.reply(b.atlas, &Offer{Stream: theStream, Spans: []Span{{0, length}}})
}

// vouchedBy plays a round of offers, of which some keepers have all.
func (b *bench) vouchedBy(keepers ...object.ProxyID) {
	offers, round := b.beginRound(b.atlas, 1, b.now)
	for _, id := range keepers {
		b.noteReply(&offers[0], round, id, Reply{Complete: true})
	}
}

// readFrom checks the records from some number on, and returns where they end and why.
func (b *bench) readFrom(next uint64) (uint64, Batch) {
	for {
		batch := b.read(theStream, &Want{From: Position{Next: next}, Bytes: 10 << 10}, &Filter{})
		if err := Each(batch.Records, func(r *Record, _ []byte) bool {
			if c := r.Changes[0]; !c.Erased && !slices.Equal(c.Value, valueOf(next)) {
				b.t.Errorf("record %d has %s", next, c.Value)
			}
			next++
			return true
		}); err != nil {
			b.t.Error(err)
		}
		if batch.Status != More {
			return next, batch
		}
	}
}

func TestWhatWasSyncedOutlivesAPowerCutAtAnyMoment(t *testing.T) {
	for power := range 80 {
		b, random := newBench(t), rand.New(rand.NewPCG(uint64(power), 2))
		b.files.power = power
		var made, safe uint64
		for b.files.power > 0 {
			b.fill(made, made+400)
			made += 400
			ticket := recording.Ticket(1 << 60)
			if random.IntN(3) == 0 {
				ticket = b.askSync()
			}
			if b.maintain(0) == nil && b.hasSynced(theStream.Shelf, ticket) {
				safe = made
			}
		}
		for _, name := range slices.Sorted(maps.Keys(b.files.data)) {
			data, synced := b.files.data[name], b.files.synced[name]
			b.files.data[name] = append(data[:synced+random.IntN(len(data)-synced+1)], make([]byte, min(len(data)-synced, 50))...)
		}
		b.files.power = 1 << 30
		b.restart()
		if kept, _ := b.readFrom(0); kept < safe {
			t.Fatalf("after %d changes, %d records are left of %d that were synced", power, kept, safe)
		}
		b.fill(safe, made+1) // as the log would
		if err := b.maintain(0); err != nil {
			t.Fatal(err)
		}
		b.restart()
		if kept, _ := b.readFrom(0); kept != made+1 {
			t.Fatalf("after %d changes and a replay, there are %d records of %d", power, kept, made+1)
		}
	}
}

func TestADamagedFileIsDroppedAndWantedAgain(t *testing.T) {
	b := newBench(t)
	for n := range uint64(10) {
		b.fill(n*1000, n*1000+1000)
		_ = b.maintain(0)
	}
	b.restart()
	victim := b.streams[theStream].segments[1]
	b.files.data[victim.name()][100]++
	if end, batch := b.readFrom(0); end != victim.First || batch.Status != Unsure {
		t.Fatalf("reading ends at %d with %v", end, batch.Status)
	}
	_ = b.maintain(0)
	if wanted := b.offered(10_000).Wanted; wanted != victim.Span {
		t.Fatalf("it wants %v, and has lost %v", wanted, victim.Span)
	}
	b.fill(victim.First, victim.End)
	_ = b.maintain(0)
	if end, _ := b.readFrom(0); end != 10_000 {
		t.Errorf("after the repair, reading ends at %d", end)
	}
}

func TestAFullDiskGetsItsRoomBackFromTheOldest(t *testing.T) {
	b := newBench(t)
	for n := range uint64(10) {
		b.fill(n*1000, n*1000+1000)
		_ = b.maintain(0)
	}
	b.vouchedBy(2, 3) // before the shortage, so they may have counted on this copy
	for _, keepers := range [][]object.ProxyID{{2}, {2, 3}} {
		_ = b.maintain(-1)
		if end, _ := b.readFrom(0); end != 10_000 {
			t.Fatalf("it gives up records before %v have vouched", keepers)
		}
		b.vouchedBy(keepers...)
	}
	_ = b.maintain(-1)
	_, batch := b.readFrom(0)
	if end, _ := b.readFrom(batch.To.Next); batch.Status != Skipped || batch.To.Next > 5000 || end != 10_000 {
		t.Errorf("it says %v, and has %d to %d", batch.Status, batch.To.Next, end)
	}
	_ = b.maintain(0)
	if reply := b.offered(10_000); reply != (Reply{}) {
		t.Errorf("without room it replies %+v", reply)
	}
	_ = b.maintain(roomAgain)
	if wanted := b.offered(10_000).Wanted; wanted != (Span{0, batch.To.Next}) {
		t.Errorf("with room it wants %v back", wanted)
	}
}

func TestAStartAtSomeTimeHasAGapOnlyIfRoomWasMadeSince(t *testing.T) {
	b := newBench(t)
	quiet := StreamID{7, 2}
	b.add(quiet, 0, &Record{At: 1e12}, b.limit)
	b.setHeads([]recording.Head{{Feed: quiet.Feed, Shelf: quiet.Shelf, Length: 1}}, b.now, false)
	for n := range uint64(60) {
		b.fill(n*1000, n*1000+1000)
		_ = b.maintain(0)
	}
	for since, want := range map[object.Millis]Status{1e12: Skipped, 1e12 + 59_000: More} {
		if got := b.seek(b.atlas, quiet, since); got.Status != want || got.To.Next != 1 {
			t.Errorf("since %d it says %+v", since, got)
		}
	}
}

func TestAPositionOfAnotherHistoryIsNoticed(t *testing.T) {
	b := newBench(t)
	id := object.NewOpID(1, 2, 3)
	b.add(theStream, 5, &Record{ID: id, At: 4, Sum: shelf.NextSum(77, id, 4)}, b.limit)
	for sum, want := range map[uint32]Status{77: More, 0: More, 79: Diverged} {
		if got := b.read(theStream, &Want{From: Position{5, sum}, Bytes: 1}, &Filter{}).Status; got != want {
			t.Errorf("after the sum %d it says %v", sum, got)
		}
	}
}

func TestTheCoreWritesWhatMaintenanceHasNoTimeFor(t *testing.T) {
	b := newBench(t)
	b.limit = 1 << 20
	b.fill(0, 20_000)
	if end, _ := b.readFrom(0); end != 20_000 || b.unwritten > b.limit {
		t.Errorf("it has %d records, and %d bytes wait", end, b.unwritten)
	}
}

func TestRecordsThatTheDiskHasFailedToTakeAreOwedUntilTheyAreRepaired(t *testing.T) {
	for name, fail := range map[string]func(*bench){
		"writes": func(b *bench) { b.files.power = 0; b.fill(0, 1000) },
		"a sync": func(b *bench) { b.fill(0, 1000); _ = b.flush(0, 0); b.files.power = 0 },
	} {
		b := newBench(t)
		b.limit = 10 << 10
		fail(b)
		ticket := b.askSync()
		if b.maintain(0) == nil || b.unwritten > 2*b.limit {
			t.Fatalf("%s: no error is reported, or %d bytes wait", name, b.unwritten)
		}
		b.files.power = 1 << 30
		_ = b.maintain(0)
		end, batch := b.readFrom(0)
		if b.hasSynced(theStream.Shelf, ticket) || batch.Status != Unsure {
			t.Fatalf("%s: the log may go, or a reader is told %v", name, batch.Status)
		}
		for ; end < 1000; end++ {
			b.addGift(theStream, end, &Record{At: 1e12})
		}
		if _ = b.maintain(0); !b.hasSynced(theStream.Shelf, ticket) {
			t.Errorf("%s: the log must stay after the repair", name)
		}
	}
}

// Its replica has been let go while it was behind, and will come no further.
func TestAFormerKeeperOffersAllThatItOwes(t *testing.T) {
	b := newBench(t)
	b.atlas.Shelves[0].Voters = []object.ProxyID{2, 3, 4}
	b.setHeads([]recording.Head{{Feed: theStream.Feed, Shelf: theStream.Shelf, Length: 2}}, b.now, false)
	b.stream(theStream).owed = spans{{2, 3}}
	b.vouchedBy()
	b.vouchedBy(2, 3)
	if b.beginRound(b.atlas, 1, b.now); !b.hasSynced(theStream.Shelf, 0) {
		t.Error("its log must stay, though most keepers have vouched")
	}
}

func TestAReplicaThatStartsOverForgetsItsRecords(t *testing.T) {
	b := newBench(t)
	b.add(theStream, 0, &Record{At: 1e12, Changes: []Change{{Value: []byte(`"of another history"`)}}}, 0)
	NewRecorder(b.Store).Forget(theStream.Shelf)
	_ = b.maintain(0)
	b.restart()
	b.fill(0, 5)
	if end, _ := b.readFrom(0); end != 5 {
		t.Errorf("it has %d records", end)
	}
}

func TestReadersAndTheCoreNeedNotWaitForMaintenance(t *testing.T) {
	readAmidMaintenance(t, maxUnwritten)
}

func TestTheCoreMayWriteAmidMaintenance(t *testing.T) { readAmidMaintenance(t, 2<<10) }

func readAmidMaintenance(t *testing.T, limit int) {
	const records = 20_000
	b := newBench(t)
	b.limit = limit
	if limit < blockBytes { // small blocks take more room
		b.atlas.Feeds[0].MaxBytes *= 4
	}
	var running sync.WaitGroup
	read := make(chan struct{})
	running.Go(func() { b.fill(0, records) })
	running.Go(func() {
		defer close(read)
		for next, batch := b.readFrom(0); next < records; next, batch = b.readFrom(next) {
			if batch.Status == Skipped {
				t.Errorf("record %d is skipped", next)
				return
			}
		}
	})
	defer running.Wait()
	for {
		select {
		case <-read:
			return
		default:
			b.now = 1e12 + b.now%10_000
			_ = b.maintain(0)
		}
	}
}

func TestAnErasureOutlivesAPowerCutAtAnyMoment(t *testing.T) {
	for power := range 25 {
		b := newBench(t)
		for n := range uint64(4) {
			b.fill(n*1000, n*1000+1000)
			b.askSync()
			_ = b.maintain(0)
		}
		b.atlas.Erasures = []atlas.Erasure{{ID: 9, Key: "k3", Through: 4500}}
		b.files.power = power
		_ = b.maintain(0)
		for name, data := range b.files.data {
			b.files.data[name] = data[:b.files.synced[name]]
		}
		b.files.power = 1 << 30
		b.restart()
		b.fill(4000, 5000) // as a replica that is behind would, or a proxy that has been away
		for b.Erased() < 9 {
			if err := b.maintain(0); err != nil {
				t.Fatal(err)
			}
		}
		b.restart()
		erased := 0
		_ = b.walk(theStream, 0, func(r *Record, _ []byte) bool {
			if c := r.Changes[0]; len(c.Value) == 0 && c.Erased && string(c.Key) == "k3" {
				erased++
			}
			return true
		})
		if end, _ := b.readFrom(0); end != 5000 || erased != 450 {
			t.Fatalf("after %d changes there are %d records, of which %d are erased", power, end, erased)
		}
	}
}

func TestSharesDivideTheKeys(t *testing.T) {
	picked := make([]int, 3)
	for i := range 3000 {
		for share := range picked {
			if filter := (Filter{Share: uint16(share), Shares: 3}); filter.picks(fmt.Append(nil, "order/", i)) {
				picked[share]++
			}
		}
	}
	if picked[0]+picked[1]+picked[2] != 3000 || slices.Min(picked) < 900 {
		t.Errorf("the shares have %v", picked)
	}
}

func BenchmarkRecordingACheckout(b *testing.B) {
	bench := newBench(b)
	recorder, stream := NewRecorder(bench.Store), &shelf.Stream{Feed: 7}
	value := object.Value{Version: 1, JSON: []byte(strings.Repeat(`{"seats":"0101"}`, 25))}
	writes := slices.Repeat([]shelf.Written{{Key: "event/1/block/2@osaka", Before: value, After: value}}, 3)
	for b.Loop() {
		stream.Length++
		recorder.add(1, stream, &shelf.Publication{Procedure: "shop.checkout"}, writes)
		if stream.Length%1000 == 0 {
			_ = bench.maintain(0)
		}
	}
}

func TestALowDiskIsStuckOnlyOnceItsOffersHaveFailed(t *testing.T) {
	b := newBench(t)
	b.fill(0, 10)
	_ = b.maintain(0)
	b.restart()
	_ = b.maintain(-overdrawn - 1)
	for range vouchLasts + 1 {
		if b.offered(10).Stuck {
			t.Fatalf("it has writes refused in round %d after its start", b.round)
		}
		b.vouchedBy()
	}
	if !b.offered(10).Stuck {
		t.Error("it lets writes go on, though nobody vouches")
	}
}

func TestARecordOfTheFutureGoesOnceItHasBeenKeptLongEnough(t *testing.T) {
	b := newBench(t)
	b.add(theStream, 0, &Record{At: 2e12}, b.limit)
	for kept := time.Duration(0); kept < time.Hour+10*time.Second; kept += OfferEvery {
		b.vouchedBy()
		if _ = b.maintain(0); kept <= time.Hour && b.Sizes()[theStream.Feed] == 0 {
			t.Fatalf("it is gone after %v", kept)
		}
	}
	if b.Sizes()[theStream.Feed] > 0 {
		t.Error("it outlasts its feed's hour")
	}
}

func TestARecordThatItsFeedHasDroppedIsOwedNoLonger(t *testing.T) {
	debtor, veteran, newcomer := newBench(t), newBench(t), newBench(t)
	debtor.stream(theStream).owed = spans{{0, 1}}
	veteran.fill(0, 1)
	pass := func(d time.Duration) (owed bool) {
		for range d / OfferEvery {
			offers, round := debtor.beginRound(debtor.atlas, 1, debtor.now)
			for id, b := range map[object.ProxyID]*bench{2: veteran, 3: newcomer} {
				for i := range offers {
					debtor.noteReply(&offers[i], round, id, NewKeeper(id, b.Store, nil).consider(b.atlas, 1, &offers[i], b.now))
				}
			}
			_, _, _ = debtor.maintain(0), veteran.maintain(0), newcomer.maintain(0)
		}
		return !debtor.hasSynced(theStream.Shelf, 0)
	}
	if !pass(59 * time.Minute) {
		t.Error("it is owed no longer, though only one keeper has it")
	}
	if pass(time.Hour) {
		t.Error("it is still owed, an hour after it has expired")
	}
}

func TestASlowClockMakesNoHorizonEarlier(t *testing.T) {
	b := newBench(t)
	b.fill(5, 8)
	b.beginRound(b.atlas, 1, b.now)
	b.beginRound(b.atlas, 1, b.now-60_000)
	if got := b.stream(theStream).horizon; got != (Horizon{5, b.now}) {
		t.Errorf("it has become %+v", got)
	}
}
