// Package witness keeps voters whose disks went back together from resuming as if nothing had happened. It promises
// that no commit is shown to the outside before a proxy outside its shelf has saved word of it. The argument is above Witness.
package witness

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/fence"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

// marksPerPong is how many marks the atlas's leader passes on with each pong.
const marksPerPong = 8

// Replicas are those that this proxy has.
type Replicas interface {
	// Groups names them all, with 0 for the atlas.
	Groups() []object.ShelfID
	// Shelves describes those of shelves.
	Shelves() []Replica
	// ShelfGroup is that of a shelf, or nil.
	ShelfGroup(object.ShelfID) *replica.Group
}

// Replica is this proxy's copy of a shelf.
type Replica struct {
	ID    object.ShelfID
	Group *replica.Group
	State *shelf.State // committed
	Leads bool
	// Serves may pursue an inquiry, so none may call it.
	Serves func() bool
}

// Witness is one proxy's memory of how far each group has committed.
//
// A group's voters outvote a minority of old disks by themselves. If most go back together, only a proxy outside can tell.
// The promise is that they then never serve without a write that has been confirmed, while one such proxy is left. It has four steps.
//
//  1. Whoever knows of a commit has its mark. Every message that tells of one carries it: an answer, a parcel, the news that
//     one was taken, and each atlas. Leaders also report theirs to the atlas's leader, whose pongs spread them to all.
//     A mark is made only of an entry that has committed, so none can stop a sound group.
//  2. Nothing shows a commit to the outside until its mark is on the disk of a reliable witness: a proxy that is no member
//     of the shelf, and for which every inquiry waits. Usually that is the client's own (saver.go). Otherwise that proxy
//     finds a second (second.go). waits.go has what waits for those, and where.
//  3. Voters that are mostly unsure ask all witnesses before they count (inquiry.go), and a log that lacks a marked entry
//     does not lead (replica/witness.go).
//  4. A witness that has answered an inquiry believes no older news, since the voters may have gone on without it.
//     It asks for such an answer again (Doubts), and checks the term of any other message (termcheck.go).
//
// So a confirmed write was on a witness's disk before that answered, and its mark refutes any log that lacks it.
// spec/witness.pml checks this. neighbours.go extends it to commits of one shelf that rest on another's.
type Witness struct {
	// OnHeld is told of an answer that waits for a second witness.
	OnHeld func(a *wire.Answer, atMost time.Duration)
	// Transmit sends a message that Delays has taken over.
	Transmit func(object.ProxyID, wire.Message)

	env      *env.Env
	host     *replica.Host
	catchUp  *fence.CatchUp
	replicas Replicas

	known wire.KnownMarks // by shelf, and only of those that the atlas has
	saver markSaver
	// recent lists in order the shelves whose marks have changed since wroteAllAt.
	recent     []object.ShelfID
	wroteAllAt time.Duration
	// spokeAfter has, for each shelf, the ID of the last request that this proxy had sent when it last answered an inquiry.
	spokeAfter map[object.ShelfID]uint64
	terms      termCheck
	second     secondWitness
	// witnessedAt has, for each shelf, a time by which all that it had committed here has a second witness.
	witnessedAt map[object.ShelfID]time.Duration

	neighbours neighbours

	wanted   map[replica.GroupID]inquiry
	answered map[object.ProxyID]time.Duration // the stamp of each one's latest answer
	askedAt  time.Duration
	askedFor time.Duration // the latest inquiry at that time
}

// New starts from the marks that the disk has.
func New(e *env.Env, host *replica.Host, catchUp *fence.CatchUp, replicas Replicas, saved wire.KnownMarks) *Witness {
	w := &Witness{
		env: e, host: host, catchUp: catchUp, replicas: replicas, saver: newMarkSaver(), spokeAfter: map[object.ShelfID]uint64{},
		wanted: map[replica.GroupID]inquiry{}, answered: map[object.ProxyID]time.Duration{},
		terms: termCheck{env: e, shelves: map[object.ShelfID]*checkedTerm{}}, witnessedAt: map[object.ShelfID]time.Duration{},
		second: secondWitness{env: e, suspected: host.Suspected},
	}
	w.second.committed = w.Committed
	w.neighbours = neighbours{env: e, logs: map[object.ProxyID][]wire.LogEnd{}, waits: map[object.ShelfID]*neighbourWait{}}
	w.noteAll(saved)
	clear(w.saver.changed)
	if len(saved) > 0 { // an earlier process may have spoken
		for i := range e.View.Shelves {
			w.terms.spoke(e.View.Shelves[i].ID)
		}
	}
	return w
}

