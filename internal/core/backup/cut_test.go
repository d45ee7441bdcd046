package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/backup"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/merge"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// markEarly announces a cut at which one proxy's shelf logs its marker at once, and the others only after four
// seconds, unless a message about objects brings it. No shelf hears of another's halt.
func markEarly(s *story.Stage, name string) atlas.Version {
	story.Intercept(s, story.All[*wire.Halted])
	m := s.Machine(name)
	m.SetWallError(2 * time.Hour)
	cut := announce(s, "early", time.Hour)
	s.Await("the first marker", func() bool { return marked(s, name) })
	m.SetWallError(0)
	return cut
}

func announce(s *story.Stage, id string, notice time.Duration) atlas.Version {
	cut := &atlas.Cut{ID: id, At: s.Wall() + object.Millis(notice.Milliseconds())}
	return s.Command("seoul-1", atlas.Command{KeepCut: cut}).Atlas.Cut(id).Number
}

// merge waits for the parts of a cut, and merges them whether or not they are of one moment.
func merged(s *story.Stage, cut atlas.Version) (*merge.Whole, map[object.Key]string) {
	s.T.Helper()
	shelves, err := merge.Shelves(s.Atlas(), cut)
	if err != nil {
		s.T.Fatal(err)
	}
	whole, values := &merge.Whole{}, map[object.Key]string{}
	var readers []merge.Reader
	for _, id := range shelves {
		var part *backup.Part
		s.Await(fmt.Sprint("the part of shelf ", id), func() bool {
			for _, m := range s.Machines() {
				if part == nil && m.Ready() {
					part = m.Core().Part(cut, id)
				}
			}
			return part != nil
		})
		whole.Add(part.Summary())
		from := 0
		readers = append(readers, func() (*backup.Page, error) {
			page := part.Page(from)
			from += len(page.Entries)
			return page, nil
		})
	}
	if err := whole.Merge(readers, func(e *backup.Entry) error { values[e.Key] = string(e.Value); return nil }); err != nil {
		s.T.Fatal(err)
	}
	return whole, values
}

// expectParts compares some values of a cut whose markers fit together, though the shelves may not have met.
func expectParts(s *story.Stage, cut atlas.Version, want map[object.Key]string) {
	s.T.Helper()
	_, values := merged(s, cut)
	for key, value := range want {
		if values[key] != value {
			s.T.Errorf("the cut has %s as %q, want %q", key, values[key], value)
		}
	}
}

func marked(s *story.Stage, name string) bool {
	cuts := s.Atlas().Cuts
	return len(cuts) > 0 && s.Machine(name).Core().Part(cuts[0].Number, s.Shelf(name)) != nil
}

func finish(s *story.Stage, b *sim.Backup) *sim.Backup {
	s.T.Helper()
	s.Await("the backup", func() bool { return b.Done })
	return b
}

func take(s *story.Stage) *sim.Backup { return finish(s, s.StartBackup(atlas.CutNotice)) }

// expect waits for a backup, which must not have started again, and compares some of its values.
func expect(s *story.Stage, b *sim.Backup, want map[object.Key]string) {
	s.T.Helper()
	if finish(s, b); len(b.Spoiled) > 0 {
		s.T.Fatalf("the backup started again: %q", b.Spoiled)
	}
	for key, value := range want {
		if got := string(b.Values[key].JSON); got != value {
			s.T.Errorf("the backup has %s as %q, want %q", key, got, value)
		}
	}
}

func TestATakerMarksBeforeItTakesAParcelFromAfterTheCut(t *testing.T) {
	for name, taker := range map[string]string{"ordinary": "tokyo-2", "express": "osaka-3", "again": "seoul-2"} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.MustPut(taker, s.Create("osaka-2"), "1") // neighbours become partners
				moving, staying := s.Create("osaka-2"), s.Create("osaka-2")
				cut := markEarly(s, "osaka-2")
				s.Succeeded(s.Do("osaka-2", s.Write(map[object.Key]string{moving: "1", staying: "1"})))
				s.Advance(300 * time.Millisecond)
				lost := 0
				story.Intercept(s, func(l story.Sent[*wire.Parcel]) bool {
					lost++
					return name == "again" && lost == 1
				})
				s.MustPut(taker, moving, "2")
				expectParts(s, cut, map[object.Key]string{moving: "0", staying: "0"})
			}, story.Pull)
		})
	}
}

func TestAGiverMarksBeforeItForgetsAParcelThatWasTakenAfterTheCut(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		cut := markEarly(s, "tokyo-2")
		s.MustPut("tokyo-2", key, "1")
		expectParts(s, cut, map[object.Key]string{key: "0"})
	}, story.Pull)
}

