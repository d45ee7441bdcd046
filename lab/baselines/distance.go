package baselines

import (
	"bytes"
	"cmp"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
)

// BestLeader is the region, of the first n, where one leader gives the shortest
// wait to the writes of the farthest region, and of equals to those of all.
func BestLeader(n int) int {
	type place struct {
		region     int
		worst, sum time.Duration
	}
	var places []place
	for leader := range n {
		p := place{region: leader}
		for from := range n {
			wait := world.RTT(from, leader) + commitTime(leader, n)
			p.worst = max(p.worst, wait)
			p.sum = p.sum + wait
		}
		places = append(places, p)
	}
	return slices.MinFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(a.worst, b.worst), cmp.Compare(a.sum, b.sum))
	}).region
}

// commitTime is the round trip to the nearest other region of the first n.
func commitTime(region, n int) time.Duration {
	if n < 2 {
		return 0
	}
	return world.RTT(region, world.ByDistance(region, n)[0])
}

// travel does something in another region: the request takes half a round trip
// to get there, and the answer the other half.
func travel(from, to int, there func() object.Outcome) object.Outcome {
	cross(from, to)
	outcome := there()
	cross(to, from)
	return outcome
}

// everywhere stands for a region that is no distance from any other.
const everywhere = -1

// cross takes as long as a message from one region to another.
func cross(from, to int) {
	if from != everywhere && to != everywhere {
		sleepUntil(time.Now().Add(world.RTT(from, to) / 2))
	}
}

// sleepUntil leaves the last millisecond to the kernel, since Go's timers can be
// that late, which would count against the baseline.
func sleepUntil(t time.Time) {
	time.Sleep(time.Until(t.Add(-time.Millisecond)))
	for left := time.Until(t); left > 0; left = time.Until(t) {
		span := syscall.NsecToTimespec(int64(left))
		_ = syscall.Nanosleep(&span, nil) // if interrupted, go round again
	}
}

// relay is a long cable in front of a server: it delays both directions of each
// connection, and does not limit their bandwidth.
type relay struct {
	net.Listener
}

// roundTrip gives a connection's round trip from something that its client sent,
// and says whether that is final.
type roundTrip func(sent []byte) (rtt time.Duration, final bool)

func (r relay) serve(target string, rtt roundTrip) {
	for {
		client, err := r.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", target)
		if err != nil {
			_ = client.Close()
			continue
		}
		var delay atomic.Int64
		final := false
		go carry(client, server, func([]byte) time.Duration { return time.Duration(delay.Load()) })
		go carry(server, client, func(sent []byte) time.Duration {
			if !final {
				var whole time.Duration
				whole, final = rtt(sent)
				delay.Store(int64(whole / 2))
			}
			return time.Duration(delay.Load())
		})
	}
}

func carry(to, from net.Conn, delay func([]byte) time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	cable := make(chan packet, 1<<14)
	defer close(cable)
	go func() {
		defer func() { _ = to.Close() }()
		for p := range cable {
			sleepUntil(p.due)
			if _, err := to.Write(p.data); err != nil {
				_ = from.Close()
			}
		}
	}()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		cable <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay(buffer[:n]))}
	}
}
