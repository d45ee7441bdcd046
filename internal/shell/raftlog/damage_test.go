package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/replica"
)

// No power cut leaves any of these: it neither removes a file that was synced, nor tears a store that had been closed.
// So the store must refuse to open, or else have all that it reported as synced.
func TestDamageThatNoPowerCutExplainsStopsTheStart(t *testing.T) {
	const writes, size = 300, 5000
	remove := func(path string, _ walImage, _ int) error { return os.Remove(path) }
	for name, c := range map[string]struct {
		closed bool
		damage func(path string, log walImage, lastWrite int) error
	}{
		"the newest log is deleted after a kill": {false, remove},
		"the newest log is deleted after a stop": {true, remove},
		"it is cut in half after a stop": {true, func(path string, log walImage, _ int) error {
			return os.Truncate(path, int64(log.validEnd()/2))
		}},
		"a bit of its last write flips after a stop": {true, func(path string, log walImage, lastWrite int) error {
			log.data[lastWrite+size/2] ^= 1
			return os.WriteFile(path, log.data, 0o600)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			live, dir := t.TempDir(), t.TempDir()
			d := start(t, Config{Dir: live})
			for index := range uint64(writes - 1) {
				check(t, d.write(entry(1+index, size)))
			}
			_, before, err := readNewestLog(d.config.FS, filepath.Join(live, "log"))
			check(t, err)
			check(t, d.write(entry(writes, size)))
			if c.closed {
				d.close(t)
			} else {
				defer d.close(t)
			}
			check(t, os.CopyFS(dir, os.DirFS(live)))
			path, log, err := readNewestLog(d.config.FS, filepath.Join(dir, "log"))
			check(t, err)
			check(t, c.damage(path, log, before.validEnd()))

			s, contents, err := Open(Config{Dir: dir})
			if errors.Is(err, ErrCorrupt) {
				return
			}
			check(t, err)
			check(t, s.Close())
			if got := len(contents.Saved[0].Entries); got != writes {
				t.Errorf("the store opens without a complaint, with %d of its %d synced writes", got, writes)
			}
		})
	}
}

// withEachManifestByteDamaged opens copies of a disk that each have one bit of Pebble's MANIFEST flipped,
// and shows look those that open without a complaint. It returns how many it has tried.
func withEachManifestByteDamaged(t *testing.T, disk *vfs.MemFS, look func(at int, got *Contents)) int {
	check(t, syncFolder(disk, "/data/log")) // so that the copies lack what has been deleted
	names, err := disk.List("/data/log")
	check(t, err)
	path := ""
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST-") {
			path = max(path, "/data/log/"+name)
		}
	}
	file, err := disk.Open(path)
	check(t, err)
	sound, err := io.ReadAll(file)
	check(t, err)
	for at := range sound {
		fs, damaged := powerOff(disk), bytes.Clone(sound)
		damaged[at] ^= 1
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.Write(damaged)
		check(t, err)
		if s, got, err := Open(Config{Dir: "/data", FS: fs}); err == nil {
			check(t, s.Close())
			look(at, got)
		}
	}
	return len(sound)
}

// flushOften does what the writes of other groups would: Pebble flushes, and goes on to further logs.
func flushOften(t *testing.T, d *driver) {
	for range 3 {
		check(t, d.write(replica.Write{Group: 9, Vote: &replica.Vote{}}))
		check(t, d.db.Flush())
	}
}

func TestADamagedManifestStopsTheStartOrLosesNothing(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := start(t, Config{FS: fs})
	check(t, d.SaveAtlas(&atlas.Atlas{Version: 3, Format: format.At(format.Newest)}))
	const synced = 100
	for index := range uint64(synced) {
		check(t, d.write(entry(1+index, 100)))
	}
	d.close(t)
	reopen(t, fs) // an ordinary restart, and a clean stop
	silent, least := 0, synced
	tried := withEachManifestByteDamaged(t, fs, func(_ int, got *Contents) {
		has := 0
		if len(got.Saved) > 0 {
			has = len(got.Saved[0].Entries)
		}
		if has < synced {
			silent, least = silent+1, min(least, has)
		}
	})
	if silent > 0 {
		t.Errorf("for %d of the manifest's %d bytes, one flipped bit lets the store open without a complaint, with as few as %d of its %d synced writes", silent, tried, least, synced)
	}
}

// An old disk has a log that once existed, and Raft mends that. It cannot mend one that never did.
func TestADamagedManifestBringsBackNoEntryThatWasReplaced(t *testing.T) {
	withAndWithoutFront(t, damageManifestOfReplacedEntries)
}

