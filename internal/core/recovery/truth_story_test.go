package recovery_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/knownbug"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// beforeLoss is a loss whose voters are all still running.
func beforeLoss(t *testing.T, replaceAfter time.Duration, logs ...io.Writer) *loss {
	t.Parallel()
	settings := atlas.DefaultSettings()
	settings.Placement, settings.ReplaceAfter = atlas.Pull, replaceAfter
	c, err := sim.Start(sim.Options{Seed: 2, Regions: 6, Proxies: 5, Settings: settings, Encode: true, Trace: io.MultiWriter(logs...)})
	if err != nil {
		t.Fatal(err)
	}
	l := &loss{Stage: &story.Stage{Cluster: c, T: t}}
	l.lost = l.Shelf("osaka-1")
	l.voters = l.votersOf(l.lost)
	return l
}

func (l *loss) killMajority() {
	for _, m := range l.voters[:3] {
		m.Kill()
	}
	l.Advance(15 * time.Second)
}

// fillArchive writes a key until its first receipts have gone to its shelf's archive.
func (l *loss) fillArchive(at string, key object.Key) {
	for n := range 300 {
		l.MustPut(at, key, fmt.Sprint(n))
	}
}

// Bug 1029.
func TestARetiringShelfRemembersAnHeirThatWasLost(t *testing.T) {
	l := beforeLoss(t, 9*time.Second)
	giver := l.Shelf("osaka-4")
	l.fillArchive("osaka-4", "busy") // so that it stays until those receipts expire
	if v := l.Command(far, atlas.Command{Leave: []string{"osaka-4"}, Retire: true}); v.Status != object.Succeeded {
		t.Fatal(v.Detail)
	}
	l.until("an heir", func() bool { return l.Atlas().Shelf(giver).Successor != 0 })
	l.Advance(10 * time.Second)
	l.lost = l.Atlas().Shelf(giver).Successor
	story.Intercept(l.Stage, func(sent story.Sent[*replica.Message]) bool { return object.ShelfID(sent.Message.Group) == l.lost })
	l.until("another heir", func() bool { return l.Atlas().Shelf(giver).Successor != l.lost })
	if got := l.Atlas().Losses().Predecessors(l.lost); !slices.Equal(got, []object.ShelfID{giver}) {
		t.Errorf("shelf %d has the objects of shelf %d, and is said to have inherited from %v", l.lost, giver, got)
	}
	if got := l.Atlas().Losses().Predecessors(l.Shelf(far)); len(got) > 0 {
		t.Errorf("a bystander is said to have inherited from %v", got)
	}
}

// Bug 1030.
func TestAnOutcomeThatWasInALostArchiveIsNotDenied(t *testing.T) {
	l := beforeLoss(t, 9*time.Second)
	write := l.Write(map[object.Key]string{"cart": "1"})
	l.Finish(l.Submit("osaka-1", write))
	l.fillArchive("osaka-1", "cart")
	l.MustPut(far, "cart", "2")
	l.Advance(5 * time.Second)
	l.killMajority()
	l.giveUp(false)
	l.mustEndWith("")
	l.Advance(5 * time.Second)
	asked, done := l.NewPending()
	l.Machine(far).Outcome(write.ID, "cart", sim.Timeout, done)
	l.Await("the outcome", func() bool { return asked.Answered })
	if asked.Outcome.Status != object.TooOld {
		t.Errorf("the write has run, and its outcome is %s", story.Describe(asked.Outcome))
	}
}

// Bug 1050.
func TestARecoveryDoesNotWaitForTheDeadToBeReplaced(t *testing.T) {
	l := beforeLoss(t, time.Hour)
	l.killMajority()
	l.giveUp(false)
	if l.Advance(30 * time.Second); l.Atlas().Shelf(l.lost).Recovering() {
		t.Errorf("it waits on %+v", l.successor().WaitingOn)
	}
}

// Bug 990. No record leads to the lost shelf, since that had the key's bucket too.
func TestAKeyWhoseBucketIsLostIsRefusedSoon(t *testing.T) {
	l := beforeLoss(t, 9*time.Second)
	key, view := object.Key("0@osaka"), atlas.NewView(l.Atlas())
	for n := 1; view.BucketShelf(key.Bucket()) != l.lost; n++ {
		key = object.Key(fmt.Sprint(n, "@osaka"))
	}
	l.MustPut("osaka-1", key, "1")
	l.killMajority()
	l.giveUp(true)
	l.awaitPlan()
	for _, at := range []string{far, "osaka-5"} {
		began := l.Now()
		l.Get(at, key)
		read := l.Now() - began
		l.Put(at, key, "2")
		if write := l.Now() - began - read; max(read, write) > 1500*time.Millisecond {
			t.Errorf("%s refuses a read after %v, and a write after %v", at, read, write)
		}
	}
}

// Bug 1122.
func TestEveryVoterOfASuccessorLogsTheRecoveredKeys(t *testing.T) {
	var logs strings.Builder
	l := beforeLoss(t, 9*time.Second, &logs)
	l.keys = []object.Key{"seat"}
	l.MustPut("osaka-1", "seat", "1")
	l.Advance(time.Second)
	l.killMajority()
	l.giveUp(false)
	l.mustEndWith("1")
	if got := strings.Count(logs.String(), "revived=[seat]"); got != len(l.voters) {
		t.Errorf("%d proxies have logged it", got)
	}
}

func TestARecoveryPutsNoMoreOnAProxyThanItHasRoomFor(t *testing.T) {
	if knownbug.Fails(t, 1121, `one successor gets`) {
		return
	}
	const objects, bytes, room = 20, 100_000, 3_000_000
	l := beforeLoss(t, 9*time.Second)
	second := l.Shelf("frankfurt-3")
	for n := range objects {
		for _, at := range []string{"osaka-1", "frankfurt-3"} {
			l.MustPut(at, object.Key(fmt.Sprint(at, "/", n)), fmt.Sprintf("%q", strings.Repeat("x", bytes)))
		}
	}
	l.killMajority()
	l.voters = l.votersOf(second)
	l.killMajority()
	for _, m := range l.Machines() {
		m.SetMemory(room)
	}
	l.giveUp(true)
	l.awaitPlan()
	if got := l.successor().Recovery.Revived.Count * bytes; got > room {
		t.Errorf("one successor gets %d bytes, and a proxy has room for %d", got, room)
	}
}

func TestABareIDRunsOnAnUntouchedKeyAfterARecoveryAndARestore(t *testing.T) {
	if knownbug.Fails(t, 1151, `a new ID without an epoch gets`) {
		return
	}
	l := beforeLoss(t, 9*time.Second)
	key := l.Create(far)
	l.killMajority()
	l.giveUp(false)
	l.mustEndWith("")
	l.MustSettle()
	backup := l.StartBackup(atlas.CutNotice)
	l.Await("the backup", func() bool { return backup.Done })
	s := story.Sized(t, 3, 2)
	s.Advance(l.Now() + time.Minute)
	restore := s.StartRestore(backup)
	s.Await("the restore", func() bool { return restore.Done })
	write := s.WriteOp(key, "1")
	write.Epoch = 0
	if got := s.Do("osaka-1", write).Outcome; got.Status != object.Succeeded {
		t.Errorf("a new ID without an epoch gets %s", story.Describe(got))
	}
}
