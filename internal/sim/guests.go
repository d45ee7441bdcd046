package sim

import (
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/world"
)

// guestShare of the plans that can have guest calls get them.
const guestShare = 0.25

// DrawGuests adds a sale with guest calls to some plans. Like DrawFreezes it is no part of Draw.
func (p *Plan) DrawGuests() {
	if newRng(p.Seed, guestPlanStream).chance(guestShare) && p.Settings.Placement == atlas.Adaptive && p.Load.Padding < largestPadding && p.Load.Buyers+p.Load.Rush == 0 {
		p.AddGuests()
	}
}

// AddGuests adds a sale that is large enough for guest calls, under thresholds that are lowered for that.
func (p *Plan) AddGuests() {
	d := newRng(p.Seed, guestStream)
	p.Settings.Placement = atlas.Adaptive
	p.Thresholds.Rushes = true
	p.Load.Guests = pick(d, 500, 800, 1200)
	p.Load.Padding = min(p.Load.Padding, 200)
	p.Load.Bystanders /= 4
	p.Load.Streak, p.Load.Checkouts = 0, 0
	if d.chance(0.6) {
		p.Load.FollowUps = max(p.Load.FollowUps, 1) // the sale then has timers
	}
}

// guestSale is a sale in which most calls write a cart and some stock. Its carts are also read, written, and
// used by other calls, at the moments when they are most likely to be pinned.
type guestSale struct {
	*jobs
	carts map[string][]object.Key // by region
	stock []object.Key
}

func (j *jobs) startGuests(length time.Duration) {
	const carts, longestClump, rate = 120, 8, 140
	if j.Guests == 0 {
		return
	}
	s := &guestSale{jobs: j, carts: map[string][]object.Key{}}
	for i, region := range j.regions {
		for range carts/len(j.regions) + 1 {
			s.carts[region.Name] = append(s.carts[region.Name], s.open(j.regions[i:i+1]))
		}
	}
	for range 2 {
		s.stock = append(s.stock, s.open(j.regions[:1]))
	}
	span := min(length, time.Duration(j.Guests)*time.Second/rate)
	begin := j.draw.between(0, length-span)
	for left := j.Guests; left > 0; { // they come in clumps, and so share parties
		region, clump := pick(j.draw, j.regions...).Name, pick(j.draw, 1, 1, 3, longestClump)
		left -= clump
		j.later(begin+j.draw.between(0, span), func() {
			for range clump {
				s.shop(region)
			}
		})
	}
}

// open has a client of a region create an object there, early in the run.
func (s *guestSale) open(region []world.Region) object.Key {
	key := s.newKey(keepPrefix, region)
	s.later(s.draw.between(0, 300*time.Millisecond), func() { s.sendAt(s.put(key, s.newValue()), s.originIn(region[0].Name)) })
	return key
}

func (s *guestSale) shop(region string) {
	d := s.draw
	cart, m := pick(d, s.carts[region]...), s.originIn(region)
	keys := slices.Concat([]object.Key{cart}, s.stock[d.IntN(len(s.stock)):])
	if other := pick(d, s.carts[region]...); other != cart && d.chance(0.05) {
		keys = slices.Insert(keys, 1, other)
	}
	var sent *clientOp
	switch n := d.IntN(100); {
	case n < 8:
		s.readAt(pick(d, s.stock...), m)
	case n < 10:
		s.sendAt(s.put(pick(d, s.stock...), s.newValue()), m)
	case n < 14:
		s.sendAt(s.put(cart, strconv.AppendInt(nil, int64(5*len(s.clientOps)), 10)), m)
	case n < 17 && s.Needs > 0:
		s.knownKeys.sent(&object.Operation{Keys: keys, Writes: uint8(len(keys))})
		s.sendAt(s.call("find", search{Writes: 1, Hops: []hop{{Among: keys, Count: 1, Write: true}}}, []object.Key{pick(d, s.carts[region]...)}, 1), m)
	case n >= 85 && s.Needs > 0: // its second hop follows from the stock, and so is seldom the same twice
		s.knownKeys.sent(&object.Operation{Keys: keys, Writes: uint8(len(keys))})
		hops := []hop{{Among: s.stock, Count: 1, Write: d.chance(0.8)}, {Among: keys, Count: 1, Write: true}}
		sent = s.sendAt(s.call("find", search{Writes: 1, Hops: hops[:pick(d, 1, 1, 1, 2)], Timed: d.chance(0.3)}, keys[:1], 1), m)
	case n < 40 && s.FollowUps > 0:
		sent = s.sendAt(s.hold(keys), m)
	default:
		op := s.operationOn(s.newID(), keys)
		if d.chance(0.7) {
			op.Txn, op.Writes = nil, uint8(d.count(1, len(keys)))
			op.Call = &object.Call{Module: module, Function: pick(d, "add", "spread", "spread"), Args: strconv.AppendInt(nil, int64(op.Writes), 10)}
		}
		sent = s.sendAt(op, m)
	}
	if sent != nil && d.chance(0.15) {
		sent.then = func() { s.later(time.Microsecond, func() { s.read(pick(d, keys...)) }) }
	} else if d.chance(0.1) {
		s.later(d.scale(time.Millisecond, 300*time.Millisecond), func() { s.read(cart) })
	}
}

// hold is a call that leaves a timer on the same objects, or on others.
func (s *guestSale) hold(keys []object.Key) *object.Operation {
	d := s.draw
	timer := job{In: pick(d, 0, d.scale(50*time.Millisecond, 3*time.Second)).Seconds(), Call: jobsModule + ".run", Keys: keys, Odd: pick(d, "", "", "", "", "", "reject", "reject", "fail")}
	if d.chance(0.1) {
		timer.Keys = slices.Concat([]object.Key{s.key()}, s.stock)
	}
	timer.Writes = len(timer.Keys)
	s.knownKeys.sent(&object.Operation{Keys: timer.Keys, Writes: uint8(timer.Writes)})
	return s.call("run", job{Writes: len(keys), Send: d.chance(0.1), Then: []job{timer}}, keys, len(keys))
}

func (s *guestSale) call(function string, args any, keys []object.Key, writes int) *object.Operation {
	encoded, _ := json.Marshal(args)
	id := s.newID()
	s.cluster.followUps.asked[id] = s.cluster.now
	return &object.Operation{ID: id, Epoch: s.cluster.atlas.Epoch(), Keys: keys, Writes: uint8(writes), Call: &object.Call{Module: jobsModule, Function: function, Args: encoded}}
}

// GuestsRun counts the calls that have run as guests.
func (c *Cluster) GuestsRun() int { return c.checker.pins.ran }
