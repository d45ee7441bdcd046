package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
)

// driver is a started store.
type driver struct {
	*Store
	synced atomic.Uint64
	news   chan struct{}
	serial uint64
}

func start(t testing.TB, config Config) *driver {
	t.Helper()
	if config.Dir == "" {
		config.Dir = "/data"
	}
	s, _, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	d := &driver{Store: s, news: make(chan struct{}, 1)}
	s.Start(func(serial uint64, _ time.Duration) { d.synced.Store(serial); nudge(d.news) })
	return d
}

func (d *driver) outcome(serial uint64) error {
	for d.synced.Load() < serial {
		select {
		case <-d.news:
		case <-d.Failed():
			return d.Err()
		case <-time.After(time.Minute):
			return errors.New("neither synced nor failed")
		}
	}
	return nil
}

func (d *driver) waitFor(t testing.TB, serial uint64) {
	t.Helper()
	if err := d.outcome(serial); err != nil {
		t.Fatal(err)
	}
}

func (d *driver) write(w replica.Write, checkpoints ...replica.Checkpoint) error {
	d.serial++
	d.Append(d.serial, []replica.Write{w}, checkpoints)
	return d.outcome(d.serial)
}

func (d *driver) close(t testing.TB) { t.Helper(); check(t, d.Close()) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func reopen(t *testing.T, fs vfs.FS) *Contents {
	t.Helper()
	s, contents, err := Open(Config{Dir: "/data", FS: fs})
	check(t, err)
	check(t, s.Close())
	return contents
}

func entry(index uint64, size int) replica.Write {
	return replica.Write{Group: 1, Entries: []replica.Entry{{Index: index, Term: 1, Data: bytes.Repeat([]byte{'e'}, size)}}}
}

func TestTheAtlasSurvives(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := start(t, Config{FS: fs})
	check(t, d.SaveAtlas(&atlas.Atlas{Version: 3, Format: format.At(format.Newest)}))
	if got := reopen(t, fs.CrashClone(vfs.CrashCloneCfg{})); got.Atlas.Version != 3 {
		t.Errorf("after a power cut: %+v", got)
	}
	d.CacheAtlas(&atlas.Atlas{Version: 4, Format: format.At(format.Newest)}, func() {})
	d.close(t)
	if got := reopen(t, fs); got.Atlas.Version != 4 {
		t.Errorf("the cached atlas has version %d", got.Atlas.Version)
	}
}

func TestCommitIsClampedToTheLog(t *testing.T) {
	for commit, want := range map[uint64]uint64{2: 5, 6: 6, 9: 7} {
		fs := vfs.NewMem()
		d := start(t, Config{FS: fs})
		check(t, d.write(replica.Write{
			Group: 1, Snapshot: &replica.Snapshot{Index: 5}, Entries: []replica.Entry{{Index: 6}, {Index: 7}},
			Vote: &replica.Vote{Commit: commit},
		}))
		d.close(t)
		if got := reopen(t, fs).Saved[0].Vote.Commit; got != want {
			t.Errorf("commit %d was loaded as %d, not %d", commit, got, want)
		}
	}
}

func TestASlowCheckpointHoldsUpNoWriteAndYieldsToADrop(t *testing.T) {
	fs := vfs.NewMem()
	d := start(t, Config{FS: fs})
	check(t, d.write(entry(1, 10)))
	encoding, release := make(chan struct{}), make(chan struct{})
	slow := &replica.Snapshot{Index: 1, Image: func(w io.Writer) error {
		close(encoding)
		<-release
		_, err := w.Write(make([]byte, 3*chunk))
		return err
	}}
	check(t, d.write(entry(2, 10), replica.Checkpoint{Group: 1, Snapshot: slow}))
	<-encoding
	check(t, d.write(replica.Write{Group: 1, Drop: true}))
	check(t, d.write(entry(1, 20)))
	close(release)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		if d.snapshots.last.Load() == 1 {
			check(t, d.write(replica.Write{Group: 1, Vote: &replica.Vote{}}))
			if _, err := fs.Stat(d.snapshots.path(1)); err != nil {
				break
			}
		}
		if time.Now().After(deadline) {
			t.Fatal("the outdated checkpoint's file was never deleted")
		}
	}
	d.close(t)
	if got := reopen(t, fs).Saved[0]; got.Snapshot != nil || len(got.Entries) != 1 {
		t.Errorf("the group's new life has snapshot %v and %d entries", got.Snapshot != nil, len(got.Entries))
	}
}

