package node

import (
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/wire"
)

func TestAnUnfitProxyIsReplaceableOnlyByAFitNeighbourHoweverLateItHearsOfIt(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	c.tick(true)
	pinged := f.Now
	f.Now += 2 * time.Second
	c.onPong(2, &wire.Pong{Stamp: pinged})
	c.onPong(3, &wire.Pong{Stamp: pinged, Fit: true})
	if c.replaceable() {
		t.Error("an unfit neighbour or another region counted")
	}
	c.onPong(2, &wire.Pong{Stamp: pinged, Fit: true})
	if !c.replaceable() {
		t.Error("a late pong did not count")
	}
}

func TestAnUnfitProxyThatHearsNothingForASecondStaysReplaceable(t *testing.T) {
	f := newFixture()
	c := checkup{env: f.Env}
	c.tick(true)
	f.Now += 2 * time.Second
	c.onPong(2, &wire.Pong{Stamp: f.Now, Fit: true})
	f.Now += 1500 * time.Millisecond
	if !c.replaceable() {
		t.Error("it would be a relay again, just when it is furthest behind")
	}
	c.onPong(2, &wire.Pong{Stamp: f.Now})
	if c.replaceable() {
		t.Error("it has heard that its neighbour is no longer fit")
	}
}
