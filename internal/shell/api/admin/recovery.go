package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/shell/api/problem"
	"github.com/halden-market/fletch/internal/shell/diagnosis"
)

func (x *Request) shelf() (object.ShelfID, *problem.Problem) {
	id, err := strconv.ParseUint(x.Name(), 10, 32)
	if err != nil || id == 0 {
		return 0, problem.Invalid.Because("a shelf is named by its number, not by %.40q", x.Name())
	}
	return object.ShelfID(id), nil
}

func (s *Handlers) Recover(x *Request) *problem.Problem {
	id, p := x.shelf()
	if p != nil {
		return p
	}
	if x.Query("accept_data_loss") != "true" {
		return problem.Invalid.Because("recovery may lose acknowledged writes: say accept_data_loss=true if the shelf's majority is gone for good")
	}
	a := s.backend.Atlas()
	since, p := x.since(a)
	if p != nil {
		return p
	}
	if shelf := a.Shelf(id); shelf != nil && shelf.Stranded && shelf.State != atlas.Lost && shelf.Changed > since {
		return problem.Invalid.Because("shelf %d has changed since this was asked, and may have served meanwhile; ask again if it is meant", id)
	}
	// A thief can raise the alarm too, so the operator's word overrides it.
	stopped := x.Query("assume_stopped") == "true"
	if rival := s.rival(); rival != "" && !stopped {
		return problem.Invalid.Because("a SECOND CLUSTER runs, with the removed proxy %s, and may be serving shelf %d. "+
			"A recovery would then lead to wrong answers: `fletch status` says what to do", rival, id)
	}
	return s.change(x, atlas.Command{Recover: id, AssumeStopped: stopped, Review: x.Query("review") == "true"}, "recover", x.Name(),
		"shelf %s is being revived from its best survivor; nothing proves that the survivor had its last writes")
}

func (s *Handlers) ApproveRecovery(x *Request) *problem.Problem {
	id, p := x.shelf()
	if p != nil {
		return p
	}
	return s.change(x, atlas.Command{Approve: id}, "approve the recovery plan", x.Name(), "plan %s is approved")
}

// rival names a proxy of a second cluster, with its address, since a member may have its name. It is "" if none is known.
func (s *Handlers) rival() string {
	if s.secondCluster == nil {
		return ""
	}
	p := s.backend.Atlas().Proxy(s.secondCluster())
	if p == nil {
		return ""
	}
	return p.Name + " (" + p.Addr + ")"
}

func (s *Handlers) Recovery(x *Request) *problem.Problem {
	id, p := x.shelf()
	if p != nil {
		return p
	}
	a := s.backend.Atlas()
	if !a.IsLost(id) {
		return problem.NotFound.Because("this proxy knows of no recovery of shelf %d", id)
	}
	return x.AnswerWith(describeRecovery(namer{a}, a.Shelf(id)))
}

func describeRecovery(n namer, lost *atlas.Shelf) client.Recovery {
	var waitingOn atlas.WaitingOn
	var found atlas.RecoveryReport
	successor := n.Shelf(lost.Successor)
	if successor != nil && successor.Inputs != nil && !successor.Inputs.Recovers(lost.ID) {
		return describeQueued(lost)
	}
	if successor != nil && successor.Recovery != nil {
		found = *successor.Recovery
	}
	if successor != nil && successor.WaitingOn != nil {
		waitingOn = *successor.WaitingOn
	}
	r := client.Recovery{
		Successor: uint32(lost.Successor), Done: !lost.Recovering(), AwaitedShelves: []uint32{}, AwaitedProxies: n.proxies(waitingOn.Proxies),
		Revived: describeKeys(found.Revived), Absent: describeKeys(found.Absent), Lost: describeKeys(found.Lost),
		Buckets: found.Buckets, BlankBuckets: found.Buckets - found.Copied,
	}
	for _, id := range waitingOn.Shelves {
		r.AwaitedShelves = append(r.AwaitedShelves, uint32(id))
	}
	r.Unfenced = describeShelfIDs(waitingOn.Unfenced)
	r.BetterLogs = n.proxies(waitingOn.BetterLogs)
	r.AwaitsApproval = successor != nil && n.Losses().AwaitsApproval(successor)
	if r.Done || r.AwaitsApproval {
		r.Horizon = time.UnixMilli(int64(found.Horizon)).UTC()
	}
	for _, s := range n.Shelves {
		if s.State != atlas.Lost || s.Successor != lost.Successor || r.AwaitsApproval && !found.Covers(s.ID) {
			continue
		}
		r.Incomplete = r.Incomplete || s.LostItsReport()
		shelf := client.LostShelf{ID: uint32(s.ID), InheritedFrom: describeShelfIDs(n.Losses().Predecessors(s.ID))}
		if i := slices.IndexFunc(found.Sources, func(source atlas.Source) bool { return source.Shelf == s.ID }); i >= 0 {
			shelf.Survivor, shelf.Term, shelf.Index = n.proxy(found.Sources[i].Survivor), found.Sources[i].Term, found.Sources[i].Index
		}
		r.Shelves = append(r.Shelves, shelf)
	}
	return r
}

