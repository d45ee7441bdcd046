package recovery

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/flow"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const (
	// A page is asked for again after askAgainAfter, which doubles a few times: on a slow link, copies of it would hold it up.
	askAgainAfter, mostDoublings = time.Second, 2
	// pagesInFlight keeps hundreds of shelves from answering all at once.
	pagesInFlight = 32
	// patientTurns is how often all replicas of a shelf are asked in vain, once one has lost the inventory, before it counts as gone.
	patientTurns = 3
	// windowItems is about the most items that are sorted at once.
	windowItems = 16 << 10
)

// reader fetches the inventories of a recovery's inputs, and merges them by name.
// It has at most a page and a half of each in memory.
type reader struct {
	env     *env.Env
	inputs  *atlas.Inputs
	streams []*stream
	// window has, in order, all the records of the next names. They are no longer in the streams.
	window []record
}

// stream is the unread rest of one inventory.
type stream struct {
	// request is for the next page. Its After is the last name whose items have all come.
	request wire.ReadInventory
	summary *shelf.Summary // nil until the first page has come
	items   []shelf.Item
	ended   bool        // no page follows
	window  flow.Window // sizes its pages
	refill  int         // the next page is asked for once there are no more items than this

	wantedAt, askedAt time.Duration // when that was first and last done; 0 if it has not been
	turn, misses      int           // the replica that is asked, and the requests since the last page
	lacking           bool          // some replica has lost the inventory since then
}

// newReader begins after some name.
func newReader(e *env.Env, successor object.ShelfID, inputs *atlas.Inputs, after object.Key) *reader {
	r := &reader{env: e, inputs: inputs}
	for _, id := range inputs.Shelves() {
		s := &stream{request: wire.ReadInventory{Successor: successor, Source: inputs.Source(id), Cut: inputs.Cut, After: after, WithSummary: true}}
		if inputs.Recovers(id) && s.request.Source.Survivor == 0 {
			s.summary, s.ended = &shelf.Summary{}, true
		}
		r.streams = append(r.streams, s)
	}
	return r
}

// ask requests the pages that are due. A request that is overdue goes to the next replica, and holds up no other.
func (r *reader) ask() {
	now, room := r.env.Now, r.env.Scale.Of(pagesInFlight)
	var due []*stream
	for _, s := range r.streams {
		switch {
		case s.ended || len(s.items) > s.refill:
		case s.askedAt != 0 && now-s.askedAt <= askAgainAfter<<min(s.misses, mostDoublings):
			room--
		default:
			due = append(due, s)
		}
	}
	slices.SortStableFunc(due, func(a, b *stream) int { return cmp.Compare(a.askedAt, b.askedAt) })
	for _, s := range due[:max(0, min(room, len(due)))] {
		if s.wantedAt != 0 {
			s.turn++
			s.misses++
			s.window = flow.Window{} // another replica, and so another way
		}
		s.request.Bytes = r.pageBytes(s)
		s.window.Sent(s.request.Bytes)
		s.wantedAt, s.askedAt = cmp.Or(s.wantedAt, now), now
		if replicas := r.replicas(s); len(replicas) > 0 {
			r.env.Send(replicas[s.turn%len(replicas)], new(s.request))
		}
	}
}

// pageBytes is as much as a stream's link bears. The survivors may always have a full page between them, since their objects are out of service meanwhile.
func (r *reader) pageBytes(s *stream) int {
	bytes, full := s.window.Size(), r.env.Scale.Of(pageKiB)<<10
	if s.request.Source.Survivor != 0 {
		survivors := slices.DeleteFunc(slices.Clone(r.streams), func(s *stream) bool { return s.ended || s.request.Source.Survivor == 0 })
		bytes = max(bytes, full/len(survivors))
	}
	return min(bytes, full)
}

// replicas lists the proxies that may have an inventory.
func (r *reader) replicas(s *stream) []object.ProxyID {
	view, source := r.env.View, s.request.Source
	if source.Survivor != 0 {
		return []object.ProxyID{source.Survivor}
	}
	return slices.DeleteFunc(view.Members(source.Shelf), func(id object.ProxyID) bool { return !view.Proxy(id).MayBeRunning() })
}

