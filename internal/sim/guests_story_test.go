package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/core/wire"
)

const tillSource = `
def buy(objects, args, ctx):
    for o in objects:
        o.value = (o.value or 0) + 1
    if args:
        ctx.later(args, "till.buy", write = [o.key for o in objects])
    return objects[-1].value

def look(objects, key, ctx):
    objects[0].value += 1
    return ctx.need(read = [key])[0].value

def take(objects, args, ctx):
    if args.get("in"):
        ctx.later(args.pop("in"), "till.take", write = [objects[0].key], args = args)
        return
    block = ctx.need(write = [args["block"]])[0]
    if block.value >= args["most"]:
        block = ctx.need(write = [args["else"]])[0]
    objects[0].value += 1
    block.value += 1
`

// guestStory has a block on the shelf of osaka-1, which its readers keep swamped, and a cart on that of frankfurt-1.
type guestStory struct {
	*lostShelf
	cart, block object.Key
	home, host  object.ShelfID
	calm        bool // the readers have gone
}

const shopper = "frankfurt-1"

func newGuestStory(t *testing.T) *guestStory {
	s := beginGuestStory(t, format.Newest)
	s.Advance(3 * time.Second)
	return s
}

func beginGuestStory(t *testing.T, version format.Version) *guestStory {
	t.Parallel()
	c, err := Start(Options{Seed: 1, Regions: 6, Proxies: 4, Settings: atlas.DefaultSettings(), Encode: true, Build: format.Range{Oldest: format.Oldest, Newest: version}, Thresholds: Thresholds{Rushes: true}})
	if err != nil {
		t.Fatal(err)
	}
	s := &guestStory{lostShelf: &lostShelf{Cluster: c, t: t, bystander: "seoul-4"}}
	c.CheckFeeds()
	s.require(c.Deploy("osaka-1", "till", tillSource).Status == object.Succeeded, "the deploy has failed")
	s.cart, s.home = s.create("cart", shopper)
	s.block, s.host = s.create("block", "osaka-1")
	s.browse("osaka-1", 4*time.Millisecond)
	s.browse("osaka-4", 8*time.Millisecond)
	s.browse(shopper, 100*time.Millisecond)
	s.browse("frankfurt-2", 100*time.Millisecond)
	return s
}

// create makes an object on a proxy's shelf, which also has its bucket.
func (s *guestStory) create(prefix, at string) (object.Key, object.ShelfID) {
	m := s.Machine(at)
	for id, n := s.atlas.Proxy(m.ID()).Shelf, 0; ; n++ {
		if key := object.Key(fmt.Sprintf("%s%d@%s", prefix, n, m.Region)); atlas.NewView(s.atlas).BucketShelf(key.Bucket()) == id {
			s.put(at, key, "0")
			return key, id
		}
	}
}

func (s *guestStory) browse(at string, every time.Duration) {
	if !s.calm {
		s.Machine(at).Read(s.block, time.Second, func(node.Answer) {})
		s.After(every, func() { s.browse(at, every) })
	}
}

func (s *guestStory) buy(args string) *object.Operation {
	return s.Call("till", "buy", []object.Key{s.cart, s.block}, nil, []byte(args))
}

// submit returns an answer that is filled in once it has come.
func (s *guestStory) submit(at string, op *object.Operation) *node.Answer {
	answer := &node.Answer{Outcome: object.Outcome{Status: object.TimedOut}}
	s.Machine(at).Submit(op, time.Minute, func(a node.Answer) { *answer = a })
	return answer
}

func (s *guestStory) await(what string, holds func() bool) {
	s.t.Helper()
	s.require(s.Until(settleLimit, holds), "waited in vain for %s", what)
}

func (s *guestStory) succeeds(answer *node.Answer) {
	s.t.Helper()
	s.await("a success", func() bool { return answer.Outcome.Status == object.Succeeded })
}

