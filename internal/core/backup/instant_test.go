package backup_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

var (
	regions = flag.Int("regions", 5, "of the cluster whose clocks differ")
	proxies = flag.Int("proxies", 3, "in each of those regions")
	spread  = flag.Duration("spread", 190*time.Millisecond, "between its fastest clock and its slowest")
)

// write is one that a client has sent while a backup was taken.
type write struct {
	*story.Pending
	key  object.Key
	sent time.Duration
}

func sendWrite(s *story.Stage, at string, key object.Key) write {
	return write{key: key, sent: s.Now(), Pending: s.Submit(at, s.WriteOp(key, "1"))}
}

// overlap is the longest that a write which a backup lacks had been answered when one that it has was sent.
func overlap(s *story.Stage, b *sim.Backup, writes []write) time.Duration {
	s.T.Helper()
	expect(s, b, nil)
	var sentOfKept, answeredOfLacked []time.Duration
	for _, w := range writes {
		s.Finish(w.Pending)
		if s.Succeeded(w.Answer).Outcome.Versions[0] <= b.Values[w.key].Version {
			sentOfKept = append(sentOfKept, w.sent)
		} else {
			answeredOfLacked = append(answeredOfLacked, w.At)
		}
	}
	if len(sentOfKept) == 0 || len(answeredOfLacked) == 0 {
		s.T.Fatalf("the backup has %d of %d writes", len(sentOfKept), len(writes))
	}
	return max(slices.Max(sentOfKept)-slices.Min(answeredOfLacked), 0)
}

// Every proxy writes a key of its own, so no parcel carries a marker.
func TestTheCutIsOneInstantThoughClocksDiffer(t *testing.T) {
	s := story.Sized(t, *regions, *proxies)
	machines, random := s.Machines(), rand.New(rand.NewPCG(1, 1))
	keys := make([]object.Key, len(machines))
	for i, position := range random.Perm(len(machines)) {
		machines[i].SetWallError(*spread*time.Duration(position)/time.Duration(len(machines)-1) - *spread/2)
		keys[i] = s.UnusedKey(machines[i].Name)
	}
	b := s.StartBackup(atlas.CutNotice)
	s.Advance(atlas.CutNotice - 500*time.Millisecond)
	var writes []write
	for range 100 {
		for i, m := range machines {
			writes = append(writes, sendWrite(s, m.Name, keys[i]))
		}
		s.Advance(10 * time.Millisecond)
	}
	got := overlap(s, b, writes)
	if got > 0 {
		t.Errorf("the backup has a write that was sent %v after the answer to one that it lacks", got)
	}
	var waits []time.Duration
	for _, w := range writes {
		waits = append(waits, w.At-w.sent)
	}
	slices.Sort(waits)
	t.Logf("%d proxies, clocks within %v: overlap %v; of %d writes in that second the median waited %v, and the slowest %v",
		len(machines), *spread, got, len(waits), waits[len(waits)/2], waits[len(waits)-1])
}

// A shelf without partners serves in the very round in which its term begins, and writes are waiting for that.
func TestALeaderWhoseTermBeginsAfterTheCutMarksBeforeItServes(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		orphan, other := s.Create("osaka-2"), s.Create("frankfurt-2")
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - 200*time.Millisecond)
		writes := []write{sendWrite(s, "frankfurt-2", other)}
		s.Machine("osaka-2").Crash()
		for range 100 {
			s.Advance(20 * time.Millisecond)
			writes = append(writes, sendWrite(s, "osaka-1", orphan), sendWrite(s, "osaka-3", orphan), sendWrite(s, "frankfurt-2", other))
		}
		if got := overlap(s, b, writes); got > 0 {
			t.Errorf("the backup has a write that was sent %v after the answer to one that it lacks", got)
		}
	})
}

// Only the writes that fit an admission window wait at the new leader, so none is sent until one after the cut has been answered.
func TestWritesThatWaitForANewLeaderAreAfterAMarkerThatIsDue(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		orphan, other := s.Create("osaka-2"), s.Create("frankfurt-2")
		b := s.StartBackup(atlas.CutNotice)
		s.Advance(atlas.CutNotice - 200*time.Millisecond)
		s.Machine("osaka-2").Crash()
		s.Advance(220 * time.Millisecond)
		s.MustPut("frankfurt-2", other, "1")
		s.Finish(s.Submit("osaka-1", s.WriteOp(orphan, "1")), s.Submit("osaka-3", s.WriteOp(orphan, "1")))
		expect(s, b, map[object.Key]string{other: "0", orphan: "0"})
	})
}
