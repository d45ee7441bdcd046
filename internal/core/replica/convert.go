package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/halden-market/fletch/internal/core/object"
)

// Raft's own types are all pointers and slow to encode, so they stay inside this
// package. The conversions point into their input instead of copying it.

func toRaftMessage(from, to object.ProxyID, m *Message) *raftpb.Message {
	box := &struct {
		raftpb.Message
		kind     raftpb.MessageType
		from, to uint64
	}{kind: raftpb.MessageType(m.Type), from: uint64(from), to: uint64(to)}
	in := &box.Message
	in.Type, in.From, in.To = &box.kind, &box.from, &box.to
	in.Term, in.LogTerm, in.Index, in.Commit = &m.Term, &m.LogTerm, &m.Index, &m.Commit
	in.Reject, in.RejectHint, in.Context = &m.Reject, &m.RejectHint, m.Context
	in.Entries = toRaftEntries(m.Entries)
	if m.Snapshot != nil {
		in.Snapshot = toRaftSnapshot(m.Snapshot)
	}
	return in
}

func fromRaftMessage(group GroupID, m *raftpb.Message) *Message {
	return &Message{
		Group: group, Type: uint8(m.GetType()),
		Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.GetContext(),
		Entries: fromRaftEntries(m.GetEntries()),
	}
}

var configEntry = raftpb.EntryConfChangeV2.Enum()

func toRaftEntries(entries []Entry) []*raftpb.Entry {
	if len(entries) == 0 {
		return nil
	}
	out := make([]*raftpb.Entry, len(entries))
	for i := range entries {
		e := &entries[i]
		out[i] = &raftpb.Entry{Index: &e.Index, Term: &e.Term, Data: e.Data}
		if e.Config {
			out[i].Type = configEntry
		}
	}
	return out
}

func fromRaftEntries(entries []*raftpb.Entry) []Entry {
	if len(entries) == 0 {
		return nil
	}
	out := make([]Entry, len(entries))
	for i, e := range entries {
		out[i] = Entry{Index: e.GetIndex(), Term: e.GetTerm(), Config: e.GetType() != raftpb.EntryNormal, Data: e.GetData()}
	}
	return out
}

// toRaftSnapshot leaves out the state, which Raft has no use for.
func toRaftSnapshot(s *Snapshot) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(s.Index), Term: new(s.Term),
		ConfState: &raftpb.ConfState{
			Voters:         convert[uint64](s.Config.Voters),
			VotersOutgoing: convert[uint64](s.Config.Outgoing),
			Learners:       convert[uint64](s.Config.Learners),
			AutoLeave:      new(false),
		},
	}}
}

func fromRaftConfig(c *raftpb.ConfState, plan uint64) Config {
	return Config{
		Plan:     plan,
		Voters:   convert[object.ProxyID](c.GetVoters()),
		Outgoing: convert[object.ProxyID](c.GetVotersOutgoing()),
		Learners: convert[object.ProxyID](c.GetLearners()),
	}
}

func convert[To, From uint64 | object.ProxyID](ids []From) []To {
	var out []To
	for _, id := range ids {
		out = append(out, To(id))
	}
	return out
}
