package node

import (
	"math/rand/v2"
	"time"

	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

// thawAfter leaves a recovery that is under way the time to finish. Safety does not rest on it.
const thawAfter = 2 * atlasPollTime

// atlasThaw frees a replica of the atlas that was frozen by a recovery that has failed.
//
// A recovery succeeds only if all the old replicas were frozen at one instant, between its last two rounds.
// A replica thaws only if a quorum has confirmed a leader since it was last asked to freeze. After
// that instant there is no such quorum for the first of them to thaw, so none ever does.
type atlasThaw struct {
	env  *env.Env
	rand *rand.Rand

	freeze    uint64        // names the present freeze, once a poll has been told of it
	requestID uint64        // 0 unless it has asked for the leader since it was last asked to freeze
	askAt     time.Duration // 0 until a tick has seen it frozen
}

// freezeNumber is wire.AtlasCopy.Freeze, for a replica that is frozen.
func (t *atlasThaw) freezeNumber() uint64 {
	if t.freeze == 0 {
		t.freeze = t.rand.Uint64() | 1
	}
	return t.freeze
}

// postpone is for each request to freeze. It voids the answers that are under way.
func (t *atlasThaw) postpone() {
	t.requestID = 0
	t.askAt = 0
}

func (t *atlasThaw) reset() { *t = atlasThaw{env: t.env, rand: t.rand} }

// tick has a replica that has long been frozen ask for a leader. Local is nil if the atlas has no replica here.
func (t *atlasThaw) tick(local *atlasReplica) {
	switch now := t.env.Now; {
	case local == nil || !local.group.FreezeBegun():
		t.reset()
	case t.askAt == 0:
		t.askAt = now + thawAfter
	case now >= t.askAt:
		t.askAt = now + atlasPollEvery
		if t.requestID == 0 {
			t.requestID = t.rand.Uint64() | 1
		}
		request := &wire.AtlasRequest{RequestID: t.requestID, Generation: replica.Generation(local.group.Term()), Thaw: true}
		for _, id := range t.env.View.Members(0) {
			t.env.Send(id, request)
		}
	}
}

func (t *atlasThaw) onRequest(from object.ProxyID, m *wire.AtlasRequest, local *atlasReplica) {
	if local != nil && local.leads() && replica.Generation(local.group.Term()) == m.Generation {
		local.group.Confirm(func() { t.env.Send(from, &wire.AtlasCopy{RequestID: m.RequestID, Leader: t.env.Self}) })
	}
}

func (t *atlasThaw) onCopy(m *wire.AtlasCopy, local *atlasReplica) {
	if local != nil && t.requestID != 0 && m.RequestID == t.requestID {
		t.env.Log.Warn("a recovery of the atlas has failed, and the atlas has a leader: this voter is no longer frozen")
		local.group.Thaw()
		t.reset()
	}
}
