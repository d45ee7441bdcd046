package report

import (
	"math"
	"slices"
	"strings"

	"github.com/halden-market/fletch/lab/workload"
)

// Digest is the figures of a report that the targets speak of, small enough to
// keep many runs in one file, a line each.
type Digest struct {
	Workload string `json:"workload"`
	// Shop is left out for the exact shop.
	Shop       string        `json:"shop,omitempty"`
	OK         bool          `json:"ok"`
	CheckedOps int           `json:"checked_ops"`
	Phases     []PhaseDigest `json:"phases"`
	Sales      []Sale        `json:"sales,omitempty"`
}

// PhaseDigest leaves out the counts that are 0.
type PhaseDigest struct {
	Phase          int    `json:"phase"`
	AnsweredPerS   Figure `json:"answered_per_s"`
	SaleWritesPerS Figure `json:"sale_writes_per_s,omitempty"`
	Unanswered     int    `json:"unanswered,omitempty"`
	Throttled      int    `json:"throttled_429,omitempty"`
	HeldBack       int    `json:"held_back,omitempty"`
	Elections      int    `json:"elections,omitempty"`
	CPUUsPerOp     Figure `json:"cpu_us_per_op"`
	MaxRSSMB       Figure `json:"max_rss_mb"`
	LateP99Ms      Figure `json:"late_p99_ms"`
	CheckoutP99Ms  Figure `json:"checkout_p99_ms"`
	// Floors has the p50 and p99 of regional checkouts.
	Floors [2]Figure `json:"floors"`
	// SaleFloors has the same of a sale's checkouts and holds, by the floors of their shoppers' own regions.
	SaleFloors map[string][2]Figure `json:"sale_regional_floors,omitempty"`
	// Ms has the p50, p99, p99.9 and longest wait of each class that has a target.
	Ms map[string][]Figure `json:"ms"`
}

// Digest keeps the phases with the given numbers, or all if there are none.
func (r *Report) Digest(phases []int) Digest {
	d := Digest{Workload: r.Run.Workload, OK: r.OK, CheckedOps: r.CheckedOps, Sales: r.Sales}
	if r.Run.Shop != workload.Exact {
		d.Shop = r.Run.Shop
	}
	for i := range r.Phases {
		if len(phases) == 0 || slices.Contains(phases, i+1) {
			d.Phases = append(d.Phases, r.Phases[i].digest(i+1))
		}
	}
	return d
}

func (p *Phase) digest(number int) PhaseDigest {
	d := PhaseDigest{
		Phase: number, AnsweredPerS: p.AnsweredPerS.round(0), Unanswered: p.Unanswered, Throttled: p.Throttled,
		HeldBack: p.HeldBack, Elections: p.Elections, CPUUsPerOp: p.CPUUsPerOp.round(0), MaxRSSMB: p.MaxRSSMB.round(0),
		LateP99Ms: p.Lateness.P99.round(1), Ms: map[string][]Figure{}, SaleFloors: map[string][2]Figure{}, CheckoutP99Ms: p.CheckoutP99Ms.round(1),
	}
	for name, c := range p.Classes {
		if strings.HasPrefix(name, "sale_") {
			d.SaleWritesPerS += c.WritesPerS.round(0)
		}
		if name == "sale_checkout" || name == "sale_hold" {
			d.SaleFloors[name] = [2]Figure{c.P50RegionalFloors.round(2), c.P99RegionalFloors.round(2)}
		}
		if name == "regional_checkout" {
			d.Floors = [2]Figure{c.P50Floors.round(2), c.P99Floors.round(2)}
		}
		if name == "remote_checkout" || !strings.HasPrefix(name, "remote_") && !strings.HasSuffix(name, "_other") {
			d.Ms[name] = []Figure{c.P50Ms.round(1), c.P99Ms.round(1), c.P999Ms.round(0), c.MaxMs.round(0)}
		}
	}
	return d
}

func (f Figure) round(decimals int) Figure {
	return Figure(math.Round(float64(f)*math.Pow10(decimals)) / math.Pow10(decimals))
}
