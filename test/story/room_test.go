package story_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// docs/operations.md: "`--memory` is the most that a proxy's process may take". Only "losing proxies" is said to take others beyond
// their share. Here none is lost, and nothing is added. A job at one proxy goes over the objects, and uses each a few times.
func TestObjectsDoNotFollowAUserOntoAShelfThatHasNoRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const touch = "def touch(objects, args):\n    objects[0].value['seen'] += 1\n"
	for name, job := range map[string]struct {
		writes   bool
		times    int
		settings []story.Setting
	}{
		"four writes":          {writes: true, times: 4},
		"four reads":           {times: 4},
		"one read, under pull": {times: 1, settings: []story.Setting{story.Pull}},
	} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Deploy("osaka-1", "job", touch)
				bystander := s.Create("virginia-2")
				var keys []object.Key
				for range 12 {
					for _, m := range s.Machines() {
						keys = append(keys, s.UnusedKey(m.Name))
						overwrite(s, m.Name, keys[len(keys)-1], `{"seen":0,"text":`+filler("x", 200<<10)+`}`)
					}
				}
				s.Advance(time.Minute)
				fullest := func() (bytes int) {
					for _, m := range s.Machines() {
						bytes = max(bytes, m.Core().Stats().Memory)
					}
					return bytes
				}
				share := fullest() * 100 / 60
				for _, m := range s.Machines() {
					m.SetMemory(share)
				}
				for _, key := range keys {
					for range job.times {
						op := &object.Operation{ID: s.NewID(), Keys: []object.Key{key}, Txn: &object.Txn{Get: []uint8{0}}}
						if job.writes {
							op = s.Call("job", "touch", op.Keys, nil, nil)
						}
						s.Do("osaka-2", op)
					}
				}
				s.Advance(10 * time.Minute)
				if used := fullest(); used > share {
					t.Errorf("the fullest proxy was at 60%% of its share for data, and ten minutes after the job it is at %d%%", 100*used/share)
				}
				if a := s.Put("virginia-2", bystander, "1"); a.Outcome.Status != object.Succeeded {
					t.Errorf("a write of one byte in another region gets %s: %s", story.Describe(a.Outcome), a.Outcome.Detail)
				}
			}, job.settings...)
		})
	}
}

// As TestObjectsDoNotFollowAUserOntoAShelfThatHasNoRoom, but no object follows its user. Each read also names two
// small objects of one shelf, and so gathers there. A region has ten proxies, as in the target fleet.
func TestReadsDoNotGatherARegionsObjectsOnAShelfThatHasNoRoom(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 10)
	anchors := []object.Key{s.Create("osaka-2"), s.Create("osaka-2")}
	var keys []object.Key
	for range 6 {
		for _, m := range s.Machines() {
			key := s.UnusedKey(m.Name)
			overwrite(s, m.Name, key, filler("x", 200<<10))
			if m.Region == "osaka" {
				keys = append(keys, key)
			}
		}
	}
	s.Advance(time.Minute)
	fullest := func() (bytes int) {
		for _, m := range s.Machines() {
			bytes = max(bytes, m.Core().Stats().Memory)
		}
		return bytes
	}
	share := fullest() * 100 / 60
	for _, m := range s.Machines() {
		m.SetMemory(share)
	}
	for _, key := range keys {
		s.Do("osaka-2", &object.Operation{ID: s.NewID(), Keys: append(anchors[:2:2], key), Txn: &object.Txn{Get: []uint8{0}}})
		s.Advance(200 * time.Millisecond)
	}
	s.Advance(2 * time.Minute)
	t.Logf("the fullest proxy went from 60%% of its share for data to %d%%", 100*fullest()/share)
	if fullest() > share {
		t.Fail()
	}
}

// Transactions that only check versions need far more large objects at once than the logs should take in a second.
func TestLargeObjectsMoveForOperationsAtABoundedRate(t *testing.T) {
	for name, settings := range map[string][]story.Setting{"adaptive": nil, "pull": {story.Pull}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const size = 250_000
				var ops []*object.Operation
				for range 18 {
					op := &object.Operation{Keys: []object.Key{s.Create("osaka-1"), s.Create("osaka-1"), s.Create("osaka-1")}, Txn: &object.Txn{Get: []uint8{0}}}
					for range 2 {
						key := s.UnusedKey("osaka-2")
						overwrite(s, "osaka-2", key, filler("x", size))
						op.Keys = append(op.Keys, key)
					}
					ops = append(ops, op)
				}
				s.Advance(5 * time.Second)
				for _, m := range s.Machines() {
					m.SetMemory(160 << 20)
				}
				parcels := story.Watch(s, story.All[*wire.Parcel])
				var calls []*story.Pending
				for _, op := range ops {
					op.ID = s.NewID()
					calls = append(calls, s.Submit("osaka-1", op))
				}
				s.Advance(300 * time.Millisecond)
				moved := 0
				for _, sent := range parcels.Seen {
					moved += sent.Message.Parcel.Size()
				}
				if moved > 6<<20 {
					t.Errorf("%d bytes moved in 300 ms", moved)
				}
				s.Finish(calls...)
				for _, call := range calls {
					s.Succeeded(call.Answer)
				}
			}, settings...)
		})
	}
}

