package admit

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/users"
)

var ann = Credential{&atlas.Token{Name: "ann", Connections: 16}, new(users.Identity)}

// poolOfAnn is a balancer's idle connections, on all of which she was last, and one more that has a request of hers.
func (l *hall) poolOfAnn() (idle []*Connection, surplus *Connection) {
	for range ann.Token.Connections {
		c := l.user("others", Awake)
		l.Claim(c, ann)
		l.Move(c, Asleep)
		idle = append(idle, c)
	}
	surplus = l.stranger(0)
	if surplus.BeginRequest(); !l.Claim(surplus, ann) {
		l.t.Fatal("she is refused, though her connections are idle")
	}
	return idle, surplus
}

// Another user's request may be on its way over a balancer's idle connection.
func TestAUsersLimitClosesNoConnectionThatABalancerShares(t *testing.T) {
	l := newHall(t, 100)
	idle, surplus := l.poolOfAnn()
	l.expectOpen("the balancer", idle...)
	if !surplus.IsSurplus() {
		t.Error("she keeps more connections than she may")
	}
}

func TestAPlaceThatIsLentIsNotUsedTwice(t *testing.T) {
	l := newHall(t, 100)
	idle, _ := l.poolOfAnn()
	inUse := 1
	for _, c := range idle {
		if c.BeginRequest(); c.HasShown(ann.Token) || l.Claim(c, ann) {
			inUse++
		}
	}
	if inUse != ann.Token.Connections {
		t.Errorf("she has %d in use", inUse)
	}
}

func TestAConnectionThatWasAbandonedGivesItsPlaceUp(t *testing.T) {
	l := newHall(t, 100)
	idle, surplus := l.poolOfAnn()
	l.GiveBack(surplus)
	idle[0].place.movedAt = idle[0].place.movedAt.Add(-abandonedAfter)
	if c := l.stranger(0); !l.Claim(c, ann) || c.IsSurplus() || !idle[0].IsEnding() {
		t.Error("her new connection does not replace it")
	}
}

func TestAStreamKeepsNoBorrowedPlace(t *testing.T) {
	l := newHall(t, 100)
	if _, stream := l.poolOfAnn(); !l.Settle(stream) || l.Count() != ann.Token.Connections {
		t.Errorf("it is refused, or she keeps %d connections", l.Count())
	}
}

func TestAUsersStreamClosesNoConnectionThatABalancerShares(t *testing.T) {
	if knownbug.Fails(t, 1700, `the balancer lost a connection`) {
		return
	}
	l := newHall(t, 100)
	idle, stream := l.poolOfAnn()
	l.Settle(stream)
	l.expectOpen("the balancer", idle...)
}
