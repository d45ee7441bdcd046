package backup

import (
	"os"
	"sync/atomic"

	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/merge"
)

// spool keeps the pages of all parts in one file that has no name, so that nothing is left
// behind. With it the parts are fetched at the network's pace, and merged in little memory.
type spool struct {
	file *os.File
	size atomic.Int64
}

// extent is where a page is.
type extent struct{ offset, length int64 }

func newSpool(dir string) (*spool, error) {
	file, err := os.CreateTemp(dir, "fletch-backup-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return &spool{file: file}, nil
}

func (s *spool) close() { _ = s.file.Close() }

// add may be called from any goroutines.
func (s *spool) add(page []byte) (extent, error) {
	length := int64(len(page))
	at := extent{s.size.Add(length) - length, length}
	_, err := s.file.WriteAt(page, at.offset)
	return at, err
}

func (s *spool) reader(pages []extent, progress *meter) merge.Reader {
	return func() (*backup.Page, error) {
		page := &backup.Page{}
		if len(pages) == 0 {
			return page, nil
		}
		encoded := make([]byte, pages[0].length)
		if _, err := s.file.ReadAt(encoded, pages[0].offset); err != nil {
			return nil, err
		}
		pages = pages[1:]
		_, err := page.UnmarshalMsg(encoded)
		progress.add(int64(len(page.Entries)))
		return page, err
	}
}
