package story_test

import (
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

const reminderSource = `
def order(objects, args, ctx):
    objects[0].value = (objects[0].value or 0) + 1
    ctx.later(86400, "jobs.remind", write=["reminders"])

def remind(objects, args):
    pass
`

// With 25 proxies in a region, one shelf in 185 has none of its region's 128 buckets. With 40, one in 26.
func TestKnownBugAShelfWithoutBucketsHasRoomForFollowUps(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 3, 40)
	view, owners := atlas.NewView(s.Atlas()), map[object.ShelfID]bool{}
	for _, region := range view.Regions {
		for n := range object.BucketCount(region.Name) {
			owners[view.BucketShelf(object.BucketID{Region: region.Name, Number: uint16(n)})] = true
		}
	}
	bare := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return owners[s.Shelf(m.Name)] })
	usual := slices.DeleteFunc(s.Machines(), func(m *sim.Machine) bool { return !owners[s.Shelf(m.Name)] })
	t.Logf("%d of %d shelves have no bucket of their region", len(bare), len(s.Machines()))
	s.Deploy("osaka-1", "jobs", reminderSource)
	for _, m := range []*sim.Machine{usual[0], bare[0]} {
		key := []string{"orders/" + m.Name + "@" + m.Region}
		for n := 1; n <= 300; n++ {
			if got := callProcedure(s, m.Name, "jobs.order", nil, key); got.Status != object.Succeeded {
				s.Advance(time.Minute)
				later := callProcedure(s, usual[1].Name, "jobs.order", nil, key)
				t.Errorf("at %s, order %d is %s (%s); a minute later at %s it is %s", m.Name, n, story.Describe(got), got.Detail, usual[1].Name, story.Describe(later))
				break
			}
		}
		if found := s.FollowUps("osaka-1", node.FollowUpQuery{Limit: 1000}).Found; slices.ContainsFunc(found, func(c node.Carried) bool { return !c.Carrier.Reserved() }) {
			t.Errorf("at %s, the orders' own object carries some", m.Name)
		}
	}
}

const (
	oldJobSource = `
def start(objects, args):
    objects[0].value = "untouched"

def finish(objects, args):
    reject("version 1 has nothing to do")
`
	newJobSource = `
def start(objects, args, ctx):
    objects[0].value = "started by version 2"
    ctx.later(0.3, "job.finish", write=[objects[0].key])

def finish(objects, args):
    objects[0].value = "finished by version 2"
`
)

// The follow-up's carrier takes it to a proxy that has yet to hear of the version that made it.
func TestKnownBugAFollowUpNeverRunsOlderCodeThanItsMaker(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		s.Deploy("osaka-1", "job", oldJobSource)
		machines := s.In("virginia")
		late := machines[slices.IndexFunc(machines, func(m *sim.Machine) bool { return !slices.Contains(s.Atlas().Voters, m.ID()) })]
		cart, block := s.Create(late.Name), s.Create("osaka-2")
		for range 20 { // so that the cart visits the block
			s.MustPut("osaka-2", block, "1")
		}
		inform := s.Watch(func(_, to *sim.Machine, m wire.Message) bool {
			_, isAtlas := m.(atlas.Update)
			return !isAtlas || to != late
		})
		s.After(2*time.Second, inform)
		s.Machine("osaka-1").Command(atlas.Command{Deploy: &atlas.Module{Name: "job", Source: newJobSource}}, sim.Timeout, func(node.CommandResult) {})
		s.Await("the deploy", func() bool { return s.Machine("osaka-2").SavedAtlas().Module("job").Version == 2 })
		s.MustPut("osaka-2", block, "1")
		mustSucceed(s, callProcedure(s, "osaka-2", "job.start", nil, []string{string(cart), string(block)}))
		s.Advance(30 * time.Second)
		if got := valueOf(s, string(cart)); got != `"finished by version 2"` {
			t.Errorf("the cart has %s, and the follow-ups left are %+v", got, s.FollowUps("osaka-1", node.FollowUpQuery{}).Counts)
		}
	})
}

// Only the proxies that then die hear of two deploys, and one of them makes a follow-up with the second.
func TestAFollowUpWhoseDeployWasLostFailsAndRunsAfterTheNext(t *testing.T) {
	t.Parallel()
	s := story.Sized(t, 5, 3)
	s.Deploy("osaka-1", "job", oldJobSource)
	s.MustSettle()
	leader := s.Status("osaka-2").Leader
	doomed := s.Names(slices.Concat([]object.ProxyID{leader}, slices.DeleteFunc(slices.Clone(s.Atlas().Voters), func(id object.ProxyID) bool { return id == leader }))[:3])
	maker := doomed[0]
	cart := s.Create(maker)
	inform := s.Watch(func(_, to *sim.Machine, m wire.Message) bool {
		_, isAtlas := m.(atlas.Update)
		raft, isRaft := m.(*replica.Message)
		return slices.Contains(doomed, to.Name) || !isAtlas && (!isRaft || raft.Group != 0)
	})
	for _, source := range []string{newJobSource + "# draft", newJobSource} {
		s.Machine(maker).Command(atlas.Command{Deploy: &atlas.Module{Name: "job", Source: source}}, sim.Timeout, func(node.CommandResult) {})
		s.Await("the deploy", func() bool { return s.Machine(maker).SavedAtlas().Module("job").Source == source })
	}
	mustSucceed(s, callProcedure(s, maker, "job.start", nil, []string{string(cart)}))
	for _, name := range doomed {
		s.Machine(name).Crash()
	}
	s.Advance(5 * time.Second)
	inform()
	const at = "virginia-2"
	if v := s.RecoverAtlas(at, doomed...); v.Status != object.Succeeded || v.Atlas.Module("job").Version != 1 {
		t.Fatalf("the recovery fails, or keeps a deploy: %s", v.Detail)
	}
	s.Advance(30 * time.Second)
	failed := s.FollowUps(at, node.FollowUpQuery{State: wire.Failed, Limit: 1}).Found
	if len(failed) != 1 {
		t.Error("the follow-up has not failed, so nobody is told")
	}

	s.Deploy(at, "job", newJobSource)
	for _, f := range failed {
		s.Step(s.Machine(at), f, object.RetryFollowUp, story.Ignore)
	}
	s.Advance(3 * time.Second)
	s.Expect(at, cart, `"finished by version 2"`)
}
