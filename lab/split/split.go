// Package split deals the parts of a run out to numbered machines. Every machine
// works out the same roles from the same arguments, so they need no shared disk.
package split

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/halden-market/fletch/lab/agent"
	"github.com/halden-market/fletch/lab/fleet"
)

// Plan is what the command line says about the machines.
type Plan struct {
	// Hosts is a pattern with %d for a machine's index, or a list of HOST[:PORT].
	Hosts    string
	Machines int // may be 0 if Hosts is a list
	Port     int
	// Generators is the number of machines that only make load. With none, the
	// machine of a region's first proxy makes that region's load.
	Generators int
}

// Roles says which machine does what. Machine 0 is the runner, the generators come
// next, and the rest run proxies.
type Roles struct {
	addrs      []addr
	generators []int
	firstHost  int
}

type addr struct {
	host string
	port int
}

func (a addr) String() string { return net.JoinHostPort(a.host, strconv.Itoa(a.port)) }

// Roles deals out the parts for a fleet of regions, with some proxies in each.
func (p Plan) Roles(regions, proxies int) (*Roles, error) {
	addrs, err := p.addrs()
	if err != nil {
		return nil, err
	}
	c := &Roles{addrs: addrs, firstHost: 1 + p.Generators}
	hosts := len(addrs) - c.firstHost
	switch {
	case p.Generators < 0 || p.Generators > regions*proxies:
		return nil, fmt.Errorf("there can be 0 to %d generators, one for each proxy", regions*proxies)
	case hosts < 1 || hosts > regions*proxies:
		return nil, fmt.Errorf("%d machines, less a runner and %d generators, leave %d for %d proxies", len(addrs), p.Generators, hosts, regions*proxies)
	case p.Generators == 0 && hosts < regions:
		return nil, fmt.Errorf("%d machines cannot make the load of %d regions themselves: add a generator", hosts, regions)
	}
	for i := range p.Generators {
		c.generators = append(c.generators, 1+i)
	}
	for region := 0; p.Generators == 0 && region < regions; region++ {
		c.generators = append(c.generators, c.firstHost+region*hosts/regions)
	}
	return c, nil
}

// Addrs lists every machine as HOST:PORT.
func (p Plan) Addrs() (list []string, err error) {
	addrs, err := p.addrs()
	for _, a := range addrs {
		list = append(list, a.String())
	}
	return list, err
}

func (p Plan) addrs() (addrs []addr, err error) {
	names := strings.Split(p.Hosts, ",")
	if strings.Contains(p.Hosts, "%d") {
		names = nil
		for i := range p.Machines {
			names = append(names, strings.ReplaceAll(p.Hosts, "%d", strconv.Itoa(i)))
		}
	}
	if len(names) == 0 || p.Machines != 0 && p.Machines != len(names) {
		return nil, errors.New("give a pattern of hosts and the number of machines, or a list of them all")
	}
	for _, name := range names {
		a := addr{name, p.Port}
		if host, port, noPort := net.SplitHostPort(name); noPort == nil {
			if a.port, err = strconv.Atoi(port); err != nil {
				return nil, fmt.Errorf("bad port in %q", name)
			}
			a.host = host
		}
		addrs = append(addrs, a)
	}
	return addrs, nil
}

// Size is the number of machines.
func (c *Roles) Size() int { return len(c.addrs) }

// Generates reports whether a machine makes load.
func (c *Roles) Generates(index int) bool { return slices.Contains(c.generators, index) }

// ListenAddr is where a machine listens.
func (c *Roles) ListenAddr(index int) string { return ListenAddr(c.addrs[index].String()) }

// ListenAddr is all of a machine's addresses, unless it was named by a loopback address.
func ListenAddr(hostPort string) string {
	if host, port, _ := net.SplitHostPort(hostPort); !net.ParseIP(host).IsLoopback() {
		return ":" + port
	}
	return hostPort
}

// Agents is the runner's links to all other machines.
type Agents struct {
	Machines   []*fleet.Machine
	Generators []*agent.Link
	all        []*agent.Link // that have not been dismissed
	stopPings  context.CancelFunc
}

// Dial makes the links. They connect when they are first used.
func (c *Roles) Dial(secret *agent.Secret) *Agents {
	t := &Agents{stopPings: func() {}}
	for _, a := range c.addrs[1:] {
		t.all = append(t.all, agent.Dial(a.String(), secret))
	}
	for _, index := range c.generators {
		t.Generators = append(t.Generators, t.all[index-1])
	}
	for i, a := range c.addrs[c.firstHost:] {
		nextPort := func() (int, error) { a.port++; return a.port, nil }
		t.Machines = append(t.Machines, &fleet.Machine{Link: t.all[c.firstHost+i-1], Host: a.host, Port: nextPort})
	}
	return t
}

// KeepAlive keeps machines that have nothing to do from giving up on the runner,
// until Dismiss.
func (t *Agents) KeepAlive(ctx context.Context) {
	ctx, t.stopPings = context.WithCancel(ctx)
	for _, link := range t.Generators {
		go func() {
			for fleet.Sleep(ctx, 5*time.Second) {
				_, _ = agent.Call[agent.None](ctx, link, "Control.Ping", agent.None{})
			}
		}()
	}
}

// Dismiss tells every machine that the run is over. One that cannot be reached
// gives up by itself in the end.
func (t *Agents) Dismiss(keepLogs bool) {
	t.stopPings()
	dismiss(t.all, keepLogs)
	t.all = nil
}

// DismissProxies is Dismiss for the machines that make no load.
func (t *Agents) DismissProxies(keepLogs bool) {
	dismiss(slices.DeleteFunc(t.all, func(link *agent.Link) bool { return slices.Contains(t.Generators, link) }), keepLogs)
	t.all = t.Generators
}

func dismiss(links []*agent.Link, keepLogs bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	var all sync.WaitGroup
	for _, link := range links {
		all.Go(func() { _, _ = agent.Retry[agent.None](ctx, link, 2*time.Second, "Control.Finish", keepLogs) })
	}
	all.Wait()
}
