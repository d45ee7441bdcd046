package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/halden-market/fletch/internal/cli/place"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/admin"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/shell/plaintext"
)

// Source is a backup or an import that has been read through and found whole.
type Source struct {
	Manifest
	// ID is a digest of all its bytes.
	ID    string
	store Store
	files []file
	lines int64
}

// file has JSON lines, which are compressed if its name says so.
type file struct {
	name string
	sum  string // its SHA-256, or "" before it is known
	// blocks has the sums of its pieces, once it has been read through. A later reading checks each
	// piece before it uses any of it: a line that has been loaded cannot be taken back.
	blocks [][sha256.Size]byte
}

// blockReader notes the sums of a file's blocks, or checks them against those that it has been given.
type blockReader struct {
	file     io.Reader
	name     string
	expected [][sha256.Size]byte // nil in a first reading
	sums     [][sha256.Size]byte
	block    bytes.Buffer
	err      error // that follows the block
}

const blockBytes = 1 << 20

func (r *blockReader) Read(p []byte) (int, error) {
	if r.block.Len() == 0 && r.err == nil {
		r.fill()
	}
	if r.block.Len() == 0 {
		return 0, r.err
	}
	return r.block.Read(p)
}

func (r *blockReader) fill() {
	_, r.err = io.CopyN(&r.block, r.file, blockBytes)
	number, sum := len(r.sums), sha256.Sum256(r.block.Bytes())
	r.sums = append(r.sums, sum)
	if r.expected == nil || number < len(r.expected) && r.expected[number] == sum {
		return
	}
	r.block.Reset()
	if r.err == nil || r.err == io.EOF {
		r.err = damaged(r.name)
	}
}

// NamesImport reports whether a location ends as files of JSON lines do.
func NamesImport(location string) bool {
	ending := path.Ext(strings.TrimSuffix(strings.ToLower(location), ".gz"))
	return slices.Contains([]string{".jsonl", ".ndjson", ".ldjson", ".jsonlines", ".json"}, ending)
}

// isImport tells one file of JSON lines from a backup, which is a folder. S3 has only the name to go by.
func isImport(location string) (bool, error) {
	if strings.HasPrefix(location, "s3://") {
		return NamesImport(location), nil
	}
	if err := place.Existing("the source", location); err != nil {
		return false, fmt.Errorf("%w. S3 is like s3://BUCKET/PREFIX", err)
	}
	info, err := os.Stat(cmp.Or(location, "."))
	switch {
	case err != nil:
		return false, err
	case !info.IsDir() && !info.Mode().IsRegular():
		return false, fmt.Errorf("%s can be read only once, and an import is checked before it is loaded: save it to a file first", location)
	}
	return !info.IsDir(), nil
}

// errNoLines is what is wrong with a file whose very first line is no object.
var errNoLines = errors.New(`an import has one JSON object on each line, like {"key": "greeting", "value": "hello"}, and a backup is a whole folder. ` +
	`docs/backup.md shows how to convert CSV or a JSON array`)

// Verify reads all of a backup, or of a file to import, and checks every sum and line.
func Verify(ctx context.Context, location string, progress Progress) (*Source, error) {
	return VerifyPatiently(ctx, location, DefaultPatience, progress)
}

// VerifyPatiently is Verify with another limit to the silence of S3, which also holds for the restore.
func VerifyPatiently(ctx context.Context, location string, patience time.Duration, progress Progress) (*Source, error) {
	s := &Source{}
	oneFile, err := isImport(location)
	if err != nil {
		return nil, err
	}
	if oneFile {
		dir, name := path.Split(location)
		location = dir
		s.files = []file{{name: name}}
	}
	if s.store, err = open(location, cmp.Or(patience, DefaultPatience)); err != nil {
		return nil, err
	}
	if s.files != nil {
		return s, s.verifyImport(ctx, progress)
	}
	if err := s.readManifest(ctx); err != nil {
		return nil, err
	}
	return s, s.verifyBackup(ctx, progress)
}

func (s *Source) readManifest(ctx context.Context) error {
	list, err := readAll(ctx, s.store, sumsName)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%v has no %s, so it is no backup, or one that was never finished", s.store, sumsName)
	} else if err != nil {
		return err
	}
	s.ID = idOf(sumOf(list))
	sums := map[string]string{}
	for line := range strings.Lines(string(list)) {
		sum, name, _ := strings.Cut(strings.TrimSpace(line), "  ")
		sums[name] = sum
	}
	manifest, err := readAll(ctx, s.store, manifestName)
	switch {
	case err != nil:
		return err
	case sumOf(manifest) != sums[manifestName]:
		return damaged(manifestName)
	}
	if err := s.Manifest.parse(manifest); err != nil {
		return err
	}
	for number := range s.Files {
		name := objectsName(number)
		if sums[name] == "" {
			return damaged(name)
		}
		s.files = append(s.files, file{name: name, sum: sums[name]})
	}
	return nil
}

// parse reads a manifest, and checks it as the proxy will that is asked to restore it.
func (m *Manifest) parse(text []byte) error {
	if err := json.Unmarshal(text, m); err != nil || m.Format != Format {
		return errors.Join(fmt.Errorf("the backup has format %d, and this program reads %d", m.Format, Format), err)
	}
	if m.ClusterVersion > int(format.Newest) {
		return tooOldFor("the backup", m.ClusterVersion)
	}
	return admin.CheckRestore(&m.RestoreSpec)
}