// describeQueued is for a shelf that was given up too late for the plan under way, and waits for the next.
func describeQueued(lost *atlas.Shelf) client.Recovery {
	none := describeKeys(atlas.KeyList{})
	return client.Recovery{
		Shelves: []client.LostShelf{{ID: uint32(lost.ID)}}, AwaitedShelves: []uint32{uint32(lost.Successor)}, AwaitedProxies: []string{},
		Revived: none, Absent: none, Lost: none,
	}
}

func describeShelfIDs(ids []object.ShelfID) (numbers []uint32) {
	for _, id := range ids {
		numbers = append(numbers, uint32(id))
	}
	return numbers
}

func describeKeys(list atlas.KeyList) client.KeyList {
	keys := make([]string, len(list.Keys))
	for i, key := range list.Keys {
		keys[i] = string(key)
	}
	slices.Sort(keys)
	return client.KeyList{Count: list.Count, Keys: keys}
}

// outage tells one time without a leader of the atlas from the next. Its version may be the same in both.
// It also has the time, since a proxy that is paused or cut off does not notice a leader in between.
func (s *Handlers) outage() string {
	stats := s.backend.Stats()
	return fmt.Sprintf("%s-%d-%d", s.run, stats.AtlasLedAt, stats.Now)
}

// askedInOutage returns when the sender of a recovery read the outage, by the core's clock. Without one, that is now.
func (s *Handlers) askedInOutage(x *Request) (time.Duration, *problem.Problem) {
	stats := s.backend.Stats()
	if !x.HasQuery("outage") {
		return stats.Now, nil
	}
	var ledAt, asked time.Duration
	if _, err := fmt.Sscanf(x.Query("outage"), s.run+"-%d-%d", &ledAt, &asked); err != nil {
		return 0, problem.Invalid.Because("this proxy has restarted since this was asked, or another was asked for the outage: use one proxy's own URL, and not a balancer's")
	}
	if ledAt != stats.AtlasLedAt {
		return 0, problem.Invalid.Because("the atlas has had a leader since this was asked; ask again if it has none now")
	}
	return asked, nil
}

func (s *Handlers) RecoverAtlas(x *Request) *problem.Problem {
	stopped := strings.FieldsFunc(x.Query("assume_stopped"), func(r rune) bool { return r == ',' })
	x.Act = Act{"recover", "the atlas"}
	a := s.backend.Atlas()
	since, p := x.since(a)
	if p != nil {
		return p
	}
	if a.Version > since {
		return problem.Invalid.Because("the atlas has changed since this was asked; ask again if it still has no leader")
	}
	asked, p := s.askedInOutage(x)
	if p != nil {
		return p
	}
	result := s.backend.RecoverAtlas(stopped, x.Token.Hash, asked, x.Timeout)
	if p := problem.FromCore(result.Status, result.Detail); p != nil {
		return p
	}
	voters := namer{result.Atlas}.proxies(result.Atlas.Voters)
	return x.AnswerWith(client.Change{
		AtlasVersion: uint64(result.Atlas.Version), Detail: "the atlas has new voters: " + strings.Join(voters, ", "),
	})
}

// ConfirmDisk takes the proxy's name, so that another proxy cannot be confirmed by mistake, and
// its run, so that a request that was held up on its way cannot confirm a later disk.
func (s *Handlers) ConfirmDisk(x *Request) *problem.Problem {
	a := s.backend.Atlas()
	self := a.Proxy(s.self).Name
	if x.Name() != self {
		return problem.Invalid.Because("this is %s: only %.80s itself can be told that its disk is current", self, x.Name())
	}
	x.Act = Act{"confirm the disk of", self}
	if x.HasQuery("run") && x.Query("run") != s.run {
		return problem.Invalid.Because("%s has restarted since this was asked, or another proxy was asked for the run; ask again if its disk is still current", self)
	}
	if result := s.backend.CheckToken(x.Token.Hash, x.Timeout); result.Status != object.Succeeded {
		return problem.FromCore(result.Status, result.Detail)
	}
	groups := s.backend.ConfirmDisk()
	detail := fmt.Sprintf("%d replicas of %s were unsure of their disk, and now count in full", len(groups), self)
	if objection := diagnosis.ReviewDisks(a, s.self, new(s.backend.Stats()), s.backend.AskReplicas).Objection(self); objection != "" {
		detail += ", but " + objection
	}
	return x.AnswerWith(client.Change{AtlasVersion: uint64(a.Version), Detail: detail})
}