// withhold keeps messages of one type from arriving, also by courier, and lists them.
func withhold[M wire.Message](s *guestStory) (kept *[]M, end func()) {
	kept = new([]M)
	return kept, s.Watch(func(_, _ *Machine, m wire.Message) bool {
		if relay, is := m.(*wire.Relay); is {
			m, _ = relay.OpenMarked()
		}
		picked, is := m.(M)
		if is {
			*kept = append(*kept, picked)
		}
		return !is
	})
}

// stall keeps the home's present leader from committing.
func (s *guestStory) stall() (end func()) {
	return s.Watch(func(from, _ *Machine, m wire.Message) bool {
		raft, is := m.(*replica.Message)
		return !is || raft.Group != replica.GroupID(s.home) || from.Name != shopper || len(raft.Entries) == 0
	})
}

// serveUnheard has a call run at its host, whose replies get lost until end is called.
func (s *guestStory) serveUnheard(op *object.Operation) (answer *node.Answer, end func()) {
	s.t.Helper()
	replies, end := withhold[*wire.Replies](s)
	before := s.GuestsRun()
	answer = s.submit(shopper, op)
	s.await("the guest's run", func() bool { return s.GuestsRun() > before && len(*replies) > 0 })
	return answer, end
}

func (s *guestStory) state(id object.ShelfID) *shelf.State { return s.checker.log(id).state }

func (s *guestStory) expectBoth(value string) {
	s.t.Helper()
	s.expect(s.bystander, s.cart, value)
	s.expect(s.bystander, s.block, value)
}

func (s *guestStory) end() {
	s.t.Helper()
	s.calm = true
	s.lostShelf.end()
}

func TestAGuestRunsOnceWhileItsCartStaysAtHome(t *testing.T) {
	s := newGuestStory(t)
	parties, end := withhold[*wire.Party](s)
	op, moves := s.buy(""), s.state(s.home).Objects.Get(s.cart).Moves
	answer := s.submit(shopper, op)
	s.await("the party", func() bool { return len(*parties) > 0 })
	end()
	repeat := func() { s.Inject(s.Machine(shopper), s.Machine("osaka-1"), (*parties)[0]) }
	s.Machine("osaka-1").Pause() // so that both come in one round
	repeat()
	repeat()
	s.Advance(time.Millisecond)
	s.Machine("osaka-1").Resume()
	s.succeeds(answer)
	s.require(answer.Holder == s.Machine("osaka-1").ID() && s.GuestsRun() == 1, "p%d has answered, after %d guests", answer.Holder, s.GuestsRun())
	s.await("the host to drop its reply", func() bool { return len(s.state(s.host).GuestLane(s.home).Kept) == 0 })
	s.require(s.state(s.home).Objects.Get(s.cart).Moves == moves, "the cart has moved")
	s.Machine("osaka-1").Kill() // a new leader knows only what the log has
	s.Machine("osaka-1").Restart()
	s.Advance(2 * time.Second)
	for _, m := range s.In("osaka") {
		s.Inject(s.Machine(shopper), m, (*parties)[0])
	}
	again := s.Do("virginia-1", op).Outcome
	s.require(slices.Equal(again.Versions, answer.Outcome.Versions) && string(again.Result) == "1", "a retry has got %s", brief(again))
	s.expectBoth("1")
	s.end()
}

func TestGuestsRunAgainIfTheirObjectIsWrittenBetweenRounds(t *testing.T) {
	s := newGuestStory(t)
	host := s.Machine("osaka-1")
	parties, sendParties := withhold[*wire.Party](s)
	requests, sendRequests := withhold[*wire.OpRequest](s)
	guest, write := s.submit(shopper, s.buy("")), s.submit("osaka-4", s.Call("till", "buy", []object.Key{s.block}, nil, nil))
	s.await("both calls", func() bool { return len(*parties) > 0 && len(*requests) > 0 })
	sendParties()
	sendRequests()
	host.Pause()
	s.Inject(s.Machine(shopper), host, (*parties)[0])
	s.Advance(time.Millisecond)
	host.Resume()
	s.Advance(env.SwampedGap / 2)
	s.require(s.GuestsRun() == 0, "the guest has ended in the round that it came in")
	s.Inject(host, host, (*requests)[0]) // what a proxy sends itself is never held back
	s.succeeds(guest)
	s.succeeds(write)
	s.require(string(write.Outcome.Result) == "1" && string(guest.Outcome.Result) == "2", "the write has got %s, and the guest %s", brief(write), brief(guest))
	s.require(s.GuestsRun() == 1, "%d guests have run", s.GuestsRun())
	s.end()
}

