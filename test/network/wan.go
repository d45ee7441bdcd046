//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/halden-market/fletch/internal/world"
)

// clientsIndex stands in a host's index for the clients, who are in this program's own namespace and near every proxy.
const clientsIndex = 254

// host is a network namespace, with the address 10.99.0.index.
type host struct {
	name, region string
	index        int
	tun          *os.File
	tasks        chan func() // for a thread in the namespace
}

func (h *host) addr(port int) string { return fmt.Sprintf("10.99.0.%d:%d", h.index, port) }

func (h *host) is(name string) bool { return name == h.name || name == h.region || name == "all" }

func (h *host) inside(task func() error) error {
	done := make(chan error)
	h.tasks <- func() { done <- task() }
	return <-done
}

// weather is what the network does to packets. Only drop applies within a region.
type weather struct {
	mbit, loss float64
	buffer     time.Duration
	drop       func(from, to *host, packet []byte) bool
}

// wan is the network between the hosts.
type wan struct {
	hosts   []*host
	links   map[[2]string]*link
	clients *os.File
	weather atomic.Pointer[weather]
	// carried counts the packets between regions, and late those that this program delivered over 50 ms late.
	carried, late atomic.Int64
}

// link is one direction between two regions.
type link struct {
	delay time.Duration
	line  chan flight
	bytes atomic.Int64

	mu   sync.Mutex
	free time.Time // when its queue will be empty
}

type flight struct {
	due    time.Time
	to     *host
	packet []byte
}

func newWAN(ctx context.Context, regions []string, hostsEach int, tcp string) (w *wan, err error) {
	w = &wan{links: map[[2]string]*link{}}
	w.weather.Store(&weather{})
	if w.clients, err = openTun(ctx, clientsIndex, tcp); err != nil {
		return nil, err
	}
	for _, region := range regions {
		for _, other := range regions {
			l := &link{delay: world.Between(region, other) / 2, line: make(chan flight, 1<<16)}
			w.links[[2]string{region, other}] = l
			go w.deliver(l)
		}
		for i := range hostsEach {
			if err := w.addHost(ctx, fmt.Sprint(region, "-", i+1), region, tcp); err != nil {
				return nil, err
			}
		}
	}
	go w.carry(nil, w.clients)
	for _, h := range w.hosts {
		go w.carry(h, h.tun)
	}
	return w, nil
}

func (w *wan) addHost(ctx context.Context, name, region, tcp string) error {
	h := &host{name: name, region: region, index: len(w.hosts) + 1, tasks: make(chan func())}
	w.hosts = append(w.hosts, h)
	go func() {
		runtime.LockOSThread()
		for task := range h.tasks {
			task()
		}
	}()
	return h.inside(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			h.tun, err = openTun(ctx, h.index, tcp)
		}
		return err
	})
}

func openTun(ctx context.Context, index int, tcp string) (*os.File, error) {
	request, err := unix.NewIfreq("wan")
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, err
	}
	_, err = command(ctx, "sh", "-ec", `ip link set lo up; ip addr add "10.99.0.$0/24" dev wan; ip link set wan txqueuelen 20000 up
		echo "$1" > /proc/sys/net/ipv4/tcp_congestion_control`, fmt.Sprint(index), tcp)
	return os.NewFile(uintptr(fd), "tun"), err
}

// carry takes the packets of one host, or if that is nil, of the clients.
func (w *wan) carry(from *host, tun *os.File) {
	const lastByteOfDestination, throughPorts = 19, 24
	for buf := make([]byte, 2000); ; {
		n, err := tun.Read(buf)
		switch packet, to := buf[:n], int(buf[lastByteOfDestination]); {
		case err != nil:
			return
		case n < throughPorts || packet[0]>>4 != 4:
		case to == clientsIndex:
			_, _ = w.clients.Write(packet)
		case to >= 1 && to <= len(w.hosts):
			w.send(from, w.hosts[to-1], packet)
		}
	}
}

func (w *wan) send(from, to *host, packet []byte) {
	weather := w.weather.Load()
	if from != nil && weather.drop != nil && weather.drop(from, to, packet) {
		return
	}
	if from == nil || from.region == to.region {
		_, _ = to.tun.Write(packet)
		return
	}
	l := w.links[[2]string{from.region, to.region}]
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.free.Before(now) {
		l.free = now
	}
	if rand.Float64()*100 < weather.loss || weather.mbit > 0 && l.free.Sub(now) > weather.buffer {
		return
	}
	if weather.mbit > 0 {
		l.free = l.free.Add(time.Duration(float64(len(packet)) * 8000 / weather.mbit))
	}
	l.bytes.Add(int64(len(packet)))
	l.line <- flight{l.free.Add(l.delay), to, slices.Clone(packet)}
}

func (w *wan) deliver(l *link) {
	for f := range l.line {
		time.Sleep(time.Until(f.due))
		w.carried.Add(1)
		if time.Since(f.due) > 50*time.Millisecond {
			w.late.Add(1)
		}
		_, _ = f.to.tun.Write(f.packet)
	}
}

// traffic is the Mbit/s of all links and of the busiest, over the time since the last call.
func (w *wan) traffic(since time.Duration) (total, busiest float64) {
	for _, l := range w.links {
		speed := float64(l.bytes.Swap(0)) * 8e-6 / since.Seconds()
		total += speed
		busiest = max(busiest, speed)
	}
	return total, busiest
}
