package storefront_test

import (
	_ "embed"
	"os"
	"testing"

	"github.com/halden-market/fletch/examples/storefront"
	"github.com/halden-market/fletch/internal/cli/testrunner/gotest"
)

//go:embed storefront_test.star
var tests string

// asBuilt goes to a folder with the files that were compiled in. `make mutation` changes those, and not the ones on disk.
func asBuilt(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"storefront.star": storefront.Source, "show.json": string(storefront.Show), "storefront_test.star": tests} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheProcedures(t *testing.T) {
	asBuilt(t)
	gotest.Run(t, "", 5)
}

func TestSeatsAndMoneyAddUpInAnyOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("make test-all runs this")
	}
	asBuilt(t)
	gotest.Run(t, "in_any_order", 500)
}
