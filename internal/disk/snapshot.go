package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/internal/lean"
	"github.com/halden-market/fletch/internal/replica"
)

const (
	// maxInline is the most snapshot data that goes through Pebble. More would
	// hold up the log's syncs, and be copied again by every compaction.
	maxInline = 32 << 10
	// chunk is the most of a snapshot that is ever waiting to be synced, and so
	// the most that a log's sync can find ahead of it.
	chunk = 1 << 20

	snapshotSuffix = ".snapshot"
)

// fileID numbers a snapshot's file.
type fileID uint64

// inline says that a snapshot's data is in its record.
const inline fileID = 0

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// snapshotRecord is what Pebble holds of a snapshot. Its file is durable before
// the record is written, and is deleted only after the record has been replaced.
type snapshotRecord struct {
	head     replica.Snapshot // has the data only if that is inline
	file     fileID
	size     int64
	checksum uint32
}

func (r *snapshotRecord) encode() []byte {
	buf := encode(nil, &r.head)
	buf = msgp.AppendUint64(buf, uint64(r.file))
	buf = msgp.AppendInt64(buf, r.size)
	return msgp.AppendUint32(buf, r.checksum)
}

func (r *snapshotRecord) decode(buf []byte) (err error) {
	if buf, err = r.head.UnmarshalMsg(buf); err != nil {
		return err
	}
	var file uint64
	if file, buf, err = msgp.ReadUint64Bytes(buf); err != nil {
		return err
	}
	if r.size, buf, err = msgp.ReadInt64Bytes(buf); err != nil {
		return err
	}
	r.file = fileID(file)
	r.checksum, _, err = msgp.ReadUint32Bytes(buf)
	return err
}

// snapshotFiles is the folder of large snapshots. Any goroutine may use it.
type snapshotFiles struct {
	fs   vfs.FS
	dir  string
	last atomic.Uint64 // the highest fileID in use
}

func openSnapshotFiles(fs vfs.FS, parent string) (*snapshotFiles, error) {
	f := &snapshotFiles{fs: fs, dir: fs.PathJoin(parent, "snapshots")}
	if err := fs.MkdirAll(f.dir, 0o700); err != nil {
		return nil, err
	}
	return f, syncFolder(fs, parent)
}

func (f *snapshotFiles) path(id fileID) string {
	return f.fs.PathJoin(f.dir, fmt.Sprintf("%06d%s", id, snapshotSuffix))
}

// save makes a snapshot's data durable, unless it is small enough for the record.
// It calls progress after each chunk, and gives up if that fails.
func (f *snapshotFiles) save(snapshot *replica.Snapshot, progress func() error) (*snapshotRecord, error) {
	// An image's size is known only once it has been encoded, which is most of the work.
	if snapshot.Image != nil || len(snapshot.Data) > maxInline {
		lean.BeginChore()
		defer lean.EndChore()
	}
	data := snapshot.Bytes()
	record := &snapshotRecord{head: replica.Snapshot{Index: snapshot.Index, Term: snapshot.Term, Config: snapshot.Config}}
	if len(data) <= maxInline {
		record.head.Data = data
		return record, nil
	}
	record.file, record.size = fileID(f.last.Add(1)), int64(len(data))
	file, err := f.fs.Create(f.path(record.file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	record.checksum, err = writeChunks(file, data, progress)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return record, syncFolder(f.fs, f.dir)
}

func writeChunks(file vfs.File, data []byte, progress func() error) (checksum uint32, err error) {
	// A vfs.File may scribble on what it is given, and data is shared.
	buf := make([]byte, min(chunk, len(data)))
	for part := range slices.Chunk(data, chunk) {
		checksum = crc32.Update(checksum, castagnoli, part)
		if _, err := file.Write(buf[:copy(buf, part)]); err != nil {
			return 0, err
		}
		if err := errors.Join(file.SyncData(), progress()); err != nil {
			return 0, err
		}
	}
	return checksum, nil
}

func (f *snapshotFiles) load(record *snapshotRecord) (*replica.Snapshot, error) {
	snapshot := record.head
	if record.file == inline {
		return &snapshot, nil
	}
	path := f.path(record.file)
	file, err := f.fs.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrCorrupt, path)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	snapshot.Data = make([]byte, record.size)
	switch _, err := io.ReadFull(file, snapshot.Data); {
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return nil, fmt.Errorf("%w: %s is cut short", ErrCorrupt, path)
	case err != nil:
		return nil, err
	case crc32.Checksum(snapshot.Data, castagnoli) != record.checksum:
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrCorrupt, path)
	}
	return &snapshot, nil
}

func (f *snapshotFiles) remove(id fileID) error { return f.fs.Remove(f.path(id)) }

// sweep deletes the files that a crash left behind, and numbers on from the rest.
func (f *snapshotFiles) sweep(keep map[fileID]bool) error {
	names, err := f.fs.List(f.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		id, err := strconv.ParseUint(strings.TrimSuffix(name, snapshotSuffix), 10, 64)
		if err != nil {
			continue
		}
		f.last.Store(max(f.last.Load(), id))
		if !keep[fileID(id)] {
			if err := f.fs.Remove(f.fs.PathJoin(f.dir, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

func syncFolder(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