// Each giver keeps to its own rate, and all of them give to one shelf at once.
func TestManyGiversDoNotFillOneTaker(t *testing.T) {
	t.Parallel()
	const share = 32 << 20
	s := story.Sized(t, 3, 5)
	var ops []*object.Operation
	for range 16 {
		op := &object.Operation{Keys: []object.Key{s.Create("osaka-1"), s.Create("osaka-1")}, Txn: &object.Txn{Get: []uint8{0}}}
		for _, m := range s.Machines()[1:] {
			key := s.UnusedKey(m.Name)
			overwrite(s, m.Name, key, filler("x", 150_000))
			op.Keys = append(op.Keys, key)
		}
		ops = append(ops, op)
	}
	for _, m := range s.Machines() {
		m.SetMemory(share)
	}
	s.Advance(time.Minute)
	fullest := func() (bytes int) {
		for _, m := range s.Machines() {
			bytes = max(bytes, m.Core().Stats().Memory)
		}
		return bytes
	}
	if fullest() > share*70/100 {
		t.Fatalf("a proxy is already %d%% full", 100*fullest()/share)
	}
	var calls []*story.Pending
	for _, op := range ops {
		op.ID = s.NewID()
		calls = append(calls, s.Submit("osaka-1", op))
	}
	for slices.ContainsFunc(calls, func(call *story.Pending) bool { return !call.Answered }) {
		if s.Advance(20 * time.Millisecond); fullest() > share {
			t.Fatalf("a proxy came to %d%% of its share", 100*fullest()/share)
		}
	}
	// Each needs 2 MB. If their objects came in no order, none would finish.
	if failed := slices.DeleteFunc(calls, func(call *story.Pending) bool { return call.Outcome.Status == object.Succeeded }); len(failed) > len(ops)/2 {
		t.Errorf("%d of %d operations have failed", len(failed), len(ops))
	}
}

// absentReader makes transactions that only read, each of 16 names that nobody has used.
type absentReader struct {
	*story.Stage
	view   *atlas.View
	shelf  object.ShelfID
	serial int
}

func (r *absentReader) next() *object.Operation {
	op := &object.Operation{ID: r.NewID(), Txn: &object.Txn{}}
	for len(op.Keys) < object.MaxKeys {
		r.serial++
		key := object.Key(fmt.Sprintf("%09d%s@osaka", r.serial, strings.Repeat("x", 240)))
		if r.view.BucketShelf(key.Bucket()) == r.shelf { // only to make the story quicker
			op.Txn.Get = append(op.Txn.Get, uint8(len(op.Keys)))
			op.Keys = append(op.Keys, key)
		}
	}
	return op
}

// docs/operations.md: "`--memory` is the most that a proxy's process may take". SECURITY.md: whoever floods a proxy cannot
// "take all of its processor, memory or connections", and only "a token that may write can fill" the budget.
func TestOperationsThatOnlyReadCannotFillMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	const share = 8 << 20
	story.Run(t, func(s *story.Stage) {
		key, holder := s.Create("osaka-2"), s.Machine("osaka-2")
		for _, m := range s.Machines() {
			m.SetMemory(share)
		}
		reader := absentReader{Stage: s, view: atlas.NewView(s.Atlas()), shelf: s.Shelf("osaka-2")}
		for range 2000 { // 200 a second
			holder.Submit(reader.next(), sim.Timeout, story.Ignore)
			s.Advance(5 * time.Millisecond)
		}
		if used := holder.Core().Stats().Memory; used > share {
			t.Errorf("ten seconds of reads have left the holder with %d%% of its share for data", 100*used/share)
		}
		if a := s.Put("osaka-2", key, "1"); a.Outcome.Status != object.Succeeded {
			t.Errorf("a write of one byte then gets %s: %s", story.Describe(a.Outcome), a.Outcome.Detail)
		}
	})
}

// The stubs come from another region, and must go back there in parcels.
func TestStubsOfAnotherRegionGoBackAsFastAsTheyCome(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	story.Run(t, func(s *story.Stage) {
		taker := s.Machine("virginia-2")
		reader := absentReader{Stage: s, view: atlas.NewView(s.Atlas()), shelf: s.Shelf("osaka-2")}
		for range 1000 { // 500 a second
			op := reader.next()
			op.Keys[0] = s.UnusedKey("virginia-2")
			taker.Submit(op, sim.Timeout, story.Ignore)
			s.Advance(2 * time.Millisecond)
		}
		s.Advance(10 * time.Second)
		for _, shelf := range s.Status("osaka-1").Shelves {
			if shelf.Bytes > 100<<10 {
				t.Errorf("10 s after the reads, shelf %d still has %d bytes", shelf.ID, shelf.Bytes)
			}
		}
	})
}

