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

func TestAnExitWaitsForASlowLogButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := newLogWriter()
		defer close(w.lines)
		go w.copyTo(pipe, nil)
		for range 3 {
			_, _ = w.Write([]byte("\n"))
		}
		if w.drain(); w.unwritten.Load() != 3 {
			t.Fatal("the log has not stalled")
		}
		time.AfterFunc(logLastCall/2, func() { _, _ = io.CopyN(io.Discard, reader, 3) })
		if w.drain(); w.unwritten.Load() != 0 {
			t.Error("lines are left")
		}
	})
}

func TestTheLogIsNotDrainedBeforeItHasReportedItsDrops(t *testing.T) {
	w, pending := newLogWriter(), make(chan int64)
	defer close(w.lines)
	for range logBacklog + 1 {
		_, _ = w.Write([]byte("\n"))
	}
	go w.copyTo(io.Discard, func(int64) { pending <- w.unwritten.Load() })
	if <-pending == 0 {
		t.Error("an exit would not have waited for the report")
	}
}
