package follow

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halden-market/fletch/internal/shell/statefile"
)

// File is a Destination that has each line once, in whichever file is at its path.
//
// A page takes four steps. It is announced beside the cursor, it is written, the path is found to lead to the file still,
// and after a sync the cursor moves. So the cursor never passes a line that was not at the path, and after a crash only an
// announced page is cut off. Whoever renames the file after the third step has the page. If it was renamed before, the page
// is taken back and goes to the next file. Only a copy that was made in between has it as well.
type File struct {
	lines
	path string
	file *os.File
	// created is set while the state is of an earlier file, whose inode this one may have got.
	created bool
}

// ToFile opens the file, or creates it. Source is as for ToPipe.
func ToFile(path, statePath, source string) (_ *File, err error) {
	f := &File{}
	if f.path, err = anchored(path); err != nil {
		return nil, err
	}
	if err := f.open(); err != nil {
		return nil, err
	}
	if err := f.load(statePath, source, f.file); err != nil {
		return nil, errors.Join(err, f.file.Close())
	}
	return f, nil
}

// open takes the file that is at the path now, in place of any other.
func (f *File) open() error {
	info, err := os.Stat(f.path)
	absent := errors.Is(err, fs.ErrNotExist)
	if err == nil && (!info.Mode().IsRegular() || isDeleted(info)) {
		return fmt.Errorf("%s is no ordinary file: for a pipe or a device, write to standard output", f.path)
	}
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return errors.Join(fmt.Errorf("another follower may be writing %s: %w", f.path, err), file.Close())
	}
	if f.file != nil {
		_ = f.file.Close() // all that counts has been synced
	}
	f.file, f.created = file, absent
	return syncFolderOf(f.path)
}

// Resume implements Destination.
func (f *File) Resume(context.Context) (string, error) {
	info, err := f.file.Stat()
	if err == nil && info.Size() > 0 && f.state.Cursor == "" && !statefile.Exists(f.statePath) {
		return "", fmt.Errorf("%s is not empty, and there is no cursor for it in %s", f.path, f.statePath)
	}
	return f.tell(f.align(false))
}

// createPause lets logrotate create the next file, since it would move one aside that the follower had made first.
const createPause = 100 * time.Millisecond

// align makes the file at the path end at the cursor, or says why it cannot. It then changes nothing, so that the next run says the same.
func (f *File) align(acceptLoss bool) error {
	info, err := f.file.Stat()
	if err == nil && !isAt(f.path, info) {
		if _, err := os.Stat(f.path); err != nil {
			time.Sleep(createPause)
		}
		if err = f.open(); err == nil {
			info, err = f.file.Stat()
		}
	}
	if err != nil {
		return err
	}
	next := f.state
	if info.Size() == 0 {
		if err := f.checkLastFile(info); err != nil && !acceptLoss {
			return err
		}
		next = f.state.withoutFile()
	} else if err := f.checkOwn(info); err != nil {
		return err
	} else if info.Size() > f.state.Bytes {
		if err := f.cutAt(f.state.Bytes); err != nil {
			return err
		}
	}
	next.Inode, next.Writing = inode(info), 0
	f.created = false
	return f.save(next)
}

// checkLastFile tells whether the lines before an empty file have gone somewhere whole.
func (f *File) checkLastFile(empty os.FileInfo) error {
	switch s := &f.state; {
	case s.Emptied != "":
		return emptied(s.Emptied)
	case s.Writing != 0 && (s.Bytes > 0 || s.Writing != inode(empty)):
		return lossError(f.path + " was moved or emptied after its follower had been killed within a page, so lines may come twice. To avoid that, put it back and run the follower once")
	case s.Bytes > 0 && s.Inode == inode(empty) && !f.created && !s.wasCopied(f.path):
		return emptied(f.path)
	}
	return nil
}

