package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/budget"
	"github.com/halden-market/fletch/internal/core/env"
	"github.com/halden-market/fletch/internal/core/procedure"
)

// tableModule takes at least tableBytes.
const tableModule, tableBytes = `
PRICES = {str(seat): {"price": seat} for seat in range(1000)}

def price(objects, args):
    return PRICES[args]["price"]
`, 500 << 10

func withModules(count int, source string, version uint64) *env.Env {
	a := new(atlas.Atlas)
	for i := range count {
		a.Modules = append(a.Modules, atlas.Module{Name: fmt.Sprint("m", i), Version: version, Source: source})
	}
	return &env.Env{View: atlas.NewView(a)}
}

func TestRemovedModulesAreForgotten(t *testing.T) {
	m, e := modules{}, withModules(3, tableModule, 1)
	for _, deployed := range e.View.Modules {
		m.find(e, deployed.Name, 0)
	}
	if m.find(withModules(2, "", 2), "m0", 0); len(m) != 1 {
		t.Errorf("%d modules are kept", len(m))
	}
}

func TestCompiledModulesKeepToTheirPartOfTheMemory(t *testing.T) {
	const fit = 8
	const share = modulesPart * fit * tableBytes
	m, e := modules{}, withModules(3*fit, tableModule, 1)
	busy, _ := m.find(e, "m0", share)
	for _, deployed := range e.View.Modules {
		e.Now += time.Second
		if module, _ := m.find(e, deployed.Name, share); !module.Has("price") || inMemory(m) > fit+1 {
			t.Fatalf("at %s, %d modules are kept", deployed.Name, inMemory(m))
		}
		if again, _ := m.find(e, "m0", share); again != busy {
			t.Fatal("a module that is in use was compiled again")
		}
	}
}

// compiledTwice calls all modules in turn, twice, and counts those that it has had to compile again.
func compiledTwice(m modules, e *env.Env, share int) (count int) {
	first := map[string]*procedure.Module{}
	for _, deployed := range slices.Concat(e.View.Modules, e.View.Modules) {
		e.Now += time.Millisecond
		module, _ := m.find(e, deployed.Name, share)
		if earlier := first[deployed.Name]; earlier != nil && module != nil && earlier != module {
			count++
		}
		first[deployed.Name] = module
	}
	return count
}

func TestCompiledModulesBorrowWhatDataLeavesFree(t *testing.T) {
	const fit = 4
	m, e := modules{}, withModules(2*fit, tableModule, 1)
	one, _ := m.find(e, "m0", 0)
	share := modulesPart * fit * one.Size()
	e.SpareMemory = budget.Spare(0, share)
	if count := compiledTwice(m, e, share); count > 0 {
		t.Errorf("an empty proxy has compiled %d modules again", count)
	}
	e.SpareMemory = 0
	if m.giveWay(e, share); inMemory(m) > fit {
		t.Errorf("a full proxy keeps %d modules", inMemory(m))
	}
}

func TestModulesThatDoNotFitAreNotCompiledForEveryCall(t *testing.T) {
	const fit = 4
	const share = modulesPart * fit * tableBytes
	m, e := modules{}, withModules(2*fit, tableModule, 1)
	if count := compiledTwice(m, e, share); count != 1 {
		t.Errorf("%d of %d calls within 8 ms have compiled their modules again", count, 2*fit)
	}
	for _, deployed := range e.View.Modules {
		before := m[deployed.Name]
		e.Now += longestRest
		if described := m.describe(e, deployed.Name, share); described != before || !described.has("price") {
			t.Errorf("a call's origin has compiled %s again, or lacks its procedure", deployed.Name)
		}
		if module, _ := m.find(e, deployed.Name, share); module == nil {
			t.Errorf("%s is not compiled after the rest", deployed.Name)
		}
	}
}

func inMemory(m modules) (count int) {
	for _, kept := range m {
		if kept.module != nil {
			count++
		}
	}
	return count
}

func TestAModuleThatWasPushedOutGetsItsTurn(t *testing.T) {
	const fit, tick = 2, 50 * time.Millisecond
	const share = modulesPart * fit * tableBytes
	m, e := modules{}, withModules(4*fit, tableModule, 1)
	compiledTwice(m, e, share)
	rare, busy := e.View.Modules[2].Name, e.View.Modules[3:]
	if !m[rare].pushedOut {
		t.Fatal("it was not pushed out")
	}
	for end := e.Now + 4*fit*longestRest; e.Now < end; e.Now += tick {
		for _, deployed := range busy {
			m.find(e, deployed.Name, share)
		}
		if module, _ := m.find(e, rare, share); module != nil {
			return
		}
	}
	t.Error("those who ask first after each rest keep it out")
}