// nonVoter is the proxy of Osaka that has no replica of osaka-2's shelf.
func nonVoter(s *story.Stage) string {
	voters := s.Names(s.Atlas().Shelf(s.Shelf("osaka-2")).Voters)
	if slices.Contains(voters, "osaka-3") {
		return "osaka-1"
	}
	return "osaka-3"
}

func TestANewLeaderMarksBeforeItAdoptsAGiveThatWasTakenAfterTheCut(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		taker := nonVoter(s)
		s.MustPut(taker, s.Create("osaka-2"), "1")
		key := s.Create("osaka-2")
		cut := markEarly(s, taker)
		s.Stall("osaka-2")
		s.MustPut(taker, key, "1")
		s.Machine("osaka-2").Kill()
		expectParts(s, cut, map[object.Key]string{key: "0"})
	}, story.Pull)
}

func TestAnObjectThatTwoLogsShowIsBackedUpAsItsTakerHasIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		taker := nonVoter(s)
		s.MustPut(taker, s.Create("osaka-2"), "1")
		key := s.Create("osaka-2")
		s.Stall("osaka-2")
		s.MustPut(taker, key, "1")
		fences := story.Intercept(s, story.All[*wire.Fenced])
		s.Machine("osaka-2").Kill()
		expect(s, s.StartBackup(0), map[object.Key]string{key: "1"})
		if !fences.Any() {
			t.Error("the giver's new leader never asked its partner")
		}
	}, story.Pull)
}

func TestAnObjectOnItsWayIsBackedUpFromTheOutbox(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		parcels := story.Intercept(s, story.Carries(key))
		s.Submit("tokyo-2", s.WriteOp(key, "1"))
		s.Await("the parcel", parcels.Any)
		expect(s, s.StartBackup(0), map[object.Key]string{key: "0"})
	}, story.Pull)
}

func TestACopyInAnOutboxNeitherUndoesAWriteNorRevivesADeletedObject(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		written, deleted := s.Create("tokyo-2"), s.Create("tokyo-2")
		s.Succeeded(s.Do("osaka-2", s.Write(map[object.Key]string{written: "1", deleted: "1"})))
		s.Advance(time.Second)
		story.Intercept(s, func(l story.Sent[*wire.Taken]) bool { return l.To.Name == "osaka-2" })
		s.Succeeded(s.Do("tokyo-2", s.Write(map[object.Key]string{written: "2", deleted: ""})))
		s.Await("the stub to be reclaimed", func() bool { return s.Machine("tokyo-2").Core().Stats().Objects == 1 })
		expect(s, s.StartBackup(0), map[object.Key]string{written: "2", deleted: ""})
	}, story.Pull, story.ReceiptsFor(2*time.Second))
}

func TestAMarkerInTheMiddleOfAnEntryPartsItsWrites(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const writes = 200
		shared := s.Create("osaka-2")
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - writes/2*100*time.Microsecond)
		var own []object.Key
		for i := range writes {
			own = append(own, s.UnusedKey("osaka-2"))
			s.Submit("osaka-2", s.Write(map[object.Key]string{shared: strconv.Itoa(i + 1), own[i]: "1"}))
			s.Advance(100 * time.Microsecond)
		}
		finish(s, b)
		before := len(b.Values) - 1
		if before == 0 || before == writes {
			t.Fatalf("the cut is after %d of %d writes", before, writes)
		}
		expect(s, b, map[object.Key]string{shared: strconv.Itoa(before)})
	}, story.Pull)
}

// The writes are too few to fill an admission window, so the last one's entry has yet to be proposed when the marker is due.
func TestAWriteAfterAMarkerDoesNotReplaceOneBeforeIt(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		const before = 8 // more than the entries that may follow each other without a gap
		key := s.Create("osaka-2")
		b := s.StartBackup(time.Hour)
		s.Advance(time.Second)
		var last *story.Pending
		for i := range before {
			last = s.Submit("osaka-2", s.WriteOp(key, strconv.Itoa(i+1)))
			s.Advance(100 * time.Microsecond)
		}
		s.Machine("osaka-2").SetWallError(2 * time.Hour)
		after := s.Submit("osaka-2", s.WriteOp(key, strconv.Itoa(before+1)))
		s.Advance(100 * time.Microsecond)
		s.Machine("osaka-2").SetWallError(0)
		s.Finish(last, after)
		if last.At >= after.At {
			t.Fatal("the halt has not ended its entry")
		}
		expect(s, b, map[object.Key]string{key: strconv.Itoa(before)})
	}, story.Pull)
}

