package figures

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/lab/report"
)

// trial is the runs of one name, such as "peak-400". That includes those that failed, so a trial cannot look better by losing a run.
type trial struct {
	name string
	Runs
}

func (rs Runs) passed() Runs {
	return slices.DeleteFunc(slices.Clone(rs), func(r Run) bool { return !r.counts() })
}

func (rs Runs) failed() bool { return len(rs.passed()) < len(rs) }

// worstOf words the highest figure of the runs.
func (t *trial) worstOf(figure func(*report.Report) report.Figure) string {
	return t.worst(goal{figure: figure}, number)
}

// worst words a goal's figure. A run that failed is worse than any figure, so those then only follow, run by run.
func (t *trial) worst(g goal, words func(report.Figure) string) string {
	if worst, _ := g.worst(t.Runs); !t.failed() {
		return words(worst)
	}
	var each []string
	for _, r := range t.Runs {
		if len(r.Phases) == 0 {
			each = append(each, "none")
		} else {
			each = append(each, words(g.figure(r.Report)))
		}
	}
	return "failed (" + strings.Join(each, "; ") + ")"
}

// worstRun is one that failed after it had played, or else the one with the slowest checkouts in any phase.
func (t *trial) worstRun() (Run, bool) {
	played := slices.DeleteFunc(slices.Clone(t.Runs), func(r Run) bool { return len(r.Phases) == 0 })
	if len(played) == 0 {
		return Run{}, false
	}
	badness := func(r Run) report.Figure {
		worst, _ := goal{figure: highest(checkoutP99)}.worst(Runs{r})
		return worst
	}
	return slices.MaxFunc(played, func(a, b Run) int { return cmp.Compare(badness(a), badness(b)) }), true
}

var plainly = strings.NewReplacer("`", "", "_", " ")

// judge has a line for each of the trial's goals, with the worst figure of its runs. If one failed, all are missed.
func (t *trial) judge() (met, missed []string) {
	for _, g := range slices.Concat(allGoals(), furtherGoals) {
		if g.remark || g.asBefore || !regexp.MustCompile("^"+g.workload+`-\d+$`).MatchString(t.name) {
			continue
		}
		worst, _ := g.worst(t.Runs)
		limit := strings.TrimSuffix(strings.TrimSuffix(number(g.limit), ".00"), ".0")
		switch {
		case g.missedBy(worst, g.limit):
			missed = append(missed, fmt.Sprintf("%s: **%s**, goal %s", plainly.Replace(g.text), t.worst(g, number), limit))
		case g.limit > 0: // that nothing went unanswered has a column of its own
			met = append(met, fmt.Sprintf("%s: %s, goal %s", plainly.Replace(g.text), number(worst), limit))
		}
	}
	return met, missed
}

// goalsCell has the goals that were missed, or else those that were met.
func (t *trial) goalsCell() string {
	met, missed := t.judge()
	switch {
	case len(missed) > 0:
		return "**Missed:** " + strings.Join(missed, "<br>")
	case len(met) > 0:
		return "Met: " + strings.Join(met, "<br>")
	}
	return ""
}

func (rs Runs) commits() (commits []string) {
	for _, r := range rs {
		commits = append(commits, commit(r.Run.Commit))
	}
	return distinct(commits)
}

// cells are the trial's in the table of all.
func (t *trial) cells() []string {
	lost := t.worst(goal{figure: neverAnswered}, func(n report.Figure) string { return whole(int(n)) })
	return []string{t.worstOf(highest(checkoutP99)), t.worstOf(in(last, checkoutP99)), lost, t.stolen(), t.goalsCell(), t.source()}
}

// stolen is the most of their time that hosts took from the median machine and from the worst, in any phase of any run.
func (rs Runs) stolen() string {
	var median, most report.Figure
	for _, r := range rs {
		for i := range r.Phases {
			median = max(median, r.Phases[i].StolenShare.Median)
			most = max(most, r.Phases[i].StolenShare.Max)
		}
	}
	return fmt.Sprintf("%.0f; %.0f", 100*float64(median), 100*float64(most))
}

func neverAnswered(r *report.Report) (n report.Figure) {
	for i := range r.Phases {
		n += report.Figure(r.Phases[i].Unanswered)
	}
	return n
}

// Waits is a table of a trial's classes of operation.
func (t *trial) Waits() string {
	row := func(words string, p50, p99 measure, unit string) []string {
		return []string{words, t.worstOf(in(last, p50)) + unit, t.worstOf(in(last, p99)) + unit, t.worstOf(highest(p99)) + unit}
	}
	ms := func(class string) []string {
		return row(capitalized(classWords[class]), func(p *report.Phase) report.Figure { return p.Classes[class].P50Ms }, p99Of(class), " ms")
	}
	return table([]string{"", "Median, last phase", "Slowest 1%, last phase", "Slowest 1%, worst phase"}, [][]string{
		row("**All checkouts**", func(p *report.Phase) report.Figure { return p.CheckoutP50Ms }, checkoutP99, " ms"),
		ms("regional_checkout"),
		row("The same, in floors", p50FloorsOf("regional_checkout"), p99FloorsOf("regional_checkout"), ""),
		ms("remote_checkout"),
		ms("regional_read"),
	})
}