// note ignores a shelf that the atlas lacks, since a recovery of the atlas may give its number to another.
func (w *Witness) note(heard wire.KnownMark) {
	id := heard.Mark.Shelf
	if heard.Mark.Index == 0 || int(id) > len(w.env.View.Shelves) {
		return
	}
	for int(id) >= len(w.known) {
		w.known = append(w.known, wire.KnownMark{})
	}
	known := &w.known[id]
	later := heard.Mark.Compare(known.Mark) > 0
	if !later && heard.Atlas <= known.Atlas {
		return
	}
	if later {
		known.Mark = heard.Mark
	}
	known.Atlas = max(known.Atlas, heard.Atlas)
	w.saver.change(id)
	if at, listed := slices.BinarySearch(w.recent, id); !listed {
		w.recent = slices.Insert(w.recent, at, id)
	}
}

func (w *Witness) noteAll(heard []wire.KnownMark) {
	for _, one := range heard {
		w.note(one)
	}
}

// Hear notes the marks in any message that arrives.
func (w *Witness) Hear(m wire.Message) {
	switch m := m.(type) {
	case *wire.Pong:
		w.noteAll(m.Marks)
	case *atlas.Report:
		for i := range m.Shelves {
			w.note(wire.KnownMark{Mark: m.Shelves[i].Committed, Atlas: m.Atlas})
		}
	default:
		if mark, _ := wire.MarkOf(m); mark != nil {
			w.note(wire.KnownMark{Mark: *mark})
			w.saver.takeAlong(*mark)
		}
	}
}

// Stamp completes a message that is about to leave for the first time. What it tells of has been applied here by now.
func (w *Witness) Stamp(m wire.Message) {
	mark, id := wire.MarkOf(m)
	if mark == nil && logsMarks(w.env.View) {
		mark, id = wire.RestsOn(m)
	}
	if mark != nil && mark.Index == 0 {
		if committed := w.Committed(id); committed != *mark {
			*mark = committed
		}
	}
}

// Committed marks what this proxy's replica of a shelf has applied. It is empty if there is none.
func (w *Witness) Committed(id object.ShelfID) object.Mark {
	if group := w.replicas.ShelfGroup(id); group != nil {
		return group.Committed()
	}
	return object.Mark{}
}

func (w *Witness) of(id object.ShelfID) (known wire.KnownMark) {
	if int(id) < len(w.known) {
		known = w.known[id]
	}
	if view := w.env.View; id == 0 {
		known.Atlas = view.Version
		if view.Entry.Compare(known.Mark) > 0 {
			known.Mark = view.Entry
		}
	}
	return known
}

// Mark implements replica.Witnesses.
func (w *Witness) Mark(id replica.GroupID) object.Mark { return w.of(object.ShelfID(id)).Mark }

// Doubts reports whether an answer may have been on its way during an inquiry. The voters may have gone on without its commit.
func (w *Witness) Doubts(a *wire.Answer) bool {
	return a.Mark.Index != 0 && a.RequestID <= w.spokeAfter[a.Mark.Shelf] && !a.Outcome.Status.Refused()
}

// Holds reports whether a message must wait before anything rests on it, since its mark cannot be noted yet or its term is in doubt.
// A new atlas or a TermResponse may end that.
func (w *Witness) Holds(from object.ProxyID, m wire.Message) bool {
	mark, _ := wire.MarkOf(m)
	if _, wraps := m.(*wire.Relay); wraps || mark == nil || mark.Index == 0 {
		return false
	}
	switch _, answers := m.(*wire.Answer); {
	case w.env.View.Shelf(mark.Shelf) == nil:
	case !answers && w.terms.doubts(*mark):
		w.terms.ask(from, mark.Shelf)
	default:
		return false
	}
	return true
}

