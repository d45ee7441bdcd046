package server

import (
	"testing"
	"time"
)

func TestWhileWorkIsAsideTheLoadIsReckonedFromTheRounds(t *testing.T) {
	var aside bool
	var rounds, waited, loadBefore time.Duration
	c := loadClock{aside: func() bool { return aside }, rounds: func() time.Duration { return rounds }}
	for i, step := range []struct {
		aside       bool
		waits, load time.Duration
	}{{false, 10, 110}, {true, 10, 1}, {true, 300, 3}, {false, 10, 1}, {false, 10, 110}} {
		aside = step.aside
		rounds++
		waited += step.waits
		ran, queued := c.read(100*rounds, waited)
		if load := ran + queued - loadBefore; load != step.load {
			t.Errorf("window %d has a load of %d, want %d", i, load, step.load)
		}
		loadBefore = ran + queued
	}
}
