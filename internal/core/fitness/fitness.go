// Package fitness lets a proxy judge whether it is fit to lead. Timeouts find the proxies
// that are dead. This finds those that answer, but too slowly for others to depend on.
//
// A proxy judges only itself, and tells its Level to those that might give it work. The
// judgement is a hint: a wrong one costs a handover, and never an answer.
package fitness

import "time"

// Level says how much a proxy should be relied on. Lower is better.
type Level uint8

const (
	// Fit proxies may be given any work.
	Fit Level = iota
	// Probation follows a symptom. The proxy keeps what it leads, and gets more only from one that is stopping.
	Probation
	// Unfit proxies hand what they lead to a voter that is fit.
	Unfit
)

// Symptom is a reason to be unfit. The zero value is none.
type Symptom string

// The symptoms, as operators see them.
const (
	SlowLinks Symptom = "slow_links" // or none at all
	Starved   Symptom = "starved"    // of processor time
	SlowDisk  Symptom = "slow_disk"
	BadHost   Symptom = "bad_host" // which starves its machine
)

// Symptoms lists them all.
var Symptoms = []Symptom{SlowLinks, Starved, SlowDisk, BadHost}

const (
	// notice is how long a proxy says that it is unfit before it acts on that. A fault that hits
	// several proxies is by then known to all of them, so none hands its work to another.
	notice = 900 * time.Millisecond
	// starvedNotice is shorter, since that news does not come late over slow links.
	starvedNotice = 400 * time.Millisecond

	minProbation = 5 * time.Second
	maxProbation = 40 * time.Second
	// relapseWithin is how soon after its end a new symptom shows that a probation was too short.
	relapseWithin = time.Minute
)

// Record turns a proxy's symptoms into its level. Probation doubles with each relapse, so that a
// fault which comes and goes soon costs no more failovers. It halves with each relapseWithin of fitness.
// The zero value is fit.
type Record struct {
	level     Level
	since     time.Duration // when level was reached
	symptom   Symptom       // the latest; none while fit
	probation time.Duration // the length of the present one, or else of the last
}

// Note takes the present symptom, which may be none, and reports whether the level changed.
func (r *Record) Note(symptom Symptom, now time.Duration) (changed bool) {
	was := r.level
	switch {
	case symptom != "":
		if was == Fit {
			r.probation = min(max(2*r.probation>>((now-r.since)/relapseWithin), minProbation), maxProbation)
		}
		r.level = Unfit
		r.symptom = symptom
	case was == Unfit:
		r.level = Probation
	case was == Probation && now-r.since >= r.probation:
		r.level = Fit
		r.symptom = ""
	}
	if r.level == was {
		return false
	}
	r.since = now
	return true
}

// Level is the proxy's present one.
func (r *Record) Level() Level { return r.level }

// Symptom is why the proxy is not fit.
func (r *Record) Symptom() Symptom { return r.symptom }

// MustYield reports whether the proxy should now hand over what it leads.
func (r *Record) MustYield(now time.Duration) bool {
	return r.level == Unfit && now-r.since >= r.notice()
}

func (r *Record) notice() time.Duration {
	if r.symptom == Starved {
		return starvedNotice
	}
	return notice
}