// No parcel links these shelves, so only their halts can keep a write from being backed up without one that its client made earlier.
func TestWithRightClocksTheCutIsOneInstant(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		at := []string{"osaka-2", "seoul-2", "tokyo-2", "virginia-2", "frankfurt-2"}
		var keys []object.Key
		for i := range 40 {
			keys = append(keys, s.Create(at[i%len(at)]))
		}
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - 500*time.Millisecond)
		instant, want := b.Began+atlas.CutNotice, map[object.Key]string{}
		for i, key := range keys {
			want[key] = "0"
			if s.Now() < instant {
				want[key] = "1"
			}
			s.MustPut(at[i%len(at)], key, "1")
		}
		expect(s, b, want)
	})
}

func TestAReadAfterTheCutDoesNotMissAWriteThatTheBackupHas(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - 50*time.Millisecond)
		resume := s.Stall("osaka-2")
		s.Submit("osaka-2", s.WriteOp(key, "1"))
		s.Advance(100 * time.Millisecond)
		read := s.Read("osaka-2", key)
		s.Advance(50 * time.Millisecond)
		resume()
		s.Finish(read)
		expect(s, b, map[object.Key]string{key: "1"})
		if !read.Saw("1") {
			t.Errorf("a read after the cut saw %s", read.Outcome.Got[0].JSON)
		}
	})
}

// The holder has not heard that either write has committed when a courier tells their client.
func TestWhatACourierRevealsStaysOnItsSideOfTheMarker(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		before, after := s.Create("osaka-2"), s.Create("osaka-2")
		s.Advance(5 * time.Second)
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - 200*time.Millisecond)
		shelf := replica.GroupID(s.Shelf("osaka-2"))
		deafen := func() *story.Tap[*replica.Message] {
			return story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
				return l.Message.Group == shelf && l.To.Name == "osaka-2" && l.From.Region != "osaka"
			})
		}
		deaf := deafen()
		batches := story.Watch(s, story.All[*wire.CourierBatch])
		halted := story.Watch(s, func(l story.Sent[*wire.Halted]) bool { return l.From.Name == "osaka-2" })
		first := s.Submit("frankfurt-2", s.WriteOp(before, "1"))
		s.Advance(150 * time.Millisecond)
		second := s.Submit("frankfurt-2", s.WriteOp(after, "1"))
		s.Advance(60 * time.Millisecond)
		read := s.Read("osaka-2", before)
		s.Finish(first)
		if len(batches.Seen) != 1 || halted.Any() {
			t.Fatalf("couriers had %d batches, and the holder has seen its halt commit: %t", len(batches.Seen), halted.Any())
		}
		deaf.End() // since its marker waits for that
		s.Await("the halt", halted.Any)
		deaf = deafen()
		s.Finish(second)
		if len(batches.Seen) != 2 || marked(s, "osaka-2") {
			t.Fatalf("couriers had %d batches, and the holder has seen its marker commit: %t", len(batches.Seen), marked(s, "osaka-2"))
		}
		deaf.End()
		s.Finish(read)
		if !read.Saw("1") {
			t.Errorf("a read after the cut saw %s", read.Outcome.Got[0].JSON)
		}
		expect(s, b, map[object.Key]string{before: "1", after: "0"})
	})
}

func TestAParcelThatGoesByCourierCarriesTheMarker(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		cart, block := s.Create("frankfurt-2"), s.Create("osaka-2")
		s.Advance(5 * time.Second)
		cut := markEarly(s, "frankfurt-2")
		batches := story.Watch(s, func(l story.Sent[*wire.CourierBatch]) bool { return l.From.Name == "frankfurt-2" })
		s.Succeeded(s.Do("frankfurt-2", s.Write(map[object.Key]string{cart: "1", block: "1"})))
		if !batches.Any() {
			t.Fatal("the cart went without a courier")
		}
		expectParts(s, cut, map[object.Key]string{cart: "0", block: "0"})
	})
}

func TestAFailoverDoesNotMakeABackupStartAgain(t *testing.T) {
	for _, after := range []time.Duration{time.Second, atlas.CutNotice + 10*time.Millisecond, atlas.CutNotice + 150*time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				key := s.Create("osaka-2")
				b := s.StartBackup(atlas.CutNotice)
				s.Advance(after)
				s.Machine("osaka-2").Kill()
				expect(s, b, map[object.Key]string{key: "0"})
			})
		})
	}
}

func TestAShelfThatOpensBeforeTheCutIsBackedUp(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		newcomer := s.Add("osaka")
		b := s.StartBackup(time.Hour)
		s.Await("its shelf", func() bool { return newcomer.Ready() && atlas.NewView(s.Atlas()).IsOpen(s.Shelf(newcomer.Name)) })
		s.Advance(300 * time.Millisecond)
		s.MustPut(newcomer.Name, key, "1")
		expect(s, b, map[object.Key]string{key: "1"})
	}, story.Pull)
}

func TestABackupStartsAgainIfAShelfRetires(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		s.Advance(time.Second)
		s.Leave("osaka-2")
		b := finish(s, s.StartBackup(time.Hour))
		if string(b.Values[key].JSON) != "0" {
			t.Errorf("the backup has %v, after %q", b.Values, b.Spoiled)
		}
	})
}