func TestCallsVisitAShelfThatInvitesNoGuests(t *testing.T) {
	for why, version := range map[string]format.Version{"it is calm": format.Newest, "the cluster has yet to be upgraded": wire.GuestsSince - 1} {
		t.Run(why, func(t *testing.T) {
			s := beginGuestStory(t, version)
			s.calm = version == format.Newest
			s.Advance(3 * time.Second)
			s.succeeds(s.submit(shopper, s.buy("")))
			s.require(s.state(s.home).GuestLane(s.host).Lent == 0, "the call has been a guest")
		})
	}
}

func TestWhateverNeedsAPinnedCartWaitsForItsReply(t *testing.T) {
	s := newGuestStory(t)
	other, _ := s.create("other", shopper)
	abroad, _ := s.create("abroad", "virginia-1")
	first, end := s.serveUnheard(s.buy(""))
	s.expect("osaka-2", s.block, "1")
	var read *node.Answer
	s.Machine(shopper).Read(s.cart, time.Minute, func(a node.Answer) { read = &a })
	finder := s.submit(shopper, s.Call("till", "look", []object.Key{other}, nil, fmt.Appendf(nil, "%q", s.cart)))
	puller := s.submit("virginia-1", s.Call("till", "buy", []object.Key{abroad, s.cart}, nil, nil))
	s.Advance(1500 * time.Millisecond)
	s.require(read == nil && !finder.Outcome.Status.Ran() && !puller.Outcome.Status.Ran(), "the cart has been used: %s, %s, %s", brief(read), brief(finder), brief(puller))
	end()
	for _, answer := range []*node.Answer{first, finder, puller} {
		s.succeeds(answer)
	}
	s.await("the read", func() bool { return read != nil })
	s.require(string(read.Outcome.Got[0].JSON) != "0" && string(finder.Outcome.Result) != "0", "the old cart has been seen")
	s.expect(s.bystander, s.cart, "2")
	s.end()
}

func TestAListingHasACartThatAGuestHasJustCreated(t *testing.T) {
	s := newGuestStory(t)
	for i := range origin.MaxPageReads { // enough for a census
		s.submit("seoul-2", s.Write(map[object.Key]string{object.Key(fmt.Sprintf("cart/%d@seoul", i)): "0"}))
		s.Advance(2 * time.Millisecond)
	}
	s.put(shopper, s.cart, "")
	_, end := s.serveUnheard(s.buy(""))
	s.expect("osaka-2", s.block, "1")
	s.After(time.Second, end)
	page := s.List("seoul-1", node.Query{Prefix: "cart", Limit: 2 * origin.MaxPageReads})
	s.require(slices.Contains(page.Keys, s.cart), "the listing has %d keys, and lacks the cart", len(page.Keys))
}

func TestAWriteThatHasWaitedForAPinFollowsTheReplyInTheLog(t *testing.T) {
	s := newGuestStory(t)
	_, end := s.serveUnheard(s.buy(""))
	write := s.submit(shopper, s.Write(map[object.Key]string{s.cart: "100"}))
	s.Advance(100 * time.Millisecond)
	end()
	s.succeeds(write)
	s.expect(s.bystander, s.cart, "100")
}

func TestAnAnswerToAGuestOutlivesItsHomesLeader(t *testing.T) {
	s := newGuestStory(t)
	answer, end := s.serveUnheard(s.buy(""))
	s.stall()
	end()
	s.succeeds(answer)
	var read *node.Answer
	s.Machine(shopper).Read(s.cart, time.Minute, func(a node.Answer) { read = &a })
	s.Advance(200 * time.Millisecond)
	s.require(read == nil && len(s.state(s.home).GuestLane(s.host).Out) == 1, "the reply has not committed, and a read has got %s", brief(read))
	s.Machine(shopper).Crash()
	s.Advance(3 * time.Second)
	s.expectBoth("1")
}

