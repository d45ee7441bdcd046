package origin

import (
	"maps"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// surveyTime is the longest that a listing of follow-ups waits for a shelf. An operator needs
// one most when some shelf is in trouble.
const surveyTime = 3 * time.Second

// FollowUpPage is part of a listing of follow-ups. It misses those whose carriers were between shelves.
type FollowUpPage struct {
	Status object.Status // Succeeded or Unavailable
	Counts wire.FollowUpCounts
	Found  []wire.Carried // by ID; may be fewer than asked for even if more follow
	More   bool
	// Unanswered lists the shelves that the page leaves out.
	Unanswered []object.ShelfID
}

// survey makes one such page. Every shelf is asked for its counts and its first follow-up.
// Only those that then turn out to have more for the page are asked for their share of it.
type survey struct {
	*Origin
	query    wire.FollowUpQuery
	stepTime time.Duration // the most that each of the two steps may take
	deadline time.Duration
	shelves  []object.ShelfID
	replies  map[object.ShelfID]*wire.FollowUpsResponse
}

// FollowUps makes a page of follow-ups.
func (o *Origin) FollowUps(q wire.FollowUpQuery, timeout time.Duration, done func(FollowUpPage)) {
	s := &survey{
		Origin: o, query: q, stepTime: min(timeout/2, surveyTime), deadline: o.env.Now + timeout,
		replies: map[object.ShelfID]*wire.FollowUpsResponse{},
	}
	for i := range o.env.View.Shelves {
		if shelf := &o.env.View.Shelves[i]; !shelf.Ended() {
			s.shelves = append(s.shelves, shelf.ID)
		}
	}
	s.ask(s.shelves, min(q.Limit, 1), func() {
		rich := s.withMore()
		s.ask(rich, min(q.Limit, 2*q.Limit/max(len(rich), 1)+4), func() { done(s.page()) })
	})
}

// ask calls then once all of some shelves have replied, or their time is up.
func (s *survey) ask(shelves []object.ShelfID, limit int, then func()) {
	awaited := slices.DeleteFunc(slices.Clone(shelves), s.router.Outages.Stranded)
	if len(awaited) == 0 {
		then()
		return
	}
	query := s.query
	query.Limit = limit
	s.tracker.start(nil, min(s.stepTime, s.deadline-s.env.Now), func(r *request) {
		for _, id := range awaited {
			if r.sends > 1 {
				s.router.RefreshLeader(id)
			}
			s.router.SendToShelf(&wire.FollowUpsRequest{To: id, ReplyTo: s.tracker.replyTo(r), Query: query})
		}
	}, func(reply wire.Message) (over bool) {
		if response, answered := reply.(*wire.FollowUpsResponse); answered {
			s.replies[response.From] = response
			awaited = slices.DeleteFunc(awaited, func(id object.ShelfID) bool { return id == response.From })
		}
		over = reply == nil || len(awaited) == 0
		if over {
			then()
		}
		return over
	})
}

// withMore lists the shelves that may have more for the page than they have sent.
func (s *survey) withMore() []object.ShelfID {
	rich := slices.DeleteFunc(slices.Sorted(maps.Keys(s.replies)), func(id object.ShelfID) bool {
		return !s.replies[id].More || len(s.replies[id].Found) == 0
	})
	slices.SortStableFunc(rich, func(a, b object.ShelfID) int { return byID(s.replies[a].Found[0], s.replies[b].Found[0]) })
	return rich[:min(len(rich), s.query.Limit)]
}

func byID(a, b wire.Carried) int { return a.FollowUp.ID.Compare(b.FollowUp.ID) }

// page ends at the first place where a shelf has stopped short.
func (s *survey) page() (p FollowUpPage) {
	var stops []wire.Carried
	for _, id := range s.shelves {
		reply := s.replies[id]
		if reply == nil {
			p.Unanswered = append(p.Unanswered, id)
			continue
		}
		p.Counts.Add(reply.Counts)
		p.Found = append(p.Found, reply.Found...)
		if reply.More && len(reply.Found) > 0 {
			stops = append(stops, reply.Found[len(reply.Found)-1])
		}
	}
	if len(stops) > 0 {
		horizon := slices.MinFunc(stops, byID)
		p.Found = slices.DeleteFunc(p.Found, func(c wire.Carried) bool { return byID(c, horizon) > 0 })
	}
	slices.SortStableFunc(p.Found, byID)
	p.Found = slices.CompactFunc(p.Found, func(a, b wire.Carried) bool { return byID(a, b) == 0 })
	fits, bytes := 0, 0
	for fits < min(len(p.Found), s.query.Limit) && bytes < MaxPageBytes {
		bytes += p.Found[fits].FollowUp.Size()
		fits++
	}
	p.More = len(stops) > 0 || fits < len(p.Found)
	p.Found = p.Found[:fits]
	return p
}

// Outcome fetches the receipt of an ID from a key, whatever request it is for. The status is
// NoProcedure if there is none.
func (o *Origin) Outcome(id object.OpID, key object.Key, timeout time.Duration, done func(*wire.Answer)) {
	none := object.Outcome{Status: object.NoProcedure, Detail: "no outcome is known"}
	o.submitter.recall(id, o.submitter.env.View.Epoch(), key, wire.AnyRequest, none, timeout, done)
}
