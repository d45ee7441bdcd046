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
}

var theStream = StreamID{7, 1}

func newBench(t testing.TB) *bench {
	b := &bench{t: t, files: newMemory(), now: 1e12, atlas: &atlas.Atlas{Version: 9, Feeds: []atlas.Feed{{ID: 7, Keep: time.Hour, MaxBytes: 1 << 20}}}}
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
		b.add(theStream, n, &Record{At: 1e12 + object.Millis(n), Changes: []Change{{Key: fmt.Append(nil, "k", n%10), Version: object.Version(n + 1), Value: valueOf(n)}}})
	}
}

func (b *bench) maintain(spare int64) error {
	b.now += flushEvery
	return b.Maintain(b.atlas, b.now, spare)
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
			ticket := Ticket(1 << 60)
			if random.IntN(3) == 0 {
				ticket = b.askSync()
			}
			if b.maintain(0) == nil && b.hasSynced(ticket) {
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
	if _, wanted := b.lacking(&Offer{theStream, []Span{{0, 10_000}}}, true); !slices.Equal(wanted, spans{victim.Span}) {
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
	_ = b.maintain(-1)
	_, batch := b.readFrom(0)
	if end, _ := b.readFrom(batch.To.Next); batch.Status != Skipped || batch.To.Next > 5000 || end != 10_000 {
		t.Errorf("it says %v, and has %d to %d", batch.Status, batch.To.Next, end)
	}
	if _, wanted := b.lacking(&Offer{theStream, []Span{{0, 10_000}}}, true); len(wanted) > 0 {
		t.Errorf("it wants %v back", wanted)
	}
}

func TestAStartAtSomeTimeHasAGapOnlyIfRoomWasMadeSince(t *testing.T) {
	b := newBench(t)
	feed, quiet := &b.atlas.Feeds[0], StreamID{7, 2}
	b.add(quiet, 0, &Record{At: 1e12})
	b.setHeads([]Head{{Stream: quiet, Length: 1}})
	for n := range uint64(60) {
		b.fill(n*1000, n*1000+1000)
		_ = b.maintain(0)
	}
	for since, want := range map[object.Millis]Status{1e12: Skipped, 1e12 + 59_000: More} {
		if got := b.seek(feed, quiet, since, b.now); got.Status != want || got.To.Next != 1 {
			t.Errorf("since %d it says %+v", since, got)
		}
	}
}

func TestAPositionOfAnotherHistoryIsNoticed(t *testing.T) {
	b := newBench(t)
	id := object.NewOpID(1, 2, 3)
	b.add(theStream, 5, &Record{ID: id, At: 4, Sum: shelf.NextSum(77, id, 4)})
	for sum, want := range map[uint32]Status{77: More, 0: More, 79: Diverged} {
		if got := b.read(theStream, &Want{From: Position{5, sum}, Bytes: 1}, &Filter{}).Status; got != want {
			t.Errorf("after the sum %d it says %v", sum, got)
		}
	}
}

func TestReadersAndTheCoreNeedNotWaitForMaintenance(t *testing.T) {
	const records = 20_000
	b := newBench(t)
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