// OnTermRequest answers for a shelf that is led here.
func (w *Witness) OnTermRequest(from object.ProxyID, m *wire.TermRequest) {
	if group := w.replicas.ShelfGroup(m.Shelf); group != nil && group.LeaderTerm() != 0 {
		w.env.Send(from, &wire.TermResponse{Request: *m, Term: group.LeaderTerm()})
	}
}

// OnTermResponse takes a leader's word that its term has outlasted the inquiries.
func (w *Witness) OnTermResponse(m *wire.TermResponse) { w.terms.onResponse(m) }

// OnSaveMark makes this proxy the second witness of another's write.
func (w *Witness) OnSaveMark(from object.ProxyID, m *wire.SaveMark) {
	if w.env.View.Shelf(m.Mark.Shelf) == nil {
		return
	}
	w.note(wire.KnownMark{Mark: m.Mark})
	w.saver.afterSave(&wire.Answer{Mark: m.Mark}, func(saved *wire.Answer) {
		if saved != nil {
			w.env.Send(from, new(wire.MarkSaved(*m)))
		}
	})
}

// OnMarkSaved takes the word of a second witness.
func (w *Witness) OnMarkSaved(m *wire.MarkSaved) { w.second.onSaved(m) }

// Abroad implements custody.Witnesses.
func (w *Witness) Abroad(id object.ShelfID) []object.ProxyID { return w.second.abroad(id) }

// Expect implements custody.Witnesses.
func (w *Witness) Expect(mark object.Mark) { w.second.shelf(mark.Shelf).byCourier = mark }

// Flush asks for the second witnesses that this round's news needs.
func (w *Witness) Flush() { w.second.flush() }

// Synced releases what has waited for the writes up to serial.
func (w *Witness) Synced(serial uint64) { w.saver.synced(serial) }

// Sample is the marks for a pong of the atlas's leader. Any number that varies picks them.
func (w *Witness) Sample(pick uint64) (marks []wire.KnownMark) {
	shelves := w.env.View.Shelves
	for i := 0; i < len(shelves) && len(marks) < marksPerPong; i++ {
		s := &shelves[(pick+uint64(i))%uint64(len(shelves))]
		if known := w.of(s.ID); !s.Ended() && known.Mark.Index != 0 {
			marks = append(marks, known)
		}
	}
	return marks
}

// Tick runs the timers.
func (w *Witness) Tick() {
	w.noteReplicas()
	for id := range w.neighbours.waits {
		_, asks := w.wanted[replica.GroupID(id)]
		if s, found := w.replica(id); !found || s.Group.Sure() && s.Group.Leader() != 0 && (!asks || !s.Leads || s.Serves()) {
			delete(w.neighbours.waits, id)
		}
	}
	w.second.tick()
}

// noteReplicas takes the marks of this proxy's own replicas, which outlast those.
func (w *Witness) noteReplicas() {
	for _, s := range w.replicas.Shelves() {
		w.note(wire.KnownMark{Mark: s.Group.Committed()})
	}
}

// Save adds the table to the round's writes, if it is due.
func (w *Witness) Save() {
	w.saver.endRound(w.env.Now, w.host.WritesDue(), w.known, w.write)
}

// write has the disk take the whole table once in a while, and otherwise only what has changed since then.
// That of 400 shelves has 8 kB, and most syncs of an ordinary day are for a mark.
func (w *Witness) write() (serial uint64) {
	if w.env.View.Format.InUse >= wire.RecentMarksSince && w.env.Now-w.wroteAllAt < saveMarksEvery {
		recent := make(wire.KnownMarks, len(w.recent))
		for i, id := range w.recent {
			recent[i] = w.known[id]
		}
		return w.host.WriteMarks(recent, true)
	}
	w.wroteAllAt, w.recent = w.env.Now, w.recent[:0]
	return w.host.WriteMarks(slices.DeleteFunc(slices.Clone(w.known), func(known wire.KnownMark) bool {
		s := w.env.View.Shelf(known.Mark.Shelf)
		return known.Mark.Index == 0 || s != nil && s.Ended()
	}), false)
}
