package feeds

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/halden-market/fletch/internal/changefeed"
)

// reserve is the room that feeds leave free on their disk, since a proxy whose log cannot grow must stop.
const reserve = 512 << 20

// folder implements changefeed.Files. It is made with its first file.
type folder string

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) List() (map[string]int64, error) {
	entries, err := os.ReadDir(string(f))
	sizes := map[string]int64{}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		sizes[entry.Name()] = info.Size()
	}
	return sizes, unlessAbsent(err)
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f folder) Append(name string, data []byte) error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(f.path(name), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

func (f folder) ReadAt(name string, into []byte, offset int64) error {
	file, err := os.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return changefeed.ErrNoFile
	} else if err != nil {
		return err
	}
	if _, err = file.ReadAt(into, offset); err != nil {
		err = errors.Join(changefeed.ErrDamaged, err)
	}
	return errors.Join(err, file.Close())
}

func (f folder) Rename(from, to string) error { return os.Rename(f.path(from), f.path(to)) }

func (f folder) Remove(name string) error { return unlessAbsent(os.Remove(f.path(name))) }

func (f folder) Sync(names []string) error {
	for _, name := range append(names[:len(names):len(names)], ".", "..") {
		file, err := os.Open(f.path(name))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// spare is the room on the disk beyond the reserve. It is 0 if that is not known.
func (f folder) spare() int64 {
	var disk unix.Statfs_t
	if unix.Statfs(string(f), &disk) != nil {
		return 0
	}
	return int64(disk.Bavail*uint64(disk.Bsize)) - reserve
}
