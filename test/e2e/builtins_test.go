package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/format"
	"github.com/halden-market/fletch/internal/dev"
)

func builtinsOf(t *testing.T, v format.Version) []string {
	text, err := os.ReadFile(fmt.Sprintf("../../internal/golden/testdata/%d/builtins.txt", v))
	check(t, err)
	return strings.Fields(string(text))
}

// Otherwise a call would work or fail by the release of the proxy that holds its objects.
func TestABuiltinCannotBeUsedBeforeItsClusterVersion(t *testing.T) {
	t.Parallel()
	for v := format.Oldest; v <= format.Released; v++ {
		t.Run(fmt.Sprint(v), func(t *testing.T) { expectOnlyTheBuiltinsOf(t, v) })
	}
}

func expectOnlyTheBuiltinsOf(t *testing.T, v format.Version) {
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true, ClusterVersion: v})
	api := c.at("osaka-1")
	use := func(expressions ...string) error {
		source := fmt.Sprintf("def use(objects, args, ctx):\n    return len([%s])\n", strings.Join(expressions, ", "))
		_, err := api.Deploy(within(t), "builtins", source)
		if err == nil {
			_, err = api.Call(within(t), "builtins.use", client.Call{Write: []string{"k"}})
		}
		return err
	}
	released := builtinsOf(t, v)
	check(t, use(released...))
	for _, builtin := range builtinsOf(t, format.Newest) {
		if !slices.Contains(released, builtin) && use(builtin) == nil {
			t.Errorf("%s works at cluster version %d, whose release lacks it", builtin, v)
		}
	}
}
