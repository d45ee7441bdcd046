package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halden-market/fletch/client"
	"github.com/halden-market/fletch/internal/core/atlas"
	"github.com/halden-market/fletch/internal/dev"
)

func TestAnImportThatIsKilledGoesOn(t *testing.T) {
	t.Parallel()
	c := sixProxies(t)
	admin, path := c.admin(), filepath.Join(t.TempDir(), "seats.csv")
	table := "Seat;Price\r\n"
	for i := range 600 {
		table += fmt.Sprintf("%d;%d,50\r\n", i, i)
	}
	check(t, os.WriteFile(path, []byte(table+"1@atlantis;1\r\nx;dear\r\n"), 0o600))
	command := "import " + path + " --key seat/{seat} --type price=number"
	admin.types("put seat/599 1", 0, "")
	admin.types(command, 1, "line 602: refused")
	admin.types(command+" --dry-run", 1, "599 created, 0 replaced, 0 the same, 1 kept with another value, 2 bad")
	admin.types("get seat/0", 1, "")

	command += " --skip-bad"
	killImport(t, admin.env, command, path)
	admin.types("delete seat/0", 0, "") // which shows that the rows before are not read again
	admin.types(command+" --replace", 1, "with other flags")
	admin.types(command, 1, "line 601: seat/599 has another value, and keeps it")
	admin.types(command+" --replace", 0, "1 created, 1 replaced, 598 the same")
	admin.types("get seat/599", 0, `{"seat":"599","price":599.5}`)
}

func TestBadCodeIsRevertedAndLaterChangesStay(t *testing.T) {
	t.Parallel()
	c := sixProxies(t)
	admin := c.admin()
	admin.types("history p/a", 1, "no change feed")
	admin.types("txn --put p/a=10 --put p/b=20 --put p/c=30 --put p/d=40", 0, "") // before the feed
	admin.types("feed create prices --prefix p/", 0, "")
	since := " --since " + time.Now().UTC().Format(time.RFC3339Nano)
	admin.types("call tally.add -w p/a", 0, "")
	check(t, c.Deploy(within(t), "tally", "def add(objects, args):\n    for o in objects:\n        o.value = None if o.value == 40 else 0\n"))
	admin.types("call tally.add -w p/a -w p/b -w p/c -w p/d -w p/new", 0, "")
	later := client.NewID()
	admin.types("txn --put p/b=21 --put p/c=31 --id "+later, 0, "")
	admin.types("call tally.add -w p/a -w p/c", 0, "")
	if history := admin.types("history p/a --since 1h", 0, "tally.add@1"); strings.Count(history, "tally.add@2") != 2 {
		t.Error(history)
	}

	revert, all := "revert --prefix p/ --written-by tally@2"+since, "txn --get p/a --get p/b --get p/c --get p/d --get p/new --json"
	values := func() (text string) {
		var result client.TxnResult
		check(t, json.Unmarshal([]byte(admin.types(all, 0, "")), &result))
		for _, key := range []string{"p/a", "p/b", "p/c", "p/d", "p/new"} {
			text += string(result.Objects[key].Value) + ";"
		}
		return text
	}
	for _, step := range []struct {
		line       string
		code       int
		says, want string
	}{
		{"revert --prefix p/ --written-by tally@2 --since 1h", 1, "does not reach back", "0;21;0;null;0;"},
		{"revert --prefix p/ --since 1s --until 2s", 1, "must be after", "0;21;0;null;0;"},
		{"revert --key= --operation " + later, 1, "--key is empty", "0;21;0;null;0;"},
		{revert, 1, "5 keys are left", "0;21;0;null;0;"}, // one call has changed them all
		{revert + " --split --dry-run", 0, "3 of 5 keys would be", "0;21;0;null;0;"},
		{"revert --prefix p/ --written-by tally.add@2 --split --dry-run" + since, 0, "would be reverted\np/b", "0;21;0;null;0;"},
		{"revert --prefix p/ --written-by tally.subtract" + since, 1, "has no procedure subtract", "0;21;0;null;0;"},
		{revert + " --split", 1, "2 keys are left", "11;21;0;40;null;"},
		{revert + " --split", 1, "0 of 5 keys are", "11;21;0;40;null;"},
		{"revert --key p/b --operation " + later, 0, "1 of 1", "11;0;0;40;null;"},
		{"revert --prefix p/ --since 1h", 1, "add --until", "11;0;0;40;null;"},
		{"revert --prefix p/ --written-by tally", 1, "add --since", "11;0;0;40;null;"},
		{"revert --prefix p/" + since + " --until 2100-01-01T00:00:00Z", 0, "3 of 5", "10;20;30;40;null;"},
	} {
		admin.types(step.line, step.code, step.says)
		if got := values(); got != step.want {
			t.Errorf("after %s the values are %s, and not %s", step.line, got, step.want)
		}
	}
}

