package story_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/node"
	"github.com/halden-market/fletch/internal/core/object"
	"github.com/halden-market/fletch/internal/core/origin"
	"github.com/halden-market/fletch/internal/core/replica"
	"github.com/halden-market/fletch/internal/core/wire"
	"github.com/halden-market/fletch/internal/sim"
	"github.com/halden-market/fletch/internal/sim/story"
)

// fill creates objects, and returns their keys in order.
func fill(s *story.Stage, values map[object.Key]string) []object.Key {
	keys := slices.Sorted(maps.Keys(values))
	var calls []*story.Pending
	for _, key := range keys {
		calls = append(calls, s.Submit("osaka-1", s.WriteOp(key, values[key])))
	}
	s.Finish(calls...)
	return keys
}

func numbered(format string, count int, value func(i int) string) map[object.Key]string {
	values := map[object.Key]string{}
	for i := range count {
		values[object.Key(fmt.Sprintf(format, i))] = value(i)
	}
	return values
}

func page(s *story.Stage, at string, q node.Query) node.Page {
	s.T.Helper()
	page := s.List(at, q)
	if page.Status != object.Succeeded {
		s.T.Fatalf("the page after %q is %s", q.After, story.Describe(object.Outcome{Status: page.Status}))
	}
	return page
}

func TestAPageCostsWhatItReturns(t *testing.T) {
	for name, format := range map[string]string{"from all shelves": "k/%04d", "from those of one region": "k/%04d@tokyo"} {
		t.Run(name, func(t *testing.T) {
			story.Run(t, func(s *story.Stage) {
				const limit = 100
				keys := fill(s, numbered(format, 1500, strconv.Itoa))
				replies := story.Watch(s, story.All[*wire.NamesResponse])
				answers := story.Watch(s, func(l story.Sent[*wire.Answer]) bool { return len(l.Message.Outcome.Got[0].JSON) > 0 })
				page := page(s, "seoul-1", node.Query{Prefix: "k/", After: keys[9], Limit: limit})
				if !slices.Equal(page.Keys, keys[10:10+limit]) || page.Next != keys[9+limit] {
					t.Errorf("the page has %d keys, and goes on after %q", len(page.Keys), page.Next)
				}
				names := 0
				for _, l := range replies.Seen {
					names += len(l.Message.Keys)
				}
				if names > 3*limit || answers.Any() {
					t.Errorf("%d names and %d values travelled", names, len(answers.Seen))
				}
			})
		})
	}
}

// The shelves of Tokyo stop short long before the others, whose later names must wait.
func TestAPageEndsWhereTheFirstShelfStoppedShort(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		values := numbered("k/%04d@tokyo", 500, strconv.Itoa)
		maps.Copy(values, numbered("k/%03d5", 150, strconv.Itoa))
		keys := fill(s, values)
		page := page(s, "seoul-1", node.Query{Limit: 100})
		if n := len(page.Keys); n == 0 || !slices.Equal(page.Keys, keys[:n]) || page.Next != keys[n-1] {
			t.Errorf("the page has %v, and goes on after %q", page.Keys, page.Next)
		}
	})
}

func TestPagesWithValuesAreWholeAndBounded(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		values := numbered("v/%02d", 60, func(i int) string {
			return strings.Repeat(strconv.Itoa(1+i%9), []int{object.MaxValueBytes, 1, 30_000, 100}[i%4])
		})
		keys := fill(s, values)
		s.MustPut("osaka-1", keys[4], "") // leaves a stub
		keys = slices.Delete(keys, 4, 5)
		var listed []object.Key
		for q := (node.Query{Limit: 1000, Values: true}); ; {
			answers := story.Watch(s, story.All[*wire.Answer])
			page := page(s, "seoul-1", q)
			answers.End()
			size, travelled := 0, 0
			for i, key := range page.Keys {
				size += len(page.Values[i].JSON)
				if string(page.Values[i].JSON) != values[key] {
					t.Errorf("%s is listed with %d bytes, and has %d", key, len(page.Values[i].JSON), len(values[key]))
				}
			}
			for _, l := range answers.Seen {
				travelled += len(l.Message.Outcome.Got[0].JSON)
			}
			if size > origin.MaxPageBytes || travelled > 2*origin.MaxPageBytes {
				t.Errorf("a page has %d bytes, for which %d travelled", size, travelled)
			}
			listed = append(listed, page.Keys...)
			if page.Next == "" {
				break
			}
			q.After = page.Next
		}
		if !slices.Equal(listed, keys) {
			t.Errorf("listed %v", listed)
		}
	})
}