func (r *reader) onPage(m *wire.Inventory) {
	i := slices.IndexFunc(r.streams, func(s *stream) bool { return s.request.Source.Shelf == m.Shelf })
	if i < 0 {
		return
	}
	switch s := r.streams[i]; {
	case s.ended || m.After != s.request.After:
	case m.Gone:
		s.lacking, s.askedAt = true, 0
	case m.Summary != nil && r.inputs.Supersede(m.Summary.PlannedFrom):
		*s = stream{request: s.request, summary: &shelf.Summary{}, ended: true}
	case s.summary != nil || m.Summary != nil:
		if s.misses == 0 {
			s.window.Confirmed(s.request.Bytes, r.env.Now-s.askedAt)
		} else {
			s.window.Lost() // this may answer any of the requests
		}
		s.request.After, s.request.WithSummary = m.Through, false
		*s = stream{
			request: s.request, summary: cmp.Or(s.summary, m.Summary), turn: s.turn, window: s.window,
			items: slices.Concat(s.items, m.Items), ended: m.Through == "", refill: len(m.Items) / 2,
		}
	}
}

// gone reports whether some inventory can no longer be read.
func (r *reader) gone() bool {
	return slices.ContainsFunc(r.streams, func(s *stream) bool {
		source := s.request.Source
		discarded := source.Survivor == 0 && r.env.View.Shelf(source.Shelf).Ended()
		return !s.ended && (discarded || s.lacking && s.misses >= patientTurns*len(r.replicas(s)))
	})
}

// late lists those whose pages have been wanted for a long time.
func (r *reader) late() *atlas.WaitingOn {
	late := &atlas.WaitingOn{}
	for _, s := range r.streams {
		switch source := s.request.Source; {
		case s.wantedAt == 0 || r.env.Now-s.wantedAt < atlas.WaitingOnAfter:
		case source.Survivor == 0:
			late.Shelves = append(late.Shelves, source.Shelf)
		case !slices.Contains(late.Proxies, source.Survivor):
			late.Proxies = append(late.Proxies, source.Survivor)
		}
	}
	return late.OrNil()
}

// summaries returns nil until they have all come.
func (r *reader) summaries() map[object.ShelfID]*shelf.Summary {
	all := map[object.ShelfID]*shelf.Summary{}
	for _, s := range r.streams {
		if s.summary == nil {
			return nil
		}
		all[s.request.Source.Shelf] = s.summary
	}
	return all
}

// next returns all the records of the next name, or none if a page must come first or the reader is done.
func (r *reader) next() []record {
	if len(r.window) == 0 {
		r.fillWindow()
	}
	n := 0
	for n < len(r.window) && r.window[n].Key == r.window[0].Key {
		n++
	}
	records := r.window[:n]
	r.window = r.window[n:]
	return records
}

func (r *reader) done() bool {
	return len(r.window) == 0 && !slices.ContainsFunc(r.streams, func(s *stream) bool { return !s.ended || len(s.items) > 0 })
}

// fillWindow takes from every stream the items up to a name that none of them has yet to reach.
func (r *reader) fillWindow() {
	share := max(windowItems/len(r.streams), 1)
	var limits []object.Key
	for _, s := range r.streams {
		if len(s.items) > 0 {
			limits = append(limits, s.items[min(share, len(s.items))-1].Key)
		} else if !s.ended {
			return
		}
	}
	if len(limits) == 0 {
		return
	}
	through := slices.Min(limits)
	for _, s := range r.streams {
		n := sort.Search(len(s.items), func(i int) bool { return s.items[i].Key > through })
		for _, item := range s.items[:n] {
			r.window = append(r.window, record{s.request.Source.Shelf, item})
		}
		s.items = s.items[n:]
	}
	slices.SortStableFunc(r.window, func(a, b record) int { return cmp.Compare(a.Key, b.Key) })
}
