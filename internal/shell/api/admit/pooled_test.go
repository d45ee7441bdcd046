package admit

import (
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/shell/users"
)

// Another user's request may be on its way over a balancer's idle connection.
func TestAUsersLimitClosesNoConnectionThatABalancerShares(t *testing.T) {
	if knownbug.Fails(t, 1200, `the balancer lost a connection`) {
		return
	}
	l := newHall(t, 100)
	var pool []*Connection
	for range 17 {
		pool = append(pool, l.user("others", Awake))
	}
	for _, c := range pool {
		l.Claim(c, Credential{&atlas.Token{Name: "ann", Connections: 16}, new(users.Identity)})
	}
	l.expectOpen("the balancer", pool...)
}