// newRegion adds London and creates a key there. The old shelves are kept from
// handing it any bucket, whose absence would make a listing wait.
func newRegion(s *story.Stage) object.Key {
	for _, m := range s.Machines() {
		s.Stall(m.Name)
	}
	s.Add("london")
	s.Await("the new region", func() bool { return len(s.Atlas().Regions) == 6 && s.Atlas().Regions[5].BucketCreator != 0 })
	s.Advance(time.Second)
	s.MustPut("london-1", "k@london", "1")
	return "k@london"
}

// outsider is a proxy that has no replica of the atlas.
func outsider(s *story.Stage, region string) *sim.Machine {
	machines := s.In(region)
	slices.Reverse(machines) // the oldest is the hub
	return machines[slices.IndexFunc(machines, func(m *sim.Machine) bool { return !slices.Contains(s.Atlas().Voters, m.ID()) })]
}

func TestAListingByAnOldAtlasHasANewRegionsKeys(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		late := outsider(s, "seoul")
		news := story.Intercept(s, func(l story.Sent[atlas.Update]) bool { return l.To == late })
		key := newRegion(s)
		if page := s.List(late.Name, node.Query{Limit: 10}); page.Status == object.Succeeded {
			t.Errorf("a proxy that cannot learn of the region lists %v", page.Keys)
		}
		news.End()
		if page := page(s, late.Name, node.Query{Limit: 10}); !slices.Contains(page.Keys, key) {
			t.Errorf("the listing has %v", page.Keys)
		}
	})
}

func TestADeposedLeaderOfTheAtlasDoesNotSayWhichIsNewest(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		leader := s.MachineOf(s.Status("osaka-1").Leader)
		story.Intercept(s, func(l story.Sent[*replica.Message]) bool {
			return l.Message.Group == 0 && (l.From == leader || l.To == leader)
		})
		s.Advance(time.Second) // its lease is over, and it has not yet stepped down
		responses := story.Watch(s, func(l story.Sent[*wire.CommandResponse]) bool { return l.From == leader })
		replyTo := outsider(s, "seoul")
		s.Inject(replyTo, leader, &wire.CommandRequest{ReplyTo: wire.ReplyTo{Proxy: replyTo.ID(), RequestID: 1}, Newest: true})
		s.Advance(5 * time.Second)
		if responses.Any() {
			t.Errorf("it says that version %d is", responses.Seen[0].Message.Atlas)
		}
	})
}

func TestAnAtlasTooSlowForLeasesAllowsAListing(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, leader := s.Create("osaka-2"), s.MachineOf(s.Status("osaka-1").Leader)
		defer makeAllUnfit(s)()
		leader.SetSendDelay(700 * time.Millisecond)
		s.Advance(3 * time.Second)
		if page := page(s, leader.Name, node.Query{Limit: 10}); !slices.Contains(page.Keys, key) {
			t.Errorf("the listing has %v", page.Keys)
		}
		if s.Status(leader.Name).Leader != leader.ID() {
			t.Fatal("the story needs a leader that stays")
		}
	})
}

// A shelf may report the buckets of a region that has joined since the listing began. They make up the number of
// those that are awaited from a slow shelf, and must not pass for them.
func TestBucketsOfANewerRegionDoNotCompleteAListing(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		key, slow := s.Create("frankfurt-2"), s.Shelf("frankfurt-2")
		held := story.Intercept(s, func(l story.Sent[*wire.NamesResponse]) bool { return l.Message.From == slow })
		var listed *node.Page
		s.Machine("osaka-1").List(node.Query{Limit: 10}, sim.Timeout, func(p node.Page) { listed = &p })
		s.Await("the slow shelf's names", held.Any)
		late := held.Seen[0]
		newer := &wire.NamesResponse{From: s.Shelf("seoul-1"), RequestID: late.Message.RequestID}
		for n := range late.Message.Buckets {
			newer.Buckets = append(newer.Buckets, object.BucketID{Region: "london", Number: uint16(n)})
		}
		s.Inject(s.Machine("seoul-1"), late.To, newer)
		s.Advance(time.Second)
		held.End()
		held.Deliver(s)
		s.Await("the page", func() bool { return listed != nil })
		if !slices.Contains(listed.Keys, key) {
			t.Errorf("the page has %v, and not %s", listed.Keys, key)
		}
	})
}

