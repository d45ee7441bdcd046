package follow

import (
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// ending is where and how a file ends. That tells it from any other, though those of one feed's followers begin alike.
type ending struct {
	Bytes int64  `json:"bytes"`
	Tail  []byte `json:"tail,omitempty"`
}

const sampleBytes = 256

// after is the ending once some text has been added.
func (e ending) after(text []byte) ending {
	if len(text) == 0 {
		return e
	}
	tail := slices.Concat(e.Tail, text[max(len(text)-sampleBytes, 0):])
	return ending{e.Bytes + int64(len(text)), tail[max(len(tail)-sampleBytes, 0):]}
}

// isIn reports whether a text reaches as far, and is the same there.
func (e ending) isIn(text io.ReadSeeker) bool {
	_, err := text.Seek(e.Bytes-int64(len(e.Tail)), io.SeekStart)
	return err == nil && e.comesNext(text)
}

func (e ending) comesNext(text io.Reader) bool {
	found := make([]byte, len(e.Tail))
	_, err := io.ReadFull(text, found)
	return err == nil && bytes.Equal(found, e.Tail)
}

// newestArchives bounds the search among compressed copies, each of which must be read through.
const newestArchives = 3

// wasCopied reports whether a file that has been emptied in place has a whole copy beside it, under a name that starts
// like its own, as logrotate's copytruncate leaves one. Whatever was written between the copying and the emptying is in neither.
func (e ending) wasCopied(path string) bool {
	folder, name := filepath.Split(path)
	entries, _ := os.ReadDir(folder) // then there is no proof
	var archives []os.FileInfo
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !strings.HasPrefix(entry.Name(), strings.TrimSuffix(name, filepath.Ext(name))) {
			continue
		}
		if !strings.HasSuffix(entry.Name(), ".gz") {
			if e.isInFile(folder+entry.Name()) || e.isInFile(folder+entry.Name()+".gz") { // it may just have been compressed
				return true
			}
		} else if info, err := entry.Info(); err == nil {
			archives = append(archives, info)
		}
	}
	slices.SortFunc(archives, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	return slices.ContainsFunc(archives[:min(len(archives), newestArchives)], func(a os.FileInfo) bool { return e.isInFile(folder + a.Name()) })
}

func (e ending) isInFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	if !strings.HasSuffix(path, ".gz") {
		return e.isIn(file)
	}
	text, err := gzip.NewReader(file)
	if err == nil {
		_, err = io.CopyN(io.Discard, text, e.Bytes-int64(len(e.Tail)))
	}
	return err == nil && e.comesNext(text)
}

// lossError is an ErrIncomplete in other words.
type lossError string

func (e lossError) Error() string        { return string(e) }
func (e lossError) Is(target error) bool { return target == ErrIncomplete }

func emptied(path string) error {
	return lossError(path + " was emptied in place, and no copy beside it has its last lines, so they may be lost. Rotate it by renaming, and not with copytruncate")
}

// isAt reports whether a path still leads to an open file.
func isAt(path string, open os.FileInfo) bool {
	named, err := os.Stat(path)
	return err == nil && os.SameFile(open, named) && !isDeleted(named)
}

func inode(info os.FileInfo) uint64   { return info.Sys().(*syscall.Stat_t).Ino }
func isDeleted(info os.FileInfo) bool { return info.Sys().(*syscall.Stat_t).Nlink == 0 }
