package proxy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/atlas"
	"github.com/halden-market/fletch/internal/object"
	"github.com/halden-market/fletch/internal/replica"
	"github.com/halden-market/fletch/internal/steward"
	"github.com/halden-market/fletch/internal/wire"
)

// This file has what an operator can ask of one proxy when the atlas has no leader to ask.

// ConfirmDisk takes an operator's word that this proxy runs on its own disk, as it last
// left it. Its replicas then count in full, also in groups that have too few voters left to
// prove that. It returns the groups that were unsure, with 0 for the atlas.
func (p *Proxy) ConfirmDisk() []object.ShelfID { return p.groupsWhere((*replica.Group).ConfirmDisk) }

func (p *Proxy) groupsWhere(holds func(*replica.Group) bool) (ids []object.ShelfID) {
	if p.atlas != nil && holds(p.atlas.group) {
		ids = append(ids, 0)
	}
	for _, s := range p.shelves {
		if holds(s.group) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

const (
	// atlasPollTime is how long all proxies get to show their copies. The first round waits it out
	// even if they are prompt, in case one answers that is said to have stopped.
	atlasPollTime  = 4 * time.Second
	atlasPollEvery = 500 * time.Millisecond
)

// atlasPoll is a search for the newest atlas that any proxy has acted on. Every proxy must
// answer, and a proxy that polls answers nobody else, so of two at once at most one succeeds.
//
// It has two rounds. The first changes nothing, and shows that the recovery is needed and can
// succeed. The second freezes each of the old group's replicas before it answers, since the
// group could otherwise elect a leader after all, and decide what the new one never hears of.
type atlasPoll struct {
	freezing   bool // in the second round
	ticket     uint64
	generation uint32
	stopped    []string
	done       func(Verdict)
	endsAt     time.Duration
	askedAt    time.Duration

	answered []object.ProxyID
	leader   object.ProxyID
	frozen   bool // some replica is, so a recovery has begun and must be finished
	// proposed is the newest version that is in some voter's log, and term that log's.
	proposed *atlas.Atlas
	term     uint64
}

// RecoverAtlas founds the atlas's group anew, from the newest copy that any proxy has.
// Stopped names all the proxies that cannot answer. They are removed.
func (p *Proxy) RecoverAtlas(stopped []string, done func(Verdict)) {
	version := p.router.View.Version
	switch {
	case p.atlasPoll != nil:
		done(Verdict{Status: object.Unavailable, Detail: "this proxy is already recovering the atlas"})
	case version < atlas.Secured:
		done(Verdict{Status: object.Invalid, Detail: "the cluster has never started, so it has no data: found it again"})
	default:
		p.atlasPoll = &atlasPoll{
			ticket: p.host.Rand.Uint64(), generation: version.Generation(), stopped: stopped,
			done: done, endsAt: p.router.Now + atlasPollTime,
		}
	}
}

func (p *Proxy) onAtlasRequest(from object.ProxyID, m *wire.AtlasRequest) {
	if p.atlasPoll != nil && from != p.config.Self {
		return
	}
	answer := &wire.AtlasCopy{Ticket: m.Ticket}
	if p.router.View.Version > m.Have {
		answer.Agreed = p.router.View.Atlas
	}
	if p.atlas != nil {
		if m.Freeze && p.router.View.Version.Generation() <= m.Generation {
			p.atlas.group.Freeze()
			if !p.atlas.group.Frozen() {
				return // the answer is a promise, which a restart must not undo
			}
		}
		answer.Leader = p.atlas.group.Leader()
		answer.Frozen = p.atlas.group.Inert()
		if term, _, unapplied := p.atlas.group.Remains(); len(unapplied) > 0 {
			var last steward.Machine
			must(last.Restore(&replica.Snapshot{Data: unapplied[len(unapplied)-1]}))
			answer.Proposed = last.Atlas
			answer.Term = term
		}
	}
	p.send(from, answer)
}

func (p *Proxy) onAtlasCopy(from object.ProxyID, m *wire.AtlasCopy) {
	poll := p.atlasPoll
	if poll == nil || m.Ticket != poll.ticket {
		return
	}
	poll.answered = append(poll.answered, from)
	poll.leader = max(poll.leader, m.Leader)
	poll.frozen = poll.frozen || m.Frozen
	if m.Agreed != nil {
		p.adopt(m.Agreed, from)
	}
	// As in Raft, the later term wins, and then the longer log.
	if m.Proposed != nil && (m.Term > poll.term || m.Term == poll.term && m.Proposed.Version > poll.proposed.Version) {
		poll.proposed = m.Proposed
		poll.term = m.Term
	}
}

func (p *Proxy) tickAtlasPoll() {
	poll, now := p.atlasPoll, p.router.Now
	if poll == nil {
		return
	}
	if poll.freezing || now >= poll.endsAt {
		next, err := poll.conclude(p.router.View.Atlas)
		switch {
		case err == nil && poll.freezing:
			p.refound(next)
			return
		case err == nil:
			*poll = atlasPoll{
				freezing: true, ticket: p.host.Rand.Uint64(), generation: poll.generation, stopped: poll.stopped,
				done: poll.done, endsAt: now + atlasPollTime,
			}
		case now >= poll.endsAt:
			p.atlasPoll = nil
			poll.done(Verdict{Status: object.Invalid, Detail: err.Error()})
			return
		}
	}
	if now-poll.askedAt < atlasPollEvery {
		return
	}
	poll.askedAt = now
	request := &wire.AtlasRequest{Ticket: poll.ticket, Have: p.router.View.Version, Freeze: poll.freezing, Generation: poll.generation}
	for _, other := range p.router.View.Proxies {
		if other.State != atlas.Removed && !slices.Contains(poll.answered, other.ID) {
			p.send(other.ID, request)
		}
	}
}

// refound ends a poll that has succeeded.
func (p *Proxy) refound(next *atlas.Atlas) {
	poll := p.atlasPoll
	p.atlasPoll = nil
	p.config.Log.Warn("recovered the atlas", "version", next.Version, "voters", next.Stewards, "removed", poll.stopped)
	p.adopt(next, 0)
	for _, id := range poll.answered {
		p.send(id, next)
	}
	poll.done(Verdict{Atlas: next})
}

// conclude makes the new atlas, or says what the operator must see to first.
func (poll *atlasPoll) conclude(agreed *atlas.Atlas) (*atlas.Atlas, error) {
	if poll.leader != 0 && !poll.frozen || agreed.Version.Generation() != poll.generation {
		return nil, errors.New("the atlas needs no recovery: it has a leader, or has just been recovered")
	}
	newest := agreed
	if poll.proposed != nil && poll.proposed.Version > agreed.Version {
		newest = poll.proposed
	}
	var stopped []object.ProxyID
	var silent []string
	for _, other := range newest.Proxies {
		named, answered := slices.Contains(poll.stopped, other.Name), slices.Contains(poll.answered, other.ID)
		switch {
		case other.State == atlas.Removed:
		case named && answered:
			return nil, fmt.Errorf("%s has not stopped: it has just answered", other.Name)
		case named:
			stopped = append(stopped, other.ID)
		case !answered:
			silent = append(silent, other.Name)
		}
	}
	if len(silent) > 0 {
		return nil, fmt.Errorf("%d proxies did not answer, and may have a newer atlas. Start them or, if they are gone for good, say --assume-stopped %s",
			len(silent), strings.Join(silent, ","))
	}
	return steward.Refound(agreed, newest, stopped)
}

// dropReplacedAtlas erases this proxy's replica of the atlas if a recovery has replaced its group.
func (p *Proxy) dropReplacedAtlas() {
	if p.atlas != nil && replica.Generation(p.atlas.group.Term()) < p.router.View.Version.Generation() {
		p.atlas.group.Drop()
		p.atlas = nil
	}
}
