package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// partners has the shelf of osaka-2 as a giver, with two objects, and that of osaka-3 as its partner.
type partners struct {
	*story.Stage
	cart, bystander object.Key
	anchors         []object.Key // at the partner, so that an operation on the cart and those runs there
}

func makePartners(s *story.Stage) partners {
	p := partners{Stage: s, bystander: s.Create("osaka-2")}
	for first := true; ; first = false {
		p.cart, p.anchors = s.Create("osaka-2"), []object.Key{s.Create("osaka-3"), s.Create("osaka-3")}
		if !first {
			return p
		}
		s.Succeeded(s.Do("osaka-2", p.checkout()))
	}
}

func (p partners) checkout() *object.Operation {
	op := p.WriteOp(p.cart, "1")
	op.Keys = append(op.Keys, p.anchors...)
	return op
}

// mute loses the messages of a proxy's own shelf.
func (p partners) mute(name string) (end func()) {
	id := replica.GroupID(p.Shelf(name))
	return story.Intercept(p.Stage, func(l story.Sent[*replica.Message]) bool { return l.Message.Group == id }).End
}

func (p partners) mustRefuse(key object.Key) {
	p.T.Helper()
	if a := p.Get("seoul-3", key); a.Outcome.Status == object.Succeeded {
		p.T.Fatalf("%s is served: %s", key, story.Describe(a.Outcome))
	}
}

func TestAnObjectThatAStrandedPartnerHasWrittenIsNotServedByItsGiver(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		p := makePartners(s)
		endGiver := p.mute("osaka-2")
		s.Succeeded(s.Do("osaka-2", p.checkout()))
		endPartner := p.mute("osaka-3")
		s.Machine("osaka-2").Kill()
		endGiver()
		s.Advance(10 * time.Second)
		s.Expect("seoul-3", p.bystander, "0")
		p.mustRefuse(p.cart)
		endPartner()
		s.Advance(5 * time.Second)
		s.Expect("seoul-3", p.cart, "1")
	})
}

func TestAnObjectWhoseTakeAStrandedPartnerHasLostArrivesLater(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		p := makePartners(s)
		endGiver, endPartner := p.mute("osaka-2"), p.mute("osaka-3")
		s.Submit("osaka-2", p.checkout())
		s.Advance(50 * time.Millisecond)
		s.Machine("osaka-2").Kill()
		endGiver()
		s.Advance(10 * time.Second)
		s.Expect("seoul-3", p.bystander, "0")
		s.Machine("osaka-3").Kill()
		endPartner()
		s.Advance(5 * time.Second)
		s.Expect("seoul-3", p.cart, "0")
	})
}

func TestALateParcelIsNotTakenAfterItsDoorHasTestified(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		p := makePartners(s)
		late := story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool { return l.Message.Parcel.Express })
		endGiver, endPartner := p.mute("osaka-2"), p.mute("osaka-3")
		s.Submit("osaka-2", p.checkout())
		s.Await("the parcel", late.Any)
		s.Machine("osaka-2").Kill()
		endGiver()
		s.Advance(10 * time.Second)
		s.MustPut("seoul-3", p.cart, "2")
		story.Intercept(s, func(story.Sent[*wire.Fence]) bool { return true })
		endPartner()
		s.Advance(10 * time.Second)
		late.End()
		late.Deliver(s)
		s.Advance(time.Second)
		s.Expect("osaka-3", p.cart, "2")
	})
}

func TestAShelfWaitsForAStrandedPartnerWhoseHolderHasDiedToo(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		p := makePartners(s)
		endPartner := p.mute("osaka-3")
		s.Machine("osaka-2").Kill()
		restartAfter(s, time.Second, s.Machine("osaka-3"))
		s.Advance(10 * time.Second)
		p.mustRefuse(p.bystander)
		endPartner()
		s.Advance(5 * time.Second)
		s.Expect("seoul-3", p.bystander, "0")
	})
}