const janitorSource = `
def add(objects, args):
    objects[0].value += 1

def discard(objects, args):
    objects[0].value = None
`

// docs/guarantees.md: "As memory fills ... Reads, deletes and repairs go on, and writes resume once there is room".
// docs/operations.md: from 100%, "all but deletes of existing objects, and writes that free memory" are refused.
func TestAProcedureCanDeleteWhileMemoryIsFull(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "janitor", janitorSource)
		small, large := s.Create("osaka-2"), stock(s, "osaka-2")
		call := func(function string, key object.Key) *object.Operation {
			return s.Call("janitor", function, []object.Key{key}, nil, nil)
		}
		fillTo(s, follower(s, "osaka-2"), 200)
		s.Succeeded(s.Do("osaka-2", call("discard", large[0]))) // the holder has nothing against it
		noRoom(s, "a call that frees nothing", s.Do("osaka-2", call("add", small)))

		discard := call("discard", large[1])
		for try := 1; ; try++ { // a client that does as Retry-After says, and is the only one
			a := s.Do("osaka-2", discard)
			if a.Outcome.Status == object.Succeeded {
				return
			}
			if try == 120 {
				t.Fatalf("a call that frees 256 KiB was tried %d times in two minutes, and still gets %s: %s", try, story.Describe(a.Outcome), a.Outcome.Detail)
			}
			s.Advance(time.Second)
		}
	})
}

// As TestAProcedureCanDeleteWhileMemoryIsFull, but the same token also keeps making calls that free nothing.
func TestAProcedureCanDeleteBesideCallsThatAreRefused(t *testing.T) {
	deleteBesideRefusals(t, 60)
}

// Within a minute the call may get through by luck. Only a trial lets it through soon.
func TestAProcedureThatDeletesSoonGetsATrial(t *testing.T) {
	deleteBesideRefusals(t, 8)
}

func deleteBesideRefusals(t *testing.T, seconds int) {
	const source = janitorSource + "\ndef either(objects, args):\n    objects[0].value = None if args == 1 else 5\n"
	for name, functions := range map[string][2]string{"of another procedure": {"add", "discard"}, "of the same": {"either", "either"}} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				s.Deploy("osaka-1", "janitor", source)
				small, large := s.Create("osaka-2"), stock(s, "osaka-2")
				for _, m := range s.Machines() { // so that no move ends the pressure
					m.SetMemory(1)
				}
				s.Advance(time.Second)
				discard := s.Call("janitor", functions[1], large[:1], nil, []byte("1"))
				for range seconds {
					for range 37 {
						s.Submit("osaka-2", s.Call("janitor", functions[0], []object.Key{small}, nil, []byte("2")))
						s.Advance(27 * time.Millisecond)
					}
					if s.Do("osaka-2", discard).Outcome.Status == object.Succeeded {
						noRoom(s, "a call that frees nothing", s.Do("osaka-2", s.Call("janitor", functions[0], []object.Key{small}, nil, []byte("2"))))
						return
					}
				}
				t.Errorf("a call that frees 256 KiB was refused for %d s", seconds)
			})
		})
	}
}

// docs/operations.md: "Reads, retries of writes that have run, moves, failovers and rebuilds go on at any pressure."
func TestARetryGetsItsOutcomeWhileMemoryIsFullAndItsObjectMoves(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, other := s.Create("osaka-2"), s.Create("osaka-2")
		op := s.WriteOp(key, "1")
		s.Succeeded(s.Do("osaka-2", op))
		s.Machine("osaka-2").SetMemory(1)
		s.Advance(time.Second)
		noRoom(s, "another write", s.Put("osaka-2", other, "1"))

		wants := story.Watch(s, func(m story.Sent[*wire.Want]) bool { return m.To.Region == "osaka" })
		s.Submit("frankfurt-2", s.WriteOp(key, "2"))
		s.Await("the want", wants.Any)
		resume := s.Stall("osaka-2") // only to hit the round trip in which the give commits
		s.Advance(150 * time.Millisecond)
		retry := s.Submit("osaka-2", op)
		s.Advance(10 * time.Millisecond)
		resume()
		s.Await("an answer", func() bool { return retry.Answered })
		if retry.Outcome.Status != object.Succeeded {
			t.Errorf("the retry of a write that has run gets %s: %s", story.Describe(retry.Outcome), retry.Outcome.Detail)
		}
	}, story.Pull)
}