// checkOwn refuses a file to which the cursor does not belong, or that has more than an announced page beyond it. Other lines may never come again.
func (f *File) checkOwn(info os.FileInfo) error {
	head, err := io.ReadAll(io.NewSectionReader(f.file, 0, int64(len(f.state.Head))))
	switch s := &f.state; {
	case err != nil:
		return err
	case info.Size() < s.Bytes:
		return fmt.Errorf("%s is shorter than %s says", f.path, f.statePath)
	case !s.isIn(f.file) || s.Bytes == 0 && (len(head) == 0 || !bytes.HasPrefix(s.Head, head)):
		return fmt.Errorf("%s is not the file whose cursor is in %s: move it away, or name another", f.path, f.statePath)
	case info.Size() > s.Bytes && s.Writing == 0 && !f.endsInFragment(info):
		return fmt.Errorf("%s has lines after byte %d of which %s knows nothing: move it away, or cut it there if they are half a page of its follower", f.path, s.Bytes, f.statePath)
	}
	return nil
}

// endsInFragment reports whether all beyond the cursor is the start of one line. No cursor has passed such a line, so it comes again.
func (f *File) endsInFragment(info os.FileInfo) bool {
	rest, err := bufio.NewReader(io.NewSectionReader(f.file, f.state.Bytes, info.Size())).ReadBytes('\n')
	return errors.Is(err, io.EOF) && bytes.HasPrefix(rest, []byte("{"))
}

func (f *File) cutAt(end int64) error { return errors.Join(f.file.Truncate(end), f.file.Sync()) }

var errRotated = errors.New("the file has been rotated within a page")

// Keep implements Destination.
func (f *File) Keep(_ context.Context, step Step) error {
	for f.kept = false; ; {
		if err := f.align(f.toldOfLoss); err != nil {
			return err
		}
		f.toldOfLoss = false
		if err := f.keep(&step); !errors.Is(err, errRotated) {
			f.kept = err == nil
			return err
		}
	}
}

func (f *File) keep(step *Step) error {
	text, next, err := f.encode(step)
	if err != nil {
		return err
	} else if len(text) == 0 {
		return f.save(next)
	}
	before := f.state
	if err := f.announce(text); err != nil {
		return err
	}
	next.ending, next.Head = before.after(text), nil
	written, err := f.write(text)
	if err == nil {
		err = f.file.Sync()
	}
	if err == nil {
		err = f.save(next)
	}
	if err == nil {
		return nil
	}
	if failed := f.takeBack(written, before); failed != nil {
		return fmt.Errorf("%s, and the page could not be taken back: %w", err.Error(), failed)
	}
	return err
}

// announce saves that some lines are about to be written.
func (f *File) announce(text []byte) error {
	next := f.state
	next.Writing = next.Inode
	if next.Bytes == 0 {
		next.Head = bytes.Clone(text[:min(len(text), sampleBytes)])
	}
	return f.save(next)
}

// write adds a page between two looks at the path. No sync comes between them, so a rotation seldom does.
func (f *File) write(text []byte) (written int, err error) {
	if err := f.checkRotation(f.state.Bytes); err != nil {
		return 0, err
	}
	if written, err = f.file.Write(text); err != nil {
		return written, err
	}
	return written, f.checkRotation(f.state.Bytes + int64(written))
}

func (f *File) checkRotation(length int64) error {
	info, err := f.file.Stat()
	if err == nil && (!isAt(f.path, info) || info.Size() < length) {
		return errRotated
	}
	return err
}

// takeBack cuts off a page that has failed, since the file may be moved away before the next start. The file may have been emptied under it.
func (f *File) takeBack(written int, before linesState) error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if written > 0 {
		if err := f.cutAt(max(min(before.Bytes, info.Size()-int64(written)), 0)); err != nil {
			return err
		}
	}
	return f.save(before)
}

// Close implements Destination.
func (f *File) Close() (err error) {
	if f.kept {
		err = f.align(false)
	}
	return errors.Join(err, f.file.Close())
}
