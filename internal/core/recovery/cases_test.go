package recovery

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/shelf"
)

// The cases that the random worlds of plan_test.go cannot judge, or do not have: express parcels, and logs that were overwritten.

const key = object.Key("a@" + region)

func entry(changes ...shelf.Change) []byte {
	data, _ := shelf.Entry(changes).MarshalMsg(nil)
	return data
}

// holding is a shelf with some contents. It has fenced shelf 1, which is lost in all these cases.
func holding(id object.ShelfID, contents shelf.Revival, then ...shelf.Change) *shelf.State {
	s := replay(id, entry(append([]shelf.Change{{Revive: &contents}}, then...)...))
	if id != 1 {
		s.Apply(new(shelf.FenceLost(1)))
	}
	return s
}

func at(moves object.Moves) []*object.Object {
	return []*object.Object{{Key: key, Value: []byte("1"), Version: 3, Moves: moves}}
}

func arrow(id object.ShelfID, moves object.Moves) []object.Arrow {
	return []object.Arrow{{Key: key, Place: object.Place{Shelf: id, Moves: moves}}}
}

func bucket(reclaimed object.Moves, directory []object.Arrow) []shelf.PackedBucket {
	return []shelf.PackedBucket{{ID: key.Bucket(), HighWater: shelf.HighWater{Moves: reclaimed}, Directory: directory}}
}

func fate(s *shelf.State) string {
	r, o := s.Recovery, s.Objects.Peek(key)
	switch {
	case o == nil:
		return "left alone"
	case o.Exists() && slices.Contains(r.Revived.Keys, key):
		return "revived"
	case !o.Exists() && slices.Contains(r.Lost.Keys, key):
		return "lost"
	case !o.Exists() && slices.Contains(r.Absent.Keys, key):
		return "absent"
	}
	return fmt.Sprintf("%+v, with the report %+v", o, r)
}

func giveTo(id object.ShelfID) shelf.Change {
	return shelf.Change{Give: &shelf.Give{Lane: shelf.Lane{Peer: id}, Objects: []shelf.Transfer{{Key: key}}}}
}

// A survivor has the key after five moves.
func TestWhatLiveShelvesKnowDecidesAName(t *testing.T) {
	passedOn := shelf.Change{AdoptGive: &shelf.AdoptGive{Taker: 4, Took: shelf.Took{Number: 1, Arrows: arrow(4, 8)}}}
	for name, c := range map[string]struct {
		second, third *shelf.State
		want          string
	}{
		"its bucket points to the lost shelf":   {second: holding(2, shelf.Revival{Buckets: bucket(0, arrow(1, 5))}), want: "revived"},
		"its bucket knows of a later move":      {second: holding(2, shelf.Revival{Buckets: bucket(0, arrow(1, 7))}), want: "lost"},
		"a forward knows of one":                {second: holding(2, shelf.Revival{Forwards: arrow(1, 7)}), want: "lost"},
		"its bucket has taken it back":          {second: holding(2, shelf.Revival{Buckets: bucket(0, nil)}), want: "left alone"},
		"a shelf has it":                        {second: holding(2, shelf.Revival{Objects: at(6)}), want: "left alone"},
		"it is on its way between two":          {second: holding(2, shelf.Revival{Objects: at(6)}, giveTo(3)), want: "left alone"},
		"it was on its way back":                {second: holding(2, shelf.Revival{Objects: at(6)}, giveTo(1)), want: "revived"},
		"its bucket has heard of a move since":  {holding(2, shelf.Revival{Objects: at(6)}), holding(3, shelf.Revival{Buckets: bucket(0, arrow(3, 7))}), "left alone"},
		"an express give has yet to be adopted": {holding(2, shelf.Revival{Objects: at(3)}), holding(3, shelf.Revival{Forwards: arrow(1, 5)}), "revived"},
		"its parcel is to be left out":          {holding(2, shelf.Revival{Objects: at(6)}, giveTo(3)), holding(3, shelf.Revival{}, passedOn), "lost"},
	} {
		f := newFixed()
		f.addSurvivor(holding(1, shelf.Revival{Objects: at(5)}))
		f.addLive(c.second)
		if c.third == nil {
			c.third = shelf.New(3)
		}
		f.addLive(c.third)
		if s := f.loadAtOnce(); fate(s) != c.want || len(s.Recovery.Abandoned) > 0 {
			t.Errorf("%s: it is %s, and abandoned are %v", name, fate(s), s.Recovery.Abandoned)
		}
	}
}

