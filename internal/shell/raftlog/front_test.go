package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
)

// startWithFront starts a store, and writes entries of some size that all stay in its front log.
func startWithFront(t *testing.T, config Config, entries uint64, size int) *driver {
	d := start(t, config)
	t.Cleanup(func() { d.close(t) })
	check(t, d.SaveAtlas(&atlas.Atlas{Version: 3, Format: format.At(frontSince)}))
	for index := range entries {
		check(t, d.write(entry(1+index, size)))
	}
	if d.Counter() != d.inPebble+entries {
		t.Fatalf("of %d records, Pebble has %d", d.Counter(), d.inPebble)
	}
	return d
}

func witnessFile(t *testing.T, disk *vfs.MemFS) []byte {
	text, err := readFile(disk, CounterPath("/data"))
	check(t, err)
	return text
}

// withWitnessFile is what a power cut leaves of a disk, with other bytes in that file.
func withWitnessFile(t *testing.T, disk *vfs.MemFS, text []byte) *vfs.MemFS {
	disk = powerOff(disk)
	file, err := disk.Create(CounterPath("/data"), vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = file.Write(slices.Clone(text))
	check(t, errors.Join(err, file.Sync(), file.Close(), syncFolder(disk, "/data")))
	return disk
}

// tear takes each sector from the newer text with some chance, and otherwise from the older.
func tear(r *rand.Rand, older, newer []byte, chance float64) []byte {
	torn := slices.Clone(older)
	for at := 0; at < len(torn); at += sectorSize {
		if r.Float64() < chance {
			copy(torn[at:], newer[at:at+sectorSize])
		}
	}
	return torn
}

func TestTheRecordsOfARealFrontLogOutlastAKill(t *testing.T) {
	live := t.TempDir()
	d := startWithFront(t, Config{Dir: live}, 5, 100)
	for index := uint64(6); index <= 150; index++ { // of sizes that cross blocks, fill it, and are too large for it
		check(t, d.write(entry(index, int(index*index*index)%(largestInFront+5000))))
		if index%10 != 0 {
			continue
		}
		dir := t.TempDir()
		check(t, os.CopyFS(dir, os.DirFS(live)))
		if counted := ReadCounter(dir); counted != d.Counter() {
			t.Fatalf("the counter is %d, and its file has %d", d.Counter(), counted)
		}
		s, got, err := Open(Config{Dir: dir})
		check(t, err)
		if check(t, s.Close()); lastEntry(got) != index || ReadCounter(dir) < d.Counter() {
			t.Fatalf("entry %d was synced; the log ends at %d, and the count has gone from %d to %d", index, lastEntry(got), d.Counter(), ReadCounter(dir))
		}
	}
}

// Each life tears a write and goes on from that disk, so that later records lie among the sectors of torn ones.
func TestATornRecordInTheFrontLogIsWholeOrAbsent(t *testing.T) {
	r, disk := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	startWithFront(t, Config{FS: disk}, 1, 100)
	disk = powerOff(disk)
	for life, last := 0, uint64(1); life < 60; life++ {
		d := start(t, Config{FS: disk})
		for range r.IntN(2) {
			last++
			check(t, d.write(entry(last, r.IntN(6000))))
		}
		before, w := powerOff(disk), entry(last+1, 1500)
		w.Entries[0].Data = bytes.Repeat([]byte{byte(life)}, 1500)
		check(t, d.write(w))
		disk = withWitnessFile(t, before, tear(r, witnessFile(t, before), witnessFile(t, disk), []float64{0.5, 0.9}[life%2]))
		d.close(t)
		got := reopen(t, powerOff(disk))
		if lastEntry(got) < last || lastEntry(got) > last && !bytes.Equal(got.Saved[0].Entries[last].Data, w.Entries[0].Data) {
			t.Fatalf("in life %d, entry %d was synced and the next was torn. The log ends at %d, or that entry is garbled", life, last, lastEntry(got))
		}
		last = lastEntry(got)
	}
}

func TestAFrontLogThatMayHaveLostARecordStopsTheStart(t *testing.T) {
	const size = 100
	disk := vfs.NewCrashableMem()
	d := startWithFront(t, Config{FS: disk}, 0, size)
	blank := witnessFile(t, disk)
	check(t, d.write(entry(1, 2*largestInFront)))
	check(t, d.write(entry(2, 2*largestInFront)))
	for index := uint64(3); index <= 5; index++ {
		check(t, d.write(entry(index, size)))
	}
	lastRecord := frontStart + 2*roomFor(size)
	for name, damage := range map[string]func(text []byte) []byte{
		"it is cut off":                  func(text []byte) []byte { return text[:frontStart] },
		"its last record is cut off":     func(text []byte) []byte { return text[:lastRecord] },
		"its last record is zeroed":      func(text []byte) []byte { clear(text[lastRecord:][:sectorSize]); return text },
		"a bit of its last record flips": func(text []byte) []byte { text[lastRecord+size] ^= 1; return text },
		"an earlier write is undone":     func(text []byte) []byte { copy(text[frontStart:][:sectorSize], blank[frontStart:]); return text },
		"it is older than Pebble's log":  func([]byte) []byte { return blank },
	} {
		t.Run(name, func(t *testing.T) {
			text := damage(witnessFile(t, disk))
			damaged := withWitnessFile(t, disk, text)
			expectCorrupt(t, Config{Dir: "/data", FS: damaged})
			if !bytes.Equal(witnessFile(t, damaged), text) {
				t.Error("the file has not been left as it was")
			}
			s, salvaged, err := Open(Config{Dir: "/data", FS: damaged, Salvage: true})
			check(t, err)
			if check(t, s.Close()); lastEntry(salvaged) < 2 {
				t.Errorf("a salvage finds only %d entries", lastEntry(salvaged))
			}
		})
	}
}

func TestAStartKeepsTheSnapshotOfTheLastWrite(t *testing.T) {
	disk, data := vfs.NewCrashableMem(), bytes.Repeat([]byte{'s'}, 2*maxInline)
	d := startWithFront(t, Config{FS: disk}, 1, 100)
	check(t, d.write(replica.Write{Group: 1, Snapshot: &replica.Snapshot{Index: 5, Term: 1, Data: data}}))
	if got := reopen(t, powerOff(disk)); !bytes.Equal(got.Saved[0].Snapshot.Bytes(), data) {
		t.Error("the snapshot is lost")
	}
}

func TestAScrubLeavesNothingInTheFrontLog(t *testing.T) {
	disk, secret := vfs.NewCrashableMem(), bytes.Repeat([]byte{'e'}, 50)
	d := startWithFront(t, Config{FS: disk}, 0, 0)
	check(t, d.write(replica.Write{Group: 1, Snapshot: &replica.Snapshot{Index: 1, Term: 1}}))
	for index := uint64(2); index <= 6; index++ {
		check(t, d.write(entry(index, len(secret))))
	}
	if found := filesWith(t, disk, "/data", secret); !slices.Equal(found, []string{CounterPath("/data")}) {
		t.Fatalf("before the scrub it is in %v", found)
	}
	check(t, d.write(entry(7, 10), replica.Checkpoint{Group: 1, Snapshot: &replica.Snapshot{Index: 6, Term: 1, Data: []byte("clean")}}))
	check(t, d.poll(t.Context(), func() (bool, error) { return d.hasSnapshot(1, 6) }))
	check(t, d.write(entry(8, 10)))
	check(t, d.Scrub(t.Context(), map[replica.GroupID]uint64{1: 6}))
	if found := filesWith(t, disk, "/data", secret); len(found) > 0 {
		t.Errorf("it is still in %v", found)
	}
	if last := lastEntry(reopen(t, powerOff(disk))); last != 8 {
		t.Errorf("after a power cut the log ends at %d", last)
	}
}

func TestAStoreBelowItsVersionHasNoFrontLog(t *testing.T) {
	dir := t.TempDir()
	d := start(t, Config{Dir: dir})
	defer d.close(t)
	check(t, d.SaveAtlas(&atlas.Atlas{Version: 3, Format: format.At(frontSince - 1)}))
	check(t, d.write(entry(1, 100)))
	text, err := os.ReadFile(filepath.Join(dir, witnessName))
	if check(t, err); len(text) != frontStart || hasFront(d.db) || d.inPebble != d.Counter() {
		t.Errorf("the file has %d bytes, and Pebble %d of %d records", len(text), d.inPebble, d.Counter())
	}
}
