//go:build linux

// Command network plays a load on real proxies while the network between them is narrow, lossy or broken.
//
// Each proxy gets a network namespace with a TUN device, and this program is the network between them. It delays,
// queues and drops IP packets, so the kernel's TCP sees real round trips and real loss. Every write adds 1
// to counters and returns them, so a lost, doubled or stale value shows. It needs root and iproute2.
//
//	go run -C test ./network -fletch ../bin/fletch -fault cut:osaka-1:osaka-2
//
// The cases that must pass are in network_test.go.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"
)

type options struct {
	program, regions, initFlags, mix, tcp, fault, objectsIn string
	proxies, objects, valueSize, counters                   int
	rate, far, mbit, loss, growth                           float64
	buffer, before, during, limit, step                     time.Duration
}

func parseFlags() (o options) {
	flag.StringVar(&o.program, "fletch", "bin/fletch", "the program to test")
	flag.StringVar(&o.regions, "regions", "osaka,tokyo,seoul,frankfurt,virginia", "regions of world.json")
	flag.IntVar(&o.proxies, "proxies", 2, "proxies in each region")
	flag.StringVar(&o.initFlags, "init", "", "more flags for fletch init")
	flag.IntVar(&o.objects, "objects", 0, "idle objects for each shelf")
	flag.StringVar(&o.objectsIn, "objects-in", "all", "the region whose shelves get those")
	flag.IntVar(&o.valueSize, "value", 200, "bytes in each of those")
	flag.IntVar(&o.counters, "counters", 100, "counters in each region")
	flag.Float64Var(&o.rate, "rate", 100, "operations a second, open loop")
	flag.StringVar(&o.mix, "mix", "write,read", "drawn evenly: read, write (one counter), pair (two of one region), visit (one, and a busy object of another region)")
	flag.Float64Var(&o.far, "far", 0, "share of operations that come from any proxy, and not from their counter's region")
	flag.Float64Var(&o.mbit, "mbit", 0, "Mbit/s from each region to each other, once the objects are loaded; 0 is no limit")
	flag.DurationVar(&o.buffer, "buffer", 100*time.Millisecond, "the queue of such a link")
	flag.Float64Var(&o.loss, "loss", 0, "percent of packets lost between regions, once the objects are loaded")
	flag.StringVar(&o.tcp, "tcp", "reno", "congestion control. Reno is in every kernel, and backs off on loss as CUBIC does")
	flag.DurationVar(&o.before, "before", 10*time.Second, "load before the fault")
	flag.DurationVar(&o.during, "during", 40*time.Second, "load during the fault. The network is then mended, and clients finish")
	flag.StringVar(&o.fault, "fault", "none", "none, loss:PERCENT, kill:A, drain:REGION, upload:A (eight puts of 200 kB at a time), cut:A:B, oneway:A:B, "+
		"mtu:A:B (packets over 1,400 bytes vanish), flows:A:B (a quarter of TCP connections vanish). A and B: a proxy, a region or all")
	flag.DurationVar(&o.limit, "limit", 2*time.Second, "fail if an operation waits longer. With 0 the network is mended only once all have been answered, however long they wait")
	flag.Float64Var(&o.growth, "growth", 0, "fail if traffic between regions grows by more than this factor before the fault")
	flag.DurationVar(&o.step, "step", 10*time.Second, "the time for each line of the table")
	flag.Parse()
	return o
}

// isolated is set in the environment of the copy that runs in a namespace of its own.
const isolated = "FLETCH_NETWORK_ISOLATED"

func main() {
	o := parseFlags()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if os.Getenv(isolated) == "" {
		err = runIsolated(ctx)
	} else {
		err = run(ctx, o)
	}
	stop()
	if err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func runIsolated(ctx context.Context) error {
	runtime.LockOSThread() // whose end would otherwise signal the copy
	self := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	self.Env = append(os.Environ(), isolated+"=1")
	self.Stdout, self.Stderr = os.Stdout, os.Stderr
	self.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM}
	self.Cancel = func() error { return self.Process.Signal(syscall.SIGTERM) }
	return self.Run()
}

func run(ctx context.Context, o options) error {
	dir, err := os.MkdirTemp("", "fletch-network")
	if err != nil {
		return err
	}
	c := &cluster{options: o, dir: dir, regions: strings.Split(o.regions, ",")}
	defer c.stop()
	if err := c.start(ctx); err != nil {
		return fmt.Errorf("setting up: %w", err)
	}
	fmt.Printf("%d proxies are loaded. Playing for %v.\n", len(c.proxies), o.before+o.during)
	played, err := play(ctx, c)
	if err != nil {
		return err
	}
	played.print(c)
	ended := time.Now()
	if err := errors.Join(played.judge(o), c.awaitRepair(ctx)); err != nil {
		c.printLogs()
		return err
	}
	fmt.Printf("OK, and all was repaired %.0f s later.\n", time.Since(ended).Seconds())
	return nil
}

func command(ctx context.Context, name string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, name, args...).Output()
	if failed, is := errors.AsType[*exec.ExitError](err); is {
		err = fmt.Errorf("%s %s: %s", name, args[0], failed.Stderr)
	}
	return out, err
}
