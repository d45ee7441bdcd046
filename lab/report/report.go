// Package report turns the measurements of a run into its report. Percentiles
// are exact, over every operation, and one that was never answered counts as an
// endless wait.
package report

import (
	"cmp"
	"encoding/json"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/lab/invariants"
	"github.com/halden-market/fletch/lab/workload"
)

// Report is the outcome of a run. lab/README.md explains each field.
type Report struct {
	// GeneratorLate is empty if the load was sent on time. It comes first, so that no reader misses it.
	GeneratorLate string   `json:"generator_late,omitempty"`
	OK            bool     `json:"ok"`
	Violations    []string `json:"violations"`
	CheckedOps    int      `json:"checked_ops"`
	UnknownOps    int      `json:"unknown_ops"`
	// Warnings say where the measurement fell short. They break no promise.
	Warnings []string `json:"warnings"`
	Run      Run      `json:"run"`
	Phases   []Phase  `json:"phases"`
	Faults   []Fault  `json:"faults"`
	// FollowUps is nil if no call was scheduled.
	FollowUps *FollowUps `json:"follow_ups,omitempty"`
	// Backup is nil unless one was taken.
	Backup *Backup `json:"backup,omitempty"`
	// Feed is nil unless there was one.
	Feed *Feed `json:"feed,omitempty"`
	// Idle is nil unless there were idle shoppers.
	Idle *Idle `json:"idle,omitempty"`
	// Sales is missing if the history was not checked.
	Sales []Sale `json:"sales,omitempty"`
	// Failures are the attempts of the whole run that had to be made again.
	Failures []Failure `json:"failed_attempts"`
}

// Begin makes the report of a run that starts now.
func Begin(l *workload.Layout, generators int) *Report {
	return &Report{
		Violations: []string{}, Warnings: []string{}, Faults: []Fault{}, Failures: []Failure{},
		Run: Run{
			Workload: l.Name, Seed: l.Seed, Regions: l.Regions, Proxies: l.Proxies, Objects: l.Objects(),
			Started: time.Now().UTC().Truncate(time.Second), Commit: Commit(), Args: os.Args[1:], Machine: ThisMachine(),
			Shop: l.Shop(), ShoppersTokens: l.Users, Allotments: l.Allotments, Generators: generators, StageSeconds: map[string]Figure{},
		},
	}
}

// Sale is what had become of the seats of a sale's blocks by the end of the run.
type Sale struct {
	Event int `json:"event"`
	Seats int `json:"seats"`
	Sold  int `json:"sold"`
	Held  int `json:"held"`
	// SoldOutAnswers counts the times that a buyer heard "sold out". Each was checked.
	SoldOutAnswers int `json:"sold_out_answers"`
	// OldestPriceMs is the longest that a price had been replaced when an allotment still charged it.
	OldestPriceMs Figure `json:"oldest_price_ms"`
}

// AddSales sums up the blocks of each event that had a sale.
func (r *Report) AddSales(l *workload.Layout, verdict *invariants.Verdict) {
	for _, event := range l.SaleEvents() {
		sale := Sale{Event: event}
		for _, key := range l.SaleBlocks(event) {
			block := verdict.Blocks[object.Key(key)]
			sale.Seats += block.Seats
			sale.Sold += block.Sold
			sale.Held += block.Held
			sale.SoldOutAnswers += block.SoldOutAnswers
			sale.OldestPriceMs = max(sale.OldestPriceMs, Ms(block.OldestPrice))
		}
		r.Sales = append(r.Sales, sale)
	}
}

