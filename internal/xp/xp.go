// Package xp has the switches and counters of experiments. It is removed when they end.
package xp

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// On is set if counters are printed.
var On = os.Getenv("FLETCH_DEBUG") != ""

// Num is a setting.
func Num(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("XP_"+name), 64); err == nil {
		return v
	}
	return usual
}

// Ms is a setting in milliseconds.
func Ms(name string, usual float64) time.Duration { return time.Duration(Num(name, usual) * 1e6) }

var (
	mu    sync.Mutex
	sums  = map[string]float64{}
	means = map[string][2]float64{}
)

// Add counts.
func Add(name string, n float64) {
	if On {
		mu.Lock()
		sums[name] += n
		mu.Unlock()
	}
}

// Mean averages.
func Mean(name string, v float64) {
	if On {
		mu.Lock()
		m := means[name]
		means[name] = [2]float64{m[0] + v, m[1] + 1}
		mu.Unlock()
	}
}

// Names makes a name for each priority.
func Names(prefix string) [3]string { return [3]string{prefix + "H", prefix + "N", prefix + "L"} }

func field(path string, line, i int) float64 {
	b, err := os.ReadFile(path)
	if err != nil {
		return 0
	}
	lines := strings.Split(string(b), "\n")
	if line < 0 {
		line = slices.IndexFunc(lines, func(l string) bool { return strings.HasPrefix(l, "Tcp:") }) + 1
	}
	v, _ := strconv.ParseFloat(strings.Fields(lines[line])[i], 64)
	return v
}

// Print logs the counters each second.
func Print(more func() map[string]float64) {
	was := map[string]float64{}
	for On {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		now := more()
		now["usr"], now["sys"] = field("/proc/self/stat", 0, 13), field("/proc/self/stat", 0, 14)
		now["idle"], now["steal"] = field("/proc/stat", 0, 4), field("/proc/stat", 0, 8)
		now["opens"], now["in"], now["out"] = field("/proc/net/snmp", -1, 6), field("/proc/net/snmp", -1, 10), field("/proc/net/snmp", -1, 11)
		dev := "/sys/class/net/" + os.Getenv("XP_DEV") + "/statistics/"
		now["in"], now["out"], now["inKB"], now["outKB"] = field(dev+"rx_packets", 0, 0), field(dev+"tx_packets", 0, 0), field(dev+"rx_bytes", 0, 0)/1000, field(dev+"tx_bytes", 0, 0)/1000
		now["flt"] = field("/proc/self/stat", 0, 9)
		mu.Lock()
		for k, v := range now {
			sums[k] = v - was[k]
		}
		for k, m := range means {
			sums[k] = m[0] / m[1]
		}
		line := fmt.Sprint("DBG t=", time.Now().Unix())
		for _, k := range slices.Sorted(maps.Keys(sums)) {
			line += fmt.Sprintf(" %s=%.0f", k, sums[k])
		}
		clear(sums)
		clear(means)
		mu.Unlock()
		was = now
		fmt.Fprintln(os.Stderr, line)
	}
}