// The two runs of bug 2504. In one the cart has gone to the partner and been written there, and in the other it has not.
// No proxy that runs has heard of that, so whatever served the cart in the second run would be stale in the first.
func TestNothingShowsWhatTwoDeadHoldersHavePassedBetweenThem(t *testing.T) {
	for _, value := range []string{"1", "0"} {
		t.Run("the cart is "+value, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				p := makePartners(s)
				giver, partner := s.Shelf("osaka-2"), s.Shelf("osaka-3")
				voters := votersOf(s, partner)
				dying := []*sim.Machine{voters[0], voters[2], voters[4]}
				s.Advance(time.Second)
				endGiver := p.mute("osaka-2")
				unheard := story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
					return l.Message.Group == replica.GroupID(partner) && !slices.Contains(dying, l.To)
				})
				if value == "1" {
					s.Succeeded(s.Do("osaka-2", p.checkout()))
				}
				dying = append(dying, s.Machine("osaka-2"))
				for _, m := range dying {
					m.Kill()
				}
				endGiver()
				unheard.End()
				s.Advance(15 * time.Second)
				if a := s.Atlas(); !a.Shelf(partner).Stranded || len(slices.DeleteFunc(votersOf(s, giver), (*sim.Machine).Running)) > 2 {
					t.Fatal("the partner has a quorum, or the giver has none")
				}
				p.mustRefuse(p.cart)
				p.mustRefuse(p.bystander)
				restartAfter(s, 0, dying...)
				s.Advance(10 * time.Second)
				s.Expect("seoul-3", p.cart, value)
				s.Expect("seoul-3", p.bystander, "0")
			})
		})
	}
}

// loseATake leaves osaka-3 with a testimony of a take that never committed, and that a fence has since made void.
// The giver serves the cart again, and its log still names that door.
func (p partners) loseATake() {
	giver := p.Machine("osaka-2")
	endGiver := p.mute("osaka-2")
	p.Depose("osaka-3")
	defer story.Intercept(p.Stage, story.All[*wire.TestimonyRequest]).End()
	p.Submit("osaka-2", p.checkout())
	p.Advance(50 * time.Millisecond)
	giver.Kill()
	endGiver()
	restartAfter(p.Stage, 2*time.Second, giver)
	p.Expect("seoul-3", p.cart, "0")
	p.Advance(5 * time.Second)
}

// Bug 2590.
func TestATestimonyOfALostTakeMakesNoSecondCopy(t *testing.T) {
	t.Run("beside a partner that is slow", func(t *testing.T) { claimTwice(t, func(partners) {}) })
	t.Run("beside one that testifies too", func(t *testing.T) {
		claimTwice(t, func(p partners) {
			p.After(6*time.Second, p.mute("osaka-1"))
			p.Advance(3 * time.Second)
		})
	})
}

// claimTwice has the cart, of which osaka-3 has lost a take, go to osaka-1 just before its giver dies.
func claimTwice(t *testing.T, thereafter func(partners)) {
	story.Run(t, func(s *story.Stage) {
		p := makePartners(s)
		elsewhere := func(key object.Key) *object.Operation {
			op := s.WriteOp(key, "2")
			op.Keys = append(op.Keys, s.Create("osaka-1"), s.Create("osaka-1"))
			return op
		}
		p.loseATake()
		s.Succeeded(s.Do("osaka-2", elsewhere(s.Create("osaka-2")))) // a second partner
		checkout, giver := elsewhere(p.cart), replica.GroupID(s.Shelf("osaka-2"))
		endGiver := p.mute("osaka-2")
		s.Succeeded(s.Do("osaka-2", checkout))

		story.Intercept(s, func(l story.Sent[*replica.Message]) bool { // so that the fences must travel
			return l.Message.Group == giver && l.From.Region == "osaka"
		})
		testimonies := story.Watch(s, story.All[*wire.Testimony])
		slow := story.Intercept(s, story.All[*wire.Fence])
		s.Machine("osaka-2").Kill()
		thereafter(p)
		endGiver()
		s.Await("the testimony", testimonies.Any)
		s.Advance(time.Second)
		slow.End()
		s.Advance(10 * time.Second)
		for _, m := range running(s) {
			s.Expect(m.Name, p.cart, "2")
		}
	})
}

// Bug 2591. Only its voters hear of a new shelf's first term.
func TestAShelfFailsOverBesideAStrandedPartnerThatHasNeverChangedLeaders(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 5)
	giver, neighbours := s.Machine("osaka-2"), s.In("osaka")[2:]
	partner := neighbours[slices.IndexFunc(neighbours, func(m *sim.Machine) bool { return !votesIn(s, giver, s.Shelf(m.Name)) })]
	key, op := s.Create(giver.Name), s.WriteOp(s.Create(giver.Name), "1")
	op.Keys = append(op.Keys, s.Create(partner.Name), s.Create(partner.Name))
	s.Succeeded(s.Do(giver.Name, op))
	s.Advance(2 * time.Second)
	silence(s, partner.Name)
	giver.Kill()
	s.Advance(10 * time.Second)
	s.Expect("seoul-3", key, "0")
}
