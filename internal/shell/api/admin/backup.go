package admin

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/merge"
	"github.com/halden-market/fletch/internal/shell/api/operations"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/jsonl"
	"github.com/halden-market/fletch/internal/shell/runtimetune"
)

const (
	// MaxInherited bounds the regions of a restore, each of which gets buckets.
	MaxInherited = 2000
	// MaxVersion leaves room for the floor, in a client's float.
	MaxVersion = 1 << 52
)

func (x *Request) checkedID() (string, *problem.Problem) {
	if !operations.IsName(x.Name()) {
		return "", problem.Invalid.Because("an ID has up to 64 of A-Z a-z 0-9 _ -")
	}
	return x.Name(), nil
}

func (s *Handlers) KeepCut(x *Request) *problem.Problem {
	id, p := x.checkedID()
	if p != nil {
		return p
	}
	secrets, verb := x.Query("secrets") == "true", "back up"
	if secrets {
		verb = "back up with secrets"
	}
	at := s.clock.Now() + object.Millis(atlas.CutNotice.Milliseconds())
	result, p := s.command(x, atlas.Command{KeepCut: &atlas.Cut{ID: id, At: at}}, verb, id)
	if p != nil {
		return p
	}
	cut := result.Atlas.Cut(id)
	if cut == nil {
		return problem.TooOld.Because("the cut has been ended meanwhile")
	}
	described := describeCut(result.Atlas, cut)
	described.InMs = int64(max(cut.At-s.clock.Now(), 0))
	described.Setup = DescribeSetup(result.Atlas.Setup(), secrets)
	return x.AnswerWith(described)
}

func describeCut(a *atlas.Atlas, cut *atlas.Cut) client.Cut {
	described := client.Cut{Number: uint64(cut.Number), At: time.UnixMilli(int64(cut.At)).UTC(), Shelves: []client.CutShelf{}}
	described.ClusterVersion = int(a.Format.Required) // another proxy may be using it already
	ids, err := merge.Shelves(a, cut.Number)
	if err != nil {
		described.Spoiled = err.Error()
	}
	for _, id := range ids {
		// The last voter is the farthest from the holder, and outside the quorum that commits wait for.
		replicas := slices.Clone(a.Shelf(id).Voters)
		slices.Reverse(replicas)
		shelf := client.CutShelf{ID: uint32(id)}
		for _, replica := range append(replicas, a.Shelf(id).Former...) {
			shelf.URLs = append(shelf.URLs, a.Proxy(replica).URL)
		}
		described.Shelves = append(described.Shelves, shelf)
	}
	return described
}

func (s *Handlers) EndCut(x *Request) *problem.Problem {
	id := x.Name()
	return s.change(x, atlas.Command{EndCut: id}, "end the backup", id, "there is now no cut %s")
}

// Part answers with a part's summary, or with a page if a position is given. The work is done here
// and not in the core, and waits for the throttle like all that is not an operation.
func (s *Handlers) Part(x *Request) *problem.Problem {
	cut, errCut := strconv.ParseUint(x.Query("cut"), 10, 64)
	shelf, errShelf := strconv.ParseUint(x.Query("shelf"), 10, 32)
	from, errFrom := strconv.ParseUint(x.Query("from"), 10, 31)
	paged := x.Query("from") != ""
	if errCut != nil || errShelf != nil || paged && errFrom != nil {
		return problem.Invalid.Because("cut, shelf and from are numbers")
	}
	if onlyForSnapshots(s.backend.Atlas().Cuts, atlas.Version(cut)) {
		return problem.Invalid.Because("that cut is for a feed's snapshot") // it may have values that have been erased since
	}
	part := s.backend.Part(atlas.Version(cut), object.ShelfID(shelf))
	if part == nil {
		p := problem.Unavailable.Because("this proxy has no part of shelf %d for that cut, or not yet", shelf)
		p.AtOnce = true
		return p
	}
	var answer msgp.Marshaler
	if !part.Sorted() {
		runtimetune.BorrowProc()
		defer runtimetune.ReturnProc()
	}
	if paged {
		answer = part.Page(int(from))
	} else {
		answer = part.Summary()
	}
	encoded, _ := answer.MarshalMsg(nil) // it fails only for types that a part does not have
	x.AnswerBytes(encoded)
	return nil
}

// onlyForSnapshots judges all the cuts of a number. Those that were announced together have the same.
func onlyForSnapshots(cuts []atlas.Cut, number atlas.Version) bool {
	has := func(snapshot bool) bool {
		return slices.ContainsFunc(cuts, func(c atlas.Cut) bool { return c.Number == number && c.ForSnapshot() == snapshot })
	}
	return has(true) && !has(false)
}

func (s *Handlers) BeginRestore(x *Request) *problem.Problem {
	x.Bulk = true
	id, p := x.checkedID()
	if p != nil {
		return p
	}
	var spec client.RestoreSpec
	if p := s.readJSON(x, jsonl.MaxBatch, &spec); p != nil {
		return p
	}
	if inUse := int(s.backend.Atlas().Format.InUse); spec.ClusterVersion > inUse {
		return problem.Invalid.Because("the backup is of cluster version %d, and this cluster is at %d: upgrade it first", spec.ClusterVersion, inUse)
	}
	restore, setup, p := checkRestore(id, &spec)
	if p != nil {
		return p
	}
	return s.restoreCommand(x, atlas.Command{BeginRestore: restore}, "begin the restore of", id, &spec.Setup, setup)
}

