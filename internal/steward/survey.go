package steward

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/wire"
)

// A survey is made of reports, which go on looking well for seconds after a proxy
// has died. But "settled" is an operator's cue to take the next proxy down. So it is
// said only once every proxy has answered a roll call that began after the question.

const (
	rollCallEvery = 250 * time.Millisecond
	// rollCallTime allows for a turn to be called, and a round trip between any two regions.
	rollCallTime = rollCallEvery + 500*time.Millisecond
)

// question is a request for a survey that waits for the roll call.
type question struct {
	asker wire.Asker
	since time.Duration
}

func (s *Steward) ask(asker wire.Asker) {
	if survey := s.survey(); !survey.Settled {
		s.router.Send(asker.Proxy, &wire.Ruling{Ticket: asker.Ticket, Survey: survey})
	} else if len(s.questions) < maxPetitions {
		s.questions = append(s.questions, question{asker, s.router.Now})
		s.callRoll()
	}
}

// callRoll serves all questions at once, so that its cost does not grow with their number.
func (s *Steward) callRoll() {
	if len(s.questions) == 0 || s.router.Now-s.calledAt < rollCallEvery {
		return
	}
	s.calledAt = s.router.Now
	for _, id := range s.unheard(s.questions[len(s.questions)-1].since) {
		s.router.Send(id, &wire.RollCall{Stamp: s.router.Now})
	}
}

// unheard lists the proxies that are up and have answered no roll call since some time.
func (s *Steward) unheard(since time.Duration) (ids []object.ProxyID) {
	for _, p := range s.machine.Atlas.Proxies {
		if p.State == atlas.Up && s.proxy(p.ID).present < since {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// Present takes an answer to a roll call.
func (s *Steward) Present(from object.ProxyID, m *wire.Present) {
	// A later stamp is from the clock of an earlier run.
	if news := s.proxy(from); m.Stamp <= s.calledAt {
		news.present = max(news.present, m.Stamp)
	}
}

// reply answers a question whose roll call is over, and reports whether it did.
func (s *Steward) reply(q question) bool {
	complete := len(s.unheard(q.since)) == 0
	if !complete && s.router.Now-q.since < rollCallTime {
		return false
	}
	survey := s.survey()
	survey.Settled = survey.Settled && complete
	s.router.Send(q.asker.Proxy, &wire.Ruling{Ticket: q.asker.Ticket, Survey: survey})
	return true
}

func (s *Steward) tickSurveys() {
	s.questions = slices.DeleteFunc(s.questions, s.reply)
	s.callRoll()
}

func (s *Steward) survey() *atlas.Survey {
	current := s.machine.Atlas
	health := s.group.Health()
	survey := &atlas.Survey{Leader: s.router.Self}
	survey.Settled = s.quiet && current.Founder != 0 && len(current.FormerStewards) == 0 && !health.Changing && sameSet(health.Healthy, current.Stewards)
	for i := range current.Shelves {
		planned := &current.Shelves[i]
		if planned.Ended() {
			survey.Settled = survey.Settled && !planned.Recovering()
			continue
		}
		entry := atlas.ShelfSurvey{ShelfReport: atlas.ShelfReport{ID: planned.ID}, Short: true}
		if news := s.shelf(planned.ID); s.led(planned.ID) {
			entry = atlas.ShelfSurvey{ShelfReport: news.ShelfReport, Holder: news.holder, Short: len(news.Healthy) < len(planned.Voters)}
		}
		survey.Shelves = append(survey.Shelves, entry)
		survey.Settled = survey.Settled && planned.State != atlas.Founding && !entry.Unsettled && !entry.Changing &&
			len(planned.Former) == 0 && sameSet(entry.Healthy, planned.Voters) && (planned.State == atlas.Open || entry.Objects == 0)
	}
	for i := range current.Proxies {
		switch p := &current.Proxies[i]; p.State {
		case atlas.Up:
			survey.Settled = survey.Settled && s.proxy(p.ID).atlas >= s.arranged && p.Shelf != 0 && s.shelf(p.Shelf).holder == p.ID
		case atlas.Leaving:
			survey.Settled = false
		default:
		}
	}
	return survey
}
