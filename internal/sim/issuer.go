package sim

import (
	"fmt"
	"strconv"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
)

// Issuer is an issuer of JWTs, and the shells' part in fetching its keys. Its keys are one
// number, which each rotation raises. The simulator checks that no atlas brings earlier keys
// back, and that no proxy fetches them more often than it should.
type Issuer struct {
	Keys int
	Down bool
	// Delay is the time that a fetch takes to return, once it has read the keys.
	Delay func() time.Duration
	// Fetches counts those that were tried.
	Fetches int

	cluster   *Cluster
	fetchedAt map[*process]time.Duration
}

const issuerName = "login"

// AddIssuer asks a machine to register the cluster's one issuer.
func (c *Cluster) AddIssuer(at *Machine) *Issuer {
	c.issuer = &Issuer{cluster: c, fetchedAt: map[*process]time.Duration{}, Delay: func() time.Duration { return 50 * time.Millisecond }}
	at.Command(atlas.Command{PutIssuer: &atlas.Issuer{Name: issuerName, KeysURL: "https://login.invalid", Keys: []byte("0")}}, Timeout, func(node.CommandResult) {})
	return c.issuer
}

// AskForKeys tells a machine of a token with a key that it lacks.
func (m *Machine) AskForKeys() {
	ask(m, Timeout, false, false, func(bool) {}, func(core *node.Node, reply func(bool)) {
		core.AskForKeys(issuerName)
		reply(true)
	})
}

// Keys are the issuer's keys as a running machine knows them, or -1.
func (m *Machine) Keys() int { return keysIn(m.process.atlas) }

func keysIn(a *atlas.Atlas) int {
	record := a.Issuer(issuerName)
	if record == nil {
		return -1
	}
	keys, _ := strconv.Atoi(string(record.Keys))
	return keys
}

func (i *Issuer) fetch(p *process, record atlas.Issuer) {
	const leastGap = 1500 * time.Millisecond // 2 s, by a fast clock
	now := i.cluster.now
	if last, fetched := i.fetchedAt[p]; fetched && now-last < leastGap {
		violate("%s fetched the issuer's keys twice in %v", p.machine, now-last)
	}
	i.fetchedAt[p] = now
	i.Fetches++
	keys := strconv.Itoa(i.Keys)
	if i.Down || keys == string(record.Keys) {
		return
	}
	p.after(i.Delay(), func() {
		p.machine.Command(atlas.Command{SetKeys: &atlas.IssuerKeys{Name: record.Name, Keys: []byte(keys), Replaces: record.Changed}}, Timeout, func(node.CommandResult) {})
	})
}

// checkKeys compares the newest atlas with the one before. A recovery may lose the latest versions.
func checkKeys(before, next *atlas.Atlas) {
	if before != nil && before.Version.Generation() == next.Version.Generation() && keysIn(next) < keysIn(before) {
		violate("atlas %d takes the issuer's keys back from %d to %d", next.Version, keysIn(before), keysIn(next))
	}
}

// rotateKeys has the issuer change its keys and fail, while tokens with unknown keys arrive everywhere.
func (us *users) rotateKeys(length time.Duration) {
	issuer := us.cluster.AddIssuer(us.anywhere())
	issuer.Delay = func() time.Duration { return us.rng.scale(10*time.Millisecond, 8*time.Second) }
	for range 200 {
		us.clients.later(us.rng.between(0, length), func() {
			if us.rng.chance(0.1) {
				issuer.Keys++
				issuer.Down = us.rng.chance(0.2)
			}
			us.anywhere().AskForKeys()
		})
	}
}

// finish has all proxies learn the newest keys, if the issuer was registered.
func (us *users) finish(since time.Duration) error {
	c := us.cluster
	if c.issuer == nil || keysIn(c.atlas) < 0 {
		return nil
	}
	c.issuer.Down = false
	behind := func() []*Machine {
		return c.where(func(m *Machine) bool { return c.member(m) && m.Running() && m.Keys() != c.issuer.Keys })
	}
	for deadline := since + settleLimit; len(behind()) > 0; c.Advance(time.Second) {
		if c.now >= deadline {
			return fmt.Errorf("%s stays at the issuer's keys %d, and the newest are %d", behind()[0], behind()[0].Keys(), c.issuer.Keys)
		}
		behind()[0].AskForKeys()
	}
	return nil
}
