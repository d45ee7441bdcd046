//go:build root

package main

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/halden-market/fletch/internal/knownbug"
)

var stress = flag.Bool("stress", false, "run the cases at full size")

const (
	brokenPair = "-regions osaka,tokyo,seoul,frankfurt -far 0.5 "
	neighbours = brokenPair + "-counters 500 -mix read,write,pair "
	twoRegions = brokenPair + "-counters 30 -mix read,write,visit "
	lostRegion = "-objects 50000 -mbit 20 -fault kill:tokyo -during 110s "

	deafToLargePackets = "large packets of one proxy"
)

// brief returns three short cases, with a limit for the waits.
func brief(limit string) map[string]string {
	briefly := "-before 2s -during 18s -limit " + limit + " "
	return map[string]string{
		"a brief cut between neighbours":             briefly + neighbours + "-fault cut:osaka-1:osaka-2",
		"large packets between two regions, briefly": briefly + twoRegions + "-fault mtu:osaka:tokyo",
		"a drain over narrow links":                  briefly + "-regions osaka,tokyo,seoul,frankfurt -objects 2000 -value 3000 -mbit 10 -fault drain:tokyo",
	}
}

// Every operation is answered while the fault lasts. No wait is judged.
func TestABadNetworkStopsNothing(t *testing.T) {
	runCases(t, brief("0"))
}

func TestABriefFaultCostsTenSecondsAtMost(t *testing.T) {
	needsStress(t)
	runCases(t, brief("10s"))
}

// needsStress also lets the tests start together, so that the longest does not come last.
func needsStress(t *testing.T) {
	if !*stress {
		t.Skip("`make stress` runs this")
	}
	t.Parallel()
}

func TestABadNetworkCostsTwoSecondsAtMost(t *testing.T) {
	needsStress(t)
	runCases(t, map[string]string{
		"a lost region":                      lostRegion,
		"a lost region, with BBR":            lostRegion + "-tcp bbr",
		"a lost region, with loss":           lostRegion + "-mbit 0 -loss 1",
		"a lost region, at 100 Mbit":         lostRegion + "-mbit 100",
		"a lost region, at 1,000 Mbit":       lostRegion + "-mbit 1000",
		"a lost region, with deep queues":    lostRegion + "-buffer 1s",
		"a drain":                            lostRegion + "-fault drain:tokyo",
		"a cut between neighbours":           neighbours + "-fault cut:osaka-1:osaka-2",
		"one way between neighbours":         neighbours + "-fault oneway:osaka-1:osaka-2",
		"a cut between two regions":          twoRegions + "-fault cut:osaka:tokyo",
		"large packets between two regions":  twoRegions + "-fault mtu:osaka:tokyo",
		deafToLargePackets:                   "-regions osaka,tokyo,seoul -mix write,pair,visit,read -far 0.5 -rate 300 -before 4s -during 25s -fault mtu:tokyo-1:all",
		"large writes":                       "-mbit 20 -far 0.5 -fault upload:osaka-1",
		"a drain, with loss and deep queues": "-regions osaka,tokyo,seoul,frankfurt -mix write,pair,visit -far 0.3 -objects 8000 -value 900 -before 4s -mbit 20 -loss 2 -buffer 1s -fault drain:tokyo",
	})
}

func TestLossAfterTenMinutesOfVisitsCostsTwoSecondsAtMost(t *testing.T) {
	needsStress(t)
	runCase(t, build(t), "-counters 30 -mix visit -rate 200 -before 10m -growth 1.2 -fault loss:1 -during 30s")
}

func build(t *testing.T) (program string) {
	program = filepath.Join(t.TempDir(), "network")
	if _, err := command(t.Context(), "go", "build", "-o", program, "."); err != nil {
		t.Fatal(err)
	}
	return program
}

func runCases(t *testing.T, cases map[string]string) {
	program := build(t)
	for name, flags := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if name == deafToLargePackets && knownbug.MayFail(t, 3010, `FAILED: an operation waited [23]\.\d+s\s+FAILED: exit status`) {
				return
			}
			runCase(t, program, flags)
		})
	}
}

func runCase(t *testing.T, program, flags string) {
	play := exec.CommandContext(t.Context(), program, strings.Fields("-fletch ../../bin/fletch "+flags)...)
	play.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	output, err := play.CombinedOutput()
	t.Logf("%s:\n%s", flags, output)
	if err != nil {
		t.Fatal(err)
	}
}