// Failure counts the attempts that failed in one way.
type Failure struct {
	Kind    string `json:"kind"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

// AddFailures merges one generator's counts into the report.
func (r *Report) AddFailures(failures []Failure) {
	for _, f := range failures {
		i, found := slices.BinarySearchFunc(r.Failures, f, func(a, b Failure) int { return cmp.Compare(a.Kind, b.Kind) })
		if found {
			r.Failures[i].Count += f.Count
		} else {
			r.Failures = slices.Insert(r.Failures, i, f)
		}
	}
}

// Run says what was measured, and on what.
type Run struct {
	Workload           string    `json:"workload"`
	Seed               uint64    `json:"seed"`
	Regions            int       `json:"regions"`
	Proxies            int       `json:"proxies_per_region"`
	Objects            int       `json:"objects"`
	Started            time.Time `json:"started"`
	Commit             string    `json:"commit"`
	Args               []string  `json:"args"`
	Machine            Machine   `json:"machine"`
	ProxyMachines      []Fleet   `json:"proxy_machines,omitempty"`
	Generators         int       `json:"generators"`
	ClockUncertaintyMs Figure    `json:"clock_uncertainty_ms"`
	// ShoppersTokens is set if each shopper had her own.
	ShoppersTokens bool `json:"shoppers_tokens"`
	// Shop is "exact", "allotted" or "plain": which procedures the shoppers used.
	Shop       string               `json:"shop"`
	Allotments *workload.Allotments `json:"allotments,omitempty"`
	// Simulated is set if no real proxy ran.
	Simulated bool `json:"simulated,omitempty"`
	// StageSeconds has the time that each step of the run took.
	StageSeconds map[string]Figure `json:"stage_seconds"`
}

// Machine describes a computer.
type Machine struct {
	CPU       string `json:"cpu"`
	Cores     int    `json:"cores"`
	MemoryGiB int    `json:"memory_gib"`
	Go        string `json:"go"`
}

// Fleet is some machines that are alike.
type Fleet struct {
	Count int `json:"count"`
	Machine
}

// Phase has the figures of the operations that were due in one phase.
type Phase struct {
	Seconds     float64 `json:"seconds"`
	OfferedPerS Figure  `json:"offered_per_s"`
	// SentPerS counts the first attempts that left during the phase. It is lower if the generator fell behind.
	SentPerS Figure `json:"sent_per_s,omitempty"`
	// These two are of the checkouts that were answered during the phase. The second leaves out all attempts but the one that was.
	CheckoutsPerS         Figure `json:"checkouts_per_s,omitempty"`
	AdmittedCheckoutP99Ms Figure `json:"admitted_checkout_p99_ms,omitempty"`
	// AnsweredPerS counts the answers that arrived during the phase, so a backlog
	// that is cleared later does not add to it.
	AnsweredPerS  Figure  `json:"answered_per_s"`
	AnsweredShare float64 `json:"answered_share"`
	// Over1sShare includes the operations that were never answered.
	Over1sShare float64 `json:"over_1s_share"`
	// Over1sByRegion counts those by their shoppers' region, which tells one bad machine from a full holder.
	Over1sByRegion map[string]int `json:"over_1s_by_region,omitempty"`
	Unanswered     int            `json:"unanswered"`
	Retries        int            `json:"retries"`
	Throttled      int            `json:"throttled_429"`
	CrowdedCarts   int            `json:"crowded_carts"`
	HeldBack       int            `json:"held_back"`
	// ProcedureErrors counts those of the rejected operations whose procedure did not say no, but went wrong.
	ProcedureErrors int `json:"procedure_errors,omitempty"`
	// LongAttempts counts the operations that had an attempt of over LongAttempt.
	LongAttempts     int    `json:"long_attempts"`
	LongestAttemptMs Figure `json:"longest_attempt_ms"`

	CPUUsPerOp    Figure `json:"cpu_us_per_op"`
	OpsPerCoreS   Figure `json:"ops_per_core_s"`
	MaxRSSMB      Figure `json:"max_rss_mb"`
	WANBytesPerOp Figure `json:"wan_bytes_per_op"`
	// AppCPUUsPerOp is the time of the process that is a baseline's application, and also draws its load. CPUUsPerOp leaves that out.
	AppCPUUsPerOp Figure `json:"app_cpu_us_per_op,omitempty"`
	// JWTChecksPerS counts signatures, which a proxy checks when it first sees a token.
	JWTChecksPerS Figure `json:"jwt_checks_per_s,omitempty"`
	MovesPerS     Figure `json:"moves_per_s"`
	VisitsPerS    Figure `json:"visits_per_s"`
	Migrations    int    `json:"migrations"`
	Elections     int    `json:"elections"`
	// Handovers counts the shelves that a leader gave up of its own accord.
	Handovers   int    `json:"handovers,omitempty"`
	ProxyCores  Spread `json:"proxy_cores"`
	ProxyRSSMB  Spread `json:"proxy_rss_mb"`
	ProxyDiskMB Spread `json:"proxy_disk_mb"`
	StolenShare Spread `json:"stolen_share,omitzero"`
	// CoreBusyShare is that of the one thread that runs a proxy's core.
	CoreBusyShare Spread `json:"core_busy_share,omitzero"`

	// These three are of all classes of checkout together.
	CheckoutP50Ms Figure           `json:"checkout_p50_ms"`
	CheckoutP99Ms Figure           `json:"checkout_p99_ms"`
	CheckoutMaxMs Figure           `json:"checkout_max_ms"`
	Classes       map[string]Class `json:"classes"`
	Lateness      Lateness         `json:"generator_late_ms"`
	Timeline      Timeline         `json:"timeline"`
	Watch         *Watch           `json:"watch,omitempty"` // nil without watchers
	Time          *TimeUse         `json:"time,omitempty"`  // nil without traces
}

// Watch says how well a phase's watchers were served. A lag runs from a write's answer
// until a watcher has that version or a later one.
type Watch struct {
	Watchers  int    `json:"watchers"`
	LagP50Ms  Figure `json:"lag_p50_ms"`
	LagP99Ms  Figure `json:"lag_p99_ms"`
	LagP999Ms Figure `json:"lag_p999_ms"`
	LagMaxMs  Figure `json:"lag_max_ms"`
	// These are how long visitors waited for a state of each key, if any came.
	FirstStatesP50Ms Figure `json:"first_states_p50_ms,omitempty"`
	FirstStatesP99Ms Figure `json:"first_states_p99_ms,omitempty"`
	// Missed counts the watchers that lacked the phase's last version of a key at their end.
	Missed int `json:"missed"`
	// Stales counts the times that a key went stale. A watcher's first and last phases include the time before and after them.
	Stales int `json:"stales"`
	// OldestLiveMs is the longest that a state is known to have been outdated when a watcher was shown it as live.
	OldestLiveMs Figure `json:"oldest_live_ms,omitempty"`
}

// Spread sets the busiest proxy beside the median one.
type Spread struct {
	Median  Figure `json:"median"`
	Max     Figure `json:"max"`
	Busiest string `json:"busiest"`
}

// Class has the waits of one class of operations.
type Class struct {
	// Count is the number of operations in the percentiles. For checkouts and holds
	// that leaves out the rejected.
	Count            int    `json:"count"`
	Rejected         int    `json:"rejected"`
	Unanswered       int    `json:"unanswered"`
	WritesPerS       Figure `json:"successful_writes_per_s"` // answered during the phase
	P50Ms            Figure `json:"p50_ms"`
	P99Ms            Figure `json:"p99_ms"`
	P999Ms           Figure `json:"p999_ms"`
	MaxMs            Figure `json:"max_ms"`
	P50Floors        Figure `json:"p50_floors"`
	P99Floors        Figure `json:"p99_floors"`
	Worst10sP99Ms    Figure `json:"worst_10s_p99_ms"`
	WorstRegionP99Ms Figure `json:"worst_region_p99_ms"`
	WorstRegion      string `json:"worst_region"`
	RejectedP99Ms    Figure `json:"rejected_p99_ms"`
	// These two go by the floor of the shopper's own region, wherever the event is.
	P50RegionalFloors Figure `json:"p50_regional_floors"`
	P99RegionalFloors Figure `json:"p99_regional_floors"`
	// AskedAgain counts those in the percentiles that took more than one operation.
	AskedAgain int `json:"asked_again,omitempty"`
}

// Lateness is how long after they were due operations were first sent. It is
// part of their waits.
type Lateness struct {
	P50 Figure `json:"p50"`
	P99 Figure `json:"p99"`
	Max Figure `json:"max"`
}

// Timeline has one figure for each second of a phase. Answers count in the second
// in which they arrived, and all else in the one in which the operation was due.
type Timeline struct {
	Offered       []int               `json:"offered"`
	Answered      []int               `json:"answered"`
	Over1s        []int               `json:"over_1s,omitempty"`
	CheckoutP99Ms []Figure            `json:"checkout_p99_ms"` // of all classes together
	P99Ms         map[string][]Figure `json:"p99_ms"`          // by class
}

// Fault is one fault as it was done.
type Fault struct {
	Do      string `json:"do"`
	Target  string `json:"target"` // the proxies that it hit, with commas between
	Aim     string `json:"aim"`    // the target as the workload gives it
	AtMs    Figure `json:"at_ms"`
	StallMs Figure `json:"stall_ms"`
	// RedundancyRestoredMs is the time until every shelf that had a replica on a
	// target had all its replicas healthy again.
	RedundancyRestoredMs Figure `json:"redundancy_restored_ms"`
}

// Write saves the report as JSON.
func (r *Report) Write(path string) error {
	text, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// Read reads a saved report.
func Read(path string) (*Report, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(Report)
	return r, json.Unmarshal(text, r)
}

// stamp is the commit as `make build` gives it. Go records none in a git worktree.
var stamp string

// Commit is the commit that this program was built from, if that was recorded.
func Commit() string {
	if stamp != "" {
		return stamp
	}
	commit, dirty := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			switch {
			case s.Key == "vcs.revision":
				commit = s.Value
			case s.Key == "vcs.modified" && s.Value == "true":
				dirty = "+changes"
			}
		}
	}
	return commit + dirty
}

// ThisMachine describes the computer, as far as it will tell.
func ThisMachine() Machine {
	m := Machine{Cores: runtime.NumCPU(), Go: runtime.Version() + " " + runtime.GOOS + "/" + runtime.GOARCH}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	if cpus, err := proc.CPUInfo(); err == nil && len(cpus) > 0 {
		m.CPU = cpus[0].ModelName
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemTotal != nil {
		m.MemoryGiB = int((*memory.MemTotal + 1<<19) >> 20)
	}
	return m
}
