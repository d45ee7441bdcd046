package report

import (
	"fmt"
	"time"

	"github.com/halden-market/fletch/lab/workload"
)

// Backup is one that was taken during the play, and what became of it.
type Backup struct {
	// AtMs is when it began, from the start of the first phase.
	AtMs      Figure `json:"at_ms"`
	Seconds   Figure `json:"seconds"`
	Restarts  int    `json:"restarts"`
	Objects   int64  `json:"objects"`
	FollowUps int64  `json:"follow_ups"`
	Bytes     int64  `json:"bytes"`
	// CheckoutP99Ms is of the checkouts that were due while it ran, and CheckoutP99BeforeMs of
	// those in as long a time before.
	CheckoutP99Ms       Figure `json:"checkout_p99_ms"`
	CheckoutP99BeforeMs Figure `json:"checkout_p99_before_ms"`
	// OverlapMs is 0 if one instant parts the operations before the cut from those after it.
	OverlapMs Figure `json:"overlap_ms"`
	// Balanced is set if the books were checked. Those of allotments cannot be, while seats are on their way.
	Balanced bool `json:"balanced"`
	// RestoredInto counts the proxies of the cluster that it was restored into, if any.
	RestoredInto   int    `json:"restored_into,omitempty"`
	RestoreSeconds Figure `json:"restore_seconds,omitempty"`
}

func (b *Backup) String() string {
	text := fmt.Sprintf("a backup at %v s: %d objects and %d follow-ups in %v s, %d bytes, %d restarts; checkout p99 %v ms, and %v ms before; overlap %v ms\n",
		b.AtMs/1000, b.Objects, b.FollowUps, b.Seconds, b.Bytes, b.Restarts, b.CheckoutP99Ms, b.CheckoutP99BeforeMs, b.OverlapMs)
	if b.RestoredInto > 0 {
		text += fmt.Sprintf("  restored into %d proxies in %v s, and read back\n", b.RestoredInto, b.RestoreSeconds)
	}
	return text
}

// CheckoutP99 is as in a Phase, of the checkouts that were due within some time.
func CheckoutP99(samples []Sample, from, until time.Duration) Figure {
	var waits series
	for i := range samples {
		if s := &samples[i]; s.Class.Activity == workload.Buying && !s.Rejected && from <= s.Due && s.Due < until {
			waits = append(waits, s.Wait.ms())
		}
	}
	return waits.quantile(0.99)
}
