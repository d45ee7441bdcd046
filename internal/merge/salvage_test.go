package merge_test

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
	"github.com/halden-market/fletch/internal/merge"
)

func onePage(entries ...backup.Entry) merge.Reader {
	return func() (*backup.Page, error) {
		page := &backup.Page{Entries: entries}
		entries = nil
		return page, nil
	}
}

func TestASalvageKeepsWhatIsLeftAndNamesWhatIsNot(t *testing.T) {
	summary := &backup.Summary{Buckets: []backup.BucketCopy{{ID: object.Key("gone").Bucket(), Rank: 1}}}
	call, message := &object.FollowUp{Call: &object.Call{}}, &object.FollowUp{Message: &object.Message{}}
	parts := []merge.Reader{
		onePage(
			backup.Entry{Key: "deleted", Rank: 1, Value: []byte("old")},
			backup.Entry{Key: "gone", Name: true, Rank: 1},
			backup.Entry{Key: "moved", Rank: 3, Value: []byte("old")}),
		onePage(
			backup.Entry{Key: "deleted", Rank: 3},
			backup.Entry{Key: "moved", Rank: 5, Value: []byte("new"), FollowUps: []*object.FollowUp{call, message}}),
	}
	var kept []backup.Entry
	var lost []object.Key
	salvage := merge.NewSalvage(&atlas.Atlas{}, []*merge.Remnant{{Summary: summary, Read: parts[0]}, {Summary: &backup.Summary{}, Read: parts[1]}})
	err := salvage.Merge(func(e *backup.Entry) error { kept = append(kept, *e); return nil }, func(key object.Key) { lost = append(lost, key) })
	if err != nil || len(kept) != 1 || string(kept[0].Value) != "new" || !slices.Equal(lost, []object.Key{"gone"}) {
		t.Fatalf("it keeps %+v, and calls %v lost: %v", kept, lost, err)
	}
	if pending := kept[0].FollowUps; !pending[0].Progress.Failed || pending[1].Progress.Failed {
		t.Errorf("the call is %+v, and the message %+v", pending[0].Progress, pending[1].Progress)
	}
}

func TestASalvageAppliesTheRepliesThatAHomeLacks(t *testing.T) {
	cart := &object.Object{Key: "cart", Value: []byte("old"), Version: 6, Moves: 1}
	reply, _ := (&shelf.Reply{Outcome: &object.Outcome{}, Writes: []shelf.Written{{Key: "cart", After: object.Value{Version: 7, JSON: []byte("new")}}}}).MarshalMsg(nil)
	var remnants []*merge.Remnant
	for i, change := range []shelf.Change{
		{Take: &shelf.Parcel{Giver: 3, Taker: 1, Number: 1, Objects: []*object.Object{cart}}},
		{Served: &shelf.Served{Home: 1, Number: 1, Replies: reply}},
	} {
		entry, _ := shelf.Entry{change}.MarshalMsg(nil)
		part, remnant, err := merge.Salvaged(&replica.Saved{Group: replica.GroupID(i + 1), Snapshot: &replica.Snapshot{}, Entries: []replica.Entry{{Data: entry}}}, 0)
		if err != nil {
			t.Fatal(err)
		}
		remnant.Read = onePage(part.Page(0).Entries...)
		remnants = append(remnants, remnant)
	}
	var kept []backup.Entry
	err := merge.NewSalvage(&atlas.Atlas{}, remnants).Merge(func(e *backup.Entry) error { kept = append(kept, *e); return nil }, func(object.Key) {})
	if err != nil || len(kept) != 1 || string(kept[0].Value) != "new" {
		t.Fatalf("it keeps %+v: %v", kept, err)
	}
}
