package disk

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// pebbleOptions suit data that is read only at a start and is deleted within
// minutes. journal/disk.md has the measurements.
func (s *Store) pebbleOptions() *pebble.Options {
	o := &pebble.Options{
		FS:     s.config.FS,
		Logger: pebbleLogger{s},
		// The first format that can tell a damaged log from a torn end.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		CacheSize:          1 << 20,
		MemTableSize:       4 << 20,
		// Only a disk that cannot keep up at all should ever stall a write.
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       1000,
		// The longer entries wait for a compaction, the fewer are left to copy.
		L0CompactionThreshold: 16,
		MaxManifestFileSize:   1 << 20,
		MaxOpenFiles:          256,
		EventListener: &pebble.EventListener{
			BackgroundError: s.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.fail(info.Details) },
			WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
				s.config.Log.Warn("the disk cannot keep up", "reason", info.Reason)
			},
		},
	}
	o.Experimental.FileCacheShards = 1
	o.Experimental.EnableColumnarBlocks = func() bool { return false }
	for i := range o.Levels {
		o.Levels[i].BlockSize = 64 << 10
		o.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return o
}

type pebbleLogger struct{ *Store }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.config.Log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.config.Log.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return, or Pebble would go on as if the write had worked.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = cause
		}
	}
	l.fail(err)
	select {}
}

// commitBatch commits a batch. Pebble panics with the error if a write to its
// log fails at the wrong moment, and that is a failed disk like any other.
func commitBatch(batch *pebble.Batch, options *pebble.WriteOptions) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			var isError bool
			if err, isError = cause.(error); !isError {
				panic(cause)
			}
		}
	}()
	return batch.Commit(options)
}
