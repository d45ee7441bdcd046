// Package fleet is a runner's view of the proxies of a run: which machine each
// is on, which should be running, and what the cluster says about itself.
package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/halden-market/fletch/internal/dev"
	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/load"
	"github.com/halden-market/fletch/lab/report"
	"github.com/halden-market/fletch/lab/rest"
	"github.com/halden-market/fletch/lab/workload"
)

// Machine is an agent that can run proxies.
type Machine struct {
	Link *agent.Link
	Host string              // how others reach its proxies
	Port func() (int, error) // gives out a port that is free there
}

// Config is what a Fleet starts from.
type Config struct {
	Run string
	agent.Access
	NoDelays         bool
	TraceShare       float64
	Regions, Proxies int
	Machines         []*Machine
	// Died is told, once each, of the proxies that end without an order.
	Died func(agent.Death)
	// Rerouted is told whenever the directory changes.
	Rerouted func(load.Directory)
}

// Member is a proxy of the fleet.
type Member struct {
	dev.Spec
	RegionIndex int
	URL         string
	machine     *Machine

	// These are guarded by Fleet.mu.
	stopped bool // its process should not be running
	gone    bool // for good
	faults  int  // in force, of those that keep it from serving
}

// Fleet keeps the members. Any goroutine may call its methods.
type Fleet struct {
	config Config
	admin  *rest.Admin
	// rerouting keeps an older directory from overtaking a newer one.
	rerouting sync.Mutex

	mu           sync.Mutex
	members      []*Member
	seeds        []dev.Spec
	bootstrapped bool
	// seats has, by region, the members that the shoppers know.
	seats      [][]*Member
	seenDeaths map[agent.Death]bool
	// lastAnswered is the last member to have answered a question.
	lastAnswered *Member
}

// New plans a fleet. Each machine gets a run of neighbours, so that as few
// machines as possible have proxies of two regions.
func New(config Config) (*Fleet, error) {
	trust, err := config.Trust()
	if err != nil {
		return nil, err
	}
	f := &Fleet{config: config, admin: rest.NewAdmin(config.Bundle.AdminToken, trust), seenDeaths: map[agent.Death]bool{}}
	f.seats = make([][]*Member, config.Regions)
	for i := range f.Size() {
		region := i / config.Proxies
		m, err := f.add(region, config.Machines[i*len(config.Machines)/f.Size()])
		if err != nil {
			return nil, err
		}
		f.seats[region] = append(f.seats[region], m)
		if i%((f.Size()+maxSeeds-1)/maxSeeds) == 0 {
			f.seeds = append(f.seeds, m.Spec)
		}
	}
	return f, nil
}

// maxSeeds is how many proxies a newcomer knows of, spread over the regions.
const maxSeeds = 16

// Size is the number of proxies at the start.
func (f *Fleet) Size() int { return f.config.Regions * f.config.Proxies }

func (f *Fleet) add(region int, on *Machine) (m *Member, err error) {
	number := 1
	for _, other := range f.members {
		if other.RegionIndex == region {
			number++
		}
	}
	name := workload.RegionName(region)
	m = &Member{Spec: dev.Spec{Name: fmt.Sprintf("%s-%d", name, number), Region: name, Host: on.Host}, RegionIndex: region, machine: on}
	if m.Port, err = on.Port(); err != nil {
		return nil, err
	}
	if m.PeerPort, err = on.Port(); err != nil {
		return nil, err
	}
	m.URL = (&dev.Site{TLS: f.config.TLS}).URL(m.Spec)
	f.members = append(f.members, m)
	return m, nil
}

// Create has the first proxy's program make the cluster, with other tokens and another authority than
// the fleet was planned with. It must come before Start.
func (f *Fleet) Create(ctx context.Context, waitLimit time.Duration) (agent.Created, error) {
	first := f.members[0]
	roster := agent.Roster{Run: f.config.Run, Access: f.config.Access, Proxies: []dev.Spec{first.Spec}}
	created, err := agent.Retry[agent.Created](ctx, first.machine.Link, waitLimit, "Host.Create", roster)
	if err != nil {
		return created, err
	}
	f.config.Bundle = created.Bundle
	trust, err := f.config.Trust()
	f.admin = rest.NewAdmin(created.Bundle.AdminToken, trust)
	return created, err
}

