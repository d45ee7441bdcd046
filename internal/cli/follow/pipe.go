package follow

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
)

// Pipe is a Destination that writes a page and then saves its cursor, if it is told where. So after a crash that page may come again.
type Pipe struct {
	lines
	out io.Writer
	// redirected is nil unless the lines go straight into a file.
	redirected *redirection
}

// ToPipe takes a source, which says in any words which changes these are, and must be the same in each run.
func ToPipe(out io.Writer, statePath, source string) (*Pipe, error) {
	p := &Pipe{out: Pin(out)}
	r, isFile := p.out.(*redirection)
	if !isFile {
		return p, p.load(statePath, source, nil)
	}
	if !r.deleted || statePath != "" { // without a cursor nothing is passed over, and some programs collect output so
		p.redirected = r
	}
	return p, p.load(statePath, source, r.File)
}

// Resume implements Destination.
func (p *Pipe) Resume(context.Context) (string, error) { return p.tell(p.check()) }

// Keep implements Destination.
func (p *Pipe) Keep(_ context.Context, step Step) error {
	err := p.keep(&step)
	p.kept = err == nil
	return err
}

func (p *Pipe) keep(step *Step) error {
	if p.toldOfLoss {
		p.state.Emptied, p.toldOfLoss = "", false
	}
	if err := p.check(); err != nil {
		return err
	}
	text, next, err := p.encode(step)
	switch {
	case err != nil:
		return err
	case len(text) == 0:
	case p.redirected == nil:
		_, err = p.out.Write(text)
	default:
		if err = p.redirected.write(text); err == nil {
			err = p.check()
		}
	}
	if err != nil {
		return err
	}
	return p.save(next.withoutFile()) // a file that this cursor belonged to may lack these lines, or have them beyond its known end
}

// check saves a loss that it finds, since the next run could not find it.
func (p *Pipe) check() error {
	if p.redirected != nil {
		lost, err := p.redirected.check()
		if lost {
			next := p.state
			next.Emptied = p.redirected.path
			err = p.save(next)
		}
		if err != nil {
			return err
		}
	}
	if p.state.Emptied != "" {
		return emptied(p.state.Emptied)
	}
	return nil
}

// Close implements Destination.
func (p *Pipe) Close() error {
	if !p.kept {
		return nil
	}
	return errors.Join(p.save(p.state), p.check())
}

// redirection is a file that somebody else has opened as standard output. A follower cannot begin the next, so it stops when this one goes.
type redirection struct {
	*os.File
	// path is where it was at the start, or else the name of the descriptor, which shows only that it has not been deleted.
	path    string
	deleted bool // at the start
	// written is of the last page.
	written ending
}

// nameless matches what Linux calls the files that have never had a name. Whoever has made one reads it through a descriptor.
var nameless = regexp.MustCompile(`(/#\d+|^/memfd:.*) \(deleted\)$`)

// Pin notes where an output is, if it is a file. Call it before any wait, since the file may be moved meanwhile.
func Pin(out io.Writer) io.Writer {
	file, isFile := out.(*os.File)
	if !isFile {
		return out
	}
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd()))
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || nameless.MatchString(path) {
		return out
	}
	if !isAt(path, info) && !isDeleted(info) { // as from a container, or as another user
		path = fmt.Sprint("/dev/fd/", file.Fd())
	}
	return &redirection{File: file, path: path, deleted: isDeleted(info)}
}

// write goes to the file's end, or one that was opened with > and then emptied would begin with a run of zeros.
func (r *redirection) write(text []byte) error {
	start, err := r.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if start >= r.written.Bytes { // or else it has been emptied since the last check, which the next must see
		r.written = ending{Bytes: start}
	}
	if r.isTornAt(start) {
		text = append([]byte("\n"), text...)
	}
	r.written = r.written.after(text)
	_, err = r.Write(text)
	return errors.Join(err, r.Sync())
}

// isTornAt reports whether the file ends within a line, as a full disk or a kill may have left it. That line comes again.
func (r *redirection) isTornAt(end int64) bool {
	file, err := os.Open(r.path) // standard output cannot be read
	if err != nil {
		return false
	}
	defer file.Close()
	return end > 0 && !ending{end, []byte("\n")}.isIn(file)
}

// check reports each loss once.
func (r *redirection) check() (lost bool, _ error) {
	info, err := r.Stat()
	switch {
	case err != nil:
		return false, err
	case isDeleted(info) || !isDescriptor(r.path) && !isAt(r.path, info):
		return false, fmt.Errorf("standard output went to %s, which has been moved or deleted: start the follower again. With --to, it begins a new file by itself", r.path)
	case info.Size() < r.written.Bytes:
		lost = !r.written.wasCopied(r.path)
		r.written = ending{}
	}
	return lost, nil
}

func isDescriptor(path string) bool { return filepath.Dir(path) == "/dev/fd" }
