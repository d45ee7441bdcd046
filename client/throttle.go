package client

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// tolerated is how many refusals make a key suspect, and how many more than answers a kind of request may have.
	tolerated = 10
	// Each further refusal holds back one more request in steps. The last one is always sent, as a probe.
	steps = 20
	// maxTallies bounds the throttle's memory. What still matters is soon learnt again.
	maxTallies = 4096
)

// throttle holds back requests that would probably be refused for overload. Refusals raise the share
// that is held back and answers lower it, so it grows only while most of what is sent is refused.
//
// A refusal does not say which key was overloaded. So a request's kind is what it does, with all
// those of its keys and their folders that are suspect. A key that is only ever refused beside
// a hot one then makes another kind without it, and is not held back.
type throttle struct {
	mu           sync.Mutex
	names, kinds tallies
}

// tally counts refusals, and lapses once the turn that the last one gave has passed.
type tally struct {
	refusals   int
	retryAfter time.Duration
	at         time.Time
}

type tallies map[string]tally

func newThrottle() *throttle { return &throttle{names: tallies{}, kinds: tallies{}} }

func (ts tallies) get(name string) tally {
	if t := ts[name]; time.Since(t.at) < t.retryAfter+turnSpread {
		return t
	}
	return tally{}
}

func (ts tallies) refuse(name string, retryAfter time.Duration) {
	if len(ts) >= maxTallies {
		clear(ts)
	}
	ts[name] = tally{min(ts.get(name).refusals+1, tolerated+steps-1), retryAfter, time.Now()}
}

// namesOf lists a request's keys and their folders, each with what the request does.
func namesOf(r *request) []string {
	action := r.method
	if r.method == http.MethodPost {
		action = r.path
	}
	action += " " + string(r.priority) + " "
	var names []string
	for _, key := range r.keys {
		path, region, _ := strings.Cut(key, "@")
		names = append(names, action+key, action+path[:strings.LastIndex(path, "/")+1]+"*@"+region)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// kind is "" if none of the names is suspect.
func (t *throttle) kind(names []string) string {
	innocent := func(name string) bool { return t.names.get(name).refusals < tolerated }
	return strings.Join(slices.DeleteFunc(slices.Clone(names), innocent), "\n")
}

// holdsBack returns the refusal that a proxy would probably give, or nil if the request is to be sent.
func (t *throttle) holdsBack(names []string) *Error {
	t.mu.Lock()
	defer t.mu.Unlock()
	kind := t.kinds.get(t.kind(names))
	if rand.N(steps) >= kind.refusals-tolerated {
		return nil
	}
	return &Error{
		Outcome: Refused, Status: http.StatusTooManyRequests, Code: "overloaded", RetryAfter: kind.retryAfter,
		Detail: "not sent, since such requests are being refused for overload",
	}
}

// learn takes the end of an attempt, where nil is a success.
func (t *throttle) learn(names []string, e *Error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kind := t.kind(names)
	switch {
	case e == nil || e.Outcome == Rejected || e.Code == "absent":
		if known := t.kinds.get(kind); known.refusals > 0 {
			known.refusals--
			t.kinds[kind] = known
		}
	case e.Code == "overloaded":
		for _, name := range names {
			t.names.refuse(name, e.RetryAfter)
		}
		if kind != "" {
			t.kinds.refuse(kind, e.RetryAfter)
		}
	}
}
