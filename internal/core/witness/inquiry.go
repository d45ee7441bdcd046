package witness

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/fanout"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// excusedGrace is how long an inquiry waits for proxies that it does not need. They may only have lost touch with the atlas's leader.
	excusedGrace = 500 * time.Millisecond
	// inquiryLife outlasts the pause between two ballots.
	inquiryLife = 10 * time.Second
)

// inquiry is a group's wish for answers from after a time. It lapses unless the group renews it.
//
// It waits for every proxy, since any may be the only witness. It excuses one that the atlas called silent
// before the group's leader reported a mark. That proxy served no client by then, so the mark covers all that it knows.
// That takes word from the atlas's leader since this proxy's start: an old copy of the atlas may not know that the silent one came back.
// Nor does it wait for a newcomer that has yet to report, which may never have heard of its admission.
// That one, and those that the atlas has never heard of, get some time if the atlas may have gone back too: see fence.CatchUp.
type inquiry struct{ since, renewedAt time.Duration }

// AskedSince implements replica.Witnesses.
func (w *Witness) AskedSince(id replica.GroupID, since time.Duration) bool {
	if wait := w.neighbours.waits[object.ShelfID(id)]; wait != nil {
		since = max(since, wait.askAt())
	}
	w.wanted[id] = inquiry{since, w.env.Now}
	if c := w.catchUp; len(w.Awaited(id)) > 0 || c.AwaitsNewcomers(since) {
		return false
	}
	answered := func(p object.ProxyID) bool { return w.answered[p] > since }
	known := func(other object.ShelfID) object.Mark { return w.of(other).Mark }
	if s, found := w.replica(object.ShelfID(id)); found && !w.neighbours.allow(s, answered, known) {
		w.wanted[id] = inquiry{w.neighbours.waits[s.ID].askAt(), w.env.Now}
		return false
	}
	delete(w.wanted, id)
	return true
}

// Awaited lists the proxies that a group's inquiry waits for, if it has one.
func (w *Witness) Awaited(id replica.GroupID) (ids []object.ProxyID) {
	wanted, asks := w.wanted[id]
	if !asks {
		return nil
	}
	reportedIn := w.of(object.ShelfID(id)).Atlas
	led := w.catchUp.LedAt() != 0
	for _, p := range w.unheardSince(wanted.since) {
		if excused := led && p.SilentIn != 0 && p.SilentIn <= reportedIn || w.env.View.Electorate().Unborn(p); !excused || w.env.Now-wanted.since < excusedGrace {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (w *Witness) unheardSince(since time.Duration) (unheard []*atlas.Proxy) {
	for i := range w.env.View.Proxies {
		if p := &w.env.View.Proxies[i]; p.ID != w.env.Self && p.State != atlas.Removed && w.answered[p.ID] <= since {
			unheard = append(unheard, p)
		}
	}
	return unheard
}

// OnRequest answers an inquiry. The ID is that of the last request which this proxy has sent.
func (w *Witness) OnRequest(from object.ProxyID, m *wire.MarksRequest, lastRequestID uint64) {
	answer := &wire.Marks{Stamp: m.Stamp, Run: m.Run}
	w.noteLogged()
	for _, id := range m.Shelves {
		w.spokeAfter[id] = lastRequestID
		w.terms.spoke(id)
		w.note(wire.KnownMark{Mark: w.Committed(id)})
		if known := w.of(id); known.Mark.Index != 0 {
			answer.Known = append(answer.Known, known)
		}
	}
	for _, s := range w.replicas.Shelves() {
		answer.Logs = append(answer.Logs, s.logEnd(w.env.View, m.Shelves))
	}
	for _, known := range w.known {
		if s := w.env.View.Shelf(known.Mark.Shelf); s != nil && !s.Ended() && !slices.Contains(m.Shelves, s.ID) {
			answer.Known = append(answer.Known, known)
		}
	}
	w.env.Send(from, answer)
}

// OnMarks takes a witness's answer.
func (w *Witness) OnMarks(from object.ProxyID, m *wire.Marks) {
	w.noteAll(m.Known)
	if m.Run == w.env.Run && m.Stamp >= w.answered[from] {
		w.answered[from], w.neighbours.logs[from] = m.Stamp, m.Logs
	}
}

// Ask questions the proxies that have not answered: at once for a new inquiry, and otherwise after a pause.
func (w *Witness) Ask(pause time.Duration) {
	var since time.Duration
	for id, wanted := range w.wanted {
		if w.env.Now-wanted.renewedAt > inquiryLife {
			delete(w.wanted, id)
		} else if wanted.since <= w.env.Now {
			since = max(since, wanted.since)
		}
	}
	now := w.env.Now
	if since == 0 || now <= since || since <= w.askedFor && now-w.askedAt < pause {
		return
	}
	unheard := w.unheardSince(since)
	if since <= w.askedFor && now-w.askedAt < fanout.Pause(len(unheard), w.askedAt-since) {
		return
	}
	request := w.request()
	if since > w.askedFor {
		w.env.Send(w.env.Self, request) // it is a witness too, and may have answers on their way
	}
	w.askedAt, w.askedFor = now, since
	for _, p := range unheard {
		w.env.Send(p.ID, request)
	}
}

func (w *Witness) request() *wire.MarksRequest {
	return &wire.MarksRequest{Stamp: w.env.Now, Run: w.env.Run, Shelves: w.replicas.Groups()}
}

// Sound questions all other proxies once, outside any inquiry, and reports whether there are any.
func (w *Witness) Sound() bool {
	request, others := w.request(), w.unheardSince(w.env.Now)
	for _, p := range others {
		w.env.Send(p.ID, request)
	}
	return len(others) > 0
}

// noteLogged takes the marks in the logs of this proxy's replicas: rule 2 of neighbours.
func (w *Witness) noteLogged() {
	for _, s := range w.replicas.Shelves() {
		for _, mark := range s.seen() {
			w.note(wire.KnownMark{Mark: mark})
		}
	}
}

// replica finds this proxy's copy of a shelf.
func (w *Witness) replica(id object.ShelfID) (s Replica, found bool) {
	all := w.replicas.Shelves()
	if at := slices.IndexFunc(all, func(s Replica) bool { return s.ID == id }); at >= 0 {
		return all[at], true
	}
	return s, false
}
