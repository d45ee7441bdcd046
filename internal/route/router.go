// Package route decides where a proxy sends things: mail to whoever leads a
// shelf, and requests along the arrows. All that it knows may be out of date, so
// it promises nothing but that a sender who keeps trying gets through.
package route

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/arrow"
	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/tree"
	"github.com/halden-market/fletch/internal/wire"
)

const (
	maxArrows = 160_000
	// maxHops ends a message that goes in circles while proxies disagree.
	maxHops = 64
	// bounceHops is what it costs a message to be caught at that.
	bounceHops = 8
	// doubtGap is the least time between two inquiries after a shelf's leader.
	doubtGap = 400 * time.Millisecond
	// faintDoubtGap is the same while its holder is answering, and so more likely slow than gone.
	faintDoubtGap = 3 * time.Second
)

// Router is a proxy's sense of direction, shared by the parts of its core.
type Router struct {
	Self   object.ProxyID
	Region atlas.RegionID
	Now    time.Duration
	View   *atlas.View
	Tree   *tree.Tree
	Arrows *arrow.Table
	Log    *slog.Logger
	// Send goes straight to a proxy, which may be this one.
	Send func(to object.ProxyID, m wire.Message)
	// Regent leads the atlas as far as this proxy's own replica knows, until
	// atlas.Secured. It is only a guess, since terms are not believed before that.
	Regent object.ProxyID

	adoptedAt time.Duration    // when View came
	leads     []lead           // by shelf
	led       []object.ShelfID // whose latest known leader is this proxy
	served    []time.Duration  // by proxy: when it last answered a request
	wants     arrow.Wants
	reads     arrow.Reads
	turns     turns
	repeats   repeats
	fresh     map[object.Key]time.Duration // when objects last answered from abroad
}

type lead struct {
	term    uint64
	proxy   object.ProxyID
	doubted time.Duration
}

// New returns a router for a proxy that the atlas knows.
func New(self object.ProxyID, view *atlas.View, now time.Duration, log *slog.Logger, send func(object.ProxyID, wire.Message)) *Router {
	return &Router{
		Self: self, Now: now, adoptedAt: now, Region: view.Proxy(self).Region, View: view, Tree: tree.New(self, view),
		Arrows: arrow.NewTable(maxArrows), Log: log, Send: send, fresh: map[object.Key]time.Duration{},
	}
}

// Adopt moves on to a newer atlas.
func (r *Router) Adopt(view *atlas.View) {
	r.View = view
	r.adoptedAt = r.Now
	r.Tree.Adopt(view)
}

// Past is a time that has come, whatever the wall clocks say.
func (r *Router) Past() object.Millis {
	return r.View.Past + object.Millis((r.Now - r.adoptedAt).Milliseconds())
}

func (r *Router) lead(shelf object.ShelfID) *lead {
	for int(shelf) >= len(r.leads) {
		r.leads = append(r.leads, lead{})
	}
	return &r.leads[shelf]
}

// Holder is the proxy believed to lead a shelf, or for shelf 0 the atlas.
func (r *Router) Holder(shelf object.ShelfID) object.ProxyID {
	if l := r.lead(shelf); l.proxy != 0 {
		return l.proxy
	}
	if shelf == 0 {
		return cmp.Or(r.Regent, r.View.Stewards[0])
	}
	if s := r.View.Shelf(shelf); s != nil {
		return s.Home
	}
	return 0
}

// Lead is what this proxy knows of a shelf's leader. Its term is 0 if that is only a guess.
func (r *Router) Lead(shelf object.ShelfID) *wire.Lead {
	return &wire.Lead{Shelf: shelf, Term: r.lead(shelf).term, Proxy: r.Holder(shelf)}
}

// Learn takes news of a leader, and reports whether it was new.
func (r *Router) Learn(news *wire.Lead) bool {
	l := r.lead(news.Shelf)
	if news.Term <= l.term {
		return false
	}
	l.term, l.proxy = news.Term, news.Proxy
	r.led = slices.DeleteFunc(r.led, func(id object.ShelfID) bool {
		s := r.View.Shelf(id)
		return id == news.Shelf || s != nil && s.Ended()
	})
	if news.Proxy == r.Self {
		r.led = append(r.led, news.Shelf)
	}
	return true
}

// Doubt asks a shelf's replicas who leads it. The silence may instead be that of
// answers which go astray, so it also tells the holder what this proxy leads.
func (r *Router) Doubt(shelf object.ShelfID) {
	gap := doubtGap
	if holder := int(r.Holder(shelf)); holder < len(r.served) && r.Now-r.served[holder] < doubtGap {
		gap = faintDoubtGap
	}
	if l := r.lead(shelf); l.doubted == 0 || r.Now-l.doubted >= gap {
		l.doubted = r.Now
		for _, id := range r.View.Members(shelf) {
			r.Send(id, &wire.WhoLeads{Shelf: shelf})
		}
		for _, own := range r.led {
			r.Send(r.Holder(shelf), r.Lead(own))
		}
	}
}

// Served notes that a proxy has answered a request.
func (r *Router) Served(by object.ProxyID) {
	for int(by) >= len(r.served) {
		r.served = append(r.served, 0)
	}
	r.served[by] = r.Now
}

// Post sends mail straight to a shelf's holder.
func (r *Router) Post(m wire.Mail) { r.Send(r.Holder(m.Addressee()), m) }

// onward is the neighbour that leads to a proxy or, if that is the one that a
// message came from, the proxy itself.
func (r *Router) onward(to, from object.ProxyID) object.ProxyID {
	if next := r.Tree.Next(to); next != from {
		return next
	}
	return to
}

// RegionOf is a proxy's region. One that the atlas does not know yet counts as a neighbour.
func (r *Router) RegionOf(id object.ProxyID) atlas.RegionID {
	if p := r.View.Proxy(id); p != nil {
		return p.Region
	}
	return r.Region
}

// Near reports whether a proxy is in this one's region.
func (r *Router) Near(id object.ProxyID) bool { return r.RegionOf(id) == r.Region }

// Exiled reports whether a shelf is led outside its own region. The shoppers of a
// region that is lost are too many to ask their way of one hub.
func (r *Router) Exiled(shelf object.ShelfID) bool {
	s := r.View.Shelf(shelf)
	return s != nil && r.RegionOf(r.Holder(shelf)) != s.Region
}

// ShelfOf is the open shelf that stands for a proxy: its own, or else one nearby. It may be 0.
func (r *Router) ShelfOf(id object.ProxyID) object.ShelfID {
	if p := r.View.Proxy(id); p != nil && r.View.IsOpen(p.Shelf) && !r.View.Shelf(p.Shelf).Stranded {
		return p.Shelf
	}
	if region, found := r.View.Nearest(r.RegionOf(id)); found {
		return atlas.Rendezvous(r.View.OpenShelves(region), uint64(id))
	}
	return 0
}
