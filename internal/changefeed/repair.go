package changefeed

import (
	"cmp"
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
)

// Ask is a question, and whom to put it to.
type Ask struct {
	To       object.ProxyID
	Question *Question
	round    round // of its offers
}

// supply is the proxy that has last given a keeper records of a stream, and when any were last wanted.
type supply struct {
	from          object.ProxyID
	given, wanted object.Millis
}

func (s supply) takes(from object.ProxyID, now object.Millis) bool {
	return s.from == from || passed(s.given, now, supplyLease)
}

// Offers begins a round of repair. Each answer goes to Give.
func (k *Keeper) Offers(a *atlas.Atlas, now object.Millis) []Ask {
	k.dropImages(a)
	questions := map[object.ProxyID]*Question{}
	offers, round := k.store.beginRound(a, k.self, now)
	for _, offer := range offers {
		for _, id := range Keepers(a, offer.Stream.Shelf) {
			if id == k.self || a.Proxy(id).State != atlas.Up {
				continue
			}
			if questions[id] == nil {
				questions[id] = &Question{}
			}
			questions[id].Offers = append(questions[id].Offers, offer)
		}
	}
	asks := InOrder(questions)
	for i := range asks {
		asks[i].round = round
	}
	return asks
}

// InOrder lists some questions by the IDs of their proxies.
func InOrder(questions map[object.ProxyID]*Question) (asks []Ask) {
	for _, id := range slices.Sorted(maps.Keys(questions)) {
		asks = append(asks, Ask{To: id, Question: questions[id]})
	}
	return asks
}

func (s *Store) beginRound(a *atlas.Atlas, self object.ProxyID, now object.Millis) (offers []Offer, _ round) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.round++
	s.inherit(a, self)
	for _, st := range s.sorted() {
		head, replicates := s.head(st.id)
		keeps := slices.Contains(Keepers(a, st.id.Shelf), self)
		if keeps {
			st.keptIn = s.round
		} else {
			st.offerEnd = 0 // its replica may never come further
		}
		st.length = max(st.length, head.Length, FinalLength(a, st.id))
		if s.mostHave(a, st, st.offeredOwed, max(s.round, 2)-2) {
			st.owed = st.owed.without(st.offeredOwed...)
		}
		st.owed = st.owed.without(Span{0, s.ended(a, st, now)})
		spare := !keeps && !replicates && len(st.owed) == 0 && (len(st.held) == 0 || s.allHaveLongHad(a, st))
		if spare || a.IsLost(st.id.Shelf) && len(st.held)+len(st.owed) > 0 {
			st.discard()
			continue
		}
		if st.horizon.End < st.start() { // a clock may be slow, so it replaces no horizon
			st.learn(Horizon{st.start(), max(now, s.past)})
		}
		if offer := st.offer(); len(st.held)+len(st.owed) > 0 || offer.Horizon != nil {
			offers = append(offers, offer)
			st.offeredFor++
		} else {
			st.offeredFor = 0
		}
		st.offerEnd = head.Length
	}
	return offers, s.round
}

// offer also names the records that are owed. They cannot be given, but the keepers can vouch for them.
func (st *stream) offer() Offer {
	all, fresh := slices.Clone(st.held), Span{cmp.Or(st.offerEnd, math.MaxUint64), math.MaxUint64}
	for _, owed := range st.owed {
		all.add(owed)
	}
	st.offeredOwed = st.owed.without(fresh)
	offer := Offer{Stream: st.id, Spans: all.without(fresh)}
	if st.horizon.End > 0 {
		offer.Horizon = new(st.horizon)
	}
	return offer
}

// inherit makes the streams of ended shelves that this proxy keeps, since they need horizons even if no record is left.
func (s *Store) inherit(a *atlas.Atlas, self object.ProxyID) {
	for i := range a.Shelves {
		for _, feed := range a.Feeds {
			if id := (StreamID{feed.ID, a.Shelves[i].ID}); FinalLength(a, id) > 0 && slices.Contains(Keepers(a, id.Shelf), self) {
				s.stream(id)
			}
		}
	}
}

// Give takes the answer to some offers. It returns the next question for that keeper, or nil if it wants nothing.
func (k *Keeper) Give(asked Ask, answer *Answer) *Question {
	offers := asked.Question.Offers
	if len(answer.Replies) != len(offers) {
		return nil
	}
	next, room := &Question{}, GiftBytes
	for i, reply := range answer.Replies {
		k.store.noteReply(&offers[i], asked.round, asked.To, reply)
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
		number++
		return k.store.addGift(gift.Stream, number-1, r)
	})
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.supplies[gift.Stream].takes(from, now) {
		k.supplies[gift.Stream] = supply{from, now, now}
	}
}

// consider replies to an offer.
func (k *Keeper) consider(a *atlas.Atlas, from object.ProxyID, offer *Offer, now object.Millis) Reply {
	id := offer.Stream
	if a.Feed(id.Feed) == nil || !slices.Contains(Keepers(a, id.Shelf), k.self) {
		return Reply{}
	}
	reply := k.store.reply(a, offer)
	reply.Ended = k.store.endedToTell(a, id, now)
	k.mu.Lock()
	defer k.mu.Unlock()
	if last := k.supplies[id]; !last.takes(from, now) {
		reply.Wanted = Span{}
	} else if !reply.Wanted.Empty() {
		k.supplies[id] = supply{last.from, last.given, now}
	}
	return reply
}

// reply wants the first records of an offer that the store would keep and lacks, unless a replica here will make them.
func (s *Store) reply(a *atlas.Atlas, offer *Offer) Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.stream(offer.Stream)
	st.keptIn = s.round
	if offer.Horizon != nil {
		st.learn(*offer.Horizon)
	}
	if s.disk.short || s.disk.failing {
		return Reply{Stuck: s.stuck(a, st)}
	}
	lacking := spans(offer.Spans).without(st.held...).without(Span{0, st.floor})
	damaged := slices.ContainsFunc(st.segments, func(seg *segment) bool { return seg.damaged })
	reply := Reply{Complete: len(lacking) == 0 && !damaged && s.synced >= st.gifted}
	if head, _ := s.head(st.id); !a.Shelf(st.id.Shelf).Ended() {
		lacking = lacking.without(Span{head.Length, math.MaxUint64})
	}
	if len(lacking) > 0 {
		reply.Wanted = lacking[0]
	}
	return reply
}

// supplied reports whether records of a stream are on their way here.
func (k *Keeper) supplied(id StreamID, now object.Millis) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !passed(k.supplies[id].wanted, now, supplyLease)
}