func TestANewLeaderRecallsThePartiesThatHaveNotRun(t *testing.T) {
	s := newGuestStory(t)
	parties, end := withhold[*wire.Party](s)
	s.submit(shopper, s.buy(""))
	s.await("the party", func() bool { return len(*parties) > 0 })
	s.Machine(shopper).Crash()
	end()
	s.await("its recall", func() bool { return len(s.state(s.home).GuestLane(s.host).Out) == 0 })
	s.Inject(s.Machine("frankfurt-2"), s.Machine("osaka-1"), (*parties)[0])
	s.Advance(time.Second)
	s.expectBoth("0")
}

func TestAHostsNextLeaderRepeatsItsReplies(t *testing.T) {
	s := newGuestStory(t)
	answer, end := s.serveUnheard(s.buy(""))
	s.Machine("osaka-1").Crash()
	end()
	s.succeeds(answer)
	s.expectBoth("1")
}

func TestALeaderTakesNoReplyToANumberThatItHasNotCommitted(t *testing.T) {
	s := newGuestStory(t)
	s.stall()
	answer := s.submit(shopper, s.buy(""))
	s.Advance(50 * time.Millisecond)
	others, _ := (&shelf.Reply{Outcome: &object.Outcome{Result: []byte(`"another call's"`)}}).MarshalMsg(nil)
	s.Inject(s.Machine("osaka-1"), s.Machine(shopper), &wire.Replies{Host: s.host, Served: &shelf.Served{Home: s.home, Number: 1, Replies: others}})
	s.Advance(300 * time.Millisecond)
	s.require(!answer.Outcome.Status.Ran(), "it has been answered with %s", answer.Outcome.Result)
}

func TestOnlyTwoLeadersOfAHostAreSentAPartysCalls(t *testing.T) {
	s := newGuestStory(t)
	sentTo := map[*Machine]bool{}
	s.Watch(func(_, to *Machine, m wire.Message) bool {
		if relay, is := m.(*wire.Relay); is {
			m, _ = relay.OpenMarked()
		}
		if party, is := m.(*wire.Party); is && len(party.Guests) > 0 && to.Running() {
			sentTo[to] = true
			to.Kill()
		}
		return true
	})
	s.submit(shopper, s.buy(""))
	s.await("the party", func() bool { return len(sentTo) > 0 })
	s.await("its recall", func() bool { return len(s.state(s.home).GuestLane(s.host).Out) == 0 })
	s.require(len(sentTo) == 2, "it has killed %d proxies", len(sentTo))
}

func (s *guestStory) take(args string) *object.Operation {
	return s.Call("till", "take", []object.Key{s.cart}, nil, fmt.Appendf(nil, `{"block": %q, %s}`, s.block, args))
}

func TestACallThatHasFoundItsBlockGoesAsAGuest(t *testing.T) {
	for name, args := range map[string]string{"a client's": `"most": 9`, "a timer": `"most": 9, "in": 0.2`} {
		t.Run(name, func(t *testing.T) {
			s := newGuestStory(t)
			op := s.take(args)
			first := s.Do(shopper, op).Outcome
			s.Advance(2 * time.Second)
			again := s.Do("virginia-1", op).Outcome
			s.require(s.GuestsRun() == 1, "%d guests have run", s.GuestsRun())
			s.require(first.Status == object.Succeeded && brief(again) == brief(first), "it has got %s, and its retry %s", brief(first), brief(again))
			s.expectBoth("1")
			s.end()
		})
	}
}

func TestAGuestThatFindsOtherKeysThanItBroughtIsDeclined(t *testing.T) {
	s := newGuestStory(t)
	other, _ := s.create("other", "osaka-1")
	s.succeeds(s.submit(shopper, s.take(fmt.Sprintf(`"most": 0, "else": %q`, other))))
	lent := s.state(s.home).GuestLane(s.host).Lent
	s.require(lent == 1 && s.GuestsRun() == 0, "%d were sent as guests, and %d have run so", lent, s.GuestsRun())
	s.expect(s.bystander, s.block, "0")
	s.expect(s.bystander, other, "1")
	s.end()
}

