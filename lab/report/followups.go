package report

import (
	"fmt"
	"math"
	"sort"
)

// FollowUps is how the calls went that procedures had scheduled.
type FollowUps struct {
	Scheduled int `json:"scheduled"`
	// DueInOneMinute is the most that fell due within any one minute.
	DueInOneMinute int `json:"due_in_one_minute"`
	// Ran includes those that were Rejected.
	Ran      int `json:"ran"`
	Rejected int `json:"rejected"`
	// A call is late by the time from when it was due until it ran, by the cluster's clock. Its
	// commit then takes a floor more. One that never ran is endlessly late.
	LateP50Ms     Figure  `json:"late_p50_ms"`
	LateP99Ms     Figure  `json:"late_p99_ms"`
	LateMaxMs     Figure  `json:"late_max_ms"`
	Within2sShare float64 `json:"within_2s_share"`
}

// Time takes how late each call was that ran, in milliseconds. Scheduled must be set.
func (f *FollowUps) Time(lateMs []float64) {
	f.Ran = len(lateMs)
	late := series(lateMs)
	for len(late) < f.Scheduled {
		late = append(late, math.Inf(1))
	}
	f.LateP50Ms, f.LateP99Ms, f.LateMaxMs = late.quantile(0.5), late.quantile(0.99), late.quantile(1)
	within := sort.Search(len(late), func(i int) bool { return late[i] > 2000 })
	f.Within2sShare = ratio(float64(within), float64(len(late)))
}

func (f *FollowUps) String() string {
	return fmt.Sprintf("follow-ups: %d scheduled, %d of them due within one minute; %d ran, %d of them rejected\n", f.Scheduled, f.DueInOneMinute, f.Ran, f.Rejected) +
		fmt.Sprintf("  late by %v ms at p50, %v at p99 and %v at most; %.3f%% within 2 s\n", f.LateP50Ms, f.LateP99Ms, f.LateMaxMs, 100*f.Within2sShare)
}
