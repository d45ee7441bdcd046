package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/jsonl"
)

// A backup's files. The sums are written last, in the form that sha256sum reads, and make it whole.
const (
	manifestName = "backup.json"
	sumsName     = "SHA256SUMS"
)

func objectsName(number int) string { return fmt.Sprintf("objects-%05d.jsonl.gz", number) }

const (
	// Format is the layout of a backup's files. What is new inside them goes by the manifest's ClusterVersion.
	Format = 1
	// fileBytes is how much text closes a file of objects. Some are in memory at once.
	fileBytes   = 16 << 20
	filesAtOnce = 4
)

// Manifest describes a backup.
type Manifest struct {
	Format int       `json:"format"`
	At     time.Time `json:"at,omitzero"`
	// Objects counts those with a value.
	Objects   int64 `json:"objects"`
	FollowUps int64 `json:"follow_ups"`
	Shelves   int   `json:"shelves"`
	// Files counts those of objects, and Bytes their sizes.
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
	client.RestoreSpec
}

func (m *Manifest) count(o *wire.Restored) {
	if len(o.Value) > 0 {
		m.Objects++
	}
	m.FollowUps += int64(len(o.FollowUps))
}

// writer puts objects into files. It compresses each in the background, reads it back as a restore
// would, and stores it. The manifest's counts are those of that reading.
type writer struct {
	ctx     context.Context
	dest    Store
	storing *errgroup.Group
	// failed ends once a file could not be stored.
	failed context.Context
	lines  []byte
	// after is the last key before those lines, and last the last in them.
	after, last object.Key

	mu       sync.Mutex // guards the sums, and the manifest's Bytes, Objects and FollowUps
	manifest *Manifest
	sums     map[string][sha256.Size]byte
}

func newWriter(ctx context.Context, dest Store, m *Manifest) *writer {
	m.Format = Format
	w := &writer{ctx: ctx, dest: dest, manifest: m, sums: map[string][sha256.Size]byte{}}
	w.storing, w.failed = errgroup.WithContext(ctx)
	w.storing.SetLimit(filesAtOnce)
	return w
}

func (w *writer) add(e *backup.Entry) (err error) {
	o := jsonl.Object{Restored: wire.Restored{Key: e.Key, Value: e.Value, FollowUps: e.FollowUps}, Version: e.Version}
	w.last = e.Key
	if w.lines, err = jsonl.Append(w.lines, &o); err != nil || len(w.lines) < fileBytes {
		return err
	}
	w.closeFile()
	return context.Cause(w.failed)
}

func (w *writer) closeFile() {
	f, lines, after := file{name: objectsName(w.manifest.Files)}, w.lines, w.after
	w.manifest.Files++
	w.lines, w.after = nil, w.last
	w.storing.Go(func() error {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(lines) // a buffer cannot fail
		_ = packer.Close()
		var found Manifest
		err := f.scan(w.ctx, bytes.NewReader(packed.Bytes()), parsed(inOrder(after, func(o *jsonl.Object) error {
			found.count(&o.Restored)
			return nil
		})))
		if err != nil {
			return unrestorable(err)
		}
		w.mu.Lock()
		w.manifest.Objects += found.Objects
		w.manifest.FollowUps += found.FollowUps
		w.manifest.Bytes += int64(packed.Len())
		w.mu.Unlock()
		return w.put(f.name, packed.Bytes())
	})
}

func unrestorable(why error) error { return fmt.Errorf("a restore would refuse it: %w", why) }

func (w *writer) put(name string, data []byte) error {
	sum := sha256.Sum256(data)
	w.mu.Lock()
	w.sums[name] = sum
	w.mu.Unlock()
	return w.dest.Put(w.ctx, name, data)
}

// finish completes the backup, unless adding its objects has failed.
func (w *writer) finish(adding error) (*Manifest, error) {
	if adding == nil && len(w.lines) > 0 {
		w.closeFile()
	}
	if err := w.storing.Wait(); err != nil {
		return nil, err
	}
	manifest, err := json.MarshalIndent(w.manifest, "", "  ")
	if err := errors.Join(adding, err); err != nil {
		return nil, err
	}
	if err := new(Manifest).parse(manifest); err != nil {
		return nil, unrestorable(err)
	}
	if err := w.put(manifestName, append(manifest, '\n')); err != nil {
		return nil, err
	}
	var sums []byte
	for _, name := range slices.Sorted(maps.Keys(w.sums)) {
		sums = fmt.Appendf(sums, "%x  %s\n", w.sums[name], name)
	}
	if err := w.put(sumsName, sums); err != nil {
		return nil, err
	}
	return w.manifest, w.checkPlace()
}

// checkPlace fails if a file has left the store, as when a folder is moved or cleared meanwhile.
func (w *writer) checkPlace() error {
	names, err := w.dest.Names(w.ctx)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(w.sums)) {
		if !slices.Contains(names, name) {
			return fmt.Errorf("%s is no longer in %v: something has moved or deleted it", name, w.dest)
		}
	}
	return nil
}
