package story_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

func backUpWhole(old *story.Stage, meanwhile func()) *sim.Backup {
	b := old.StartBackup(atlas.CutNotice)
	meanwhile()
	old.Await("the backup", func() bool { return b.Done })
	return b
}

// "The proxies are short of memory: add some, and run the restore again."
func TestARestoreThatWasShortOfMemoryFinishesOnceProxiesAreAdded(t *testing.T) {
	const inAll = 8 // proxies in each region
	for name, atFirst := range map[string]int{"all are there from the start": inAll, "most are added": 2} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(old *story.Stage) {
				for n := range 300 {
					old.MustPut("osaka-2", object.Key(fmt.Sprint("k", n)), `"`+strings.Repeat("x", 20_000)+`"`)
				}
				b, s := backUpWhole(old, func() {}), story.Sized(t, 3, atFirst)
				s.Advance(max(old.Now()-s.Now(), 0))
				limit := func() {
					for _, m := range s.Machines() {
						m.SetMemory(6 << 20)
					}
				}
				limit()
				r := s.StartRestore(b) // which keeps trying
				s.Advance(30 * time.Second)
				for range inAll - atFirst {
					for _, region := range []string{"osaka", "tokyo", "seoul"} {
						s.Add(region)
					}
				}
				s.Advance(5 * time.Second)
				limit()
				if !s.Until(5*time.Minute, func() bool { return r.Done }) {
					var percents []int
					for _, m := range s.Machines() {
						percents = append(percents, 100*m.Core().Stats().Memory/(6<<20))
					}
					t.Errorf("five minutes later the cluster is still closed, and its proxies are so many percent full: %v", percents)
				}
			})
		})
	}
}

// The block is closed just before the cut, so the call that brings its seats home is pending in the backup.
func TestARestoredCallForZeroSecondsLaterRunsWhileOneProxyIsThreeQuartersFull(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	for name, throughFiles := range map[string]bool{"as the simulator restores": false, "through a backup's lines": true} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(old *story.Stage) {
				openShop(old, 200, "tokyo", "seoul", "frankfurt", "virginia", "osaka")
				for n := range 300 {
					old.MustPut("osaka-2", object.Key(fmt.Sprint("k", n)), `"`+strings.Repeat("x", 20_000)+`"`)
				}
				holder := old.Holder(shopBlock).Name
				b := backUpWhole(old, func() {
					const timeCheck = 20 * time.Millisecond // the round trip to Tokyo
					old.Advance(atlas.CutNotice - 10*time.Millisecond - timeCheck)
					mustSucceed(old, callProcedure(old, holder, "allot.close_block", nil, []string{shopBlock}))
				})
				for i := 0; throughFiles && i < len(b.Objects); i++ {
					line, _ := jsonl.Append(nil, &jsonl.Object{Restored: b.Objects[i]})
					o, err := jsonl.Parse(line)
					if err != nil {
						t.Fatal(err)
					}
					b.Objects[i] = o.Restored
				}

				s := story.Sized(t, 5, 3)
				s.Advance(max(old.Now()-s.Now(), 0))
				r := s.StartRestore(b)
				r.Paused = true
				s.Await("the objects", func() bool { return r.Loaded })
				shelf := s.Atlas().Shelf(atlas.NewView(s.Atlas()).BucketShelf(object.Key(shopBlock).Bucket()))
				for range 4 { // under pressure it first shortens its logs
					fillTo(s, s.MachineOf(shelf.Voters[1]), 75)
					s.Advance(5 * time.Second)
				}
				r.Paused = false
				s.Advance(3 * time.Minute)
				if got := valueOf(s, shopBlock); !strings.Contains(got, `"free":200`) {
					t.Errorf("after 3 minutes the seats have not come home, and the follow-ups are %+v: %s", s.FollowUps("osaka-1", node.FollowUpQuery{}).Counts, got)
				}
			})
		})
	}
}

func TestAProxyThatJoinsDuringARestoreGetsObjectsThatAreLoaded(t *testing.T) {
	t.Parallel()
	s, b := story.Sized(t, 3, 2), &sim.Backup{}
	for n := range 200 {
		b.Objects = append(b.Objects, wire.Restored{Key: object.Key(fmt.Sprint("k", n)), Value: []byte("1")})
	}
	r := s.StartRestore(b)
	r.Paused = true
	s.Await("the loading", func() bool { return r.Loaded })
	added := s.Add("osaka")
	if !s.Until(time.Minute, func() bool { return added.Running() && added.Core().Stats().Objects > 0 }) {
		t.Error("its shelf has no object")
	}
	r.Paused = false
	s.Await("the restore", func() bool { return r.Done })
}
