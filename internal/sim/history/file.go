package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
)

// A file is an S2 stream of the header, then each record after its length, then
// a zero length. The last tells a whole history from one that was cut short.
const (
	header         = "fletch history 1\n"
	maxRecordBytes = 64 << 20
)

// Writer streams records to a file. Any goroutine may use it.
type Writer struct {
	mu      sync.Mutex
	stream  *s2.Writer
	file    io.Closer
	scratch []byte
	err     error
}

// NewWriter starts a history on w, which Close leaves open.
func NewWriter(w io.Writer) *Writer {
	writer := &Writer{stream: s2.NewWriter(w, s2.WriterConcurrency(2))}
	_, writer.err = writer.stream.Write([]byte(header))
	return writer
}

// Create starts a history in a new file.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := NewWriter(file)
	w.file = file
	return w, nil
}

// Write appends a record and keeps no reference to it. Close reports any error.
func (w *Writer) Write(r *Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		return
	}
	if w.scratch, w.err = r.MarshalMsg(append(w.scratch[:0], 0, 0, 0, 0)); w.err == nil {
		binary.BigEndian.PutUint32(w.scratch, uint32(len(w.scratch)-4))
		_, w.err = w.stream.Write(w.scratch)
	}
}

// Close ends the history.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		_, w.err = w.stream.Write(make([]byte, 4))
	}
	err := errors.Join(w.err, w.stream.Close())
	if w.file != nil {
		err = errors.Join(err, w.file.Close())
	}
	w.err = os.ErrClosed
	return err
}

// Scan calls visit with each record of a history, in the order written.
func Scan(r io.Reader, visit func(Record)) error {
	in := bufio.NewReader(s2.NewReader(r))
	buf := make([]byte, len(header))
	if _, err := io.ReadFull(in, buf); err != nil || string(buf) != header {
		return errors.New("not a history, or one of another format")
	}
	for {
		var err error
		if buf, err = readFrame(in, buf); err != nil {
			return fmt.Errorf("the history is damaged or cut short: %w", err)
		}
		if len(buf) == 0 {
			return nil
		}
		var record Record
		if _, err := record.UnmarshalMsg(buf); err != nil {
			return fmt.Errorf("decoding a record: %w", err)
		}
		visit(record)
	}
}

func readFrame(in io.Reader, buf []byte) ([]byte, error) {
	if _, err := io.ReadFull(in, buf[:4]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(buf[:4]))
	if size > maxRecordBytes {
		return nil, fmt.Errorf("a record of %d bytes", size)
	}
	buf = slices.Grow(buf[:0], size)[:size]
	_, err := io.ReadFull(in, buf)
	return buf, err
}

// Load reads and merges the histories in some files. Their order does not matter.
func Load(paths ...string) ([]Record, error) {
	var (
		mu     sync.Mutex
		chunks [][]Record
		group  errgroup.Group
	)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		group.Go(func() error {
			loaded, err := loadChunks(path)
			mu.Lock()
			defer mu.Unlock()
			chunks = append(chunks, loaded...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(chunks...), nil
}

// loadChunks avoids growing one slice of gigabytes.
func loadChunks(path string) ([][]Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	var chunks [][]Record
	var chunk []Record
	err = Scan(file, func(r Record) {
		if len(chunk) == cap(chunk) {
			chunks, chunk = append(chunks, chunk), make([]Record, 0, 4096)
		}
		chunk = append(chunk, r)
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return append(chunks, chunk), nil
}
