package raftlog

import (
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
)

func TestOnlyTheLastLogOfAGroupIsKeptAside(t *testing.T) {
	fs := vfs.NewMem()
	d := start(t, Config{FS: fs})
	var kept replica.Saved
	for index := range uint64(2) {
		kept = replica.Saved{
			Group: 7, Vote: replica.Vote{Term: 3, Commit: 9 - index},
			Snapshot: &replica.Snapshot{Index: 9 - index, Term: 3, Data: []byte("state")},
			Entries:  []replica.Entry{{Index: 10 - index, Term: 3, Data: []byte("entry")}},
		}
		check(t, d.write(replica.Write{Group: 7, Aside: new(kept), Drop: true}))
	}
	d.close(t)
	aside, contents, err := Open(Config{Dir: "/data/aside/group-7", FS: fs})
	check(t, err)
	check(t, aside.Close())
	if len(contents.Saved) != 1 || !reflect.DeepEqual(contents.Saved[0].Entries, kept.Entries) || string(contents.Saved[0].Snapshot.Data) != "state" {
		t.Errorf("it has %+v", contents.Saved)
	}
}

func TestMarksOutlastARestart(t *testing.T) {
	fs := vfs.NewMem()
	d := start(t, Config{FS: fs})
	marks := wire.KnownMarks{{Mark: object.Mark{Shelf: 2, Term: 3, Index: 4}, Atlas: 5}}
	recent := func(index uint64) replica.Write {
		return replica.Write{Marks: wire.KnownMarks{{Mark: object.Mark{Shelf: 7, Term: 3, Index: index}}}, Recent: true}
	}
	for _, w := range []replica.Write{recent(1), {Marks: marks}, recent(2), recent(3)} {
		check(t, d.write(w))
	}
	marks = append(marks, recent(3).Marks.(wire.KnownMarks)...)
	d.close(t)
	store, contents, err := Open(Config{Dir: "/data", FS: fs})
	check(t, err)
	check(t, store.Close())
	if !reflect.DeepEqual(contents.Marks, marks) {
		t.Errorf("it has %+v", contents.Marks)
	}
}

func TestOnlyTheLatestMarksWaitForAStalledDisk(t *testing.T) {
	var stalled Store // it has no committer
	var marks wire.KnownMarks
	for index := range uint64(3) {
		marks = wire.KnownMarks{{Mark: object.Mark{Shelf: 2, Term: 3, Index: index + 1}}}
		stalled.Append(index+1, []replica.Write{{Marks: marks}}, nil)
	}
	if !reflect.DeepEqual(stalled.inbox, inbox{serial: 3, marks: marks}) {
		t.Errorf("what waits is %+v", stalled.inbox)
	}
}