func damageManifestOfReplacedEntries(t *testing.T, version format.Version) {
	entries := func(term, from, to uint64) (w replica.Write) {
		w.Group, w.Vote = 1, &replica.Vote{Term: term}
		for index := from; index <= to; index++ {
			w.Entries = append(w.Entries, replica.Entry{Index: index, Term: term})
		}
		return w
	}
	fs := vfs.NewCrashableMem()
	d := start(t, Config{FS: fs})
	check(t, d.SaveAtlas(&atlas.Atlas{Version: 3, Format: format.At(version)}))
	check(t, d.write(entries(2, 1, 3))) // a leader's, which never commit
	flushOften(t, d)
	check(t, d.write(entries(3, 1, 3))) // its successor's
	flushOften(t, d)
	last := entries(3, 4, 5)
	last.Vote.Commit = 5
	check(t, d.write(last))
	d.close(t)
	wrong, example := 0, replica.Saved{}
	tried := withEachManifestByteDamaged(t, fs, func(_ int, got *Contents) {
		if len(got.Saved) > 0 && got.Saved[0].Group == 1 && got.Saved[0].Vote.Commit > 0 && got.Saved[0].Entries[0].Term == 2 {
			wrong, example = wrong+1, got.Saved[0]
		}
	})
	if wrong > 0 {
		var terms []uint64
		for _, e := range example.Entries {
			terms = append(terms, e.Term)
		}
		t.Errorf("for %d of the manifest's %d bytes, one flipped bit gives a log with the terms %v, committed up to %d; all were of term 3", wrong, tried, terms, example.Vote.Commit)
	}
}

// The witness counts no write here, so only the later writes can show the damage.
func TestDamageBeforeTheLastWriteIsFoundInTheFirstLogToo(t *testing.T) {
	for name, earlierStarts := range map[string]int{"the first log": 0, "a later one": 1} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			for range earlierStarts {
				reopen(t, fs)
			}
			d := start(t, Config{FS: fs})
			defer d.close(t)
			const writes = 100
			for index := range uint64(writes) {
				check(t, d.write(entry(1+index, 100)))
			}
			disk := powerOff(fs)
			path, log, err := readNewestLog(disk, "/data/log")
			check(t, err)
			log.data[len(log.data)/2] ^= 1
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = file.Write(log.data)
			check(t, err)
			count, err := disk.Create(disk.PathJoin("/data", witnessName), vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = count.Write(witnessText(0))
			check(t, err)
			s, contents, err := Open(Config{Dir: "/data", FS: disk})
			if !errors.Is(err, ErrCorrupt) {
				check(t, err)
				check(t, s.Close())
				t.Errorf("the store opens without a complaint, with %d of its %d synced writes", lastEntry(contents), writes)
			}
		})
	}
}

// If every replica is damaged, the files are all that is left.
func TestAStartThatIsRefusedLeavesTheFilesAsTheyWere(t *testing.T) {
	for _, pattern := range []string{"*.log", "MANIFEST-*", "marker.manifest.*"} {
		t.Run(pattern, func(t *testing.T) {
			const writes = 10
			dir := t.TempDir()
			d := start(t, Config{Dir: dir})
			for index := range uint64(writes) {
				check(t, d.db.Flush())
				check(t, d.write(entry(1+index, 100)))
			}
			d.close(t)
			paths, err := filepath.Glob(filepath.Join(dir, "log", pattern))
			check(t, err)
			path, aside := slices.Max(paths), filepath.Join(dir, "aside")
			check(t, os.Rename(path, aside))
			for range 2 {
				if _, _, err := Open(Config{Dir: dir}); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("without %s: %v", path, err)
				}
			}
			check(t, os.Rename(aside, path))
			s, contents, err := Open(Config{Dir: dir})
			check(t, err)
			check(t, s.Close())
			if got := lastEntry(contents); got != writes {
				t.Errorf("%d entries are left", got)
			}
		})
	}
}

func TestALogThatIsDeletedAfterAPowerCutIsMissed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := start(t, Config{FS: fs})
	defer d.close(t)
	check(t, d.write(entry(1, 100)))
	for patience := time.Now().Add(time.Minute); time.Now().Before(patience); time.Sleep(100 * time.Millisecond) {
		disk := powerOff(fs)
		path, _, err := readNewestLog(disk, "/data/log")
		check(t, err)
		check(t, disk.Remove(path))
		s, _, err := Open(Config{Dir: "/data", FS: disk})
		if errors.Is(err, ErrCorrupt) {
			return
		}
		check(t, err)
		check(t, s.Close())
	}
	t.Error("the witness is never synced")
}

// Its atlas does not decode, but nothing is wrong with it.
func TestAStoreOfTheFirstLayoutIsNotCalledCorrupt(t *testing.T) {
	dir := t.TempDir()
	db, err := pebble.Open(filepath.Join(dir, "log"), &pebble.Options{})
	check(t, err)
	check(t, errors.Join(db.Set(formatKey, []byte("cluster version 1, requires 1"), nil), db.Set(atlasKey, []byte("?"), nil), db.Close()))
	if _, _, err := Open(Config{Dir: dir}); !errors.Is(err, ErrFormat) || errors.Is(err, ErrCorrupt) {
		t.Error(err)
	}
}

func TestAStoreOfTheSecondLayoutIsRefused(t *testing.T) {
	if _, err := decodeFormat([]byte("layout 2, cluster version 1, requires 1")); !errors.Is(err, ErrFormat) {
		t.Error(err)
	}
}

// witnessText is the whole of the file as releases up to 86c36ac3 wrote it.
func witnessText(record uint64) []byte {
	text := binary.BigEndian.AppendUint64(nil, record)
	return binary.BigEndian.AppendUint32(text, crc32.Checksum(text, castagnoli))
}

// withAndWithoutFront is for a test of Pebble's files, which small records reach only late if there is a front log.
func withAndWithoutFront(t *testing.T, test func(*testing.T, format.Version)) {
	for name, version := range map[string]format.Version{"without": frontSince - 1, "with": format.Newest} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, version)
		})
	}
}