// Costs is a sentence on what the busiest of a trial's runs used in its last phase.
func (t *trial) Costs() string {
	worst := func(m measure) string { return t.worstOf(in(last, m)) }
	return fmt.Sprintf("An operation cost %s µs of CPU. The median proxy used %s of a core and %s MiB, and the busiest %s and %s MiB.",
		worst(func(p *report.Phase) report.Figure { return p.CPUUsPerOp }),
		worst(func(p *report.Phase) report.Figure { return p.ProxyCores.Median }),
		worst(func(p *report.Phase) report.Figure { return p.ProxyRSSMB.Median }),
		worst(func(p *report.Phase) report.Figure { return p.ProxyCores.Max }),
		worst(func(p *report.Phase) report.Figure { return p.ProxyRSSMB.Max }))
}

// source links to each run of a trial, and gives their commits, their length and any unusual settings.
func (t *trial) source() string {
	var links []string
	facts := t.commits()
	for _, r := range t.Runs {
		link := r.link("run " + cmp.Or(r.repetition(), "1"))
		if !r.counts() {
			link += " (**failed**)"
		}
		if r.GeneratorLate != "" {
			link += " (its load came late)"
		}
		if early := r.collapsedEarly(); early >= earlyCollapse {
			link += fmt.Sprintf(" (**collapsed %.0f s before its first fault**)", early.Seconds())
		}
		links = append(links, link)
	}
	for _, r := range t.passed() {
		facts = append(facts, fmt.Sprintf("%.0f s", r.seconds()))
		facts = append(facts, r.unusualSettings()...)
	}
	return strings.Join(links, ", ") + "; " + strings.Join(distinct(facts), ", ")
}

// earlyCollapse is longer than a healthy checkout takes, so the fault cannot be why those were still waiting.
const earlyCollapse = 5 * time.Second

// collapsedEarly is how long before the first fault over 1% of a second's checkouts were due and never answered.
func (r Run) collapsedEarly() time.Duration {
	var bySecond []report.Figure
	for i := range r.Phases {
		bySecond = append(bySecond, r.Phases[i].Timeline.CheckoutP99Ms...)
	}
	second := slices.IndexFunc(bySecond, report.Figure.IsEndless)
	if second < 0 || len(r.Faults) == 0 {
		return 0
	}
	first := slices.MinFunc(r.Faults, func(a, b report.Fault) int { return cmp.Compare(a.AtMs, b.AtMs) })
	return time.Duration(first.AtMs)*time.Millisecond - time.Duration(second)*time.Second
}

func (r Run) seconds() (sum float64) {
	for i := range r.Phases {
		sum += r.Phases[i].Seconds
	}
	return sum
}

var adjustment = regexp.MustCompile(`--(scale|rate|seconds|shop|fletch) \S+`)

// unusualSettings are the exceptions to what the page says of all runs: real proxies, the whole workload, TLS, emulated delays, and the default placement.
func (r Run) unusualSettings() (words []string) {
	args := " " + strings.ReplaceAll(strings.Join(r.Run.Args, " "), "=", " ") + " "
	has := func(text string) bool { return strings.Contains(args, " "+text+" ") }
	if has("--tls false") || !has("--tls") && !has("node") {
		words = append(words, "without TLS")
	}
	if r.Run.Simulated {
		words = append(words, "**simulated**")
	}
	words = append(words, adjustment.FindAllString(args, -1)...)
	if has("--no-delays") {
		words = append(words, "without emulated delays")
	}
	if has("--placement pull") {
		words = append(words, "with pull")
	}
	return words
}

// Machines says, for each size of fleet, what its runs were made on.
func (p *page) Machines() string {
	bySize := map[int]Runs{}
	for _, r := range p.Runs {
		if len(r.Phases) > 0 {
			bySize[r.Size()] = append(bySize[r.Size()], r)
		}
	}
	var lines []string
	for _, size := range slices.Sorted(maps.Keys(bySize)) {
		lines = append(lines, "- "+bySize[size].machines()+".")
	}
	return strings.Join(lines, "\n")
}

func (rs Runs) machines() string {
	var fleets []string
	for _, r := range rs {
		var kinds []string
		for _, kind := range r.Run.ProxyMachines {
			kinds = append(kinds, fmt.Sprintf("%d machines of %d cores", kind.Count, kind.Cores))
		}
		if kinds == nil {
			kinds = append(kinds, fmt.Sprintf("one machine of %d cores", r.Run.Machine.Cores))
		}
		slices.Sort(kinds)
		fleets = append(fleets, whole(r.Size())+" proxies on "+strings.Join(kinds, " and "))
	}
	return strings.ReplaceAll(strings.Join(distinct(fleets), ", or "), " 1 cores", " one core")
}

// distinct keeps the first of each.
func distinct(all []string) (kept []string) {
	for _, text := range all {
		if !slices.Contains(kept, text) {
			kept = append(kept, text)
		}
	}
	return kept
}