// Start starts every proxy, waiting some time for machines that are not up yet.
// Until the context ends, it keeps reminding the machines of their proxies.
func (f *Fleet) Start(ctx context.Context, waitLimit time.Duration) error {
	all, starting := errgroup.WithContext(ctx)
	for _, machine := range f.config.Machines {
		all.Go(func() error { return f.staff(starting, machine, waitLimit) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	f.mu.Lock()
	f.bootstrapped = true
	f.mu.Unlock()
	for _, machine := range f.config.Machines {
		go func() {
			for Sleep(ctx, time.Second) {
				_ = f.staff(ctx, machine, 0) // a machine may be down for a while, or for good
			}
		}()
	}
	return nil
}

func (f *Fleet) staff(ctx context.Context, machine *Machine, waitLimit time.Duration) error {
	deaths, err := agent.Retry[[]agent.Death](ctx, machine.Link, waitLimit, "Host.Staff", f.roster(machine))
	for _, death := range deaths {
		f.mu.Lock()
		known := f.seenDeaths[death]
		f.seenDeaths[death] = true
		f.mu.Unlock()
		if !known {
			f.config.Died(death)
		}
	}
	return err
}

// CollectDeaths asks every machine once more whether any proxy has died.
func (f *Fleet) CollectDeaths(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for _, machine := range f.config.Machines {
		all.Go(func() { _ = f.staff(ctx, machine, 0) })
	}
	all.Wait()
}

func (f *Fleet) roster(machine *Machine) agent.Roster {
	f.mu.Lock()
	defer f.mu.Unlock()
	roster := agent.Roster{Run: f.config.Run, Access: f.config.Access, NoDelays: f.config.NoDelays, TraceShare: f.config.TraceShare, Seeds: f.seeds}
	if !f.bootstrapped {
		roster.First = f.members[0].Name
	}
	for _, m := range f.members {
		if m.machine == machine && !m.stopped {
			roster.Proxies = append(roster.Proxies, m.Spec)
		}
	}
	return roster
}

// Directory lists the proxies as the shoppers should know them. One that is gone
// stays in it until a newcomer takes over its shoppers.
func (f *Fleet) Directory() load.Directory {
	f.mu.Lock()
	defer f.mu.Unlock()
	directory := make(load.Directory, len(f.seats))
	for region, seats := range f.seats {
		for _, m := range seats {
			directory[region] = append(directory[region], m.URL)
		}
	}
	return directory
}

// Serving lists the members that no fault keeps from serving.
func (f *Fleet) Serving() []*Member {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(f.members), func(m *Member) bool { return m.gone || m.faults > 0 })
}

// MarkDown marks members as not serving, until Restore or for good.
func (f *Fleet) MarkDown(members []*Member, forGood bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range members {
		m.faults++
		m.gone = m.gone || forGood
	}
}

// Restore undoes MarkDown.
func (f *Fleet) Restore(members []*Member) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range members {
		m.faults--
	}
}

// Do gives one order for each of some members, all at once.
func (f *Fleet) Do(ctx context.Context, order agent.Order, members ...*Member) error {
	var all errgroup.Group
	for _, m := range members {
		f.mu.Lock()
		switch order.Verb {
		case agent.Kill, agent.Wipe, agent.RollBack, agent.Restore, agent.Leave:
			m.stopped = true
		case agent.Start:
			m.stopped = false
		}
		f.mu.Unlock()
		order := order
		order.Proxy = m.Spec
		all.Go(func() error {
			_, err := agent.Call[agent.None](ctx, m.machine.Link, "Host.Do", order)
			return err
		})
	}
	return all.Wait()
}

// Await returns once some members are ready, or the context has ended.
func (f *Fleet) Await(ctx context.Context, members ...*Member) error {
	return retry(ctx, func() error { return f.Do(ctx, agent.Order{Verb: agent.Await}, members...) })
}

// Recruit plans a new member in the region that is shortest of them, on the least
// busy of that region's machines. It is marked as down until Seat.
func (f *Fleet) Recruit() (*Member, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	inRegion, onMachine := make([]int, f.config.Regions), map[*Machine]int{}
	for _, m := range f.members {
		if !m.gone {
			inRegion[m.RegionIndex]++
			onMachine[m.machine]++
		}
	}
	region := slices.Index(inRegion, slices.Min(inRegion))
	neighbour := slices.MinFunc(f.seats[region], func(a, b *Member) int { return cmp.Compare(onMachine[a.machine], onMachine[b.machine]) })
	m, err := f.add(region, neighbour.machine)
	if err == nil {
		m.stopped = true
		m.faults = 1
	}
	return m, err
}

// Seat tells the shoppers of a recruit that is ready. It takes over those of a
// member that is gone, if there is one.
func (f *Fleet) Seat(m *Member) {
	f.mu.Lock()
	m.faults--
	seats := &f.seats[m.RegionIndex]
	if i := slices.IndexFunc(*seats, func(old *Member) bool { return old.gone }); i >= 0 {
		(*seats)[i] = m
	} else {
		*seats = append(*seats, m)
	}
	f.mu.Unlock()

	f.rerouting.Lock()
	defer f.rerouting.Unlock()
	f.config.Rerouted(f.Directory())
}

// Measure reports what the proxies have cost since the last call, and how many
// machines did not say.
func (f *Fleet) Measure(ctx context.Context) (costs []report.Cost, silent int) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var all sync.WaitGroup
	var mu sync.Mutex
	for _, machine := range f.config.Machines {
		all.Go(func() {
			some, err := agent.Call[[]report.Cost](ctx, machine.Link, "Host.Measure", agent.None{})
			mu.Lock()
			defer mu.Unlock()
			costs = append(costs, some...)
			if err != nil {
				silent++
			}
		})
	}
	all.Wait()
	return costs, silent
}
