package split

import (
	"slices"
	"testing"

	"github.com/halden-market/fletch/lab/agent"
)

func TestEveryMachineGetsItsPart(t *testing.T) {
	secret, _ := agent.NewSecret("a secret that is long enough")
	for _, c := range []struct {
		plan              Plan
		generators, hosts []string
		listen            string
	}{
		{Plan{"m%d", 5, 7000, 2}, []string{"m1:7000", "m2:7000"}, []string{"m3", "m4"}, ":7000"},
		{Plan{"m%d", 5, 7000, 0}, []string{"m1:7000", "m3:7000"}, []string{"m1", "m2", "m3", "m4"}, ":7000"},
		{Plan{"a,127.0.0.1:9,c", 0, 7000, 1}, []string{"127.0.0.1:9"}, []string{"c"}, "127.0.0.1:9"},
	} {
		roles, err := c.plan.Roles(2, 2)
		if err != nil {
			t.Fatal(err)
		}
		agents := roles.Dial(secret)
		var generators, hosts []string
		for _, link := range agents.Generators {
			generators = append(generators, link.Name)
		}
		for _, m := range agents.Machines {
			first, _ := m.Port()
			second, _ := m.Port()
			hosts = append(hosts, m.Host)
			if m.Link.Name != m.Host+":7000" || first != 7001 || second != 7002 {
				t.Errorf("%s is reached at %s, and has ports %d and %d", m.Host, m.Link.Name, first, second)
			}
		}
		if !slices.Equal(generators, c.generators) || !slices.Equal(hosts, c.hosts) || roles.ListenAddr(1) != c.listen {
			t.Errorf("%+v casts generators %v and hosts %v", c.plan, generators, hosts)
		}
	}
}

func TestImpossiblePlansAreErrors(t *testing.T) {
	for _, plan := range []Plan{{"m%d", 0, 1, 0}, {"m%d", 2, 1, 1}, {"m%d", 9, 1, 3}, {"m%d", 9, 1, 1}, {"m%d", 2, 1, 0}, {"a,b,c", 4, 1, 1}} {
		if _, err := plan.Roles(2, 2); err == nil {
			t.Errorf("%+v was accepted", plan)
		}
	}
}