// The holder has room for 20 reads at once, and drops the rest. A page has time for three tries.
func TestAListingEndsThoughItsReadsOverflowTheHoldersQueue(t *testing.T) {
	t.Parallel()
	c, err := sim.Start(sim.Options{Regions: 3, Proxies: 1, Effort: time.Millisecond, Settings: atlas.DefaultSettings(), Thresholds: sim.Thresholds{Power: 0.2, Share: 1}})
	if err != nil {
		t.Fatal(err)
	}
	s := &story.Stage{Cluster: c, T: t}
	keys := slices.Sorted(maps.Keys(numbered("k/%03d@osaka", 100, strconv.Itoa)))
	for _, key := range keys {
		s.MustPut("osaka-1", key, "1")
	}
	var listed []object.Key
	for q := (node.Query{Limit: 1000}); ; {
		var got *node.Page
		s.Machine("seoul-1").List(q, 3*time.Second, func(p node.Page) { got = &p })
		s.Await("the page", func() bool { return got != nil })
		if got.Status != object.Succeeded {
			t.Fatalf("the page after %q has failed", q.After)
		}
		listed = append(listed, got.Keys...)
		if got.Next == "" {
			break
		}
		q.After = got.Next
	}
	if !slices.Equal(listed, keys) {
		t.Errorf("listed %v", listed)
	}
}

// The first value is larger than its share of the page, and no time is left to read it again.
func TestAPageEndsBeforeAKeyThatCannotBeRead(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := fill(s, numbered("k/%d", 10, strconv.Itoa))
		large := strings.Repeat("1", object.MaxValueBytes)
		s.MustPut("osaka-1", keys[0], large)
		story.Intercept(s, func(l story.Sent[*wire.Read]) bool { return l.Message.Route.Key == keys[5] })
		first := page(s, "frankfurt-1", node.Query{Limit: 10, Values: true})
		if !slices.Equal(first.Keys, keys[:5]) || first.Next != keys[4] || string(first.Values[0].JSON) != large {
			t.Errorf("the page has %v, and goes on after %q", first.Keys, first.Next)
		}
		if bare := page(s, "frankfurt-1", node.Query{Limit: 10}); !slices.Equal(bare.Keys, keys[:5]) || bare.Next != keys[4] {
			t.Errorf("without values the page has %v, and goes on after %q", bare.Keys, bare.Next)
		}
		if second := s.List("frankfurt-1", node.Query{After: keys[4], Limit: 10}); second.Status != object.Unavailable {
			t.Errorf("the next page has %v, and goes on after %q", second.Keys, second.Next)
		}
	})
}

// largePage has more keys than a page may read. They all rest on the shelf of osaka-1, wherever their names are.
func largePage(s *story.Stage) []object.Key {
	keys := fill(s, numbered("k/%04d", origin.MaxPageReads+200, strconv.Itoa))
	s.Advance(time.Second)
	return keys
}

func TestALargePageReadsNoObjectThatRests(t *testing.T) {
	story.RunAt(t, 4, func(s *story.Stage) {
		keys := largePage(s)
		s.MustPut("osaka-1", keys[7], "") // leaves a stub
		s.Advance(time.Second)
		reads := story.Watch(s, story.All[*wire.Read])
		page := page(s, "seoul-1", node.Query{Prefix: "k/", After: keys[2], Limit: 10_000})
		if !slices.Equal(page.Keys, slices.Concat(keys[3:7], keys[8:])) || page.Next != "" || reads.Any() {
			t.Errorf("the page has %d keys, goes on after %q, and took %d reads", len(page.Keys), page.Next, len(reads.Seen))
		}
	}, story.Pull)
}

func TestALargePageReadsWhatNoShelfHasToldOf(t *testing.T) {
	story.RunAt(t, 4, func(s *story.Stage) {
		keys := largePage(s)
		story.Intercept(s, func(l story.Sent[*wire.NamesRequest]) bool { return l.Message.Through != "" })
		page := page(s, "seoul-1", node.Query{Prefix: "k/", Limit: 10_000})
		if read := keys[:origin.MaxPageReads]; !slices.Equal(page.Keys, read) || page.Next != read[len(read)-1] {
			t.Errorf("the page has %d keys, and goes on after %q", len(page.Keys), page.Next)
		}
	}, story.Pull)
}

func TestAPageEndsBeforeAKeyWhoseReadFails(t *testing.T) {
	story.Run(t, func(s *story.Stage) {
		keys := []object.Key{"k/1@osaka", "k/2@osaka", "k/3@osaka"}
		for _, key := range keys {
			s.MustPut("osaka-1", key, "1")
		}
		story.Intercept(s, func(l story.Sent[*wire.Read]) bool { return l.Message.Route.Key == keys[1] })
		var got *node.Page
		s.Machine("seoul-1").List(node.Query{Prefix: "k/", Limit: 10, Values: true}, 3*time.Second, func(p node.Page) { got = &p })
		s.Await("the page", func() bool { return got != nil })
		if got.Status != object.Succeeded || !slices.Equal(got.Keys, keys[:1]) || got.Next != keys[0] {
			s.T.Errorf("the page is %+v", got)
		}
	})
}
