//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

func (r *record) slowest() *operation {
	return slices.MaxFunc(r.played, func(a, b *operation) int { return cmp.Compare(a.wait(), b.wait()) })
}

func (r *record) print(c *cluster) {
	step := c.options.step
	fmt.Println("begun at   median  slowest 1%   slowest | Mbit/s: all links, busiest | short shelves, objects to move")
	for i, s := range r.samples {
		var waits []float64
		for _, o := range r.played {
			if int(o.start/step) == i {
				waits = append(waits, o.wait().Seconds())
			}
		}
		slices.Sort(waits)
		if n := len(waits); n > 0 {
			fmt.Printf("%6.0f s %6.2f s %9.2f s %7.2f s | %17.1f %8.1f | %13d %16d\n",
				step.Seconds()*float64(i), waits[n/2], waits[n*99/100], waits[n-1], s.total, s.busiest, s.short, s.retiring)
		}
	}
	fmt.Printf("The longest wait was %.2f s: %v.\nIn the logs:", r.slowest().wait().Seconds(), r.slowest())
	logs := c.logs()
	for _, line := range []string{"planned=false", "lost the quorum", "link lost", "a snapshot was not sent", "unfit"} {
		fmt.Printf(" %q %d;", line, strings.Count(logs, line))
	}
	fmt.Printf("\nThis program delivered %.2f%% of packets over 50 ms late. If that is much, it needs more cores.\n", 100*float64(c.wan.late.Load())/float64(c.wan.carried.Load()))
	for _, warning := range r.status.Warnings {
		fmt.Println("The status warned:", warning.Problem)
	}
}

func (r *record) judge(o options) error {
	history := slices.Concat(r.played, r.lastReads)
	problems := []error{checkAnswers(history)}
	if i := slices.IndexFunc(history, func(op *operation) bool { return op.values == nil }); i >= 0 {
		problems = append(problems, fmt.Errorf("operations were left without an answer, such as %v", history[i]))
	}
	if wait := r.slowest().wait(); o.limit > 0 && wait > o.limit {
		problems = append(problems, fmt.Errorf("an operation waited %v", wait))
	}
	if o.growth > 0 {
		if factor := r.samples[o.before/o.step-1].total / r.samples[0].total; factor > o.growth {
			problems = append(problems, fmt.Errorf("at a constant load, traffic between regions grew %.2f times", factor))
		}
	}
	if !parseFault(o.fault).namedIn(r.status) {
		problems = append(problems, errors.New("the status does not name the broken pair"))
	}
	return errors.Join(problems...)
}

// checkAnswers takes operations in the order of their starts.
func checkAnswers(history []*operation) error {
	byKey := map[string][]*operation{}
	for _, o := range history {
		for _, key := range o.keys {
			byKey[key] = append(byKey[key], o)
		}
	}
	for key, ops := range byKey {
		if err := checkCounter(key, ops); err != nil {
			return err
		}
	}
	return nil
}

// checkCounter holds a counter's history to this: no two writes return one value, no answer is older
// than one that had ended before it began, and none counts more writes than had been sent.
func checkCounter(key string, ops []*operation) error {
	value := func(o *operation) int { return o.values[slices.Index(o.keys, key)] }
	var sent []time.Duration
	for _, o := range ops {
		if o.kind != "read" {
			sent = append(sent, o.start)
		}
	}
	ops = slices.DeleteFunc(ops, func(o *operation) bool { return o.values == nil })
	ended := slices.SortedFunc(slices.Values(ops), func(a, b *operation) int { return cmp.Compare(a.end, b.end) })
	seen, newest := map[int]bool{}, 0
	for _, o := range ops {
		for ; ended[0].end < o.start; ended = ended[1:] {
			newest = max(newest, value(ended[0]))
		}
		v, write := value(o), o.kind != "read"
		if most, _ := slices.BinarySearch(sent, o.end); v > most || v < newest || write && (v == newest || seen[v]) {
			return fmt.Errorf("a WRONG ANSWER for %s: %v, after %d was seen, with %d writes sent", key, o, newest, most)
		}
		seen[v] = seen[v] || write
	}
	return nil
}
