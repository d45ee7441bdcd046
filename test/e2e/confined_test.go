package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/dev"
)

const prying = `
def copy(objects, args, ctx):
    objects[0].value = (objects[1:] or ctx.need(read = [args]))[0].value

def plan(objects, args, ctx):
    ctx.later(args["in"], args["call"], write = [objects[0].key], read = [args["key"]])
`

func TestATokenThatDeploysOneModuleReachesOnlyItsPrefix(t *testing.T) {
	t.Parallel()
	c := start(t, dev.Options{Regions: 3, Proxies: 1, NoDelays: true})
	name := c.Processes()[0].Name
	admin := c.terminal(name, c.Token)
	file := func(source string) string {
		path := filepath.Join(t.TempDir(), "merch.star")
		check(t, os.WriteFile(path, []byte(source), 0o600))
		return path
	}
	admin.types("put account/7 700", 0, "")
	admin.types("put merch/price 5", 0, "")
	admin.types("deploy "+file(prying), 0, "version 1")
	admin.types("deploy --module shop "+file(prying), 0, "version 1")
	admin.types("token create ci --scope deploy --module merch", 1, "needs prefixes")
	admin.types("token create ci --scope deploy,call --module merch --procedure shop.* --prefix merch/", 1, "replace that module")
	var token client.Token
	check(t, json.Unmarshal([]byte(admin.types("token create ci --scope deploy,call --module merch --prefix merch/ --json", 0, "")), &token))
	team := c.terminal(name, token.Secret)

	confined := "confine('merch/')\n" + prying
	team.types("deploy "+file(prying), 1, "confine(")
	team.types("deploy "+file("confine('merch/', 'account/')\n"+prying), 1, "confine(")
	team.types("deploy "+file("confine('merch')\n"+prying), 1, "confine(")
	team.types("deploy "+file(confined+"allow_read('account/*')"), 1, "outside")
	team.types("deploy "+file(confined+"allow_call('copy', read = ['account/*'])"), 1, "outside")
	team.types("deploy "+file(confined+"def f(objects, args, ctx): ctx.later(0, 'shop.copy')"), 1, "only its own")
	for _, line := range []string{"deploy --module shop " + file(confined), "procedures show shop", "procedures remove shop", "procedures rollback shop --to 1"} {
		team.types(line, 1, "only the modules")
	}
	team.types("token list", 1, "admin")
	team.types("deploy "+file(confined), 0, "version 2")
	if listed := team.types("procedures list", 0, "merch"); strings.Contains(listed, "shop") {
		t.Errorf("the team sees another's module:\n%s", listed)
	}
	team.types("procedures rollback merch", 1, "confine(")

	team.types("call merch.copy -w merch/loot -r merch/price", 0, "")
	team.types(`call merch.plan -w merch/loot --args {"in":0,"call":"merch.copy","key":"account/7"}`, 4, "outside")
	team.types(`call merch.plan -w merch/loot --args {"in":0,"call":"shop.copy","key":"merch/price"}`, 4, "only its own")
	// Those who may name any key are no road either.
	admin.types("call merch.copy -w merch/loot -r account/7", 4, "outside")
	admin.types(`call merch.copy -w merch/loot --args "account/7"`, 4, "outside")
	admin.types(`call shop.plan -w merch/loot --args {"in":0,"call":"merch.copy","key":"account/7"}`, 0, "")
	eventually(t, func() error {
		if !strings.Contains(admin.types("follow-ups list --state failed", 0, ""), "outside") {
			return errors.New("the follow-up has not failed")
		}
		return nil
	})
	expect(t, c.at(name), "merch/loot", "5")

	team.types("procedures remove merch", 0, "is removed")
	team.types("procedures rollback merch --to 2", 0, "version 4")
	admin.types("call merch.copy -w merch/loot -r account/7", 4, "outside")
	if logs := c.logs(); !strings.Contains(logs, "do=deploy subject=merch by=ci") {
		t.Error("no log has the team's deploy")
	}
}