func TestACutIsSpoiledByAShelfThatEndsOrIsBeingRecovered(t *testing.T) {
	const cut = 10
	for name, c := range map[string]struct {
		shelf   atlas.Shelf
		spoiled bool
	}{
		"retired before": {atlas.Shelf{State: atlas.Retired, Changed: cut - 1}, false},
		"recovered":      {atlas.Shelf{State: atlas.Lost, Changed: cut - 1}, false},
		"never open":     {atlas.Shelf{State: atlas.Creating, Changed: cut + 1}, false},
		"retired since":  {atlas.Shelf{State: atlas.Retired, Changed: cut}, true},
		"lost since":     {atlas.Shelf{State: atlas.Lost, Changed: cut + 1}, true},
		"recovering":     {atlas.Shelf{State: atlas.Lost, Stranded: true, Changed: cut - 1}, true},
	} {
		a := &atlas.Atlas{Shelves: []atlas.Shelf{{ID: 1, State: atlas.Retiring}, c.shelf}}
		if ids, err := merge.Shelves(a, cut); errors.Is(err, merge.ErrSpoiled) != c.spoiled || !c.spoiled && !slices.Equal(ids, []object.ShelfID{1}) {
			t.Errorf("%s: %v, %v", name, ids, err)
		}
	}
}

func TestThereIsNoBackupWhileAShelfIsStranded(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, shelf := s.Create("osaka-2"), s.Shelf("osaka-2")
		heal := story.Intercept(s, func(l story.Sent[*replica.Message]) bool { return object.ShelfID(l.Message.Group) == shelf }).End
		b := s.StartBackup(0)
		s.Advance(30 * time.Second)
		if b.Done || len(b.Spoiled) == 0 || !strings.Contains(b.Spoiled[0], fmt.Sprint("shelf ", shelf)) {
			t.Fatalf("done is %t, after %q", b.Done, b.Spoiled)
		}
		heal()
		if got := string(finish(s, b).Values[key].JSON); got != "0" {
			t.Errorf("the backup has %q", got)
		}
	})
}

func TestTwoBackupsRunAtOnceAndAbandonedOnesEnd(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	story.Run(t, func(s *story.Stage) {
		key := s.Create("osaka-2")
		first := s.StartBackup(0)
		s.Await("the first marker", func() bool { return marked(s, "osaka-2") })
		second := s.StartBackup(time.Second)
		s.MustPut("osaka-2", key, "1")
		expect(s, first, map[object.Key]string{key: "0"})
		expect(s, second, map[object.Key]string{key: "1"})
		s.Advance(time.Second)

		for i, want := range []object.Status{object.Succeeded, object.Succeeded, object.Invalid} {
			if got := s.Command("seoul-1", atlas.Command{KeepCut: &atlas.Cut{ID: strconv.Itoa(i)}}); got.Status != want {
				t.Fatalf("cut %d: %+v", i, got)
			}
		}
		kept := func() int { return s.Machine("osaka-2").Core().Stats().Parts }
		s.Advance(atlas.CutLease - 10*time.Second)
		s.Command("seoul-1", atlas.Command{KeepCut: &atlas.Cut{ID: "1"}})
		s.Advance(20 * time.Second)
		if cuts := s.Atlas().Cuts; len(cuts) != 1 || cuts[0].ID != "1" || kept() == 0 {
			t.Fatalf("after one was renewed, the cuts are %v and a proxy keeps %d parts", cuts, kept())
		}
		s.Advance(atlas.CutLease)
		if kept() > 0 {
			t.Errorf("a proxy still keeps %d parts", kept())
		}
	})
}

func TestACutThatLacksAnObjectOrABucketIsAnError(t *testing.T) {
	const key = object.Key("a@osaka")
	for name, c := range map[string]struct {
		buckets int
		entries []backup.Entry
	}{
		"object":       {128, []backup.Entry{{Key: key, Name: true}}},
		"some buckets": {127, nil},
		"all buckets":  {0, []backup.Entry{{Key: key, Value: []byte("1")}}},
	} {
		var whole merge.Whole
		summary := &backup.Summary{}
		for n := range c.buckets {
			summary.Buckets = append(summary.Buckets, backup.BucketCopy{ID: object.BucketID{Region: "osaka", Number: uint16(n)}})
		}
		whole.Add(summary)
		read := func() (*backup.Page, error) {
			page := &backup.Page{Entries: c.entries}
			c.entries = nil
			return page, nil
		}
		if whole.Merge([]merge.Reader{read}, func(*backup.Entry) error { return nil }) == nil {
			t.Errorf("a cut without %s passes for whole", name)
		}
	}
}