// grep lists the files below a folder that have some text.
func grep(dir, text string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) { // a file may just have gone
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// spread leaves a secret in logs, parcels and the receipts of other keys. It is random, so compression does not hide it.
func (c *cluster) spread(key string) (secret string) {
	secret = rand.Text()
	admin := c.admin()
	admin.types(fmt.Sprintf(`put %s "%s"`, key, secret), 0, "")
	for _, region := range []string{"osaka", "tokyo", "seoul"} {
		admin.types(fmt.Sprintf("txn --get %s --put a@%s=1 --put b@%[2]s=1", key, region), 0, secret)
	}
	if found := grep(c.options.Dir, secret); len(found) < 3 {
		c.t.Fatalf("from the start it is only in %v", found)
	}
	return secret
}

func forgetful(t *testing.T, args ...string) *cluster {
	settings := atlas.DefaultSettings()
	settings.Receipts = 10 * time.Second
	return start(t, dev.Options{Regions: 3, Proxies: 2, NoDelays: true, Settings: settings, Args: args})
}

func TestOldValuesLeaveEveryDiskByThemselves(t *testing.T) {
	t.Parallel()
	c := forgetful(t, "--erase-within", "91s")
	deleted, overwritten, kept := c.spread("deleted"), c.spread("overwritten"), c.spread("kept")
	c.admin().types("txn --delete deleted --put overwritten=1", 0, "")
	eventually(t, func() error {
		if found := append(grep(c.options.Dir, deleted), grep(c.options.Dir, overwritten)...); len(found) > 0 {
			return fmt.Errorf("they are still in %v", found)
		}
		return nil
	})
	for _, p := range c.Processes() {
		p.Kill()
	}
	for _, p := range c.Processes() {
		check(t, p.Start())
	}
	c.settle()
	c.admin().types("get kept", 0, kept)
}

func TestAnErasedKeyIsOnNoDiskButThoseThatAreNamed(t *testing.T) {
	t.Parallel()
	c := forgetful(t)
	admin := c.admin()
	admin.types("feed create all", 0, "")
	secret := c.spread("customer/77")
	var away *dev.Process
	eventually(t, func() error {
		for _, p := range c.Processes()[1:] {
			if away = p; len(grep(filepath.Join(p.Data, "feeds"), secret)) > 0 {
				return nil
			}
		}
		return errors.New("no feed's file has it")
	})
	away.Kill()

	admin.types("erase customer/77 --wait --timeout 1m", 1, "the disks of "+away.Name+" are absent")
	for _, path := range grep(c.options.Dir, secret) {
		if !strings.HasPrefix(path, away.Data) {
			t.Errorf("it is still in %s", path)
		}
	}
	admin.types("history customer/77", 0, "(erased)")
	admin.types("put customer/77 5", 0, "")

	check(t, away.Start())
	cluster := c.at(c.Processes()[0].Name)
	eventually(t, func() error {
		if all, err := cluster.Erasures(within(t)); err != nil || len(all.UnderWay) > 0 {
			return errors.Join(err, fmt.Errorf("the erasure does not end: %v", all))
		}
		return nil
	})
	if found := grep(c.options.Dir, secret); len(found) > 0 {
		t.Errorf("in the end it is in %v", found)
	}
	admin.types("history customer/77 --json --limit 1", 0, `"value":5`)
}

func TestAnImportNeedsOnlyItsKeysIsInFeedsAndKeepsItsRate(t *testing.T) {
	t.Parallel()
	c := sixProxies(t)
	admin, path := c.admin(), filepath.Join(t.TempDir(), "seats.csv")
	table := "seat\n"
	for i := range 60 {
		table += fmt.Sprintln(i)
	}
	check(t, os.WriteFile(path, []byte(table), 0o600))
	admin.types("feed create seats --prefix seat/", 0, "")
	clerk := c.admin("FLETCH_TOKEN=" + admin.types("token create clerk --scope read --scope write --prefix seat/", 0, ""))
	began := time.Now()
	clerk.types("import "+path+" --key seat/{seat} --rate 20", 0, "60 created")
	if took := time.Since(began); took < 2*time.Second {
		t.Errorf("60 rows at 20 a second took %v", took)
	}
	if changes := changesIn(t, admin.types("feed follow seats --until-caught-up", 0, "")); len(changes) != 60 {
		t.Errorf("the feed has %d changes", len(changes))
	}
}
