package runner

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// display gives a running account: lines that stay, and one that shows how things
// stand. A terminal has that one redrawn, and a log gets it every few seconds.
type display struct {
	out      io.Writer
	terminal bool
	began    time.Time

	mu    sync.Mutex
	shown time.Time
}

const (
	eraseLine = "\r\x1b[K"
	logEvery  = 4500 * time.Millisecond
)

func newDisplay(out io.Writer) *display {
	if out == nil {
		out = io.Discard
	}
	file, isFile := out.(*os.File)
	return &display{out: out, terminal: isFile && term.IsTerminal(int(file.Fd())), began: time.Now(), shown: time.Now()}
}

func (d *display) say(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.print(fmt.Sprintf(format, args...) + "\n")
}

func (d *display) show(format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch line := fmt.Sprintf(format, args...); {
	case d.terminal:
		d.print(line)
	case time.Since(d.shown) >= logEvery:
		d.shown = time.Now()
		d.print(line + "\n")
	}
}

func (d *display) print(text string) {
	d.erase()
	_, _ = fmt.Fprintf(d.out, "%6.1fs  %s", time.Since(d.began).Seconds(), text)
}

func (d *display) erase() {
	if d.terminal {
		_, _ = io.WriteString(d.out, eraseLine)
	}
}

func (d *display) clear() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.erase()
}