func TestACallThatFindsKeysIsDeclinedAndThenVisits(t *testing.T) {
	s := newGuestStory(t)
	prices, _ := s.create("prices", "osaka-1")
	look := func() *object.Operation {
		return s.Call("till", "look", []object.Key{s.cart}, []object.Key{s.block}, fmt.Appendf(nil, "%q", prices))
	}
	s.succeeds(s.submit(shopper, look()))
	s.Advance(500 * time.Millisecond)
	s.succeeds(s.submit(shopper, look()))
	lent := s.state(s.home).GuestLane(s.host).Lent
	s.require(lent == 1 && s.GuestsRun() == 0, "%d were sent as guests, and %d have run so", lent, s.GuestsRun())
	s.expect(s.bystander, s.cart, "2")
	s.end()
}

// fillMemory has some proxies use so many percent of their shares, of which each percent is 1 or 2 kB.
func (s *guestStory) fillMemory(percent int, proxies ...string) {
	for _, at := range proxies {
		ballast, _ := s.create("ballast", at)
		s.put(at, ballast, strings.Repeat("1", 60_000))
	}
	s.Advance(5 * time.Second)
	for _, at := range proxies {
		s.Machine(at).SetMemory(s.Machine(at).Core().Stats().Memory * 100 / percent)
	}
}

func TestAHomeWithoutRoomForAReplySendsNoGuest(t *testing.T) {
	s := newGuestStory(t)
	s.fillMemory(84, shopper)
	s.Advance(200 * time.Millisecond)
	s.succeeds(s.submit(shopper, s.buy("")))
	s.require(s.state(s.home).GuestLane(s.host).Lent == 0, "the call has been a guest")
}

func TestShelvesThatRefuseOnlyLargeWritesStillHaveSmallGuests(t *testing.T) {
	s := newGuestStory(t)
	s.require(s.Deploy("osaka-1", "bag", "def fill(objects, n):\n    objects[0].value = 'x' * n").Status == object.Succeeded, "the deploy has failed")
	s.fillMemory(75, shopper, "osaka-1")
	s.Advance(time.Second)
	fill := func(bytes string) object.Outcome {
		return s.Do(shopper, s.Call("bag", "fill", []object.Key{s.cart, s.block}, nil, []byte(bytes))).Outcome
	}
	small, large := fill("100"), fill("5000")
	s.require(small.Status == object.Succeeded && s.GuestsRun() == 1, "a small call has got %s, after %d guests", brief(small), s.GuestsRun())
	s.require(large.Status == object.Overloaded && large.Detail == budget.Refusal, "a large one has got %s", brief(large))
}

func TestATimerThatRunsAsAGuestIsNotDroppedMeanwhile(t *testing.T) {
	s := newGuestStory(t)
	s.succeeds(s.submit(shopper, s.buy("1")))
	_, end := withhold[*wire.Replies](s)
	s.await("the timer's run", func() bool { return s.GuestsRun() == 2 })
	s.After(time.Second, end)
	dropped := s.DropFollowUps(shopper, node.FollowUpChoice{State: wire.Pending})
	s.require(dropped.Count == 0, "%s", brief(dropped))
	s.expectBoth("2")
	s.end()
}

func TestEachShelfLogsTheMarkOfTheOthersCommit(t *testing.T) {
	s := newGuestStory(t)
	answer, end := s.serveUnheard(s.buy(""))
	lent, served := s.checker.log(s.home).last, s.checker.log(s.host).last
	replies, endAgain := withhold[*wire.Replies](s)
	end()
	s.await("a repeat", func() bool { return len(*replies) > 0 })
	endAgain()
	var told object.Mark
	s.Watch(func(_, _ *Machine, m wire.Message) bool {
		if a, is := m.(*wire.Answer); is && len(a.Outcome.Result) > 0 {
			told = a.Mark
		}
		return true
	})
	s.succeeds(answer)
	s.Advance(time.Second)
	rests := func(on, of object.ShelfID, index uint64) bool {
		return slices.ContainsFunc(s.state(of).Seen, func(m object.Mark) bool { return m.Shelf == on && m.Index >= index })
	}
	s.require(rests(s.home, s.host, lent) && rests(s.host, s.home, served), "the logs have %v and %v", s.state(s.home).Seen, s.state(s.host).Seen)
	s.succeeds(s.submit("frankfurt-2", s.buy("")))
	s.require(s.GuestsRun() == 2 && told.Shelf == s.host && told.Index > served, "the answer's mark is %v", told)
}

