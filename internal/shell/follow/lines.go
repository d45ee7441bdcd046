package follow

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sys/unix"

	"github.com/halden-market/fletch/internal/shell/backup/jsonl"
	"github.com/halden-market/fletch/internal/shell/statefile"
)

// Lines is a Destination that writes a line of JSON for each change and gap, and before and after a snapshot.
type Lines struct {
	out  io.Writer
	file *os.File // nil for a pipe
	// statePath may be empty for a pipe.
	statePath string
	state     linesState
}

type linesState struct {
	Source     string `json:"source"`
	Cursor     string `json:"cursor"`
	InSnapshot bool   `json:"in_snapshot"`
	// Bytes is the length of the file at that cursor.
	Bytes int64 `json:"bytes"`
	// Tail is how the file ends there, by which it is told from any other. Those of one feed's followers begin alike.
	Tail []byte `json:"tail,omitempty"`
	// Head stands in for that during a file's first page. It is saved before it is written.
	Head []byte `json:"head,omitempty"`
	// Writing is the inode of the file, while that may have lines beyond the cursor.
	Writing uint64 `json:"writing,omitempty"`
}

// movedError is for a file that has gone with some unknown part of a page. It counts as ErrIncomplete.
type movedError struct{ path string }

func (e movedError) Is(target error) bool { return target == ErrIncomplete }

func (e movedError) Error() string {
	return e.path + " was moved or emptied after its follower had been killed within a page, so lines may come twice. To avoid that, put it back and run the follower once"
}

const sampleBytes = 256

// ToPipe writes a page and then saves its cursor, if it is told where. So after a crash that page may come again.
// Source says in any words which changes these are, and must be the same in each run.
func ToPipe(out io.Writer, statePath, source string) (*Lines, error) {
	l := &Lines{out: out, statePath: statePath, state: linesState{Source: source}}
	if statePath == "" {
		return l, nil
	}
	if file, isFile := out.(*os.File); isFile && statefile.Overwrites(statePath, file) {
		return nil, fmt.Errorf("saving the cursor in %s would overwrite %s: choose another name for one of them", statePath, file.Name())
	}
	if err := statefile.ReadNamed(statePath, "source", &l.state); err != nil {
		return nil, err
	}
	return l, checkSource(statePath, l.state.Source, source)
}

func checkSource(destination, has, wanted string) error {
	if has != wanted {
		return fmt.Errorf("%s follows %s, and not %s", destination, has, wanted)
	}
	return nil
}

// ToFile has each line exactly once, since it cuts off whatever was written after the last cursor.
func ToFile(path, statePath, source string) (*Lines, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another follower may be writing %s: %w", path, err), file.Close())
	}
	l, err := ToPipe(file, statePath, source)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	l.file = file
	return l, nil
}

// Resume implements Destination.
func (l *Lines) Resume(context.Context) (string, error) {
	if l.file == nil {
		return l.state.Cursor, nil
	}
	switch info, err := l.file.Stat(); {
	case err != nil:
		return "", err
	case info.Size() == 0: // the last file has been moved away
		torn := l.state.Writing != 0 && (l.state.Bytes > 0 || l.state.Writing != inode(info))
		l.state.Bytes, l.state.Tail, l.state.Head, l.state.Writing = 0, nil, nil, 0
		if torn {
			return l.state.Cursor, movedError{l.file.Name()}
		}
		return l.state.Cursor, statefile.Write(l.statePath, l.state)
	case l.state.Cursor == "" && !statefile.Exists(l.statePath):
		return "", fmt.Errorf("%s is not empty, and there is no cursor for it in %s", l.file.Name(), l.statePath)
	case info.Size() < l.state.Bytes:
		return "", fmt.Errorf("%s is shorter than %s says", l.file.Name(), l.statePath)
	}
	if err := l.checkOwn(); err != nil {
		return "", err
	}
	return l.state.Cursor, l.cutAt(l.state.Bytes)
}

