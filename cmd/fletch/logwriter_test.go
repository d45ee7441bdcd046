package main

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledLogHoldsUpOneLineAndCountsThoseItDrops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w, reported := newLogWriter(), make(chan int64, 1)
		defer close(w.lines)
		go w.copyTo(pipe, func(dropped int64) { reported <- dropped })
		began := time.Now()
		for range 1 + logBacklog + 7 {
			_, _ = w.Write([]byte("\n"))
		}
		if waited := time.Since(began); waited != logPatience {
			t.Errorf("the proxy has waited for %v", waited)
		}
		if _, err := io.CopyN(io.Discard, reader, 1+logBacklog); err != nil {
			t.Fatal(err)
		}
		if dropped := <-reported; dropped != 7 {
			t.Errorf("%d lines are said to be dropped", dropped)
		}
	})
}
