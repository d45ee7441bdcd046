package changefeed

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
)

// Whoever has records offers them to their stream's keepers. The other way round, a keeper would not know whom to ask, since
// the atlas soon forgets a former voter. A keeper takes each stream from one proxy at a time, oldest records first.

const (
	// OfferEvery is how often Offers should be called.
	OfferEvery = 2 * time.Second
	// GiftBytes is about the most that one question gives.
	GiftBytes = 1 << 20
	// supplyLease is how long a keeper waits for a gift before it turns to another proxy.
	supplyLease object.Millis = 5000
	// spareFor is how long a former keeper holds on to a stream that all its keepers have. A reader's atlas may be that old.
	spareFor object.Millis = 30_000
)

// Ask is a question, and whom to put it to.
type Ask struct {
	To       object.ProxyID
	Question *Question
}

// supply is the proxy from which a keeper has last wanted records of a stream.
type supply struct {
	from   object.ProxyID
	at     object.Millis
	ticket Ticket // for the last gift
}

// Offers begins a round of repair. Each answer goes to Give.
func (k *Keeper) Offers(a *atlas.Atlas, now object.Millis) []Ask {
	k.dropImages(a)
	questions := map[object.ProxyID]*Question{}
	for _, offer := range k.store.offers() {
		ids := keepers(a, offer.Stream.Shelf)
		if a.IsLost(offer.Stream.Shelf) || k.handedOver(offer.Stream, ids, now) {
			k.store.discard(offer.Stream)
			continue
		}
		for _, id := range ids {
			if id == k.self || a.Proxy(id).State != atlas.Up {
				continue
			}
			if questions[id] == nil {
				questions[id] = &Question{}
			}
			questions[id].Offers = append(questions[id].Offers, offer)
		}
	}
	return inOrder(questions)
}

func inOrder(questions map[object.ProxyID]*Question) (asks []Ask) {
	for _, id := range slices.Sorted(maps.Keys(questions)) {
		asks = append(asks, Ask{id, questions[id]})
	}
	return asks
}

func (s *Store) offers() (offers []Offer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, st := range s.sorted() {
		if len(st.held) > 0 {
			offers = append(offers, Offer{st.id, slices.Clone(st.held)})
		}
	}
	return offers
}

// handedOver reports whether all the keepers of a stream have long had it, and this proxy is none of them.
func (k *Keeper) handedOver(id StreamID, keepers []object.ProxyID, now object.Millis) bool {
	var replicates bool
	k.store.locked(func() { _, replicates = k.store.head(id) })
	k.mu.Lock()
	defer k.mu.Unlock()
	if replicates || len(keepers) == 0 || slices.Contains(keepers, k.self) {
		delete(k.spare, id)
		return false
	}
	if k.spare[id] == nil {
		k.spare[id] = map[object.ProxyID]object.Millis{}
	}
	lacks := func(keeper object.ProxyID) bool {
		since, complete := k.spare[id][keeper]
		return !complete || now-since < spareFor
	}
	if slices.ContainsFunc(keepers, lacks) {
		return false
	}
	delete(k.spare, id)
	return true
}

// Give takes the answer to some offers. It returns the next question for that keeper, or nil if it wants nothing.
func (k *Keeper) Give(asked Ask, answer *Answer, now object.Millis) *Question {
	offers := asked.Question.Offers
	if len(answer.Replies) != len(offers) {
		return nil
	}
	next, room := &Question{}, GiftBytes
	for i, reply := range answer.Replies {
		k.noteReply(offers[i].Stream, asked.To, reply.Complete, now)
		if reply.Wanted.Empty() {
			continue
		}
		next.Offers = append(next.Offers, offers[i])
		if gift := k.store.gift(offers[i].Stream, reply.Wanted, room); len(gift.Records) > 0 {
			next.Gifts = append(next.Gifts, gift)
			room -= len(gift.Records)
		}
	}
	if len(next.Gifts) == 0 {
		return nil
	}
	return next
}

func (k *Keeper) noteReply(id StreamID, keeper object.ProxyID, complete bool, now object.Millis) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, known := k.spare[id][keeper]; !complete {
		delete(k.spare[id], keeper)
	} else if !known && k.spare[id] != nil {
		k.spare[id][keeper] = now
	}
}

func (s *Store) gift(id StreamID, wanted Span, bytes int) Gift {
	gift := Gift{Stream: id, First: wanted.First}
	if bytes > 0 {
		_ = s.walk(id, wanted.First, func(_ *Record, encoded []byte) bool { // what cannot be read is left to another proxy
			gift.Records = append(gift.Records, encoded...)
			wanted.First++
			return !wanted.Empty() && len(gift.Records) < bytes
		})
	}
	return gift
}

func (k *Keeper) accept(from object.ProxyID, gift *Gift, now object.Millis) {
	number := gift.First
	_ = Each(gift.Records, func(r *Record, _ []byte) bool { // the rest is still wanted
		k.store.add(gift.Stream, number, r)
		number++
		return true
	})
	ticket := k.store.askSync()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.supplies[gift.Stream] = supply{from, now, ticket}
}

// consider replies to an offer.
func (k *Keeper) consider(a *atlas.Atlas, from object.ProxyID, offer *Offer, now object.Millis) Reply {
	id := offer.Stream
	if a.Feed(id.Feed) == nil || !slices.Contains(keepers(a, id.Shelf), k.self) {
		return Reply{}
	}
	lacking, wanted := k.store.lacking(offer, a.Shelf(id.Shelf).Ended())
	k.mu.Lock()
	defer k.mu.Unlock()
	last := k.supplies[id]
	if len(wanted) == 0 || last.from != from && !passed(last.at, now, supplyLease) {
		return Reply{Complete: len(lacking) == 0 && k.store.hasSynced(last.ticket)}
	}
	k.supplies[id] = supply{from, now, last.ticket}
	return Reply{Wanted: wanted[0]}
}

// lacking returns the records of an offer that the store would keep and lacks, and those of them that no replica here will make.
func (s *Store) lacking(offer *Offer, ended bool) (all, wanted spans) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all = offer.Spans
	if st := s.streams[offer.Stream]; st != nil {
		all = all.without(st.held...).without(Span{0, st.floor})
	}
	if ended {
		return all, all
	}
	head, _ := s.head(offer.Stream)
	return all, all.without(Span{head.Length, math.MaxUint64})
}

// supplied reports whether records of a stream are on their way here.
func (k *Keeper) supplied(id StreamID, now object.Millis) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !passed(k.supplies[id].at, now, supplyLease)
}
