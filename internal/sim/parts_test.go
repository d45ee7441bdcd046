package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/shelf"
)

func violates(action func()) (violated bool) {
	defer func() { _, violated = recover().(Violation) }()
	action()
	return false
}

func TestEventsHappenByTimeAndThenByMaking(t *testing.T) {
	c := New(Options{})
	type stamp struct {
		at    time.Duration
		order int
	}
	var happened []stamp
	for i := range 1000 {
		c.After(c.rng.between(0, 50), func() { happened = append(happened, stamp{c.Now(), i}) })
	}
	c.Advance(50)
	sorted := slices.IsSortedFunc(happened, func(a, b stamp) int { return int(a.at-b.at)*1000 + a.order - b.order })
	if len(happened) != 1000 || !sorted {
		t.Errorf("%d events happened, sorted: %v", len(happened), sorted)
	}
}

func entries(term, first, last uint64) (log []replica.Entry) {
	for index := first; index <= last; index++ {
		log = append(log, replica.Entry{Index: index, Term: term})
	}
	return log
}

func TestABackupIsUntouchedByLaterWrites(t *testing.T) {
	d := newDisk(nil)
	d.write(replica.Write{Group: 1, Entries: entries(1, 1, 5)})
	backup := d.clone()
	d.write(replica.Write{Group: 1, Entries: entries(2, 3, 4)})
	d.checkpoint(replica.Checkpoint{Group: 1, Snapshot: &replica.Snapshot{Index: 2, Image: (&replica.Snapshot{Data: []byte("state")}).Encode}})

	now, then := d.load()[0], backup.load()[0]
	if string(now.Snapshot.Data) != "state" || len(now.Entries) != 2 || now.Entries[0].Term != 2 {
		t.Errorf("the disk has %s", brief(now))
	}
	if then.Snapshot != nil || len(then.Entries) != 5 || then.Entries[2].Term != 1 {
		t.Errorf("the backup has %s", brief(then))
	}
}

func TestTheDiskRefusesGapsAndUnsyncedCheckpoints(t *testing.T) {
	d := newDisk(nil)
	d.write(replica.Write{Group: 1, Entries: entries(1, 1, 5)})
	if !violates(func() { d.write(replica.Write{Group: 1, Entries: entries(1, 7, 8)}) }) {
		t.Error("a gap in the log went unnoticed")
	}
	if !violates(func() { d.checkpoint(replica.Checkpoint{Group: 1, Snapshot: &replica.Snapshot{Index: 6}}) }) {
		t.Error("a checkpoint beyond the log went unnoticed")
	}
}

func TestAnEntryMustBeOnAMajorityOfDisksInTwoRegions(t *testing.T) {
	disk := func(region string) *life { return &life{machine: &Machine{Region: region}} }
	a, b, c, abroad := disk("osaka"), disk("osaka"), disk("osaka"), disk("tokyo")
	for name, want := range map[string]struct {
		disks []*life
		wrong bool
	}{
		"a majority":     {[]*life{a, b, abroad}, false},
		"a minority":     {[]*life{a, abroad}, true},
		"one disk twice": {[]*life{a, a, abroad}, true},
		"one region":     {[]*life{a, b, c}, true},
	} {
		w := newChecker()
		w.fewest[1] = 5
		data, _ := shelf.Entry{}.MarshalMsg(nil)
		for _, on := range want.disks {
			w.synced(on, replica.Write{Group: 1, Entries: []replica.Entry{{Index: 3, Data: data}}})
		}
		w.synced(disk("seoul"), replica.Write{Group: 1, Entries: []replica.Entry{{Index: 3, Data: []byte("another")}}})
		if got := violates(func() { w.see(1, 3, data) }); got != want.wrong {
			t.Errorf("%s: violation is %v", name, got)
		}
	}
}

func TestListingsAreHeldToWhatIsCertain(t *testing.T) {
	known := knownKeys{
		"keep/a": {since: 1, until: never},
		"keep/b": {since: 9, until: never},
		"once/c": {since: never, until: 2},
	}
	for name, c := range map[string]struct {
		listed []object.Key
		wrong  bool
	}{
		"without a newer key": {[]object.Key{"keep/a"}, false},
		"with a newer key":    {[]object.Key{"keep/a", "keep/b"}, false},
		"missing":             {[]object.Key{"keep/b"}, true},
		"twice":               {[]object.Key{"keep/a", "keep/a"}, true},
		"deleted":             {[]object.Key{"keep/a", "once/c"}, true},
		"never written":       {[]object.Key{"keep/a", "keep/z"}, true},
	} {
		if got := violates(func() { known.check("", 5, c.listed) }); got != c.wrong {
			t.Errorf("%s: violation is %v", name, got)
		}
	}
}
