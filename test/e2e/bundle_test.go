package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/halden-market/fletch/internal/dev"
)

func TestAModuleOfSeveralFilesIsDeployedAndRolledBackAsOne(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, TLS: true, NoDelays: true})
	here, there := c.terminal("osaka-1", c.Token), c.terminal("seoul-1", c.Token)
	dir := t.TempDir()
	write := func(name, text string) { check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	module := filepath.Join(dir, "till.star")
	write("till.star", "load('money.star', 'total')\ndef ring(objects, args):\n    return total(args)\n")
	write("money.star", "def total(prices):\n    return sum(prices)\n")

	here.types("deploy "+module, 0, "till is at version 1")
	there.types("call till.ring -r k@seoul -a [3,4]", 0, "7\n")
	there.types("call till.ring -r k@seoul -a 3", 4, "money.star:2")
	there.types("call till.total -r k@seoul -a [3,4]", 1, "no procedure")
	there.types("procedures show till", 0, here.types("bundle "+module, 0, "-- money.star --"))

	write("money.star", "def total(prices):\n    return zfill(sum(prices), 3)\n")
	here.types("deploy "+module, 0, "till is at version 2")
	there.types("call till.ring -r k@seoul -a [3,4]", 0, `"007"`)
	here.types("procedures rollback till", 0, "version 3")
	there.types("call till.ring -r k@seoul -a [3,5]", 0, "8\n")
}
