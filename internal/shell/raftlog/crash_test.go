package raftlog

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/replica"
)

// model is what the groups should hold, if no checkpoint had been made.
type model map[replica.GroupID]replica.Saved

func baseOf(s replica.Saved) uint64 {
	if s.Snapshot == nil {
		return 0
	}
	return s.Snapshot.Index
}

func lastOf(s replica.Saved) uint64 { return baseOf(s) + uint64(len(s.Entries)) }

func (m model) after(w replica.Write) model {
	m = maps.Clone(m)
	if w.Drop {
		delete(m, w.Group)
		return m
	}
	s := m[w.Group]
	if w.Snapshot != nil {
		s.Snapshot, s.Entries = w.Snapshot, nil
	}
	if len(w.Entries) > 0 {
		s.Entries = slices.Concat(s.Entries[:w.Entries[0].Index-baseOf(s)-1], w.Entries)
	}
	s.Group, s.Vote = w.Group, *w.Vote
	m[w.Group] = s
	return m
}

// matches allows a log to start later than the model's, at the right checkpoint.
func (m model) matches(loaded []replica.Saved) bool {
	return len(loaded) == len(m) && !slices.ContainsFunc(loaded, func(got replica.Saved) bool {
		want := m[got.Group]
		if got.Vote != want.Vote || lastOf(got) != lastOf(want) || baseOf(got) < baseOf(want) {
			return true
		}
		skipped := baseOf(got) - baseOf(want)
		if skipped > 0 {
			want.Snapshot = checkpointAt(want.Entries[skipped-1])
		}
		if (got.Snapshot == nil) != (want.Snapshot == nil) || got.Snapshot != nil &&
			(got.Snapshot.Term != want.Snapshot.Term || !bytes.Equal(got.Snapshot.Data, want.Snapshot.Bytes())) {
			return true
		}
		return !slices.EqualFunc(got.Entries, want.Entries[skipped:], func(a, b replica.Entry) bool {
			return a.Index == b.Index && a.Term == b.Term && bytes.Equal(a.Data, b.Data)
		})
	})
}

// checkpointAt is inline for some entries and a file for others.
func checkpointAt(e replica.Entry) *replica.Snapshot {
	return &replica.Snapshot{Index: e.Index, Term: e.Term, Image: func(w io.Writer) error {
		_, err := w.Write(bytes.Repeat(fmt.Appendf(nil, "%d/%d", e.Index, e.Term), 1+int(e.Term%2)*maxInline/2))
		return err
	}}
}

// randomWrite keeps Raft's rule that a committed entry is never replaced. Its
// term is unique, so no two writes look alike.
func randomWrite(r *rand.Rand, m model, term uint64) replica.Write {
	w := replica.Write{Group: replica.GroupID(r.IntN(3))}
	s := m[w.Group]
	commit, last := s.Vote.Commit, lastOf(s)
	switch r.IntN(20) {
	case 0:
		w.Drop = true
		return w
	case 1:
		commit += 1 + r.Uint64N(5)
		w.Snapshot, last = checkpointAt(replica.Entry{Index: commit, Term: term}), commit
	case 2, 3, 4:
		last = commit + r.Uint64N(last-commit+1)
	}
	for range 1 + r.IntN(4) {
		last++
		w.Entries = append(w.Entries, replica.Entry{Index: last, Term: term, Data: bytes.Repeat([]byte{byte(term)}, r.IntN(8000))})
	}
	w.Vote = &replica.Vote{Term: term, Commit: commit + r.Uint64N(last-commit+1)}
	return w
}

func TestPowerCutKeepsAPrefixThatHoldsAllThatWasSynced(t *testing.T) {
	shortened := 0
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		fs, now, term := vfs.NewCrashableMem(), model{}, uint64(0)
		for cut := range 6 {
			d := start(t, Config{FS: fs})
			states := []model{now}
			for range r.IntN(150) {
				term++
				w := randomWrite(r, now, term)
				d.Append(uint64(len(states)), []replica.Write{w}, dueCheckpoints(r, states[d.synced.Load():]))
				now = now.after(w)
				states = append(states, now)
				if r.IntN(10) == 0 {
					d.waitFor(t, uint64(len(states)-1))
				}
			}
			time.Sleep(time.Duration(r.IntN(200)) * time.Microsecond)
			synced := d.synced.Load()
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.IntN(2) * 100, RNG: r})
			d.close(t)

			loaded := reopen(t, fs).Saved
			if !slices.ContainsFunc(states[synced:], func(m model) bool { now = m; return m.matches(loaded) }) {
				t.Fatalf("seed %d, cut %d: the disk is in no state from write %d to %d", seed, cut, synced, len(states)-1)
			}
			next := model{}
			for _, s := range loaded {
				next[s.Group] = s
				if baseOf(s) > baseOf(now[s.Group]) {
					shortened++
				}
			}
			now = next
		}
	}
	if shortened == 0 {
		t.Error("no checkpoint ever took effect")
	}
}

// dueCheckpoints may pick an entry that is committed in the first state, which is
// synced, and is still there in all that follow.
func dueCheckpoints(r *rand.Rand, states []model) []replica.Checkpoint {
	id := replica.GroupID(r.IntN(12))
	s := states[0][id]
	if s.Vote.Commit <= baseOf(s) || slices.ContainsFunc(states, func(m model) bool { return m[id].Snapshot != s.Snapshot || m[id].Vote.Term == 0 }) {
		return nil
	}
	return []replica.Checkpoint{{Group: id, Snapshot: checkpointAt(s.Entries[s.Vote.Commit-baseOf(s)-1])}}
}