func TestABackupHasAGuestThatWasOutAtItsCut(t *testing.T) {
	s := newGuestStory(t)
	_, end := s.serveUnheard(s.buy("60"))
	b := s.StartBackup(0)
	s.await("the markers", func() bool { return s.state(s.home).Cut != 0 && s.state(s.host).Cut != 0 })
	s.Advance(time.Second)
	end()
	s.Machine(shopper).Submit(s.Write(map[object.Key]string{s.cart: "100"}), Timeout, func(node.Answer) {})
	s.await("the backup", func() bool { return b.Done })
	cart, block := b.Values[s.cart].JSON, b.Values[s.block].JSON
	s.require(string(cart) == "1" && string(block) == "1" && len(b.followUps()) == 1 && len(b.Spoiled) == 0,
		"it has the cart %s, the block %s and %d timers, and has given up %q", cart, block, len(b.followUps()), b.Spoiled)
}

func TestABackupLacksAGuestThatRanAfterItsCut(t *testing.T) {
	s := newGuestStory(t)
	parties, end := withhold[*wire.Party](s)
	s.submit(shopper, s.buy("60"))
	s.await("the party", func() bool { return len(*parties) > 0 })
	b := s.StartBackup(0)
	s.await("the markers", func() bool { return s.state(s.home).Cut != 0 && s.state(s.host).Cut != 0 })
	end()
	s.await("the backup", func() bool { return b.Done })
	cart, block := b.Values[s.cart].JSON, b.Values[s.block].JSON
	s.require(s.GuestsRun() == 1 && string(cart) == "0" && string(block) == "0" && len(b.followUps()) == 0, "it has the cart %s and the block %s", cart, block)
}

func TestAGuestsWritesAreOneRecordOfAFeed(t *testing.T) {
	s := newGuestStory(t)
	k := s.Consume(s.CreateFeed(atlas.Feed{Name: "all", Keep: time.Hour, MaxBytes: roomyFeed}), ConsumerOptions{ReadsBack: true})
	s.Advance(time.Second)
	s.succeeds(s.submit(shopper, s.buy("")))
	s.Advance(time.Second)
	s.require(k.Finish() == nil && k.Changes == 2 && s.GuestsRun() == 1, "the consumer has %d changes, of %d guests", k.Changes, s.GuestsRun())
	atHome, atHost := s.state(s.home).Feeding.Streams[0].Length, s.state(s.host).Feeding.Streams[0].Length
	s.require(atHome == 0 && atHost == 1, "the home has %d records, and the host %d", atHome, atHost)
}

func TestNeitherShelfRetiresWhileAReplyIsOnItsWay(t *testing.T) {
	for _, leaver := range []string{"osaka-1", shopper} {
		t.Run(leaver, func(t *testing.T) {
			s := newGuestStory(t)
			id := s.atlas.Proxy(s.Machine(leaver).ID()).Shelf
			_, end := s.serveUnheard(s.buy(""))
			s.Command("seoul-1", atlas.Command{Leave: []string{leaver}, Retire: true})
			s.Advance(15 * time.Second)
			s.require(s.state(id).Sealed && !s.atlas.Shelf(id).Ended(), "the shelf is %v", s.atlas.Shelf(id).State)
			end()
			s.await("the retirement", func() bool { return s.atlas.Shelf(id).Ended() })
			s.expectBoth("1")
			s.end()
		})
	}
}