// inOrder passes on objects for as long as their keys rise, from some key on.
func inOrder(last object.Key, yield func(*jsonl.Object) error) func(*jsonl.Object) error {
	return func(o *jsonl.Object) error {
		if o.Key <= last {
			return fmt.Errorf("%s is out of order", o.Key)
		}
		last = o.Key
		return yield(o)
	}
}

func damaged(name string) error {
	return fmt.Errorf("%s is damaged or has been changed: it does not have the checksum that it had", name)
}

func sumOf(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func idOf(sum string) string { return sum[:32] }

func readAll(ctx context.Context, store Store, name string) ([]byte, error) {
	r, err := store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func (s *Source) verifyBackup(ctx context.Context, report Progress) error {
	progress := newMeter(report, "verifying", s.Objects)
	var found Manifest
	err := s.Each(ctx, inOrder("", func(o *jsonl.Object) error {
		s.lines++
		found.count(&o.Restored)
		progress.add(int64(min(len(o.Value), 1)))
		return nil
	}))
	if err == nil && (found.Objects != s.Objects || found.FollowUps != s.FollowUps) {
		err = fmt.Errorf("the backup has %d objects and %d follow-ups, and should have %d and %d", found.Objects, found.FollowUps, s.Objects, s.FollowUps)
	}
	return err
}

// verifyImport works out what a backup's manifest would say. It keeps every key in memory.
func (s *Source) verifyImport(ctx context.Context, report Progress) error {
	progress := newMeter(report, "verifying", -1)
	keys, followUps, regions := map[object.Key]bool{}, map[object.OpID]bool{}, map[string]bool{}
	err := s.Each(ctx, func(o *jsonl.Object) error {
		if keys[o.Key] {
			return fmt.Errorf("%s is there twice", o.Key)
		}
		keys[o.Key] = true
		regions[o.Key.Region()] = true
		for _, f := range o.FollowUps {
			if followUps[f.ID] {
				return fmt.Errorf("the follow-up %v is there twice", f.ID)
			}
			followUps[f.ID] = true
			for _, key := range f.Keys {
				regions[key.Region()] = true
			}
		}
		s.HighestVersion = max(s.HighestVersion, uint64(o.Version))
		s.lines++
		s.count(&o.Restored)
		progress.add(1)
		return nil
	})
	if errors.As(err, new(unparsed)) && s.lines == 0 {
		return errors.Join(err, errNoLines)
	} else if err != nil {
		return err
	}
	if s.lines == 0 {
		return fmt.Errorf("%s has no objects, as after an export that failed, and a cluster takes only one restore", s.files[0].name)
	}
	delete(regions, "")
	s.Regions = slices.Sorted(maps.Keys(regions))
	s.ID = idOf(s.files[0].sum)
	// The cluster adds regions and raises versions, and its backups must still restore.
	if regions, version := admin.MaxInherited/2, uint64(admin.MaxVersion/2); len(s.Regions) > regions || s.HighestVersion > version {
		return fmt.Errorf("an import may name %d regions, and have versions up to %d", regions, version)
	}
	return nil
}

// Each yields every object. It yields nothing that differs from what was verified.
func (s *Source) Each(ctx context.Context, yield func(*jsonl.Object) error) error {
	return s.eachLine(ctx, parsed(yield))
}

// unparsed is the error of a line that is no object.
type unparsed struct{ error }

func parsed(yield func(*jsonl.Object) error) func([]byte) error {
	return func(line []byte) error {
		o, err := jsonl.Parse(line)
		if err != nil {
			return unparsed{err}
		}
		return yield(o)
	}
}

func (s *Source) eachLine(ctx context.Context, yield func([]byte) error) error {
	for i := range s.files {
		if err := s.files[i].read(ctx, s.store, yield); err != nil {
			return err
		}
	}
	return nil
}

// read yields the lines that are not blank, each of which is valid only until the next.
func (f *file) read(ctx context.Context, store Store, yield func([]byte) error) error {
	stored, err := store.Get(ctx, f.name)
	if err != nil {
		return err
	}
	defer stored.Close()
	digest := sha256.New()
	blocks := &blockReader{file: stored, name: f.name, expected: f.blocks}
	summed := io.TeeReader(blocks, digest)
	err = f.scan(ctx, summed, yield)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	// Damage explains an error better than the line at which it showed.
	if _, err := io.Copy(io.Discard, summed); err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	sum := hex.EncodeToString(digest.Sum(nil))
	if f.sum != "" && f.sum != sum {
		return damaged(f.name)
	}
	f.sum = sum
	f.blocks = blocks.sums
	return err
}

func (f *file) scan(ctx context.Context, r io.Reader, yield func([]byte) error) (err error) {
	if strings.EqualFold(path.Ext(f.name), ".gz") {
		if r, err = gzip.NewReader(r); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
	}
	lines := bufio.NewScanner(plaintext.NewReader(r))
	lines.Buffer(make([]byte, 1<<16), jsonl.MaxBatch-1)
	number := 0
	// After an error, a scanner still returns the piece of a line that it has.
	for err == nil && ctx.Err() == nil && lines.Scan() && lines.Err() == nil {
		number++
		if len(bytes.TrimSpace(lines.Bytes())) > 0 {
			err = yield(lines.Bytes())
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%s, line %d: a line has at most %d bytes", f.name, number+1, jsonl.MaxBatch)
	}
	if err := errors.Join(err, lines.Err()); err != nil {
		return fmt.Errorf("%s, line %d: %w", f.name, number, err)
	}
	return context.Cause(ctx)
}
