package erasure

import (
	"context"
	"math"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Receipts travel with their objects, so one could bring a value to a proxy that has scrubbed already. No proxy therefore scrubs
// for an erasure until all that are not absent are clear of it: they have none of its receipts, and those that they have
// seen have had time to expire, wherever they have gone. It then looks once more at its own replicas.

// agreedErasure returns the ID of the last erasure that a scrub would now complete, or 0.
func (s *Service) agreedErasure(ctx context.Context, a *atlas.Atlas) (last atlas.Version) {
	agreed, done := s.ledger.Load().last(), atlas.Version(s.done.Load())
	if atlas.Version(s.clearOf.Load()) > max(agreed, done) {
		agreed = max(agreed, s.othersClearOf(ctx, a))
	}
	clearOf := s.readyErasure(a)
	clearOf = min(clearOf, s.receipts.firstUnexpired(s.Now(), object.Millis(a.Settings.Receipts.Milliseconds()))-1)
	s.clearOf.Store(uint64(clearOf))
	s.saveCleared(clearOf)
	for _, e := range s.Owed(a).Erasures {
		if done < e.ID && e.ID <= min(agreed, clearOf) {
			last = e.ID
		}
	}
	return last
}

// saveCleared spares the next run a new wait, which would be for all the receipts that it has then, and would hold up every proxy.
// Dates of the future are not saved, so while there are any the next run must look for itself.
func (s *Service) saveCleared(through atlas.Version) {
	next := *s.ledger.Load()
	if through <= next.Cleared || s.receipts.anyAhead() {
		return
	}
	next.Cleared = through
	if err := next.write(s.Ledger); err != nil {
		s.Log.Warn("cannot save an erasure's progress; it would take longer after a restart", "error", err)
	}
	s.ledger.Store(&next)
}

// othersClearOf returns the last erasure that all other proxies are clear of. One that has done it has seen that already.
func (s *Service) othersClearOf(ctx context.Context, a *atlas.Atlas) atlas.Version {
	replies, _ := s.poll(ctx, question{})
	all, doneAnywhere := atlas.Version(math.MaxUint64), atlas.Version(0)
	for _, p := range a.Proxies {
		r, answered := replies[p.ID]
		doneAnywhere = max(doneAnywhere, r.Last)
		if r.ClearOf != nil {
			all = min(all, *r.ClearOf)
		} else if !answered && p.ID != s.Self && p.State != atlas.Removed && !IsAway(&p) {
			all = 0
		}
	}
	return max(all, doneAnywhere)
}

// IsAway reports whether a proxy that gives no answer is no longer waited for.
func IsAway(p *atlas.Proxy) bool {
	return p.State == atlas.Absent || p.State == atlas.Leaving && p.SilentIn != 0
}