// CheckRestore tells why a proxy of this build would refuse to begin a restore. It needs no cluster.
func CheckRestore(spec *client.RestoreSpec) error {
	if size := encodedSize(spec); size > jsonl.MaxBatch {
		return fmt.Errorf("its setup has %d bytes, and a restore takes %d", size, jsonl.MaxBatch)
	}
	if _, _, p := checkRestore("", spec); p != nil {
		return errors.New(p.Detail)
	}
	return nil
}

// checkRestore checks the setup too, so that nothing is loaded in vain.
func checkRestore(id string, spec *client.RestoreSpec) (*atlas.Restore, *atlas.Setup, *problem.Problem) {
	badRegion := func(name string) bool {
		_, err := object.ParseKey("k@" + name)
		return err != nil
	}
	switch {
	case len(spec.Regions) > MaxInherited || slices.ContainsFunc(spec.Regions, badRegion):
		return nil, nil, problem.Invalid.Because("keys may name up to %d regions, each of A-Z a-z 0-9 _ . : / -", MaxInherited)
	case spec.HighestVersion > MaxVersion:
		return nil, nil, problem.Invalid.Because("no version may be above %d", MaxVersion)
	case object.Epoch(spec.UsedIDs.Epoch) > atlas.RestoredEpoch(merge.Floor(object.Version(spec.HighestVersion))):
		return nil, nil, problem.Invalid.Because("no cluster with these versions can have had epoch %d, and no operation ID could run after it", spec.UsedIDs.Epoch)
	}
	used := object.Dates{Through: object.Millis(spec.UsedIDs.Through), Epoch: object.Epoch(spec.UsedIDs.Epoch)}
	for _, span := range spec.UsedIDs.Later {
		used = used.With(object.Span{First: object.Millis(span[0]), Last: object.Millis(span[1])}, 0)
	}
	regions := slices.Compact(slices.Sorted(slices.Values(spec.Regions)))
	setup, p := CheckSetup(&spec.Setup)
	floor := merge.OwnFloor(object.Version(spec.HighestVersion), rand.Uint32()) // that of the first request stays
	return &atlas.Restore{ID: id, Floor: floor, Used: used, Regions: regions}, setup, p
}

func (s *Handlers) RestoreObjects(x *Request) *problem.Problem {
	x.Bulk = true
	body, p := x.Envelope.Body(jsonl.MaxBatch)
	if p != nil {
		return p
	}
	var objects []node.Restored
	for line := range bytes.Lines(body) {
		o, err := jsonl.Parse(line)
		if err != nil {
			return problem.Invalid.Because("line %d: %.300v", len(objects)+1, err)
		}
		for _, f := range o.FollowUps {
			f.ByUser = f.ByUser && s.backend.Atlas().Format.InUse >= object.ByUserSince
		}
		objects = append(objects, o.Restored)
	}
	if len(objects) == 0 {
		return problem.Invalid.Because("the body has one object on each line, and at least one")
	}
	outcome := s.backend.Restore(x.Name(), objects, x.Timeout).Outcome
	if p := problem.FromCore(outcome.Status, outcome.Detail); p != nil {
		return p
	}
	return x.AnswerWith(map[string]int{"objects": len(objects)})
}

func (s *Handlers) FinishRestore(x *Request) *problem.Problem {
	x.Bulk = true
	var described client.Setup
	if p := s.readJSON(x, jsonl.MaxBatch, &described); p != nil {
		return p
	}
	setup, p := CheckSetup(&described)
	if p != nil {
		return p
	}
	return s.restoreCommand(x, atlas.Command{EndRestore: &atlas.RestoreEnd{ID: x.Name(), Setup: *setup}}, "finish the restore of", x.Name(), &described, setup)
}

func (s *Handlers) restoreCommand(x *Request, c atlas.Command, verb, id string, sent *client.Setup, setup *atlas.Setup) *problem.Problem {
	if p := checkRoomForBackup(s.backend.Atlas(), setup); p != nil { // at the beginning too, while the cluster is still open
		return p
	}
	result, p := s.command(x, c, verb, id)
	if p != nil {
		return p
	}
	restore := describeRestore(result.Atlas)
	if restore == nil || restore.ID != id {
		return problem.Invalid.Because("the cluster was written to just as the restore began, and a restore needs an empty one")
	}
	if result.Atlas.Restore.Stage == atlas.Restored {
		restore.Kept = overruled(sent, setup, result.Atlas)
	}
	return x.AnswerWith(restore)
}

// describeRestore is nil for a cluster that has had none.
func describeRestore(a *atlas.Atlas) *client.Restore {
	r := &a.Restore
	if r.Stage == atlas.NotRestored {
		return nil
	}
	absent := slices.DeleteFunc(slices.Clone(r.Regions), func(name string) bool {
		_, present := a.RegionNamed(name)
		return present
	})
	return &client.Restore{ID: r.ID, Stage: r.Stage.String(), Version: uint64(r.Floor) + 1, AbsentRegions: absent}
}