func TestEveryWriteErrorStopsTheStoreAndLosesNothingSynced(t *testing.T) {
	for countdown := range int64(120) {
		mem := vfs.NewCrashableMem()
		var left atomic.Int64
		left.Store(1 << 40)
		d := start(t, Config{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		}))})
		left.Store(countdown)
		var err error
		for index := uint64(1); err == nil; index++ {
			var checkpoints []replica.Checkpoint
			if index%4 == 0 {
				checkpoints = []replica.Checkpoint{{Group: 1, Snapshot: &replica.Snapshot{Index: index - 1, Data: make([]byte, 2*maxInline)}}}
			}
			err = d.write(entry(index, 30_000), checkpoints...)
		}
		if !errors.Is(err, syscall.ENOSPC) || !errors.Is(d.Close(), syscall.ENOSPC) {
			t.Fatalf("write %d: a full disk was reported as: %v", countdown, err)
		}
		synced := d.synced.Load()
		if saved := reopen(t, mem.CrashClone(vfs.CrashCloneCfg{})).Saved; synced > 0 && lastOf(saved[0]) < synced {
			t.Fatalf("write %d: entry %d was reported synced, and the log ends at %d", countdown, synced, lastOf(saved[0]))
		}
	}
}

func TestAStuckSyncFailsTheStore(t *testing.T) {
	var stuck atomic.Bool
	release := make(chan struct{})
	defer close(release)
	d := start(t, Config{SyncTimeout: 50 * time.Millisecond, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if stuck.Load() && op.Kind == errorfs.OpFileSyncData {
			<-release
		}
		return nil
	}))})
	time.Sleep(150 * time.Millisecond)
	if err := d.Err(); err != nil {
		t.Fatalf("an idle disk failed: %v", err)
	}
	stuck.Store(true)
	if err := d.write(entry(1, 10)); !errors.Is(err, ErrStuck) {
		t.Errorf("got %v", err)
	}
}

// Each resumption of a process finds one tick due.
func TestManyPausesInOneCommitFailNoStore(t *testing.T) {
	s := &Store{closed: make(chan struct{}), failed: make(chan struct{})}
	defer close(s.closed)
	s.beat.Add(1)
	ticks := make(chan time.Time)
	go s.watchCommits(ticks)
	for pauses := range 300 {
		select {
		case ticks <- time.Time{}:
		case <-s.Failed():
			t.Fatalf("after %d pauses: %v", pauses, s.Err())
		}
	}
}

