package origin

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/locate"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
)

// A page is made in two steps. First every bucket is asked for the first names that
// it has allocated. A key that exists all along stays allocated, wherever it moves, so it
// cannot be missed. Then the first of all those names are read, to leave out stubs (page.go).
// A large page spares most of those reads by a census (census.go).
//
// Which buckets there are depends on the regions, and this proxy may not have heard of
// the newest. So the atlas's leader is asked for its version too.

// Query asks for a page of a listing.
type Query struct {
	Prefix string
	After  object.Key
	Limit  int // at least 1
	Values bool
}

// listing is the first step of one page.
type listing struct {
	Query
	env      *env.Env
	router   *locate.Router
	requests *tracker
	reads    *reader
	deadline time.Duration
	done     func(Page)

	request *request
	newest  atlas.Version // according to the atlas's leader; 0 until that has answered
	quota   int           // of names, from each shelf that is asked
	// asked has the shelves whose replies are here or awaited.
	asked   map[object.ShelfID]bool
	replies []*wire.NamesResponse
	heard   map[object.BucketID]bool // the buckets of those replies
}

// List makes a page.
func (o *Origin) List(q Query, timeout time.Duration, done func(Page)) {
	l := &listing{Query: q, env: o.env, router: o.router, requests: o.tracker, reads: o.reader, deadline: o.env.Now + timeout, done: done}
	l.begin(l.quotaAmong(len(l.shelves())), nil)
}

// quotaAmong is how many names to ask of each of some shelves. Names are hashed to
// their buckets, so twice an even share and a few more nearly always fill a page.
func (l *listing) quotaAmong(shelves int) int { return min(l.Limit, 2*l.Limit/max(shelves, 1)+4) }

func (l *listing) shelves() (ids []object.ShelfID) {
	for i := range l.env.View.Shelves {
		if s := &l.env.View.Shelves[i]; !s.Ended() {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// begin asks the shelves whose replies are not among those that are kept.
func (l *listing) begin(quota int, kept []*wire.NamesResponse) {
	l.quota = quota
	l.replies = nil
	l.asked = map[object.ShelfID]bool{}
	l.heard = map[object.BucketID]bool{}
	for _, reply := range kept {
		l.asked[reply.From] = true
		l.add(reply)
	}
	l.requests.start(nil, l.deadline-l.env.Now, l.send, l.hear)
}

func (l *listing) send(r *request) {
	l.request = r
	if r.sends > 1 {
		clear(l.asked) // a bucket may have moved from one that had not answered to one that had
	}
	if r.sends > 1 && l.newest == 0 {
		l.router.RefreshLeader(0)
	}
	if !l.upToDate() {
		l.env.Send(l.router.Holder(0), &wire.CommandRequest{ReplyTo: l.requests.replyTo(r), Newest: true, Since: l.env.View.Version})
	}
	l.askShelves()
}

func (l *listing) upToDate() bool { return l.newest != 0 && l.env.View.Version >= l.newest }

func (l *listing) askShelves() {
	for _, id := range l.shelves() {
		if l.asked[id] {
			continue
		}
		l.asked[id] = true
		if l.request.sends > 2 {
			l.router.RefreshLeader(id)
		}
		l.router.SendToShelf(&wire.NamesRequest{To: id, ReplyTo: l.requests.replyTo(l.request), Prefix: l.Prefix, After: l.After, Limit: l.quota})
	}
}

func (l *listing) add(reply *wire.NamesResponse) {
	l.replies = append(l.replies, reply)
	for _, id := range reply.Buckets {
		l.heard[id] = true
	}
}

func (l *listing) hear(reply wire.Message) (over bool) {
	switch reply := reply.(type) {
	case *wire.NamesResponse:
		l.add(reply)
	case *wire.CommandResponse:
		if l.newest == 0 {
			l.newest = reply.Atlas
		}
		l.askShelves() // a newer atlas came just ahead of the response
	default:
		l.done(Page{Status: object.Unavailable})
		return true
	}
	if !l.upToDate() || !l.heardAll() {
		return false
	}
	l.conclude()
	return true
}

func (l *listing) heardAll() bool {
	var regions []string
	buckets := 0
	for region := range l.env.View.BucketCreators {
		regions = append(regions, region)
		buckets += object.BucketCount(region)
	}
	if len(l.heard) < buckets {
		return false
	}
	for _, region := range regions {
		for n := range object.BucketCount(region) {
			if !l.heard[object.BucketID{Region: region, Number: uint16(n)}] {
				return false
			}
		}
	}
	return true
}

// conclude reads the names. But if a few shelves have them all, as they have those of
// one region, and the page would be short, it first asks these again for more.
func (l *listing) conclude() {
	names, horizon := l.merge()
	if len(names) > l.Limit {
		names = names[:l.Limit]
		horizon = names[l.Limit-1]
	}
	if len(names) < l.Limit && horizon != "" {
		others := slices.DeleteFunc(slices.Clone(l.replies), func(n *wire.NamesResponse) bool { return n.More && n.Keys[0] <= horizon })
		if quota := l.quotaAmong(len(l.replies) - len(others)); quota >= min(2*l.quota, l.Limit) && quota > l.quota {
			l.begin(quota, others)
			return
		}
	}
	p := &reading{env: l.env, reads: l.reads, values: l.Values, deadline: l.deadline, done: l.done, next: horizon}
	entries := make([]entry, len(names))
	for i, name := range names {
		entries[i] = entry{key: name, lacking: true}
	}
	if l.Values || len(names) <= l.env.Scale.Of(MaxPageReads) || l.env.View.Format.InUse < censusSince {
		p.begin(entries)
	} else {
		l.takeCensus(entries, func() { p.begin(entries) })
	}
}

// merge returns all allocated names up to the horizon, which is the first place where a
// shelf stopped short. It is "" if none did.
func (l *listing) merge() (names []object.Key, horizon object.Key) {
	for _, reply := range l.replies {
		if reply.More && (horizon == "" || reply.Keys[len(reply.Keys)-1] < horizon) {
			horizon = reply.Keys[len(reply.Keys)-1]
		}
	}
	for _, reply := range l.replies {
		for _, name := range reply.Keys {
			if horizon == "" || name <= horizon {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), horizon
}
