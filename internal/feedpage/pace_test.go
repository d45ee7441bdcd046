package feedpage

import (
	"testing"

	"github.com/halden-market/fletch/internal/changefeed"
	"github.com/halden-market/fletch/internal/core/object"
)

// catchUp reads a long backlog for a minute, from keepers that are given up after two seconds. The consumer
// rests after each page. It returns the bytes a second.
func catchUp(roundTrip, rest object.Millis, bytesPerMs int) int {
	const length, patience = 60_000, 2000
	cursor, records, read := &changefeed.Cursor{}, make([]byte, changefeed.MaxPageBytes), 0
	for now := object.Millis(0); now < length; {
		bytes := Bytes(cursor.Pace, now)
		took := roundTrip + object.Millis(bytes/bytesPerMs)
		page := Page{Cursor: cursor, Unreached: []object.ShelfID{1}}
		if took < patience {
			page = Page{Cursor: cursor, More: true, Records: [][]byte{records[:bytes]}}
			read += bytes
		}
		made := now + min(took, patience)
		page.NotePace(now, made, bytes)
		now = made + rest
	}
	return read / (length / 1000)
}

func TestPagesGrowOverALongWayAndShrinkOverANarrowOne(t *testing.T) {
	if rate := catchUp(250, 0, 125_000); rate < 40e6 {
		t.Errorf("across 250 ms and 1,000 Mbit/s, a consumer reads %d bytes a second", rate)
	}
	if rate := catchUp(250, 0, 1250); rate < 0.8e6 {
		t.Errorf("across 250 ms and 10 Mbit/s, a consumer reads %d bytes a second", rate)
	}
}

func TestAConsumerThatRestsAfterEachPageGetsNoSmallerOnes(t *testing.T) {
	if rate := catchUp(250, 2000, 125_000); rate < usualPageBytes*2/5 {
		t.Errorf("it reads %d bytes a second", rate)
	}
}

func TestTheCursorOfAConsumerThatHasCaughtUpStaysTheSame(t *testing.T) {
	page := Page{Cursor: &changefeed.Cursor{Pace: changefeed.Pace{Asked: 1, Bytes: changefeed.MaxPageBytes, Full: true}}}
	if page.NotePace(2, 2, changefeed.MaxPageBytes); page.Cursor.Pace != (changefeed.Pace{}) || Bytes(page.Cursor.Pace, 3) != usualPageBytes {
		t.Errorf("its pace is %+v", page.Cursor.Pace)
	}
}
