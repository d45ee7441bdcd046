package replica

import (
	"slices"
	"time"

	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/fitness"
	"github.com/halden-market/fletch/internal/core/object"
)

// quorum is a leader's knowledge of its replicas in one term, and the one place where their answers are counted.
//
// An answer raises a watermark of its sender's. What a quorum has asserted is then the highest value that most voters
// have reached while sure, or all voters at all (unsure.go). Commits, reads and the lease all go by agreed, so one rule covers them.
// Whether a follower is healthy or missing decides only speed: whom to wait for, and whom to hand anything.
type quorum struct {
	*raftState
	rejoin *unsureState
	term   uint64
	ended  bool // the term has, though a caller may still have this

	followers map[object.ProxyID]*follower // this replica too
	// restartStamp was new when the leader last heard of a restart. An unsure follower counts only once it has echoed that.
	restartStamp time.Duration
}

// follower is what a leader knows of one replica.
type follower struct {
	heard     time.Duration
	goodSince time.Duration // since when it has been sure, prompt and caught up; 0 if it is not

	lagging   bool // its disk is slow
	pressure  budget.Pressure
	fitness   fitness.Level
	fitnessAt time.Duration // when that last changed
	full      bool

	acked watermark // how far its log agrees
	stamp watermark // the latest stamp that it has echoed
	// ackedBy is above every stamp that had been sent when acked last rose.
	ackedBy time.Duration

	// unsure is its incarnation while it says that it is unsure, and otherwise 0. It is sure once it
	// holds the committed entry at rejoinIndex.
	unsure      Incarnation
	rejoinIndex uint64
	unsureEcho  time.Duration // the latest stamp that it echoed while unsure

	backlog       backlog
	appendedAt    time.Duration
	large         sentAppend    // the last one of over flow.Least
	snapshotAt    time.Duration // when one that is still unanswered was sent
	snapshotIndex uint64
	snapshots     int // sent without an answer
}

type sentAppend struct {
	after uint64 // the index before its first entry
	stamp time.Duration
}

func (q *quorum) follower(id object.ProxyID) *follower {
	f := q.followers[id]
	if f == nil {
		f = &follower{}
		q.followers[id] = f
	}
	return f
}

func (q *quorum) healthy(id object.ProxyID) bool {
	f := q.followers[id]
	return f != nil && f.goodSince != 0 && q.countsInFull(id, f.unsure) && !f.lagging && !q.host.Suspected(id)
}

// missing reports whether a follower has probably just died.
func (q *quorum) missing(id object.ProxyID) bool {
	return q.host.Suspected(id) || q.host.Now-q.follower(id).heard > transfereeTimeout
}

// followerNeeds reports whether a live follower still lacks the entry at index.
func (q *quorum) followerNeeds(index uint64) bool {
	return slices.ContainsFunc(q.config.Members(), func(id object.ProxyID) bool {
		f := q.follower(id)
		patience := silence
		if f.snapshotIndex != 0 {
			patience = rebuildPatience
		}
		return f.heard != 0 && q.host.Now-f.heard < patience && f.acked.any < index
	})
}
