package flow

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// share has some senders use one link for a minute. It returns how much of the link they used in the second half, and its longest queue then.
func share(senders int, bytesPerSecond float64, roundTrip time.Duration) (used float64, queue time.Duration) {
	type piece struct {
		window     *Window
		bytes      int
		sent, back time.Duration
	}
	const length = time.Minute
	var flying []piece
	var now, free, busy time.Duration
	fill := func(w *Window) {
		for w.Room() > 0 {
			bytes := w.Size() / 8
			took := time.Duration(float64(bytes) / bytesPerSecond * 1e9)
			if now > length/2 {
				queue = max(queue, free-now)
				busy += took
			}
			free = max(free, now) + took
			w.Sent(bytes)
			flying = append(flying, piece{w, bytes, now, free + roundTrip})
		}
	}
	for started := 0; now < length; flying = flying[1:] {
		if started < senders && now >= time.Duration(started)*3*time.Second {
			started++
			fill(new(Over(roundTrip)))
		}
		p := flying[0]
		now = p.back
		p.window.Confirmed(p.bytes, now-p.sent)
		fill(p.window)
	}
	return float64(busy) / float64(length/2), queue
}

func TestSendersFillAnyLinkAndKeepItsQueueShort(t *testing.T) {
	for _, senders := range []int{1, 5} {
		for _, mbit := range []float64{20, 200} {
			for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 250 * time.Millisecond} {
				t.Run(fmt.Sprint(senders, " at ", mbit, " over ", roundTrip), func(t *testing.T) {
					if used, queue := share(senders, mbit*1e6/8, roundTrip); used < 0.9 || queue > 2*Target {
						t.Errorf("they use %.2f of it, with a queue of up to %v", used, queue)
					}
				})
			}
		}
	}
}

func TestAWindowOpensAgainOverAWayThatHasBecomeLonger(t *testing.T) {
	w := Over(20 * time.Millisecond)
	for trips := 0; w.Size() < Most; trips++ {
		bytes := w.Room()
		w.Sent(bytes)
		w.Confirmed(bytes, 120*time.Millisecond)
		if trips > 500 {
			t.Fatalf("after a minute its size is %d", w.Size())
		}
	}
}

func TestStepsThatAreNeverConfirmedDoNotStopTheirSender(t *testing.T) {
	var s Steps
	s.Sent(1, s.Room(time.Second), time.Second)
	if early, late := s.Room(2*time.Second), s.Room(2*time.Second+Patience); early != 0 || late != Least {
		t.Errorf("there is room for %d bytes, and later for %d", early, late)
	}
}

func TestAWindowOpensOnAnEmptyLinkBetweenBusyMachines(t *testing.T) {
	w, random := ThroughLogs().window, rand.New(rand.NewPCG(1, 2))
	w.base = 150 * time.Millisecond
	w.Lost() // as after any idle time
	for trips := 0; w.Size() < Most; trips++ {
		piece := w.Room() / 3
		w.Sent(3 * piece)
		for range 3 {
			w.Confirmed(piece, time.Duration(150+random.IntN(100))*time.Millisecond)
		}
		if trips > 20 {
			t.Fatalf("after 20 round trips its size is %d", w.Size())
		}
	}
}

// Bug 3011. A router drops what exceeds its buffer, so a full link shows a queue that swings within the allowance for noise.
func TestGivesThatHaveFilledALinkGrowOnlyGently(t *testing.T) {
	const base = 160 * time.Millisecond
	w, random := ToTaker().window, rand.New(rand.NewPCG(1, 2))
	trip := func(queue func() time.Duration) {
		piece := w.Room() / 4
		w.Sent(4 * piece)
		for range 4 {
			w.Confirmed(piece, base+queue())
		}
	}
	for w.Size() < 500<<10 {
		trip(func() time.Duration { return 0 })
	}
	trip(func() time.Duration { return 400 * time.Millisecond })
	first := w.Size()
	for range 12 {
		before := w.Size()
		trip(func() time.Duration { return time.Duration(random.IntN(100)) * time.Millisecond })
		if w.Size() > before*6/5 {
			t.Fatalf("in one round trip it has grown from %d bytes to %d", before, w.Size())
		}
	}
	if w.Size() < 2*first {
		t.Errorf("it has only grown from %d bytes to %d", first, w.Size())
	}
}
