package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/core/env"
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
		if module, _ := m.find(e, deployed.Name, share); !module.Has("price") || len(m) > fit+1 {
			t.Fatalf("at %s, %d modules are kept", deployed.Name, len(m))
		}
		if again, _ := m.find(e, "m0", share); again != busy {
			t.Fatal("a module that is in use was compiled again")
		}
	}
}
