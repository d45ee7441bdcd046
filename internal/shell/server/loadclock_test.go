package server

import (
	"testing"
	"time"
)

func TestWhileWorkIsAsideTheLoadIsReckonedFromTheRounds(t *testing.T) {
	var aside bool
	var rounds, loadBefore time.Duration
	c := loadClock{aside: func() bool { return aside }, rounds: func() time.Duration { return rounds }}
	for i, step := range []struct {
		aside bool
		load  time.Duration
	}{{false, 110}, {true, roundsPart}, {true, roundsPart}, {false, roundsPart}, {false, 110}} {
		aside = step.aside
		rounds++
		ran, queued := c.read(100*rounds, 10*rounds)
		if load := ran + queued - loadBefore; load != step.load {
			t.Errorf("window %d has a load of %d, want %d", i, load, step.load)
		}
		loadBefore = ran + queued
	}
}
