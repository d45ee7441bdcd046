package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// saveTime is how long a witness may take, beyond the round trip and the waits that load adds, before more are asked.
	saveTime = replica.TickEvery
	// witnessPatience is how long it takes to find that no witness is within reach: twice the longest round trip.
	witnessPatience = 500 * time.Millisecond
	// maxWitnessesAsked is reached well within that time.
	maxWitnessesAsked = 16
	// witnessesPerRegion keeps the fault of one region from taking all who are asked. More of it only fill the places that are left.
	witnessesPerRegion = 4
)

// secondWitness gives a commit a witness outside its shelf, if the proxy that is told of it is none. That proxy
// may be a voter, whose disk would go back with the shelf's, or one that inquiries do not wait for.
// It holds the news until the nearest proxy that is neither has saved the mark.
//
// If that is in another region, to ask it after the commit would double a write's wait. So the holder has it asked by the
// voter there that completes the quorum, as that commits (custody/courier.go). Its word then comes home just behind that voter's.
//
// A shelf must serve even if only its voters are left. So if no such proxy answers, commits go without until one does.
type secondWitness struct {
	env       *env.Env
	suspected func(object.ProxyID) bool
	committed func(object.ShelfID) object.Mark // by this proxy's own replica

	shelves      []*unwitnessed
	count, bytes int // of all that is held; bounded as in markSaver
}

// unwitnessed is the news of one shelf that waits.
type unwitnessed struct {
	id            object.ShelfID
	held          []heldNews // in order of arrival
	newest, saved object.Mark
	sent          object.Mark // the last that was sent from here
	// byCourier is the last that a courier is to send. It may never commit, so it must not be sent from here.
	byCourier object.Mark
	due       bool // newest is to be sent in this round
	alone     bool // nobody has answered within witnessPatience

	view       *atlas.View
	members    []object.ProxyID // by view
	candidates []object.ProxyID // by view, the nearest first
	width      int              // how many of those are asked
	widenedAt  time.Duration
}

type heldNews struct {
	release func()
	mark    object.Mark
	since   time.Duration
	size    int
	// passing is set for an answer whose origin would see to a witness itself. It waits here only while one is prompt.
	passing bool
}

// reliableWitness reports whether a proxy is outside a shelf, and every inquiry waits for it.
func reliableWitness(view *atlas.View, p *atlas.Proxy, members []object.ProxyID) bool {
	return p.SilentIn == 0 && !slices.Contains(members, p.ID) && !view.Electorate().Unborn(p)
}

// want has a mark saved by such a witness, and reports whether news of its commit must wait for that.
func (s *secondWitness) want(mark object.Mark) (waits bool) {
	if mark.Index == 0 {
		return false
	}
	u := s.shelf(mark.Shelf)
	if len(u.candidates) > 0 && mark.Compare(u.newest) > 0 {
		// A read's mark may be old. The latest costs no more to save, and spares the reads that follow.
		u.newest = slices.MaxFunc([]object.Mark{mark, s.committed(mark.Shelf)}, object.Mark.Compare)
	}
	u.due = u.due || mark.Compare(u.saved) > 0 && mark.Compare(u.sent) > 0 && mark.Compare(u.byCourier) > 0
	return len(u.candidates) > 0 && !u.alone && mark.Compare(u.saved) > 0
}

// hold releases some news once its mark, which is wanted, has its witness. It reports whether there was room to wait.
func (s *secondWitness) hold(news heldNews) bool {
	if s.count >= maxHeldAnswers || s.bytes >= maxHeldBytes {
		return false
	}
	s.count++
	s.bytes += news.size
	news.since = s.env.Now
	u := s.shelf(news.mark.Shelf)
	u.held = append(u.held, news)
	return true
}

func (s *secondWitness) shelf(id object.ShelfID) *unwitnessed {
	at, found := slices.BinarySearchFunc(s.shelves, id, func(u *unwitnessed, id object.ShelfID) int { return cmp.Compare(u.id, id) })
	if !found {
		s.shelves = slices.Insert(s.shelves, at, &unwitnessed{id: id, width: 1})
	}
	u := s.shelves[at]
	if u.view != s.env.View {
		u.view, u.members = s.env.View, s.env.View.Members(id)
		u.candidates = s.candidates(u.members)
	}
	return u
}

