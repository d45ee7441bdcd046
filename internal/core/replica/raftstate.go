package replica

import (
	"fmt"
	"math"

	"github.com/halden-market/fletch/internal/core/object"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// raftState is what Raft's own argument is about: the log, the vote, the members, and how far the machine has come.
// Every other part of a Group reads it, and it knows none of them.
//
// Invariants:
//   - The machine, config and terms are those after the entry at applied, which the log still has the term of.
//   - applied <= vote.Commit, and the entries up to there never change.
//   - log has all that has been handed to the disk. Whatever tells another proxy so waits for the sync: see Host.afterSync.
type raftState struct {
	id      GroupID
	host    *Host
	machine Machine
	log     *storage
	raft    *raft.RawNode

	vote   Vote // as last handed to the disk, but for Commit, which may be ahead
	config Config

	applied, appliedTerm uint64
	terms                terms

	dropped  bool
	frozenAt uint64 // the serial of the write that froze it, in this run
}

func (r *raftState) restore(s *Snapshot) error {
	if err := r.machine.Restore(s); err != nil {
		return fmt.Errorf("group %d: restoring snapshot %d: %w", r.id, s.Index, err)
	}
	r.log.reset(s)
	r.config = s.Config
	r.applied, r.appliedTerm, r.terms = s.Index, s.Term, s.Terms
	return nil
}

// Drop erases the replica. The group must not be used again.
func (r *raftState) Drop() {
	r.dropped = true
	r.host.write(Write{Group: r.id, Drop: true}, 0)
}

// Alone reports whether this replica is the group's only voter.
func (r *raftState) Alone() bool {
	return len(r.config.Voters) == 1 && len(r.config.Outgoing) == 0 && r.config.votes(r.host.Self)
}

// Term is the newest term that this replica knows.
func (r *raftState) Term() uint64 { return r.vote.Term }

// Committed marks the last entry that this replica has applied.
func (r *raftState) Committed() object.Mark { return r.markAt(r.applied) }

func (r *raftState) markAt(index uint64) object.Mark {
	term, err := r.log.Term(index)
	must(err)
	return object.Mark{Shelf: object.ShelfID(r.id), Term: term, Index: index}
}

// contradicts reports whether the log, which must reach the index, has another term there.
func (r *raftState) contradicts(index, term uint64) bool {
	if own, err := r.log.Term(index); err == nil {
		return own != term
	}
	first, err := r.log.FirstIndex()
	must(err)
	return r.markAt(first-1).Term < term // the log has been shortened, but terms only grow along it
}

// atGenesis reports whether this generation of the group has applied nothing yet.
func (r *raftState) atGenesis() bool { return uint32(r.applied) == 1 }

// unapplied may never commit.
func (r *raftState) unapplied() []*raftpb.Entry {
	if r.log.last() <= r.applied {
		return nil
	}
	entries, err := r.log.Entries(r.applied+1, r.log.last()+1, math.MaxUint64)
	must(err)
	return entries
}

// Unapplied yields the data of the entries that this replica has not applied.
func (r *raftState) Unapplied(yield func([]byte) bool) {
	for _, e := range r.unapplied() {
		if e.GetType() == raftpb.EntryNormal && len(e.GetData()) > 0 && !yield(e.GetData()) {
			return
		}
	}
}

// Terms says where the terms of the whole log begin. Old ones that rose little may be left out.
func (r *raftState) Terms() []TermStart {
	all, last := r.terms, r.appliedTerm
	for _, e := range r.unapplied() {
		if e.GetTerm() != last {
			all, last = all.with(TermStart{e.GetIndex(), e.GetTerm()}), e.GetTerm()
		}
	}
	return all
}

func (r *raftState) progress(id object.ProxyID) (found tracker.Progress) {
	r.raft.WithProgress(func(member uint64, _ raft.ProgressType, p tracker.Progress) {
		if member == uint64(id) {
			found = p
		}
	})
	return found
}