func TestDamageIsFoundAtTheStart(t *testing.T) {
	flip := func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(data)/3] ^= 1
		return os.WriteFile(path, data, 0o600)
	}
	cut := func(path string) error { return os.Truncate(path, 100) }
	for name, c := range map[string]struct {
		pattern string
		harm    func(string) error
	}{
		"a bit of a snapshot": {"snapshots/*", flip},
		"half a snapshot":     {"snapshots/*", cut},
		"no snapshot":         {"snapshots/*", os.Remove},
		"a bit of a table":    {"log/*.sst", flip},
		"half a table":        {"log/*.sst", cut},
		"no table":            {"log/*.sst", os.Remove},
		"a bit of the log":    {"log/*.log", flip},
	} {
		t.Run(strings.ReplaceAll(name, " ", "-"), func(t *testing.T) {
			dir := t.TempDir()
			d := start(t, Config{Dir: dir})
			check(t, d.write(replica.Write{Group: 1, Snapshot: &replica.Snapshot{Index: 1, Data: make([]byte, 2*maxInline)}}))
			check(t, d.write(entry(2, 50_000)))
			check(t, d.db.Flush())
			for index := range uint64(8) {
				check(t, d.write(entry(3+index, 20_000)))
			}
			d.close(t)
			paths, _ := filepath.Glob(filepath.Join(dir, c.pattern))
			check(t, c.harm(paths[len(paths)-1]))
			if _, _, err := Open(Config{Dir: dir}); !errors.Is(err, ErrCorrupt) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAnotherFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	d := start(t, Config{FS: fs})
	check(t, d.db.Set(formatKey, []byte("99"), pebble.Sync))
	d.close(t)
	if _, _, err := Open(Config{Dir: "/data", FS: fs}); !errors.Is(err, ErrFormat) || !strings.Contains(err.Error(), "version 99") {
		t.Errorf("got %v", err)
	}
}

func TestADiskOfAnotherDraftIsRefused(t *testing.T) {
	plain := fmt.Sprintf(formatRecord, format.Newest, format.Newest)
	for _, record := range []string{plain, plain + draftMark + "other"} {
		if record == string(encodeFormat(format.At(format.Newest))) {
			continue // a release writes no draft
		}
		fs := vfs.NewMem()
		d := start(t, Config{FS: fs})
		check(t, d.db.Set(formatKey, []byte(record), pebble.Sync))
		d.close(t)
		if _, _, err := Open(Config{Dir: "/data", FS: fs}); !errors.Is(err, ErrFormat) || errors.Is(err, ErrCorrupt) {
			t.Errorf("%q gives %v", record, err)
		}
	}
}

func TestADraftLeavesNoMarkAtAReleasedVersion(t *testing.T) {
	for v, released := range map[format.Version]string{
		1: "layout 4, cluster version 1, requires 1",
		3: "layout 4, cluster version 3, requires 3, draft 914963569d68a05f",
		4: "layout 4, cluster version 4, requires 4",
	} {
		if record := string(encodeFormat(format.At(v))); record != released {
			t.Errorf("it writes %q, and that release %q", record, released)
		}
	}
}

func TestABuildOpensOnlyTheDisksOfItsClusterVersions(t *testing.T) {
	for cluster, want := range map[format.Cluster]error{
		format.At(format.Oldest): nil,
		format.At(format.Newest): nil,
		format.At(1):             nil,
		{InUse: format.Newest, Required: format.Newest + 1}: format.ErrTooOld,
	} {
		fs := vfs.NewMem()
		d := start(t, Config{FS: fs})
		check(t, d.SaveAtlas(&atlas.Atlas{Format: cluster}))
		if want != nil { // what the build cannot read must not pass for damage
			check(t, d.db.Set(atlasKey, []byte("of another format"), pebble.Sync))
		}
		d.close(t)
		store, _, err := Open(Config{Dir: "/data", FS: fs})
		if !errors.Is(err, want) {
			t.Errorf("at %+v: %v", cluster, err)
		} else if err == nil {
			check(t, store.Close())
		}
	}
}

func TestTheDiskOfAnEarlierVersionIsMarkedAsItOpens(t *testing.T) {
	for salvage, want := range map[bool]format.Cluster{false: format.At(format.Oldest), true: format.At(2)} {
		fs := vfs.NewMem()
		d := start(t, Config{FS: fs})
		check(t, d.SaveAtlas(&atlas.Atlas{Format: format.At(2)}))
		check(t, d.db.Set(formatKey, encodeFormat(format.At(2)), pebble.Sync))
		d.close(t)
		store, _, err := Open(Config{Dir: "/data", FS: fs, Salvage: salvage})
		check(t, err)
		record, closer, err := store.db.Get(formatKey)
		check(t, err)
		if !bytes.Equal(record, encodeFormat(want)) {
			t.Errorf("opened for a salvage: %t. Its record is %q", salvage, record)
		}
		check(t, errors.Join(closer.Close(), store.Close()))
	}
}

// BenchmarkLog is a busy proxy's disk: five groups, each with a 1 MB checkpoint
// after every 4 MB of log.
func BenchmarkLog(b *testing.B) {
	const groups, size, between = 5, 1000, 4000
	d := start(b, Config{Dir: b.TempDir()})
	var state []byte
	for len(state) < 1<<20 {
		state = fmt.Appendf(state, `{"kind":"cart","orders":%d,"id":"%x"}`, rand.IntN(1000), rand.Uint64())
	}
	var before, after syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	var index, most uint64
	for b.Loop() {
		index++
		var writes []replica.Write
		var checkpoints []replica.Checkpoint
		for id := range replica.GroupID(groups) {
			data := state[rand.IntN(len(state)-size):][:size]
			writes = append(writes, replica.Write{Group: id, Entries: []replica.Entry{{Index: index, Data: data}}, Vote: &replica.Vote{Commit: index}})
			if index%between == uint64(id)*between/groups+2 {
				checkpoints = append(checkpoints, replica.Checkpoint{Group: id, Snapshot: &replica.Snapshot{Index: index - 1, Data: state}})
			}
		}
		d.Append(index, writes, checkpoints)
		d.waitFor(b, index)
		if index%1000 == 0 {
			most = max(most, d.db.Metrics().DiskSpaceUsage())
		}
	}
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	total := d.db.Metrics().Total()
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(index), "cpu-µs/op")
	b.ReportMetric(float64(total.TableBytesCompacted)/1e6, "compacted-MB")
	b.ReportMetric(float64(most)/1e6, "most-disk-MB")
	b.ReportMetric(float64(after.Maxrss)/1e3, "most-rss-MB")
	d.close(b)
}

// Bug 2360. A count that is too high would make the folder pass for a copy.
func TestTheCounterIsNotAheadOfItsFileAfterAWriteError(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var broken atomic.Bool
		mem := vfs.NewCrashableMem()
		d := start(t, Config{Dir: "/data", FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if broken.Load() && op.Kind == kind && filepath.Base(op.Path) == witnessName {
				return errorfs.ErrInjected
			}
			return nil
		}))})
		check(t, d.write(entry(1, 10)))
		if broken.Store(true); d.write(entry(2, 10)) == nil {
			t.Fatal("the write succeeds")
		}
		_ = d.Close() // it has failed
		w, left, err := openWitness(mem.CrashClone(vfs.CrashCloneCfg{}), "/data", unclaimed)
		check(t, err)
		if check(t, w.Close()); d.Counter() != left.record {
			t.Errorf("the counter is %d, and its file has %d", d.Counter(), left.record)
		}
	}
}