// candidates is empty if this proxy needs no other. Among equally near ones, each proxy begins after its own number.
func (s *secondWitness) candidates(members []object.ProxyID) (ids []object.ProxyID) {
	view := s.env.View
	if reliableWitness(view, view.Proxy(s.env.Self), members) {
		return nil
	}
	var further []object.ProxyID // beyond their regions' shares
	inRegion := map[atlas.RegionID]int{}
	for i := range view.Proxies {
		p := &view.Proxies[(i+int(s.env.Self))%len(view.Proxies)]
		switch {
		case p.State != atlas.Up || !reliableWitness(view, p, members):
		case inRegion[p.Region] < witnessesPerRegion:
			inRegion[p.Region]++
			ids = append(ids, p.ID)
		case len(further) < maxWitnessesAsked:
			further = append(further, p.ID)
		}
	}
	slices.SortStableFunc(ids, func(a, b object.ProxyID) int { return cmp.Compare(s.env.OneWay(a), s.env.OneWay(b)) })
	ids = append(ids, further...)
	return ids[:min(len(ids), maxWitnessesAsked)]
}

// asked lists the candidates that are asked at present.
func (s *secondWitness) asked(u *unwitnessed) []object.ProxyID {
	alive := slices.DeleteFunc(slices.Clone(s.shelf(u.id).candidates), s.suspected)
	return alive[:min(u.width, len(alive))]
}

// abroad lists the candidates that a courier might ask. It is empty if one is in this region, or one has lately been late.
func (s *secondWitness) abroad(id object.ShelfID) []object.ProxyID {
	u := s.shelf(id)
	if len(u.candidates) == 0 || s.env.Near(u.candidates[0]) || u.width > 1 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(u.candidates), s.suspected)
}

// flush sends one request for all the news of a round.
func (s *secondWitness) flush() {
	for _, u := range s.shelves {
		if !u.due {
			continue
		}
		u.due, u.sent = false, u.newest
		for _, id := range s.asked(u) {
			s.env.Send(id, &wire.SaveMark{Stamp: s.env.Now, Mark: u.newest})
		}
	}
}

func (s *secondWitness) onSaved(m *wire.MarkSaved) {
	u := s.shelf(m.Mark.Shelf)
	u.alone = u.alone && s.env.Now-m.Stamp > witnessPatience
	if m.Mark.Compare(u.saved) > 0 {
		u.saved = m.Mark
	}
	s.releaseUpTo(u, u.saved)
}

func (s *secondWitness) releaseUpTo(u *unwitnessed, mark object.Mark) {
	s.release(u, func(news heldNews) bool { return news.mark.Compare(mark) <= 0 })
}

func (s *secondWitness) release(u *unwitnessed, isDue func(heldNews) bool) {
	var due []heldNews
	u.held = slices.DeleteFunc(u.held, func(news heldNews) bool {
		if isDue(news) {
			due = append(due, news)
		}
		return isDue(news)
	})
	for _, next := range due {
		s.count--
		s.bytes -= next.size
		next.release()
	}
}

// tick asks twice as many whenever those that were asked are late, and goes back to one after a time without that.
func (s *secondWitness) tick() {
	now := s.env.Now
	for _, u := range s.shelves {
		if now-u.widenedAt > 4*witnessPatience && !u.alone {
			u.width = 1
		}
		if u.alone && now-u.widenedAt > witnessPatience {
			u.widenedAt, u.due = now, true
		}
		if len(u.held) == 0 {
			continue
		}
		switch asked, since := s.asked(u), u.held[0].since; {
		case len(asked) == 0:
			s.releaseUpTo(u, u.newest)
		case now-since > witnessPatience && u.width == maxWitnessesAsked:
			u.alone = true
			s.releaseUpTo(u, u.newest)
		case now-since > 2*s.env.OneWay(asked[0])+saveTime+4*s.env.Delay && now-u.widenedAt >= saveTime:
			u.width = min(2*u.width, maxWitnessesAsked)
			u.widenedAt, u.due = now, true
			s.release(u, func(news heldNews) bool { return news.passing })
		}
	}
}
