package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A stranded shelf may stay so for hours, and a request that waits out its timeout there keeps
// a connection and a place in the tracker from others. So any proxy that sends a request on to
// such a shelf warns its origin. The warning proves nothing: it only shortens the wait. A write
// that has left therefore ends as "unknown", and to be able to refuse writes, the submitter
// first reads those of their objects that are in doubt.

const (
	// strandedGrace is how long a request still has after a warning. The arrow that led there may be
	// old, or the shelf may be back, so this is enough for a trip by way of the key's bucket.
	strandedGrace = 700 * time.Millisecond
	// probeTime bounds the reads that come before an operation.
	probeTime = 1400 * time.Millisecond
	// strandedPause is the least time for which clients are asked to stay away.
	strandedPause = time.Second

	strandedDetail = "an object is on a shelf that has no majority; see `fletch status`"
)

// giveUpSoon takes the warning that a request is headed for a stranded shelf.
func (t *tracker) giveUpSoon(r *request) {
	if r.stranded {
		return
	}
	r.stranded = true
	r.deadline = min(r.deadline, t.env.Now+strandedGrace)
	t.retry(r)
}

// CutOff takes the news that this proxy hears no other region. The clients of its requests have
// turned to other proxies, so sending these when it is back would only add to the rush.
func (t *tracker) CutOff() {
	for _, r := range t.order {
		if len(r.keys) > 0 {
			r.deadline = min(r.deadline, t.env.Now+strandedGrace)
		}
	}
}

// retryIfNewlyStranded sends the requests again that may have gone to a shelf before it was
// known to be stranded, so that they get their warnings.
func (s *submitter) retryIfNewlyStranded() {
	before := s.strandedShelves
	s.strandedShelves = s.env.View.StrandedShelves()
	if s.strandedShelves <= before {
		return
	}
	for _, r := range s.requests.order {
		if s.requests.pending[r.id] != nil && !r.stranded && s.env.Now-r.sentAt > inTransit && slices.ContainsFunc(r.keys, s.doubtful) {
			s.requests.retry(r)
		}
	}
}

func strandedRefusal() *wire.Answer {
	refusal := Failure(object.Unavailable, strandedDetail)
	refusal.RetryAfter = strandedPause
	return refusal
}

// doubtful reports whether an object may be on a stranded shelf. Objects move within their
// region more often than arrows tell, so that is true of all in the region of one.
func (s *submitter) doubtful(key object.Key) bool {
	if s.env.View.StrandedShelves() == 0 {
		return false
	}
	there := s.env.View.Shelf(s.router.Aim(&wire.Route{Key: key}))
	return there != nil && s.env.View.HasStranded(there.Region)
}
