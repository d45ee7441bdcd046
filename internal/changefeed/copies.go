package changefeed

import (
	"slices"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/recording"
)

// A write is safe because most of its shelf's voters have it, and those are never all in one region. A record is kept as safe
// by one rule: a proxy gives up its copy, by leaving or for a low disk, only once most of the stream's keepers have
// vouched for theirs. A keeper vouches, in its reply to an offer, for what it has synced or still has in its log.
//
// Two proxies must not each give up a copy on the other's word. One that leaves is no keeper, and so has stopped vouching.
// One that is short of room stops too, and counts only on the replies to offers that it has made since. So whichever is
// last has heard from a majority that keeps its copies.
//
// All times here are counted in rounds of offers, which no wall clock disturbs.

// round numbers the rounds of one run, from 1.
type round uint64

const (
	// vouchLasts is for how many further rounds a keeper's word counts.
	vouchLasts round = 2
	// spareFor is how long a former keeper holds on to a stream that all its keepers have. A reader's atlas may be that old.
	spareFor round = 15
	// roomAgain is the spare room that ends a shortage, so that copies do not come and go with each block.
	roomAgain = 32 << 20
	// overdrawn is how much of the disk's reserve may be gone before writes are refused, if no copy can be given up.
	overdrawn = 256 << 20
)

// vouch is a keeper's last word on its copy of a stream.
type vouch struct {
	has spans
	// at is the round of the offer. The keeper has had all of each since another, which is 0 if it lacks anything.
	at, since round
	stuck     bool
}

// diskState is what the store knows of its disk.
type diskState struct {
	spare int64
	// short is set once the disk's reserve is touched, which was in the round shortIn.
	short   bool
	shortIn round
	failing bool // the last write has failed
}

func (d *diskState) measure(spare int64, now round) {
	if spare < 0 && !d.short {
		d.shortIn = now
	}
	d.spare, d.short = spare, spare < 0 || d.short && spare < roomAgain
}

// noteReply takes a keeper's reply to an offer of some round.
func (s *Store) noteReply(offer *Offer, at round, keeper object.ProxyID, reply Reply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.streams[offer.Stream]
	if st == nil || st.void || at < st.copies[keeper].at {
		return
	}
	st.owed = st.owed.without(Span{0, reply.Ended})
	v := vouch{at: at, stuck: reply.Stuck}
	if reply.Complete {
		v.has, v.since = offer.Spans, at
		if s.vouches(st, keeper) {
			v.since = st.copies[keeper].since
		}
	}
	if st.copies == nil {
		st.copies = map[object.ProxyID]vouch{}
	}
	st.copies[keeper] = v
}

// The callers of all that follows have the lock.

func (s *Store) vouches(st *stream, keeper object.ProxyID) bool {
	return st.copies[keeper].since != 0 && s.round <= st.copies[keeper].at+vouchLasts
}

// mostHave reports whether most of a stream's keepers have vouched for some records after a round. This proxy is never among those.
func (s *Store) mostHave(a *atlas.Atlas, st *stream, records spans, after round) bool {
	all, count := Keepers(a, st.id.Shelf), 0
	for _, id := range all {
		if v := st.copies[id]; s.vouches(st, id) && v.at > after && len(records.without(v.has...)) == 0 {
			count++
		}
	}
	return 2*count > len(all)
}

// maySpare reports whether a proxy that is short of room may give up a segment.
func (s *Store) maySpare(a *atlas.Atlas, seg *segment) bool {
	return s.mostHave(a, s.streams[seg.stream], spans{seg.Span}, s.disk.shortIn)
}

// allHaveLongHad reports whether a stream that this proxy does not keep may be discarded.
func (s *Store) allHaveLongHad(a *atlas.Atlas, st *stream) bool {
	return s.mostHave(a, st, st.held, 0) && !slices.ContainsFunc(Keepers(a, st.id.Shelf), func(id object.ProxyID) bool {
		return !s.vouches(st, id) || s.round < st.copies[id].since+spareFor
	})
}

// stuck reports whether this proxy can neither keep more of a stream, nor leave that to the others.
// Their silence counts only once they have had some rounds to answer.
func (s *Store) stuck(a *atlas.Atlas, st *stream) bool {
	return (s.disk.failing || s.disk.spare < -overdrawn) && st != nil && len(st.held) > 0 && st.offeredFor > vouchLasts && !s.mostHave(a, st, nil, 0)
}

// young reports whether a stream has begun so lately that no keeper may have vouched yet. They have all made it from their logs.
func (s *Store) young(st *stream) bool { return st.born != 0 && s.round < st.born+vouchLasts }

// refuses reports whether a shelf must make no more records for now.
func (s *Store) refuses(a *atlas.Atlas, id StreamID) bool {
	st := s.streams[id]
	return st != nil && (s.stuck(a, st) || slices.ContainsFunc(Keepers(a, id.Shelf), func(keeper object.ProxyID) bool {
		return st.copies[keeper].stuck && s.round <= st.copies[keeper].at+vouchLasts
	}))
}

// kept lists the streams whose records here must not be lost.
func (s *Store) kept(a *atlas.Atlas) []*stream {
	return slices.DeleteFunc(s.sorted(), func(st *stream) bool {
		return len(st.held)+len(st.owed) == 0 || removed(a, st.id) || a.IsLost(st.id.Shelf)
	})
}

// handedOver reports whether this proxy may leave.
func (s *Store) handedOver(a *atlas.Atlas) bool {
	return !slices.ContainsFunc(s.kept(a), func(st *stream) bool { return len(st.owed) > 0 || !s.mostHave(a, st, st.held, st.keptIn) })
}

// settled reports whether every keeper that is up has what this proxy has. One that has just started and lacks
// records may have lost them, and first waits until the others have heard so.
func (s *Store) settled(a *atlas.Atlas, self object.ProxyID) bool {
	lacks := func(h recording.Head) bool {
		st := s.streams[streamOf(h)]
		return h.Length > 0 && (st == nil || len(spans{{0, h.Length}}.without(st.held...)) > 0)
	}
	if s.round <= vouchLasts && slices.ContainsFunc(s.heads, lacks) {
		return false
	}
	return !slices.ContainsFunc(s.kept(a), func(st *stream) bool {
		return len(st.owed) > 0 || !s.young(st) && slices.ContainsFunc(Keepers(a, st.id.Shelf), func(id object.ProxyID) bool {
			return id != self && a.Proxy(id).State == atlas.Up && !s.vouches(st, id)
		})
	})
}
