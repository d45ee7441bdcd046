package figures

import (
	"cmp"
	"strings"

	"github.com/halden-market/fletch/lab/report"
)

var classWords = map[string]string{
	"regional_checkout": "checkouts in the event's region",
	"remote_checkout":   "checkouts from another region",
	"sale_checkout":     "the sale's checkouts",
	"regional_read":     "reads in the object's region",
}

func capitalized(text string) string { return strings.ToUpper(text[:1]) + text[1:] }

// timeline plots one run, with a line for each kind of operation.
func (r Run) timeline() plot {
	p := plot{x: axis{label: "seconds"}, y: axis{log: true, waits: true}}
	r.trace(&p, "all checkouts", func(t *report.Timeline) []report.Figure { return t.CheckoutP99Ms })
	for _, class := range []string{"regional_checkout", "regional_read", "sale_checkout"} {
		r.trace(&p, classWords[class], func(t *report.Timeline) []report.Figure { return t.P99Ms[class] })
	}
	r.markEvents(&p)
	return p
}

func (r Run) trace(p *plot, name string, waits func(*report.Timeline) []report.Figure) {
	start := 0.0
	for i := range r.Phases {
		for second, wait := range waits(&r.Phases[i].Timeline) {
			if wait > 0 {
				p.add(name, point{start + float64(second), min(float64(wait), endlessMs)})
			}
		}
		start += r.Phases[i].Seconds
	}
}

// markEvents marks the start of each fault and backup, and where a sale begins or ends.
func (r Run) markEvents(p *plot) {
	start := 0.0
	for i := 1; i < len(r.Phases); i++ {
		start += r.Phases[i-1].Seconds
		before, after := hasSale(&r.Phases[i-1]), hasSale(&r.Phases[i])
		switch {
		case after && !before:
			p.mark(start, "the sale begins")
		case before && !after:
			p.mark(start, "the sale ends")
		}
	}
	if r.Backup != nil {
		p.mark(float64(r.Backup.AtMs/1000), "a backup begins")
	}
	for _, f := range r.Faults {
		p.mark(float64(f.AtMs/1000), faultInWords(f))
	}
}

func hasSale(p *report.Phase) bool { return p.Classes["sale_checkout"].Count > 0 }

var deeds = map[string]string{
	"kill": "killed", "wipe": "wiped", "rollback": "given an old disk", "restore": "given old files", "pause": "paused", "isolate": "cut off",
	"slow": "slowed", "stutter": "stuttering", "leave": "leaving", "join": "joining",
}

func faultInWords(f report.Fault) string {
	who := f.Aim
	switch kind, which, _ := strings.Cut(f.Aim, ":"); {
	case kind == "random" && strings.HasSuffix(which, "%"):
		who = which + " of all proxies"
	case kind == "random":
		who = which + " of the proxies"
	case kind == "region":
		who = "a region"
	case kind == "region-of-event":
		who = "a busy event's region"
	case kind == "holder-of-event":
		who = "a busy event's holder"
	case kind == "root":
		who = "the tree's root"
	}
	return who + " " + cmp.Or(deeds[f.Do], f.Do)
}