func inode(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// cutAt removes what follows the cursor, after which the file may be moved.
func (l *Lines) cutAt(end int64) error {
	if err := errors.Join(l.file.Truncate(end), l.file.Sync()); err != nil {
		return err
	}
	l.state.Writing = 0
	return statefile.Write(l.statePath, l.state)
}

// checkOwn refuses a file that is not the one to which the cursor belongs. The followers of 4fe11fcb saved no tail.
func (l *Lines) checkOwn() error {
	known, at := l.state.Tail, l.state.Bytes-int64(len(l.state.Tail))
	if l.state.Bytes == 0 {
		known, at = l.state.Head, 0
	}
	found, err := l.read(at, int64(len(known)))
	if err == nil && (!bytes.HasPrefix(known, found) || l.state.Bytes == 0 && len(known) == 0) {
		return fmt.Errorf("%s is not the file whose cursor is in %s: move it away, or name another", l.file.Name(), l.statePath)
	}
	return err
}

func (l *Lines) read(at, most int64) ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(l.file, at, most))
}

// markEnd syncs the file, and notes where and how it ends.
func (l *Lines) markEnd() (err error) {
	if l.state.Bytes, err = l.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	l.state.Head, l.state.Writing = nil, 0
	l.state.Tail, err = l.read(max(l.state.Bytes-sampleBytes, 0), sampleBytes)
	return errors.Join(err, l.file.Sync())
}

// Keep implements Destination. A page that fails is cut off at once, since the file may be moved away before the next start.
func (l *Lines) Keep(_ context.Context, step Step) error {
	if step.Cursor == l.state.Cursor {
		return nil
	}
	if l.file == nil {
		return l.keep(&step)
	}
	end, err := l.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	saved := l.state
	if err := l.keep(&step); err != nil {
		l.state = saved
		return errors.Join(err, l.cutAt(end))
	}
	return nil
}

func (l *Lines) keep(step *Step) (err error) {
	if err := l.write(step); err != nil {
		return err
	}
	l.state.Cursor, l.state.InSnapshot = step.Cursor, step.Snapshot
	if l.file != nil {
		err = l.markEnd()
	} else { // a file that this cursor belonged to may lack these lines, or have them beyond its known end
		l.state.Bytes, l.state.Tail, l.state.Head = 0, nil, nil
	}
	if err != nil || l.statePath == "" {
		return err
	}
	return statefile.Write(l.statePath, l.state)
}

func (l *Lines) write(step *Step) error {
	var lines []any
	if step.BeginsSnapshot {
		lines = append(lines, map[string]string{"snapshot": "begin"})
	} else if l.state.InSnapshot && !step.Snapshot {
		lines = append(lines, map[string]string{"snapshot": "end"})
	}
	for _, gap := range step.Gaps {
		lines = append(lines, map[string]any{"gap": gap})
	}
	for i := range step.Changes {
		lines = append(lines, &step.Changes[i])
	}
	var text bytes.Buffer
	encoder := jsontext.NewEncoder(&text, jsonl.Verbatim)
	for _, line := range lines {
		if err := json.MarshalEncode(encoder, line); err != nil {
			return err
		}
	}
	if l.file != nil && text.Len() > 0 {
		if err := l.announce(text.Bytes()); err != nil {
			return err
		}
	}
	_, err := text.WriteTo(l.out)
	return err
}

// announce saves that some lines are about to be written.
func (l *Lines) announce(text []byte) error {
	info, err := l.file.Stat()
	if err != nil {
		return err
	}
	l.state.Writing = inode(info)
	if l.state.Bytes == 0 {
		l.state.Head = bytes.Clone(text[:min(len(text), sampleBytes)])
	}
	return statefile.Write(l.statePath, l.state)
}

// Close implements Destination.
func (l *Lines) Close() error {
	if l.file == nil {
		return nil
	}
	return l.file.Close()
}
