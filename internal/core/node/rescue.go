package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/controller"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// This file has what an operator can ask of one proxy when the atlas has no leader to ask.

// ConfirmDisk takes an operator's word that this proxy runs on its own disk, as it last
// left it. Its replicas then count in full, also in groups that have too few voters left to
// prove that. It returns the groups that were unsure, with 0 for the atlas.
func (n *Node) ConfirmDisk() []object.ShelfID { return n.groupsWhere((*replica.Group).ConfirmDisk) }

func (n *Node) groupsWhere(holds func(*replica.Group) bool) (ids []object.ShelfID) {
	if n.atlas != nil && holds(n.atlas.group) {
		ids = append(ids, 0)
	}
	for _, s := range n.shelves {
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
	requestID  uint64
	generation uint32
	stopped    []string
	done       func(CommandResult)
	deadline   time.Duration // of the request
	endsAt     time.Duration // of the round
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
func (n *Node) RecoverAtlas(stopped []string, timeout time.Duration, done func(CommandResult)) {
	version := n.router.View.Version
	switch {
	case n.atlasPoll != nil:
		done(CommandResult{Status: object.Unavailable, Detail: "this proxy is already recovering the atlas"})
	case version < atlas.FirstReplicated:
		done(CommandResult{Status: object.Invalid, Detail: "the cluster has never started, so it has no data: create it again with fletch init"})
	default:
		n.atlasPoll = &atlasPoll{
			requestID: n.host.Rand.Uint64(), generation: version.Generation(), stopped: stopped,
			done: done, deadline: n.router.Now + timeout, endsAt: n.router.Now + atlasPollTime,
		}
	}
}

func (n *Node) onAtlasRequest(from object.ProxyID, m *wire.AtlasRequest) {
	if n.atlasPoll != nil && from != n.config.Self {
		return
	}
	answer := &wire.AtlasCopy{RequestID: m.RequestID}
	if n.router.View.Version > m.Have {
		answer.Agreed = n.router.View.Atlas
	}
	if n.atlas != nil {
		if m.Freeze && n.router.View.Version.Generation() <= m.Generation {
			n.atlas.group.Freeze()
			if !n.atlas.group.Frozen() {
				return // the answer is a promise, which a restart must not undo
			}
		}
		answer.Leader = n.atlas.group.Leader()
		answer.Frozen = n.atlas.group.Inert()
		if term, _, unapplied := n.atlas.group.Remains(); len(unapplied) > 0 {
			var last controller.Machine
			must(last.Restore(&replica.Snapshot{Data: unapplied[len(unapplied)-1]}))
			answer.Proposed = last.Atlas
			answer.Term = term
		}
	}
	n.send(from, answer)
}

func (n *Node) onAtlasCopy(from object.ProxyID, m *wire.AtlasCopy) {
	poll := n.atlasPoll
	if poll == nil || m.RequestID != poll.requestID {
		return
	}
	poll.answered = append(poll.answered, from)
	poll.leader = max(poll.leader, m.Leader)
	poll.frozen = poll.frozen || m.Frozen
	if m.Agreed != nil {
		n.adopt(m.Agreed, from)
	}
	// As in Raft, the later term wins, and then the longer log.
	if m.Proposed != nil && (m.Term > poll.term || m.Term == poll.term && m.Proposed.Version > poll.proposed.Version) {
		poll.proposed = m.Proposed
		poll.term = m.Term
	}
}

func (n *Node) tickAtlasPoll() {
	poll, now := n.atlasPoll, n.router.Now
	if poll == nil {
		return
	}
	if now >= poll.deadline {
		n.atlasPoll = nil
		poll.done(CommandResult{Status: object.TimedOut, Detail: "the recovery of the atlas takes up to 8 s and ran out of time; run it again"})
		return
	}
	if poll.freezing || now >= poll.endsAt {
		next, err := poll.conclude(n.router.View.Atlas)
		switch {
		case err == nil && poll.freezing:
			n.refound(next)
			return
		case err == nil:
			*poll = atlasPoll{
				freezing: true, requestID: n.host.Rand.Uint64(), generation: poll.generation, stopped: poll.stopped,
				done: poll.done, deadline: poll.deadline, endsAt: now + atlasPollTime,
			}
		case now >= poll.endsAt:
			n.atlasPoll = nil
			poll.done(CommandResult{Status: object.Invalid, Detail: err.Error()})
			return
		}
	}
	if now-poll.askedAt < atlasPollEvery {
		return
	}
	poll.askedAt = now
	request := &wire.AtlasRequest{RequestID: poll.requestID, Have: n.router.View.Version, Freeze: poll.freezing, Generation: poll.generation}
	for _, other := range n.router.View.Proxies {
		if other.State != atlas.Removed && !slices.Contains(poll.answered, other.ID) {
			n.send(other.ID, request)
		}
	}
}

// refound ends a poll that has succeeded.
func (n *Node) refound(next *atlas.Atlas) {
	poll := n.atlasPoll
	n.atlasPoll = nil
	n.config.Log.Warn("recovered the atlas", "version", next.Version, "voters", next.Voters, "removed", poll.stopped)
	n.adopt(next, 0)
	for _, id := range poll.answered {
		n.send(id, next)
	}
	poll.done(CommandResult{Atlas: next})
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
	return controller.Rebootstrap(agreed, newest, stopped)
}

// dropReplacedAtlas erases this proxy's replica of the atlas if a recovery has replaced its group.
func (n *Node) dropReplacedAtlas() {
	if n.atlas != nil && replica.Generation(n.atlas.group.Term()) < n.router.View.Version.Generation() {
		n.atlas.group.Drop()
		n.atlas = nil
	}
}