func TestAPartyForAHostThatHasRetiredGoesOn(t *testing.T) {
	s := newGuestStory(t)
	parties, _ := withhold[*wire.Party](s)
	answer := s.submit(shopper, s.buy(""))
	s.await("the party", func() bool { return len(*parties) > 0 })
	s.Command("seoul-1", atlas.Command{Leave: []string{"osaka-1"}, Retire: true})
	s.await("the seal", func() bool { return s.state(s.host).Sealed })
	s.await("the retirement", func() bool { return s.atlas.Shelf(s.host).Ended() })
	s.await("the cart", func() bool { return len(s.state(s.home).GuestLane(s.host).Out) == 0 })
	s.calm = true
	s.Advance(time.Second)
	s.require(s.GuestsRun() == 0, "the guest has run")
	if answer.Outcome.Status != object.Succeeded { // it was warned of a shelf that does not serve
		s.succeeds(s.submit(shopper, s.buy("")))
	}
	s.expectBoth("1")
}

func TestARecoveryAppliesTheReplyToAGuest(t *testing.T) {
	for _, loses := range []string{"host", "home"} {
		t.Run(loses, func(t *testing.T) {
			s := newGuestStory(t)
			op := s.buy("600")
			s.serveUnheard(op)
			s.Advance(300 * time.Millisecond)
			s.calm = true
			s.shelf = map[string]object.ShelfID{"host": s.host, "home": s.home}[loses]
			for _, id := range s.atlas.Shelf(s.shelf).Voters[:3] {
				s.MachineOf(id).Crash()
			}
			s.Advance(15 * time.Second) // until every shelf that they have stranded is known
			s.declareLost()
			report := s.recoveryReport()
			s.require(slices.Contains(report.Revived.Keys, s.cart), "%s", brief(report))
			s.Advance(2 * time.Second)
			s.expectBoth("1")
			s.require(s.Do(s.bystander, op).Outcome.Status == object.TooOld, "the call could run again")
			timers := s.FollowUps(s.bystander, node.FollowUpQuery{State: wire.Failed, Limit: 10})
			s.require(len(timers.Found) == 1, "the failed follow-ups are %s", brief(timers))
			s.end()
		})
	}
}

// Bug 2590. The testimony is that of a leader which took the cart long ago, and lost that take.
func TestAPinnedCartIsNotGivenAgainOnATestimony(t *testing.T) {
	s := newGuestStory(t)
	voters := s.atlas.Shelf(s.home).Voters
	partner := s.In("frankfurt")[slices.IndexFunc(s.In("frankfurt"), func(m *Machine) bool { return !slices.Contains(voters, m.ID()) })]
	for i := range 2 { // the first move makes the shelves partners
		moved, _ := s.create(fmt.Sprint("moved", i), shopper)
		anchor, _ := s.create(fmt.Sprint("anchor", i), partner.Name)
		other, _ := s.create(fmt.Sprint("other", i), partner.Name)
		s.succeeds(s.submit(shopper, s.Call("till", "buy", []object.Key{moved, anchor, other}, nil, nil)))
	}
	s.require(len(s.state(s.home).Partners) > 0, "the home has no partner")
	_, hear := s.serveUnheard(s.buy(""))
	_, fence := withhold[*wire.Fence](s)
	asked, _ := withhold[*wire.TestimonyRequest](s)
	s.Machine(shopper).Kill()
	s.await("a request for a testimony", func() bool { return len(*asked) > 0 })
	request := (*asked)[0]
	there := object.Place{Shelf: request.Fence.Taker, Moves: s.state(s.home).Objects.Get(s.cart).Moves + 1}
	took := shelf.Took{Number: request.Fence.Given + 1, Arrows: []object.Arrow{{Key: s.cart, Place: there}}}
	for _, m := range s.In("frankfurt")[1:] {
		s.Inject(partner, m, &wire.Testimony{Request: *request, Taken: took.Number, Took: []shelf.Took{took}})
	}
	s.Advance(time.Second)
	fence()
	hear()
	s.Machine(shopper).Restart()
	s.Advance(5 * time.Second)
	s.expectBoth("1")
	s.end()
}
