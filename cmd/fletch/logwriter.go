package main

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	logPatience = 250 * time.Millisecond
	logBacklog  = 4096 // lines
	logLastCall = 10 * time.Second
)

// logWriter keeps a proxy going when the reader of its log stalls. As a rule a line is written before Write
// returns, so a crash loses none. Behind a line that is late the others queue up, and at last are dropped.
type logWriter struct {
	lines     chan logLine
	unwritten atomic.Int64
	dropped   atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

func newLogWriter() *logWriter { return &logWriter{lines: make(chan logLine, logBacklog)} }

func (w *logWriter) Write(text []byte) (int, error) {
	line := logLine{bytes.Clone(text), make(chan struct{})}
	behind := w.unwritten.Add(1) > 1
	select {
	case w.lines <- line:
	default:
		w.unwritten.Add(-1)
		w.dropped.Add(1)
		return len(text), nil
	}
	if !behind {
		select {
		case <-line.written:
		case <-time.After(logPatience):
		}
	}
	return len(text), nil
}

// drain gives a reader that is behind some time to catch up, before the program ends.
func (w *logWriter) drain() {
	for began := time.Now(); w.unwritten.Load() > 0 && time.Since(began) < logLastCall; {
		time.Sleep(10 * time.Millisecond)
	}
}

// copyTo runs for as long as the program does. Once it has caught up, it reports how many lines were dropped.
func (w *logWriter) copyTo(out io.Writer, report func(dropped int64)) {
	for line := range w.lines {
		_, _ = out.Write(line.text) // there is nowhere else to complain
		if len(w.lines) == 0 && w.dropped.Load() > 0 {
			report(w.dropped.Swap(0)) // while this line still counts, so that drain waits and Write does not
		}
		w.unwritten.Add(-1)
		close(line.written)
	}
}