// The key's bucket is lost too. Each copy of it has reclaimed stubs up to some move count.
func TestAStateThatALostBucketHasReclaimedIsNotRevived(t *testing.T) {
	const leapt = 1 << 40
	unlisted := func(reclaimed object.Moves) []shelf.PackedBucket { return bucket(reclaimed, nil) }
	listed := func(reclaimed object.Moves) []shelf.PackedBucket { return bucket(reclaimed, arrow(1, 5)) }
	for name, c := range map[string]struct {
		moves  object.Moves
		copies [][]shelf.PackedBucket
		want   string
	}{
		"deleted on a lost successor":            {5, [][]shelf.PackedBucket{unlisted(leapt + 1)}, "lost"},
		"whose survivor lacks the delete":        {leapt, [][]shelf.PackedBucket{unlisted(leapt + 1)}, "lost"},
		"deleted with no successor lost":         {5, [][]shelf.PackedBucket{unlisted(5)}, "lost"},
		"listed only by an older copy":           {5, [][]shelf.PackedBucket{listed(leapt), unlisted(leapt)}, "lost"},
		"other names were reclaimed":             {5, [][]shelf.PackedBucket{listed(leapt + 1)}, "revived"},
		"created after the copy":                 {5, [][]shelf.PackedBucket{unlisted(4)}, "revived"},
		"created after the copy, with its mark":  {leapt + 2, [][]shelf.PackedBucket{unlisted(leapt + 1)}, "revived"},
		"created between one copy and the other": {5, [][]shelf.PackedBucket{unlisted(4), listed(9)}, "revived"},
	} {
		f := newFixed()
		f.addSurvivor(holding(1, shelf.Revival{Objects: at(c.moves)}))
		for i, buckets := range c.copies {
			f.addSurvivor(holding(object.ShelfID(2+i), shelf.Revival{Buckets: buckets}))
		}
		if got := fate(f.loadAtOnce()); got != c.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
}

// The bucket's survivor is a deposed leader. Its successor never had the last entries, and the key lived on.
func TestOnlyAReclaimThatWasAppliedShowsADelete(t *testing.T) {
	other := object.Key("0@" + region)
	for n := 1; other.Bucket() != key.Bucket(); n++ {
		other = object.Key(fmt.Sprint(n, "@", region))
	}
	allocate := func(k object.Key) []byte { return entry(shelf.Change{Allocate: k}) }
	reclaim := func(k object.Key) []byte { return entry(shelf.Change{Reclaim: k}) }
	pack := entry(shelf.Change{Give: &shelf.Give{Lane: shelf.Lane{Peer: 3}, Buckets: []object.BucketID{key.Bucket()}}})
	for name, c := range map[string]struct {
		applied, unapplied tail
		want               string
	}{
		"another name raised the high water": {nil, tail{allocate(other), reclaim(other)}, "revived"},
		"and the bucket is in a parcel":      {nil, tail{allocate(other), reclaim(other), pack}, "revived"},
		"the name itself was reclaimed":      {tail{allocate(key), allocate(other), reclaim(other)}, tail{reclaim(key)}, "revived"},
		"its reclaim was applied":            {tail{allocate(key), reclaim(key)}, tail{allocate(other)}, "lost"},
	} {
		f := newFixed()
		f.addSurvivor(holding(1, shelf.Revival{Objects: at(1)}))
		f.addSurvivor(replay(2, append(tail{entry(shelf.Change{CreateBuckets: new(region)})}, c.applied...)...), c.unapplied...)
		if got := fate(f.loadAtOnce()); got != c.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
}

// Shelf 2 was a successor when the atlas was recovered, and is lost with shelf 1.
func TestWhatASuccessorInDoubtHasLeft(t *testing.T) {
	const leapt = 1 << 40
	whole, half := atlas.RecoveryReport{Sources: []atlas.Source{{Shelf: 1}}, Through: key}, atlas.RecoveryReport{Through: beforeAllNames}
	stub, givenUp := shelf.Revival{Objects: []*object.Object{{Key: key, Moves: leapt}}, Report: whole}, shelf.Revival{Buckets: bucket(leapt, nil), Report: whole}
	only := shelf.Revival{Objects: []*object.Object{{Key: key, Value: []byte("2"), Moves: leapt}}, Report: whole}
	only.Report.Sources = []atlas.Source{{Shelf: 1, Term: 3}} // better than what is left
	unserved := func(plan shelf.Revival) *shelf.State { return replay(2, entry(shelf.Change{Revive: &plan})) }
	for name, c := range map[string]struct {
		left *shelf.State
		want string
	}{
		"a stub":                    {holding(2, stub), "lost"},
		"a name it has given up":    {holding(2, givenUp), "lost"},
		"a stub, before it served":  {unserved(stub), "revived"},
		"no name, before it served": {unserved(givenUp), "revived"},
		"half a plan":               {unserved(shelf.Revival{Buckets: bucket(leapt, nil), Report: half}), "revived"},
	} {
		f := newFixed()
		f.Unreported = []object.ShelfID{2}
		f.addSurvivor(holding(1, shelf.Revival{Objects: at(5)}))
		f.addSurvivor(c.left)
		if got := fate(f.loadAtOnce()); got != c.want {
			t.Errorf("%s: it is %s", name, got)
		}
	}
	f := newFixed()
	f.Unreported = []object.ShelfID{2}
	f.addSurvivor(holding(1, shelf.Revival{Objects: at(5)}))
	f.addSurvivor(unserved(only))
	if o := f.loadAtOnce().Objects.Peek(key); string(o.Value) != "2" {
		t.Errorf("a plan whose survivor is gone is passed over for %+v", o)
	}
}

// Shelf 2 is a successor in doubt, with a plan for shelves 1 and 3. Since then 1 has got a better survivor, and 3 has lost its own.
func TestAPlanNamesTheBestLogsThatItOrAPlanInDoubtWasMadeFrom(t *testing.T) {
	plan := shelf.Revival{
		Objects: []*object.Object{{Key: key, Value: []byte("old"), Moves: 1 << 40}},
		Report:  atlas.RecoveryReport{Sources: []atlas.Source{{Shelf: 1}, {Shelf: 3, Term: 3}}, Through: key},
	}
	f := newFixed()
	f.Unreported = []object.ShelfID{2}
	f.addSurvivor(holding(1, shelf.Revival{Objects: at(5)}))
	f.addSurvivor(replay(2, entry(shelf.Change{Revive: &plan})))
	f.Sources[0].Term++
	f.Sources = append(f.Sources, atlas.Source{Shelf: 3})
	want := []atlas.Source{f.Sources[0], f.Sources[1], plan.Report.Sources[1]}
	if got := f.loadAtOnce().Recovery.Sources; !slices.Equal(got, want) {
		t.Errorf("the sources are %+v, not %+v", got, want)
	}
}

// Bug 417. The same shelves. The earlier plan has the key as it was after five moves.
func TestAPlanInDoubtGivesWayToABetterLogNameByName(t *testing.T) {
	left := func(moves object.Moves) *shelf.State {
		return holding(1, shelf.Revival{Objects: at(moves - 1)}, giveTo(3))
	}
	for name, c := range map[string]struct {
		better    *shelf.State
		unplanned bool
		want      string
	}{
		"it has been written since":  {better: holding(1, shelf.Revival{Objects: at(5)}), want: "revived 1"},
		"it has come since":          {better: holding(1, shelf.Revival{Objects: at(6)}), want: "revived 1"},
		"it has been created since":  {better: holding(1, shelf.Revival{Objects: at(1)}), unplanned: true, want: "revived 1"},
		"it has been given since":    {better: left(6), want: "revived 1"},
		"it has moved on since":      {better: holding(1, shelf.Revival{Forwards: arrow(3, 6)}), want: "lost "},
		"it has been deleted since":  {better: holding(1, shelf.Revival{Buckets: bucket(5, nil)}), want: "lost "},
		"it was created later":       {better: holding(1, shelf.Revival{Buckets: bucket(4, nil)}), want: "revived planned"},
		"it had gone to the other":   {better: left(5), want: "revived planned"},
		"that log lacks its move":    {better: holding(1, shelf.Revival{Objects: at(4)}), want: "revived planned"},
		"it was always on the other": {better: holding(1, shelf.Revival{}), want: "revived planned"},
	} {
		f := newFixed()
		moves := leapMoves(5, &f.Inputs)
		plan := shelf.Revival{Objects: []*object.Object{{Key: key, Value: []byte("planned"), Moves: moves}}, Buckets: bucket(moves, arrow(2, moves))}
		if c.unplanned {
			plan = shelf.Revival{Buckets: bucket(moves, nil)}
		}
		plan.Report = atlas.RecoveryReport{Sources: []atlas.Source{{Shelf: 1}, {Shelf: 3, Term: 3}}, Through: key}
		f.Floor, f.Unreported = 3<<40, []object.ShelfID{2}
		f.addSurvivor(c.better)
		f.addSurvivor(replay(2, entry(shelf.Change{Revive: &plan})))
		f.Sources = append(f.Sources, atlas.Source{Shelf: 3})
		s := f.loadAtOnce()
		if o := s.Objects.Peek(key); fate(s)+" "+string(o.Value) != c.want || o.Moves <= moves {
			t.Errorf("%s: it is %s, as %+v", name, fate(s), o)
		}
	}
}

// Bug 300. Shelf 2 is a successor in doubt. One recovery had ended before its own began.
func TestWhatHasLeftASuccessorInDoubtIsReported(t *testing.T) {
	for moves, want := range map[object.Moves]int{6: 0, 1<<40 + 6: 0, 2<<40 + 6: 1} {
		f := newFixed()
		f.Floor, f.Unreported = 3<<40, []object.ShelfID{2}
		f.addSurvivor(holding(1, shelf.Revival{Objects: at(5)}))
		f.Sources = append(f.Sources, atlas.Source{Shelf: 2})
		f.addLive(holding(3, shelf.Revival{Objects: at(moves)}))
		if s := f.loadAtOnce(); fate(s) != "left alone" || s.Recovery.Revived.Count != want {
			t.Errorf("after %d moves it is %s, and the report is %+v", moves, fate(s), s.Recovery)
		}
	}
}

// Shelf 2 is a successor that was published, and whose only survivor had got half of the plan.
func TestHalfAPlanKeepsItsObjectsAndDeniesNoOthers(t *testing.T) {
	const leapt = 1 << 40
	for _, inHalf := range []bool{true, false} {
		half, elsewhere := shelf.Revival{Buckets: bucket(leapt, nil), Report: atlas.RecoveryReport{Through: key}}, shelf.Revival{}
		if inHalf {
			half.Objects = at(leapt)
		} else {
			elsewhere.Objects = at(leapt)
		}
		f := newFixed()
		f.addSurvivor(holding(1, elsewhere))
		f.addSurvivor(replay(2, entry(shelf.Change{Revive: &half})))
		if got := fate(f.loadAtOnce()); got != "revived" {
			t.Errorf("in that half: %t; it is %s", inHalf, got)
		}
	}
}

func TestACutThatAShelfHasOutgrownIsRefused(t *testing.T) {
	f := newFixed()
	f.addLive(holding(2, shelf.Revival{Objects: at(1)}, giveTo(f.Newest+1)))
	if _, err := newPlanner(successor, &f.Inputs, map[object.ShelfID]*shelf.Summary{2: f.inventories[2].Summary()}); err == nil {
		t.Error("the object may be on a shelf that nobody reads")
	}
}

func TestAFrozenReplicaTellsOfItsWholeLogAndItsOutbox(t *testing.T) {
	f, applied := newFixed(), shelf.New(1)
	f.addSurvivor(applied, entry(shelf.Change{Revive: &shelf.Revival{Objects: at(5)}}), entry(giveTo(2)))
	if got, source := fate(f.loadAtOnce()), f.Sources[0]; got != "revived" || source.Term != 2 || source.Index != 9 {
		t.Errorf("the key is %s, from %+v", got, source)
	}
	if !applied.Empty() {
		t.Error("the applied state has changed")
	}
}

func TestAFrozenReplicaStopsAtAChangeThatItDoesNotKnow(t *testing.T) {
	for name, data := range map[string][]byte{
		"nothing set":      entry(shelf.Change{}),
		"an unknown field": []byte("\x91\x81\xa6future\xc3"), // [{"future": true}]
	} {
		func() {
			defer func() { _ = recover() }()
			newFixed().addSurvivor(shelf.New(1), data)
			t.Errorf("it answers from a log that has a change with %s", name)
		}()
	}
}

func cart(n int) object.Key { return object.Key(fmt.Sprintf("cart/%d@%s", n, region)) }

// large is a lost shelf with many objects, and their buckets. The first few have since gone to a live shelf.
func large(count, gone int) *fixed {
	lost, moved := replay(1, entry(shelf.Change{CreateBuckets: new(region)})), shelf.Revival{}
	for n := range count {
		lost.Apply(&shelf.Change{Allocate: cart(n)})
		lost.Apply(&shelf.Change{Write: &shelf.Write{Key: cart(n), Value: []byte("1"), Version: 1}})
		if n < gone {
			moved.Objects = append(moved.Objects, &object.Object{Key: cart(n), Value: []byte("2"), Version: 2, Moves: 2})
		}
	}
	live := holding(2, moved)
	for range 1000 {
		lost.Objects.Pack()
		live.Objects.Pack()
	}
	f := newFixed()
	f.addSurvivor(lost)
	f.addLive(live)
	return f
}

// A leader sends no heartbeat during a round. Allocations stand in for the time, which a busy machine would blur:
// to list, read or revive a name takes at least one.
func TestNoRoundOfARecoveryGoesOverAllNames(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers a large shelf")
	}
	const count, gone = 200_000, 120_000
	loaded := shelf.New(successor)
	leader := large(count, gone).newTerm(loaded, pageKiB<<10)
	for !loaded.Recovery.Complete() {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		leader.step(loaded, partBytes)
		runtime.ReadMemStats(&after)
		if made := after.Mallocs - before.Mallocs; made >= gone {
			t.Fatalf("one round makes %d allocations, for %d names", made, count)
		}
	}
	for n := range count {
		if loaded.Objects.Has(cart(n)) != (n >= gone) {
			t.Fatalf("object %d is wrongly revived or left out", n)
		}
	}
}

// Shelf 2 is a successor in doubt, and has the only copy of shelf 1.
func TestAPlanThatKeepsAnotherTellsADeletedKeyFromALostOne(t *testing.T) {
	named := atlas.KeyList{Count: 1, Keys: []object.Key{key}}
	for _, c := range []struct {
		first atlas.RecoveryReport
		want  string
	}{
		{atlas.RecoveryReport{Absent: named}, "absent"},
		{atlas.RecoveryReport{Revived: named}, "absent"}, // and deleted since
		{atlas.RecoveryReport{Lost: named}, "lost"},
		{atlas.RecoveryReport{Lost: atlas.KeyList{Count: atlas.MaxListed + 1}}, "lost"},
	} {
		c.first.Sources, c.first.Through = []atlas.Source{{Shelf: 1, Term: 3}}, key
		f := newFixed()
		f.Unreported = []object.ShelfID{2}
		f.addSurvivor(holding(1, shelf.Revival{Objects: at(5)}))
		f.addSurvivor(holding(2, shelf.Revival{Objects: []*object.Object{{Key: key, Moves: 1 << 40}}, Report: c.first}))
		if got := fate(f.loadAtOnce()); got != c.want {
			t.Errorf("after the report %+v it is %s", c.first, got)
		}
	}
}

// Bug 1125.
func TestAPlanCountsTheBucketsOfWhichACopyIsLeft(t *testing.T) {
	f := newFixed()
	f.addSurvivor(holding(1, shelf.Revival{Buckets: bucket(0, nil)}))
	if r := f.loadAtOnce().Recovery; r.Buckets != object.BucketCount(region) || r.Copied != 1 {
		t.Errorf("the report is %+v", r)
	}
}
