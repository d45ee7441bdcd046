package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Fault is something done to the cluster during a phase.
type Fault struct {
	At     float64  `json:"at"`
	Do     Action   `json:"do"`
	Target Target   `json:"target"`
	For    *float64 `json:"for,omitempty"` // never undone when left out
	Ms     float64  `json:"ms,omitempty"`
}

// Action is what a fault does.
type Action string

// The actions.
const (
	Kill     Action = "kill"
	Wipe     Action = "wipe"     // comes back with an empty disk
	Rollback Action = "rollback" // comes back with an old one, as from a snapshot of the whole disk
	Restore  Action = "restore"  // comes back with copies of its old files, which it can tell
	Pause    Action = "pause"
	Isolate  Action = "isolate" // as a group, from other proxies
	Slow     Action = "slow"    // adds Ms to all that it sends to proxies
	Stutter  Action = "stutter" // is stopped for Ms of every StutterPeriod
	Leave    Action = "leave"
	Join     Action = "join"
)

// StutterPeriod is how often a target of Stutter is stopped.
const StutterPeriod = 100 * time.Millisecond

func (f Fault) check() error {
	switch {
	case !slices.Contains([]Action{Kill, Wipe, Rollback, Restore, Pause, Isolate, Slow, Stutter, Leave, Join}, f.Do):
		return fmt.Errorf("cannot do %q: try kill, wipe, rollback, restore, pause, isolate, slow, stutter, leave or join", f.Do)
	case f.At < 0 || f.For != nil && *f.For < 0:
		return errors.New("times cannot be negative")
	case f.Do == Slow && f.Ms <= 0:
		return errors.New("slow needs ms")
	case f.Do == Stutter && (f.Ms <= 0 || f.Delay() >= StutterPeriod):
		return errors.New("stutter needs ms, below 100")
	}
	_, err := f.Target.Parse()
	return err
}

// NeedsOldDisk reports whether its target's disk must have been copied.
func (f Fault) NeedsOldDisk() bool { return f.Do == Rollback || f.Do == Restore }

// Delay is Ms as a duration.
func (f Fault) Delay() time.Duration { return seconds(f.Ms / 1000) }

// Lasts is how long until the fault is undone, if it ever is.
func (f Fault) Lasts() (time.Duration, bool) {
	if f.For == nil {
		return 0, false
	}
	return seconds(*f.For), true
}

// Target says which proxies a fault hits, such as "random:10%".
type Target string

// Aim is a parsed Target.
type Aim struct {
	By      Selector
	Number  float64 // a count, a percentage or an event
	Percent bool
}

// Selector is a way to choose proxies.
type Selector string

// The selectors.
const (
	Random        Selector = "random"
	RandomRegion  Selector = "region"
	RegionOfEvent Selector = "region-of-event"
	HolderOfEvent Selector = "holder-of-event"
	Root          Selector = "root"
)

// Parse checks a target.
func (t Target) Parse() (Aim, error) {
	by, rest, _ := strings.Cut(string(t), ":")
	aim := Aim{By: Selector(by)}
	switch aim.By {
	case Root, RandomRegion:
		if t == "root" || t == "region:random" {
			return aim, nil
		}
	case Random, RegionOfEvent, HolderOfEvent:
		if aim.By == Random {
			rest, aim.Percent = strings.CutSuffix(rest, "%")
		}
		n, err := strconv.ParseFloat(rest, 64)
		aim.Number = n
		if err == nil && n >= 0 && n <= math.MaxInt32 && (aim.Percent || n == math.Trunc(n)) {
			return aim, nil
		}
	}
	return aim, fmt.Errorf("bad target %q: try random:N, random:P%%, region:random, region-of-event:E, holder-of-event:E or root", t)
}

// Count is how many proxies a Random aim chooses, given the starting fleet.
func (a Aim) Count(fleet int) int {
	if a.Percent {
		return max(1, int(math.Round(a.Number*float64(fleet)/100)))
	}
	return int(a.Number)
}

// Timed is a fault with its time from the start of the first phase.
type Timed struct {
	Fault
	When time.Duration
}

// Faults lists the faults of all phases, in order of time.
func (w *Workload) Faults() []Timed {
	var all []Timed
	for i, p := range w.Phases {
		for _, f := range p.Faults {
			all = append(all, Timed{f, w.Start(i) + seconds(f.At)})
		}
	}
	slices.SortStableFunc(all, func(a, b Timed) int { return cmp.Compare(a.When, b.When) })
	return all
}
